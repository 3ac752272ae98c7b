package filetree

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"os"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

type importer struct {
	client   *quire.Client
	progress *progress.Counters
	// fenceKey is a hidden key that never exists, or "". Each import of the prefix deletes it first, which
	// aborts the late commits of earlier ones, also of files that this one does not rewrite.
	fenceKey string
	// skipped is nil without Options.ShouldSkipInvalid.
	skipped *skippedFiles
}

// deleteFenceKey returns the key, or "" if it is too long or the token cannot write it.
func (i importer) deleteFenceKey(ctx context.Context, prefix string) (string, error) {
	key := keyspace.HiddenPrefix + prefix + ".quire-import"
	_, err := i.client.Delete(ctx, key)
	if errors.Is(err, quire.ErrPermissionDenied) || errors.Is(err, quire.ErrInvalidArgument) {
		return "", nil
	}
	return key, err
}

func (i importer) dependOnFenceKey(tx *quire.Tx) {
	if i.fenceKey != "" {
		tx.DependOnKey(i.fenceKey)
	}
}

// Import stores each regular file directory/path under the key NormalizePrefix(prefix) + path.
// It does not rewrite an object whose size and SHA-256 match the file.
func Import(ctx context.Context, client *quire.Client, directory, prefix string, options Options) (Summary, error) {
	prefix = NormalizePrefix(prefix)
	if err := keyspace.ValidatePrefix(prefix); err != nil {
		return Summary{}, err
	}
	if err := validateSegments(strings.TrimSuffix(prefix, "/")); err != nil && prefix != "" {
		options.Warn(fmt.Sprintf(`prefix %q is used literally, although %v; the top level is ""`, prefix, err))
	}
	// An empty read reports an unreachable cluster before the walk, and is an empty import's version.
	start, err := client.Read(ctx, quire.Reads{})
	if err != nil {
		return Summary{}, err
	}
	scans := newScanComparison(func(ctx context.Context, visit func(entry) error) error {
		return walkDirectory(ctx, directory, prefix, visit)
	}, options)
	skippedCount, err := validateEntries(ctx, scans.scanFirstPass, options)
	if err != nil {
		return Summary{}, err
	}
	i := importer{client: client, progress: options.Progress}
	if options.ShouldSkipInvalid {
		i.skipped = &skippedFiles{}
	}
	if i.fenceKey, err = i.deleteFenceKey(ctx, prefix); errors.Is(err, quire.ErrOutcomeUnknown) {
		return Summary{}, fmt.Errorf("%w: %w", ErrIncomplete, err)
	} else if err != nil {
		return Summary{}, err
	}
	summary, err := transferEntries(ctx, "Importing", scans.scanSecondPass, i.importBatch, options)
	summary.Version, summary.SkippedCount = max(summary.Version, start.Version), skippedCount+scans.addedSkipCount
	if err == nil && i.skipped != nil {
		i.skipped.reportFiles(&summary, options.Warn)
	}
	return summary, err
}

func (i importer) importBatch(ctx context.Context, batch []entry) (Summary, error) {
	stored, err := i.client.Read(ctx, quire.Reads{Stats: getKeys(batch)})
	if err != nil {
		return Summary{}, err
	}
	if batch[0].size > maxBatchedBodyBytes {
		return i.importLargeFile(ctx, batch[0], stored)
	}
	return i.importSmallFiles(ctx, batch, stored)
}

func (i importer) importSmallFiles(ctx context.Context, batch []entry, stored *quire.ReadResults) (Summary, error) {
	changedBodies := make(map[string][]byte, len(batch))
	var batchBytes, unchangedCount int64
	for index, e := range batch {
		batchBytes += e.size
		body, err := readSmallFile(ctx, e)
		if i.skipped.skipFile(e, err) {
			continue
		} else if err != nil {
			return Summary{}, err
		}
		if info := stored.Stats[index]; info == nil || info.Size != e.size || info.SHA256 != sha256.Sum256(body) {
			changedBodies[e.key] = body
		} else {
			unchangedCount++
		}
	}
	summary := Summary{Version: stored.Version, UnchangedCount: unchangedCount}
	if len(changedBodies) > 0 {
		result, err := i.client.Transact(ctx, func(tx *quire.Tx) error {
			i.dependOnFenceKey(tx)
			for _, e := range batch {
				if body, isChanged := changedBodies[e.key]; isChanged {
					tx.Put(e.key, body, quire.WithKeyDependency())
				}
			}
			return nil
		})
		if err != nil {
			return Summary{}, fmt.Errorf("store the batch of files from %q: %w", batch[0].path, err)
		}
		summary.Version = result.Version
	}
	i.progress.DoneBytes.Add(batchBytes)
	return summary, nil
}

func readSmallFile(ctx context.Context, e entry) ([]byte, error) {
	file, err := os.Open(e.path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	body := make([]byte, e.size+1) // The extra byte detects growth.
	readBytes, err := io.ReadFull(&checkedReader{ctx: ctx, file: file, inspected: e}, body)
	if err != nil && !errors.Is(err, io.EOF) && !errors.Is(err, io.ErrUnexpectedEOF) {
		return nil, err
	}
	if int64(readBytes) != e.size {
		return nil, fmt.Errorf("%q changed while it was read: its size is no longer %d bytes", e.path, e.size)
	}
	return body[:readBytes], nil
}

func (i importer) importLargeFile(ctx context.Context, e entry, stored *quire.ReadResults) (Summary, error) {
	file, err := os.Open(e.path)
	if i.skipped.skipFile(e, err) {
		i.progress.DoneBytes.Add(e.size)
		return Summary{}, nil
	} else if err != nil {
		return Summary{}, err
	}
	defer file.Close()
	if info := stored.Stats[0]; info != nil && info.Size == e.size {
		hash := sha256.New()
		if _, err := io.Copy(io.MultiWriter(hash, new(progress.Counters).NewWriter(ctx)), file); err != nil {
			return Summary{}, err
		}
		if [sha256.Size]byte(hash.Sum(nil)) == info.SHA256 {
			i.progress.DoneBytes.Add(e.size)
			return Summary{Version: stored.Version, UnchangedCount: 1}, nil
		}
		if _, err := file.Seek(0, io.SeekStart); err != nil {
			return Summary{}, err
		}
	}
	source := &checkedReader{ctx: ctx, file: file, inspected: e}
	upload, err := i.client.Upload(ctx, io.TeeReader(source, i.progress.NewWriter(ctx)), quire.ExpectSize(e.size))
	if err != nil {
		return Summary{}, fmt.Errorf("upload %q: %w", e.path, err)
	}
	defer upload.Release()
	result, err := i.client.Transact(ctx, func(tx *quire.Tx) error {
		i.dependOnFenceKey(tx)
		tx.PutUpload(e.key, upload, quire.WithKeyDependency())
		return nil
	})
	if err != nil {
		return Summary{}, fmt.Errorf("store %q: %w", e.path, err)
	}
	return Summary{Version: result.Version}, nil
}
