package chaos

import (
	"cmp"
	"context"
	"fmt"
	"path"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/history"
)

const (
	folderMoveCount = 6
	maxPageCount    = 8
	// multiChunkInterval separates the uploads of more than one chunk, which the first worker makes.
	multiChunkInterval = 10 * time.Second
	// defaultSnapshotLifetime exceeds the default read window.
	defaultSnapshotLifetime = 3 * time.Minute
	// maxResendAge bounds resends, as does half of the outcome retention. Past the retention, a request
	// with a generated id has no outcome.
	maxResendAge = 30 * time.Second
	// idempotencyKeyInterval is the period in which all workers use the same idempotency key.
	idempotencyKeyInterval = 250 * time.Millisecond
)

// worker performs random actions one after another.
type worker struct {
	*generator
	load    *Load
	client  *Client
	index   int
	idCount int

	nextMultiChunkTime time.Time
	// resolvableVersion was the newest version at resolvableSince.
	resolvableVersion uint64
	resolvableSince   time.Time
	// longSnapshot stays open until longSnapshotEndTime, or is nil.
	longSnapshot        *quire.Snapshot
	longSnapshotEndTime time.Time
	// earlierRequest was first sent at earlierRequestTime, or is nil.
	earlierRequest     *Request
	earlierRequestTime time.Time
}

// actions holds each action with its share in percent.
var actions = [...]struct {
	percent int
	perform func(*worker, context.Context)
}{
	{14, (*worker).runFolderTransaction},
	{22, (*worker).runRandomTransaction},
	{10, (*worker).putBlindly},
	{3, (*worker).putUpload},
	{5, (*worker).runIdempotentTransaction},
	{8, (*worker).sendAndResend},
	{3, (*worker).resendEarlierRequest},
	{5, (*worker).settleUndecided},
	{18, (*worker).readFreshSnapshot},
	{6, (*worker).readOldVersion},
	{6, (*worker).readLongSnapshot},
}

// run performs actions under ctx until stopCtx ends.
func (w *worker) run(ctx, stopCtx context.Context) {
	for lifetime.Sleep(stopCtx, w.drawDuration(2*w.load.options.ThinkTime)) {
		draw := w.IntN(100)
		for _, action := range actions {
			if draw -= action.percent; draw < 0 {
				action.perform(w, ctx)
				break
			}
		}
	}
	if w.longSnapshot != nil {
		_ = w.longSnapshot.Close()
	}
}

func (w *worker) drawDuration(limit time.Duration) time.Duration {
	return time.Duration(w.Int64N(int64(limit) + 1))
}

// delayCommit lets other transactions commit between the reads and the commit of this one.
func (w *worker) delayCommit(ctx context.Context) {
	lifetime.Sleep(ctx, w.drawDuration(w.load.options.ThinkTime))
}

func (w *worker) generateID() string {
	w.idCount++
	return fmt.Sprintf("%s-%d-%d", w.load.runID, w.index, w.idCount)
}

func (w *worker) getOutcomeRetention() time.Duration {
	return cmp.Or(w.load.options.OutcomeRetention, minOutcomeRetention)
}

// getResolvableVersion returns a version that was the newest within half of the outcome retention.
// A commit at an older one may get outcome_expired, and its effect could never be learned.
func (w *worker) getResolvableVersion() uint64 {
	if time.Since(w.resolvableSince) >= w.getOutcomeRetention()/2 {
		w.resolvableVersion, _ = w.load.recorder.getProgress()
		w.resolvableSince = time.Now()
	}
	return w.resolvableVersion
}

// chooseOldVersion returns a version whose distance from the newest is log-uniform.
func (w *worker) chooseOldVersion() uint64 {
	newestVersion, _ := w.load.recorder.getProgress()
	return newestVersion - min(w.Uint64N(1<<w.IntN(16)), newestVersion-w.load.startVersion)
}

// runFolderTransaction lists a folder, moves its first files to another one and rewrites its manifest.
func (w *worker) runFolderTransaction(ctx context.Context) {
	source, destination := w.chooseFolderName(), w.chooseFolderName()
	var movedKey string
	w.client.transact(ctx, "", func(t *Transaction) ([]Write, error) {
		read := t.Read(ctx, history.Query{Key: source + "/", IsListing: true}, history.Query{Key: getManifestKey(source), WithBody: true})
		if read.Error != "" {
			return nil, errReadFailed
		}
		var writes []Write
		for _, object := range read.Reads[0].Objects {
			if source != destination && len(writes) < folderMoveCount {
				move := history.Write{Kind: history.WriteMove, Key: object.Key, Destination: destination + "/" + path.Base(object.Key), IsOverwrite: w.drawPercent(85)}
				writes, movedKey = append(writes, Write{Write: move}), []string{move.Key, move.Destination}[w.IntN(2)]
			}
		}
		w.delayCommit(ctx)
		return append(writes, w.choosePut(getManifestKey(source))), nil
	})
	if movedKey != "" {
		w.transactAfterWrite(ctx, movedKey)
	}
}

