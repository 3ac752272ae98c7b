//go:build linux

package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire"
)

// attempt records the steps of one Tx.
type attempt struct {
	tx     *quire.Tx
	record *Record
}

func (w *worker) beginAttempt(label string, client *quire.Client, options ...quire.TxOption) *attempt {
	return &attempt{client.Begin(options...), &Record{Kind: kindTransaction, Label: label, Start: w.recorder.getTime(), IsFresh: len(options) == 0}}
}

func buildPutOptions(value *Value) []quire.PutOption {
	return []quire.PutOption{quire.WithContentType(value.ContentType), quire.WithMetadata(map[string]string{"tag": value.Tag})}
}

func (a *attempt) addWrite(step Step, body []byte) {
	var options []quire.TransferOption
	if step.IsOverwrite {
		options = append(options, quire.Overwrite())
	}
	if step.NewTag != "" {
		options = append(options, quire.ReplaceAttributes("", map[string]string{"tag": step.NewTag}))
	}
	switch step.Operation {
	case "put":
		a.tx.Put(step.Key, body, buildPutOptions(step.Value)...)
	case "delete":
		a.tx.Delete(step.Key)
	case "delete_prefix":
		if strings.HasSuffix(step.Key, "/") {
			a.tx.DeletePrefix(step.Key)
		} else {
			a.tx.DeletePrefix(step.Key, quire.AllowPartialName())
		}
	case "move":
		a.tx.Move(step.Key, step.Destination, options...)
	case "copy":
		a.tx.Copy(step.Key, step.Destination, options...)
	case "move_prefix":
		a.tx.MovePrefix(step.Key, step.Destination, options...)
	case "copy_prefix":
		a.tx.CopyPrefix(step.Key, step.Destination, options...)
	case "depend_key":
		a.tx.DependOnKey(step.Key)
	case "depend_prefix":
		a.tx.DependOnPrefix(step.Key)
	}
	a.record.Steps = append(a.record.Steps, step)
}

func (w *worker) addPut(a *attempt, key string) {
	body, value := w.createBody()
	a.addWrite(Step{Operation: "put", Key: key, Value: value}, body)
}

func (w *worker) commitAttempt(ctx context.Context, a *attempt) error {
	a.record.CommitStart = w.recorder.getTime()
	result, err := a.tx.Commit(ctx)
	a.record.setCommitResult(result, err)
	w.recordAttempt(a)
	return err
}

func (w *workload) recordAttempt(a *attempt) {
	record := a.record
	if record.ID = a.tx.ID(); record.ID != "" {
		// A generated id implies a snapshot, so this makes no call.
		record.Snapshot, _ = a.tx.GetSnapshot(context.Background())
	}
	w.recorder.addRecord(record)
	if record.Status != statusCommitted {
		return
	}
	for latest := w.latestVersion.Load(); record.Version > latest && !w.latestVersion.CompareAndSwap(latest, record.Version); {
		latest = w.latestVersion.Load()
	}
	select {
	case w.writtenKeys <- record.Steps[len(record.Steps)-1].Key:
	default:
	}
}

func (w *worker) loadInitialObjects() {
	a := w.beginAttempt("load", w.admin)
	for index := range folderCount * 10 {
		w.addPut(a, w.pickKey(formatFolder(index%folderCount)))
	}
	for index := range bulkKeyCount {
		w.addPut(a, fmt.Sprintf("wb/0/k%04d", index))
	}
	requireSuccess(w.commitAttempt(context.Background(), a))
	w.firstVersion, w.firstVersionTime = a.record.Version, a.record.End
}

// runFolderTransaction lists a folder in a turn, moves up to six files and rewrites the manifest.
func (w *worker) runFolderTransaction(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, pickElement(w.random, []time.Duration{3 * time.Second, time.Minute}))
	defer cancel()
	_ = w.transactInFolder(ctx, w.pickClient(0), w.pickFolder())
}

