package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

const (
	parametersKey = "quire-bench/parameters.json"
	// loadedPartPrefix holds one empty object "I-of-N" for each finished part of the load.
	loadedPartPrefix = "quire-bench/loaded/"

	loadBatchObjectCount = 256
	loadBatchBytes       = 2 << 20
	// loadBatchManifestBytes keeps a batch within the bytes that a store inlines per transaction.
	loadBatchManifestBytes = 128 << 10
	// foldersPerLoadTask consecutive folders are the unit of work of a loader and of a part.
	foldersPerLoadTask = 16
	// labelLoadOrder differs from the labels of package namespace.
	labelLoadOrder = 1 << 32

	maxAttemptCount = 10
	attemptTimeout  = time.Minute
)

// LoadOptions configure Load.
type LoadOptions struct {
	Parameters namespace.Parameters
	Part       Part
	// Concurrency is the number of transactions in flight.
	Concurrency int
	// SkipsIndexWait returns after the last write.
	SkipsIndexWait bool
}

// Validate returns an error that names the first invalid option.
func (o LoadOptions) Validate() error {
	if o.Concurrency < 1 {
		return fmt.Errorf("concurrency %d is below 1", o.Concurrency)
	}
	return errors.Join(o.Parameters.Validate(), o.Part.validate())
}

// LoadReport describes one call of Load.
type LoadReport struct {
	namespace.Parameters
	Part        string `json:"part"`
	TenantCount int    `json:"tenant_count"`
	FolderCount int    `json:"folder_count"`
	// WrittenCount counts the notes that this call wrote: 0 if the namespace was already loaded.
	WrittenCount     int64   `json:"written_count"`
	DurationSeconds  float64 `json:"duration_seconds"`
	ObjectsPerSecond float64 `json:"objects_per_second"`
	// IndexWaitSeconds is the time after the last write until the indexes had caught up and were rebalanced.
	// It is 0 in a part that finished before another.
	IndexWaitSeconds float64 `json:"index_wait_seconds"`
}

// Load writes one part of a namespace. An interrupted load may be repeated. Once every part is
// loaded, Load writes nothing, because runs may have moved the files.
func Load(ctx context.Context, backend Backend, options LoadOptions) (*LoadReport, error) {
	if err := options.Validate(); err != nil {
		return nil, err
	}
	generated, err := namespace.New(options.Parameters)
	if err != nil {
		return nil, err
	}
	if err := storeParameters(ctx, backend, options.Parameters); err != nil {
		return nil, err
	}
	report := &LoadReport{
		Parameters: options.Parameters, Part: options.Part.String(),
		TenantCount: generated.GetTenantCount(), FolderCount: generated.GetFolderCount(),
	}
	if isComplete, err := isLoadComplete(ctx, backend); err != nil || isComplete {
		return report, err
	}

	start := time.Now()
	var writtenCount atomic.Int64
	group, groupCtx := errgroup.WithContext(ctx)
	group.SetLimit(options.Concurrency)
	// In the order of the folders, all parts would write into one tenant, which begins on one shard and one index builder.
	tasks := distribution.NewRandom(options.Parameters.Seed, labelLoadOrder).Perm((report.FolderCount + foldersPerLoadTask - 1) / foldersPerLoadTask)
	for index := options.Part.Index; index < len(tasks) && groupCtx.Err() == nil; index += options.Part.Count {
		first := tasks[index] * foldersPerLoadTask
		group.Go(func() error {
			loader := folderLoader{backend: backend, namespace: generated}
			noteCount, err := loader.loadFolders(groupCtx, first, min(first+foldersPerLoadTask, report.FolderCount))
			writtenCount.Add(int64(noteCount))
			return err
		})
	}
	if err := errors.Join(group.Wait(), ctx.Err()); err != nil {
		return nil, err
	}
	if err := writeWithRetries(ctx, backend, []Write{{Key: getLoadedPartKey(options.Part)}}); err != nil {
		return nil, err
	}
	report.WrittenCount = writtenCount.Load()
	report.DurationSeconds = time.Since(start).Seconds()
	report.ObjectsPerSecond = divide(float64(report.WrittenCount), report.DurationSeconds)
	// Only the last part to finish polls the status.
	if isComplete, err := isLoadComplete(ctx, backend); err != nil || !isComplete || options.SkipsIndexWait {
		return report, err
	}
	if err := waitForIndexes(ctx, backend); err != nil {
		return nil, err
	}
	if err := waitForRebalancing(ctx, backend); err != nil {
		return nil, err
	}
	report.IndexWaitSeconds = time.Since(start).Seconds() - report.DurationSeconds
	return report, nil
}

// folderLoader generates folders and writes them in bounded batches.
type folderLoader struct {
	backend   Backend
	namespace *namespace.Namespace

	batch                    []Write
	bodyBytes, manifestBytes int
}