// transactAfterWrite lists the folder of key, whose replica may not have applied the preceding commit yet.
// The transaction only reads, returns an error, or copies from or to key, which is often refused.
func (w *worker) transactAfterWrite(ctx context.Context, key string) {
	requests := [][]history.Query{{{Key: keyspace.GetFolder(key), IsListing: true}}}
	if w.drawPercent(25) {
		// The written key is outside the folder that determines the snapshot.
		requests = [][]history.Query{{{Key: w.chooseFolderName() + "/", IsListing: true}}, {{Key: key}}}
	}
	if w.drawPercent(50) {
		requests = append(requests, w.chooseQueries())
	}
	var writes []Write
	var functionErr error
	switch otherKey := w.chooseKey(); w.IntN(4) {
	case 0:
		writes = []Write{{Write: history.Write{Kind: history.WriteCopy, Key: key, Destination: otherKey}}}
	case 1:
		writes = []Write{w.choosePut(otherKey), {Write: history.Write{Kind: history.WriteCopy, Key: otherKey, Destination: key}}}
	case 2:
		functionErr = errApplication
	}
	w.client.transact(ctx, "", func(t *Transaction) ([]Write, error) {
		for _, queries := range requests {
			if t.Read(ctx, queries...).Error != "" {
				return nil, errReadFailed
			}
		}
		return writes, functionErr
	})
}

// runRandomTransaction commits random writes after random reads, at a fresh or an old snapshot.
func (w *worker) runRandomTransaction(ctx context.Context) {
	var id string
	var snapshot uint64
	if w.drawPercent(30) {
		id = w.generateID()
	}
	if w.drawPercent(25) {
		snapshot = max(w.chooseOldVersion(), w.getResolvableVersion())
	}
	t := w.client.Begin(id, snapshot)
	defer t.tx.Rollback()
	for range w.IntN(3) {
		if t.Read(ctx, w.chooseQueries()...).Error != "" {
			return
		}
	}
	if w.drawPercent(10) {
		t.addDependency(w.chooseKey(), false)
	} else if w.drawPercent(10) {
		t.addDependency(w.chooseListingPrefix(), true)
	}
	w.delayCommit(ctx)
	commit := t.Commit(ctx, w.chooseWrites()...)
	if commit.Error == history.ErrorOutcomeUnknown && w.drawPercent(50) {
		t.Commit(ctx)
	} else if commit.ID != "" && w.drawPercent(20) {
		w.client.LookupOutcome(ctx, commit.ID)
	}
}

func (w *worker) putBlindly(ctx context.Context) {
	puts := make([]Write, 1+w.IntN(folderMoveCount))
	for index := range puts {
		puts[index] = w.choosePut(w.chooseKey())
	}
	w.client.transact(ctx, "", func(*Transaction) ([]Write, error) { return puts, nil })
	// The folder of a top-level key may contain keys outside the history.
	if key := puts[0].Key; w.drawPercent(50) && strings.HasPrefix(keyspace.GetFolder(key), w.prefix) {
		w.transactAfterWrite(ctx, key)
	}
}

func (w *worker) putUpload(ctx context.Context) {
	size := w.IntN(1 << (8 + w.IntN(10)))
	if w.index == 0 && !w.load.options.OmitsLargeBodies && time.Now().After(w.nextMultiChunkTime) {
		size, w.nextMultiChunkTime = keyspace.MaxChunkBytes+1+size, time.Now().Add(multiChunkInterval)
	}
	put := w.generatePut(w.chooseKey(), size)
	if w.client.uploadBody(ctx, &put) {
		defer put.upload.Release()
		w.client.Begin("", 0).Commit(ctx, put)
	}
}

// runIdempotentTransaction uses a key that other workers use at about the same time, or have used.
func (w *worker) runIdempotentTransaction(ctx context.Context) {
	number := uint64(w.load.recorder.GetTime() / idempotencyKeyInterval)
	number -= min(number, w.Uint64N(2))
	shared := newGenerator(^w.load.options.Seed, number, w.prefix)
	folderName := shared.chooseFolderName()
	put := shared.generatePut(getManifestKey(folderName), 100)
	w.client.transact(ctx, fmt.Sprintf("%s-key-%d", w.load.runID, number), func(t *Transaction) ([]Write, error) {
		if t.Read(ctx, history.Query{Key: folderName + "/", IsListing: true}).Error != "" {
			return nil, errReadFailed
		}
		w.delayCommit(ctx)
		return []Write{put}, nil
	})
}