func (w *worker) transactInFolder(ctx context.Context, client *quire.Client, folder string) error {
	start := w.recorder.getTime()
	var a *attempt
	result, err := client.Transact(ctx, func(tx *quire.Tx) error {
		if a != nil {
			a.record.Status = statusRetried
			w.recordAttempt(a)
		}
		a = &attempt{tx, &Record{Kind: kindTransaction, Label: "folder", Start: start}}
		results, err := executeBatchRead(ctx, tx, a.record, quire.Reads{Lists: []string{folder}, Gets: []string{folder + "manifest"}})
		if err != nil {
			return err
		}
		if w.random.IntN(15) == 0 {
			return errFunctionFailed
		}
		entries, destinationFolder := results.Lists[0].Entries, w.pickFolder()
		for _, index := range w.random.Perm(len(entries))[:min(len(entries), 1+w.random.IntN(6))] {
			step := Step{Operation: "move", Key: entries[index].Key, Destination: w.pickKey(destinationFolder), IsOverwrite: w.random.IntN(4) > 0}
			switch w.random.IntN(24) {
			case 0, 1, 2, 3, 4, 5:
				step.Operation = "copy"
			case 6:
				step.NewTag = w.createTag()
			case 7:
				a.addWrite(w.createWriteStep(pickElement(w.random, []string{folder, destinationFolder})))
			}
			if step.Key != step.Destination {
				a.addWrite(step, nil)
			}
		}
		body, value := w.createBody()
		if w.options.manifestBytes > 0 {
			body = append(body, make([]byte, w.options.manifestBytes)...)
			value = &Value{Hash: hashBody(body), ContentType: "application/x-binary", Tag: value.Tag, Size: int64(len(body))}
		}
		a.addWrite(Step{Operation: "put", Key: folder + "manifest", Value: value}, body)
		a.record.CommitStart = w.recorder.getTime()
		return nil
	})
	if a != nil {
		a.record.setCommitResult(result, err)
		a.record.IsCurrent = errors.Is(err, errFunctionFailed) || errors.Is(err, quire.ErrNotFound) || errors.Is(err, quire.ErrAlreadyExists)
		w.recordAttempt(a)
		if a.record.IsCurrent {
			return nil
		}
	}
	return err
}

var errFunctionFailed = errors.New("the transaction function returned an error")

func (w *worker) runRandomTransaction(ctx context.Context) {
	w.runRandomSteps(ctx, w.beginAttempt("random", w.pickClient(20)), w.pickFolder())
}

func (w *worker) runOldSnapshotTransaction(ctx context.Context) {
	snapshot := w.pickOldVersion(w.options.conflictWindow * 5 / 4)
	w.runRandomSteps(ctx, w.beginAttempt("old_snapshot", w.pickClient(20), quire.AtSnapshot(snapshot)), formatFolder(w.random.IntN(folderCount)))
}

func (w *worker) runRandomSteps(ctx context.Context, a *attempt, folder string) {
	ctx, cancel := w.createCallContext(ctx)
	defer cancel()
	for range 1 + w.random.IntN(4) {
		if w.random.IntN(2) == 0 {
			a.addWrite(w.createWriteStep(folder))
		} else if err := executeRead(ctx, a.tx, a.record, w.createReadStep(folder)); err != nil {
			a.record.setError(err)
			w.recordAttempt(a)
			return
		}
	}
	if w.random.IntN(4) == 0 {
		sleepFor(ctx, time.Duration(w.random.IntN(60))*time.Millisecond)
	}
	if key := w.pickKey(w.pickFolder()); w.random.IntN(2) == 0 {
		w.addPut(a, key)
	} else {
		a.addWrite(Step{Operation: "delete", Key: key}, nil)
	}
	_ = w.commitAttempt(ctx, a)
}

