//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/palisade-docs/quire"
)

// runServiceProbe makes one uncontended call with default timeouts. A failure is a violation if
// strictLabel is set for the whole call.
func (w *worker) runServiceProbe(ctx context.Context, operation string) {
	label, client, startTime := w.strictLabel.Load(), pickElement(w.random, w.clients[:2]), time.Now()
	var err error
	switch operation {
	case "put":
		if w.isWritingPaused.Load() {
			return
		}
		a := w.beginAttempt("probe", client)
		body, value := w.createBinaryBody(pickElement(w.random, []int{20, 3000, 300_000}))
		a.addWrite(Step{Operation: "put", Key: fmt.Sprintf("w%d/probe/%d", w.random.IntN(tenantCount), w.random.IntN(3)), Value: value}, body)
		if err = w.commitAttempt(ctx, a); errors.Is(err, quire.ErrAborted) {
			err = nil
		}
	case "transact":
		if w.isWritingPaused.Load() {
			return
		}
		transactContext, cancel := context.WithTimeout(ctx, 11*time.Second)
		defer cancel()
		err = w.transactInFolder(transactContext, client, formatFolder(w.random.IntN(folderCount)))
	case "read":
		err = w.recordRead(ctx, "probe", client, 0, w.createReadStep(formatFolder(w.random.IntN(folderCount))))
	case "search":
		_, err = client.Search(ctx, quire.MatchPrefix(formatFolder(w.random.IntN(folderCount))), quire.WithMinVersion(w.latestVersion.Load()), quire.WithMaxWait(10*time.Second))
	case "watch":
		watchContext, cancel := context.WithTimeout(ctx, 11*time.Second)
		defer cancel()
		for _, err = range client.Watch(watchContext, "w0/") {
			break
		}
	}
	if err != nil && ctx.Err() == nil && label != nil && label == w.strictLabel.Load() {
		w.recorder.addViolation("service_"+operation, "during %s, after %v: %.500s", *label, time.Since(startTime), err)
	}
}

// runReadOnlyTransaction records the reads of a Transact without writes as a fresh read at its result's version.
func (w *worker) runReadOnlyTransaction(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 3*time.Second)
	defer cancel()
	folder := formatFolder(w.random.IntN(folderCount))
	record := &Record{Kind: kindRead, Label: "transact", Start: w.recorder.getTime(), IsFresh: true}
	step, hasSecondRead := w.createReadStep(formatFolder(w.random.IntN(folderCount))), w.random.IntN(2) == 0
	result, err := w.pickClient(30).Transact(ctx, func(tx *quire.Tx) error {
		record.Steps = nil
		if _, err := executeBatchRead(ctx, tx, record, quire.Reads{Lists: []string{folder}}); err != nil || !hasSecondRead {
			return err
		}
		return executeRead(ctx, tx, record, step)
	})
	record.Snapshot = result.Version
	if record.setError(err); record.Code == "snapshot_too_old" && ctx.Err() == nil {
		w.recorder.addViolation("transact_retry", "Transact returned before its context ended: %v", err)
	}
	w.recorder.addRecord(record)
}

// runIdleWatch watches a rarely written prefix without progress events, which uses the client's long polls.
func (w *worker) runIdleWatch(ctx context.Context) {
	prefix, position := w.pickKey(formatFolder(w.random.IntN(folderCount))), w.latestVersion.Load()
	for event, err := range w.pickClient(30).Watch(ctx, prefix, quire.AfterVersion(position)) {
		if ctx.Err() != nil {
			return
		}
		var items []string
		for _, change := range event.Changes {
			items = append(items, formatInfo(change.Key, change.Object))
		}
		record := &Record{Kind: kindWatch, Label: "idle", Key: prefix, Start: w.recorder.getTime(), Snapshot: position, Version: event.Version, Result: joinItems(items)}
		record.setError(err)
		w.recorder.addRecord(record)
		position = event.Version
	}
}