// sendToRandomNode prepares one send of request. A third of the sends stop waiting early, which
// loses the reply or cancels the request.
func (w *worker) sendToRandomNode(ctx context.Context, request *Request) func() *history.Operation {
	config := w.load.options.Config
	address, timeout := config.Endpoints[w.IntN(len(config.Endpoints))], config.Timeout
	if w.drawPercent(33) {
		timeout = w.drawDuration(100 * time.Microsecond << w.IntN(10))
	}
	return func() *history.Operation {
		ctx, cancel := context.WithTimeout(ctx, timeout)
		defer cancel()
		return w.load.SendRequest(ctx, address, request)
	}
}

// sendAndResend sends one id through several nodes at once, sometimes in a race with its resolve.
func (w *worker) sendAndResend(ctx context.Context) {
	request := &Request{ID: w.generateID(), Writes: w.chooseWrites()}
	newestVersion, _ := w.load.recorder.getProgress()
	if w.drawPercent(60) {
		request.Snapshot = newestVersion - min(w.Uint64N(8), newestVersion-w.load.startVersion)
		request.Dependencies = []history.Query{{Key: w.chooseKey()}, {Key: w.chooseListingPrefix(), IsListing: true, IsRecursive: w.drawPercent(30)}}
	}
	if w.earlierRequest == nil || w.drawPercent(10) {
		w.earlierRequest, w.earlierRequestTime = request, time.Now()
	}
	replies := make([]*history.Operation, 1+w.IntN(3))
	var sends sync.WaitGroup
	for index := range replies {
		send := w.sendToRandomNode(ctx, request)
		sends.Go(func() { replies[index] = send() })
	}
	if w.drawPercent(20) {
		lifetime.Sleep(ctx, w.drawDuration(100*time.Microsecond<<w.IntN(8)))
		w.client.ResolveOutcome(ctx, request.ID, newestVersion)
	}
	sends.Wait()
	if slices.ContainsFunc(replies, func(reply *history.Operation) bool { return reply.Outcome != nil }) && w.drawPercent(30) {
		w.sendToRandomNode(ctx, &Request{ID: request.ID, Snapshot: request.Snapshot, Writes: []Write{w.generatePut(w.chooseKey(), 16)}})()
	}
}

// resendEarlierRequest repeats a request that may have been decided before the latest faults.
func (w *worker) resendEarlierRequest(ctx context.Context) {
	if w.earlierRequest != nil && time.Since(w.earlierRequestTime) < min(maxResendAge, w.getOutcomeRetention()/2) {
		w.sendToRandomNode(ctx, w.earlierRequest)()
	}
}

// settleUndecided looks up or resolves ids of any worker.
func (w *worker) settleUndecided(ctx context.Context) {
	isLookup := w.drawPercent(30)
	for id, snapshot := range w.load.recorder.findUndecided(8) {
		if isLookup {
			w.client.LookupOutcome(ctx, id)
			return
		}
		if w.client.ResolveOutcome(ctx, id, snapshot).Outcome == nil {
			return
		}
	}
}

func (w *worker) readFreshSnapshot(ctx context.Context) { w.client.Read(ctx, w.chooseQueries()...) }

func (w *worker) readOldVersion(ctx context.Context) {
	if snapshot := w.client.OpenSnapshot(ctx, w.chooseOldVersion()); snapshot != nil {
		defer snapshot.Close()
		w.readPages(ctx, snapshot)
	}
}

func (w *worker) readLongSnapshot(ctx context.Context) {
	if w.longSnapshot != nil && time.Now().After(w.longSnapshotEndTime) {
		_ = w.longSnapshot.Close()
		w.longSnapshot = nil
	}
	if w.longSnapshot == nil {
		w.longSnapshot = w.client.OpenSnapshot(ctx, 0)
		w.longSnapshotEndTime = time.Now().Add(w.drawDuration(cmp.Or(w.load.options.MaxSnapshotLifetime, defaultSnapshotLifetime) >> w.IntN(6)))
	}
	if w.longSnapshot != nil {
		w.readPages(ctx, w.longSnapshot)
	}
}

// readPages performs random queries, and follows a limited listing through its next pages.
func (w *worker) readPages(ctx context.Context, snapshot *quire.Snapshot) {
	queries := w.chooseQueries()
	for range maxPageCount {
		read := w.client.ReadSnapshot(ctx, snapshot, queries...)
		if read.Error != "" || read.Reads[0].NextStart == "" {
			return
		}
		queries[0].StartKey = read.Reads[0].NextStart
	}
}