// runFillerPut raises the commit rate at little cost. Its keys are too many to be replaced before a loss would show.
func (w *worker) runFillerPut(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 6*time.Second)
	defer cancel()
	a := w.beginAttempt("filler", w.pickClient(0), quire.AtSnapshot(w.latestVersion.Load()))
	body, value := w.createBinaryBody(w.random.IntN(60))
	a.addWrite(Step{Operation: "put", Key: fmt.Sprintf("wlf/%d/%d", w.random.IntN(40), w.random.IntN(200)), Value: value}, body)
	_ = w.commitAttempt(ctx, a)
}

// runBulkMove scans a folder of several pages and shards and moves it, while a put races with it.
func (w *worker) runBulkMove(ctx context.Context) {
	a := w.beginAttempt("bulk", w.pickClient(0))
	results, err := executeBatchRead(ctx, a.tx, a.record, quire.Reads{Lists: []string{"wb/"}})
	if err != nil || len(results.Lists[0].Prefixes) == 0 {
		a.record.setError(err)
		w.recordAttempt(a)
		return
	}
	source := pickElement(w.random, results.Lists[0].Prefixes)
	hasScan, hasRace := w.random.IntN(2) == 0, w.random.IntN(3) == 0
	if hasScan && executeRead(ctx, a.tx, a.record, Step{Operation: "scan", Key: source}) != nil {
		return
	}
	if hasRace {
		competitor := w.beginAttempt("bulk_race", w.pickClient(0))
		w.addPut(competitor, fmt.Sprintf("%sk%04d", source, bulkKeyCount+20-w.random.IntN(400)))
		_ = w.commitAttempt(ctx, competitor)
	}
	if !hasScan || !hasRace {
		destination := fmt.Sprintf("wb/%d/", (int(source[3]-'0')+1+w.random.IntN(2))%3)
		a.addWrite(Step{Operation: "move_prefix", Key: source, Destination: destination, IsOverwrite: w.random.IntN(2) == 0}, nil)
	}
	w.addPut(a, "wb.manifest")
	_ = w.commitAttempt(ctx, a)
}

// fixedRequest is a commit that can be sent any number of times.
type fixedRequest struct {
	id       string
	snapshot uint64
	steps    []Step
	bodies   [][]byte
}

func (w *worker) sendRequest(ctx context.Context, label string, client *quire.Client, request *fixedRequest) *Record {
	a := w.beginAttempt(label, client, quire.WithID(request.id), quire.AtSnapshot(request.snapshot))
	for index, step := range request.steps {
		a.addWrite(step, request.bodies[index])
	}
	record := &Record{Kind: kindOutcome, Label: label, ID: request.id, Start: a.record.Start}
	record.setCommitResult(a.tx.Commit(ctx))
	w.recorder.addRecord(record)
	return record
}

// runDuplicateCommit sends one id through two nodes at once, resends an earlier id, and reuses that
// id for other writes.
func (w *worker) runDuplicateCommit(ctx context.Context) {
	ctx, cancel := w.createCallContext(ctx)
	defer cancel()
	request := &fixedRequest{id: "fixed-" + w.createTag(), snapshot: w.latestVersion.Load()}
	for range 2 {
		step, body := w.createWriteStep(w.pickFolder())
		request.steps, request.bodies = append(request.steps, step), append(request.bodies, body)
	}
	start := w.recorder.getTime()
	w.recorder.addRecord(&Record{
		Kind: kindTransaction, Label: "duplicate", ID: request.id, Snapshot: request.snapshot, Steps: request.steps,
		Start: start, CommitStart: start, Status: statusUnknown,
	})
	var sends sync.WaitGroup
	for range 2 {
		client := w.pickClient(70)
		sends.Go(func() { w.sendRequest(ctx, "duplicate", client, request) })
	}
	sends.Wait()
	w.sentRequests = append(w.sentRequests, request)
	earlier := pickElement(w.random, w.sentRequests)
	if w.sendRequest(ctx, "resend", w.pickClient(50), earlier).Status == statusCommitted && w.random.IntN(4) == 0 {
		reused := &fixedRequest{earlier.id, w.latestVersion.Load(), []Step{{Operation: "delete", Key: "wb.manifest"}}, [][]byte{nil}}
		w.sendRequest(ctx, "id_reuse", w.pickClient(50), reused)
	}
}