func (l *folderLoader) loadFolders(ctx context.Context, firstFolder, endFolder int) (noteCount int, err error) {
	parameters := l.namespace.Parameters
	for folder := firstFolder; folder < endFolder; folder++ {
		prefix := l.namespace.GetFolderPrefix(folder)
		key := []byte(prefix)
		firstFile, endFile := l.namespace.GetLoadedFiles(folder)
		content := manifest{fileCount: endFile - firstFile}
		for file := firstFile; file < endFile; file++ {
			key = l.namespace.AppendFileName(key[:len(prefix)], file)
			write := Write{Key: string(key), Body: l.namespace.AppendNote(nil, file)}
			if len(content.recentFiles) < movesPerTransaction {
				content.recentFiles = append(content.recentFiles, Entry{Key: write.Key, Checksum: GetChecksum(write.Body)})
			}
			if err := l.addWrite(ctx, write); err != nil {
				return 0, err
			}
		}
		sequence := distribution.Sequence(distribution.DeriveSeed(parameters.Seed, uint64(folder)))
		body := content.encode(parameters.ManifestBytes, l.namespace.Vocabulary, sequence)
		if err := l.addWrite(ctx, Write{Key: prefix + ManifestName, Body: body, IsManifest: true}); err != nil {
			return 0, err
		}
		noteCount += content.fileCount
	}
	return noteCount, writeWithRetries(ctx, l.backend, l.batch)
}

// addWrite adds write to the batch, after committing the batch if that is full.
func (l *folderLoader) addWrite(ctx context.Context, write Write) error {
	if len(l.batch) >= loadBatchObjectCount || l.bodyBytes >= loadBatchBytes || l.manifestBytes >= loadBatchManifestBytes {
		if err := writeWithRetries(ctx, l.backend, l.batch); err != nil {
			return err
		}
		l.batch, l.bodyBytes, l.manifestBytes = nil, 0, 0
	}
	l.batch = append(l.batch, write)
	l.bodyBytes += len(write.Body)
	if write.IsManifest {
		l.manifestBytes += len(write.Body)
	}
	return nil
}

// writeWithRetries resolves an unknown outcome before it retries, so that no attempt can commit
// after the load has finished.
func writeWithRetries(ctx context.Context, backend Backend, writes []Write) error {
	var unknown *UnknownOutcomeError
	err := retryCall(ctx, func(ctx context.Context) error {
		if unknown != nil {
			if isCommitted, err := unknown.Resolve(ctx); err != nil || isCommitted {
				return err
			}
			unknown = nil
		}
		_, err := backend.Write(ctx, writes)
		errors.As(err, &unknown)
		return err
	})
	if err != nil {
		return fmt.Errorf("write %d objects from key %q: %w", len(writes), writes[0].Key, err)
	}
	return nil
}

// retryCall calls attempt until it succeeds, at most maxAttemptCount times, with backoff.
func retryCall(ctx context.Context, attempt func(context.Context) error) error {
	for attemptCount := 1; ; attemptCount++ {
		attemptCtx, cancel := context.WithTimeout(ctx, attemptTimeout)
		err := attempt(attemptCtx)
		cancel()
		if err == nil || attemptCount == maxAttemptCount || !lifetime.Sleep(ctx, 10*time.Millisecond<<attemptCount) {
			return err
		}
	}
}

func storeParameters(ctx context.Context, backend Backend, parameters namespace.Parameters) error {
	stored, err := readParameters(ctx, backend)
	if errors.Is(err, ErrNotFound) {
		body, err := json.Marshal(parameters)
		if err != nil {
			return err
		}
		return writeWithRetries(ctx, backend, []Write{{Key: parametersKey, Body: body}})
	}
	if err == nil && stored != parameters {
		return fmt.Errorf("the store holds the namespace %+v; load %+v into an empty store", stored, parameters)
	}
	return err
}

func readParameters(ctx context.Context, backend Backend) (namespace.Parameters, error) {
	var parameters namespace.Parameters
	body, err := backend.Get(ctx, parametersKey)
	if err == nil {
		err = json.Unmarshal(body, &parameters)
	}
	if err != nil {
		return parameters, fmt.Errorf("read %s: %w", parametersKey, err)
	}
	return parameters, nil
}

func getLoadedPartKey(part Part) string {
	return fmt.Sprintf("%s%d-of-%d", loadedPartPrefix, part.Index+1, part.Count)
}

// isLoadComplete reports whether all N parts of a load have finished, for any N.
func isLoadComplete(ctx context.Context, backend Backend) (bool, error) {
	entries, err := backend.List(ctx, loadedPartPrefix, nil)
	if err != nil {
		return false, fmt.Errorf("list %s: %w", loadedPartPrefix, err)
	}
	finishedCounts := map[int]int{}
	for _, entry := range entries {
		var number, partCount int
		if _, err := fmt.Sscanf(getBaseName(entry.Key), "%d-of-%d", &number, &partCount); err != nil {
			continue
		}
		if finishedCounts[partCount]++; finishedCounts[partCount] == partCount {
			return true, nil
		}
	}
	return false, nil
}