// runIdempotentCommit calls Transact with one idempotency key until two concurrent callers have a result.
func (w *worker) runIdempotentCommit(context.Context) {
	body, value := w.createBody()
	id, key, start := "idempotent-"+value.Tag, w.pickKey(w.pickFolder()), w.recorder.getTime()
	w.recorder.addRecord(&Record{
		Kind: kindTransaction, Label: "idempotent", ID: id, Steps: []Step{{Operation: "put", Key: key, Value: value}},
		Start: start, CommitStart: start, Status: statusUnknown,
	})
	var callers sync.WaitGroup
	for _, client := range w.clients {
		timeout := time.Duration(1+w.random.IntN(20)) * time.Millisecond
		callers.Go(func() {
			_ = retryUntilSuccess(recoveryTimeout, func() error {
				ctx, cancel := context.WithTimeout(context.Background(), timeout)
				defer cancel()
				timeout = 3 * time.Second
				result, err := client.Transact(ctx, func(tx *quire.Tx) error {
					tx.Put(key, body, buildPutOptions(value)...)
					return nil
				}, quire.WithIdempotencyKey(id))
				if err == nil {
					w.recorder.addRecord(&Record{Kind: kindOutcome, Label: "idempotent", ID: id, Start: start, Status: statusCommitted, Version: result.Version})
				}
				return err
			})
		})
	}
	callers.Wait()
}

// delayReader returns io.EOF after a delay.
type delayReader struct {
	ctx   context.Context
	delay time.Duration
}

func (r delayReader) Read([]byte) (int, error) {
	sleepFor(r.ctx, r.delay)
	return 0, io.EOF
}

// runLongUpload stalls an upload and holds its handle beyond the lease, commits it, deletes the object,
// and commits the released handle again. The last commit may abort, but its body must not be missing.
func (w *worker) runLongUpload(ctx context.Context) {
	drawDelay := func() time.Duration {
		return time.Duration(w.random.Int64N(int64(min(2*w.options.uploadLease, 20*time.Second))))
	}
	body, value := w.createBinaryBody(4<<20 + 1000 + w.random.IntN(1<<20))
	client, splitOffset := w.pickClient(0), 4<<20+500
	upload, err := client.Upload(ctx, io.MultiReader(bytes.NewReader(body[:splitOffset]), delayReader{ctx, drawDelay()}, bytes.NewReader(body[splitOffset:])))
	if w.recorder.addEvent("long_upload", err); err != nil {
		return
	}
	defer upload.Release()
	for _, label := range []string{"upload", "released_upload"} {
		if !sleepFor(ctx, drawDelay()) {
			return
		}
		a, key := w.beginAttempt(label, client), fmt.Sprintf("wl/%d", w.random.IntN(4))
		a.tx.PutUpload(key, upload, buildPutOptions(value)...)
		a.record.Steps = []Step{{Operation: "put", Key: key, Value: value}}
		if w.commitAttempt(ctx, a) != nil || label != "upload" || w.random.IntN(2) == 0 {
			return
		}
		removal := w.beginAttempt("upload_delete", client)
		removal.addWrite(Step{Operation: "delete", Key: key}, nil)
		_ = w.commitAttempt(ctx, removal)
	}
}

// probeMinority sends commits and fresh reads to target until ctx ends.
func (w *worker) probeMinority(ctx context.Context, target *node) {
	client, snapshot := w.nodeClients[target.index].Load(), w.pickOldVersion(time.Millisecond)
	var calls sync.WaitGroup
	defer calls.Wait()
	for ctx.Err() == nil {
		// A stated snapshot and an inline body need no node outside the minority.
		a := w.beginAttempt("minority", client, quire.AtSnapshot(snapshot))
		body, value := w.createBinaryBody(16)
		a.addWrite(Step{Operation: "put", Key: fmt.Sprintf("wm/%d", target.index), Value: value}, body)
		step := Step{Operation: "list", Key: w.pickFolder()}
		calls.Go(func() { _ = w.commitAttempt(ctx, a) })
		calls.Go(func() { _ = w.recordRead(ctx, "minority", client, 0, step) })
		sleepFor(ctx, 200*time.Millisecond)
	}
}

// resolveOutcomes resolves every unknown id, and looks up a sample of about sampleCount other ids. Each id has
// recoveryTimeout from its first request. The remaining ids are skipped once no request has succeeded for that long.
func (w *workload) resolveOutcomes(sampleCount int) {
	var transactions []*Record
	for _, record := range w.recorder.getRecords() {
		if record.Kind == kindTransaction && record.ID != "" && record.CommitStart != 0 && !slices.Contains([]string{"idempotent", "token", "http_put", "revert"}, record.Label) {
			transactions = append(transactions, record)
		}
	}
	start := w.recorder.getTime()
	var lastSuccessTime, skippedCount atomic.Int64
	lastSuccessTime.Store(int64(start))
	runInParallel(len(transactions), 64, func(index int) {
		transaction := transactions[index]
		if transaction.Status != statusUnknown && index%(1+len(transactions)/sampleCount) != 0 {
			return
		}
		if w.recorder.getTime()-time.Duration(lastSuccessTime.Load()) >= recoveryTimeout {
			skippedCount.Add(1)
			return
		}
		ctx, cancel := context.WithTimeout(context.Background(), recoveryTimeout)
		defer cancel()
		record := &Record{Kind: kindOutcome, Label: "final", ID: transaction.ID, Start: w.recorder.getTime(), Status: statusAborted}
		var outcome quire.Outcome
		err := retryUntilSuccess(recoveryTimeout, func() (err error) {
			if transaction.Status == statusUnknown {
				outcome, err = w.admin.ResolveOutcome(ctx, transaction.ID, transaction.Snapshot)
			} else if outcome, err = w.admin.GetOutcome(ctx, transaction.ID); errors.Is(err, quire.ErrOutcomeUnknown) {
				record.Status, err = statusUnknown, nil
			}
			if errors.Is(err, quire.ErrOutcomeExpired) {
				// After a forced recovery, this is the answer for an undecided id with a snapshot of the other history.
				record.Status, err = statusUnknown, nil
			}
			return err
		})
		if err != nil {
			record.setError(err)
		} else if lastSuccessTime.Store(int64(w.recorder.getTime())); outcome.Committed {
			record.Status, record.Version = statusCommitted, outcome.Version
		}
		w.recorder.addRecord(record)
	})
	log.Printf("the outcome lookups took %.1fs", (w.recorder.getTime() - start).Seconds())
	if skippedCount.Load() > 0 {
		w.recorder.addViolation("no_recovery", "no outcome lookup succeeded for %v; %d ids were skipped", recoveryTimeout, skippedCount.Load())
	}
}

func runInParallel(taskCount, workerCount int, task func(index int)) {
	var group sync.WaitGroup
	for firstIndex := range workerCount {
		group.Go(func() {
			for index := firstIndex; index < taskCount; index += workerCount {
				task(index)
			}
		})
	}
	group.Wait()
}

// runPartialNameDelete requires the refusal of a recursive delete whose prefix does not end with "/".
func (w *worker) runPartialNameDelete(ctx context.Context) {
	tx := w.pickClient(20).Begin()
	tx.DeletePrefix(w.pickFolder() + "s0")
	if _, err := tx.Commit(ctx); ctx.Err() == nil && !errors.Is(err, quire.ErrInvalidArgument) {
		w.recorder.addViolation("partial_name", "received %v, expected invalid_argument", err)
	}
}
