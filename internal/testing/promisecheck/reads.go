//go:build linux

package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire"
)

// formatListing lists the entries and then the child prefixes, each in the received order.
func formatListing(listing *quire.Listing) string {
	var items []string
	for index := range listing.Entries {
		items = append(items, formatInfo("", &listing.Entries[index]))
	}
	return joinItems(append(items, listing.Prefixes...))
}

func executeBatchRead(ctx context.Context, reader quire.Reader, record *Record, reads quire.Reads) (*quire.ReadResults, error) {
	results, err := reader.Read(ctx, reads)
	if err != nil {
		return nil, err
	}
	record.Snapshot = results.Version
	for index, key := range reads.Gets {
		record.Steps = append(record.Steps, Step{Operation: "get", Key: key, Result: formatObject(key, results.Gets[index])})
	}
	for index, key := range reads.Stats {
		record.Steps = append(record.Steps, Step{Operation: "stat", Key: key, Result: formatInfo(key, results.Stats[index])})
	}
	for index, prefix := range reads.Lists {
		record.Steps = append(record.Steps, Step{Operation: "list", Key: prefix, Result: formatListing(results.Lists[index])})
	}
	return results, nil
}

// executeRead appends step with its result to record, unless the read fails.
func executeRead(ctx context.Context, reader quire.Reader, record *Record, step Step) (err error) {
	options, listing := []quire.ListOption{quire.StartingAt(step.StartKey)}, &quire.Listing{}
	if step.IsRecursive {
		options = append(options, quire.Recursive())
	}
	switch _, isClient := reader.(*quire.Client); {
	case step.Operation == "get":
		_, err = executeBatchRead(ctx, reader, record, quire.Reads{Gets: []string{step.Key}})
		return err
	case step.Operation == "stat":
		_, err = executeBatchRead(ctx, reader, record, quire.Reads{Stats: []string{step.Key}})
		return err
	case step.Operation == "list" || isClient:
		// Client.Scan does not state its version.
		if listing, err = reader.List(ctx, step.Key, append(options, quire.WithLimit(step.Limit))...); err != nil {
			return err
		}
		record.Snapshot = listing.Version
	default:
		for item, err := range reader.Scan(ctx, step.Key, options...) {
			if err != nil {
				return err
			}
			if item.IsPrefix {
				listing.Prefixes = append(listing.Prefixes, item.Key)
			} else {
				listing.Entries = append(listing.Entries, item.ObjectInfo)
			}
			if len(listing.Entries)+len(listing.Prefixes) == step.Limit {
				break
			}
		}
	}
	step.Result = formatListing(listing)
	record.Steps = append(record.Steps, step)
	return nil
}

// recordRead records one read at version, or at a fresh snapshot if version is 0.
func (w *workload) recordRead(ctx context.Context, label string, reader quire.Reader, version uint64, step Step) error {
	record := &Record{Kind: kindRead, Label: label, Start: w.recorder.getTime(), IsFresh: version == 0}
	err := executeRead(ctx, reader, record, step)
	if record.setError(err); version != 0 {
		record.Snapshot = version
	}
	if err != nil {
		record.Key = step.Key
	}
	w.recorder.addRecord(record)
	return err
}

func (w *worker) runFreshRead(ctx context.Context) {
	ctx, cancel := w.createCallContext(ctx)
	defer cancel()
	folder, client := formatFolder(w.random.IntN(folderCount)), w.pickClient(20)
	if w.random.IntN(8) > 0 {
		_ = w.recordRead(ctx, "fresh", client, 0, w.createReadStep(folder))
		return
	}
	record := &Record{Kind: kindRead, Label: "batch", Start: w.recorder.getTime(), IsFresh: true}
	_, err := executeBatchRead(ctx, client, record, quire.Reads{
		Gets: []string{w.pickKey(folder), w.pickKey(w.pickFolder())}, Lists: []string{folder, w.pickFolder()},
	})
	record.setError(err)
	w.recorder.addRecord(record)
}

func (w *worker) runReadAfterWrite(ctx context.Context) {
	select {
	case <-ctx.Done():
	case key := <-w.writtenKeys:
		ctx, cancel := w.createCallContext(ctx)
		defer cancel()
		step := Step{Operation: "get", Key: key}
		if folder := key[:strings.LastIndexByte(key, '/')+1]; folder != "" && w.random.IntN(2) == 0 {
			step = Step{Operation: "list", Key: folder}
		}
		_ = w.recordRead(ctx, "after_write", w.pickClient(30), 0, step)
	}
}

func (w *worker) runOldVersionRead(ctx context.Context) {
	ctx, cancel := w.createCallContext(ctx)
	defer cancel()
	version := w.pickOldVersion(pickElement(w.random, []time.Duration{2 * time.Second, w.options.readWindow, 3 * w.options.readWindow}))
	_ = w.recordRead(ctx, "old_version", w.pickClient(30).Begin(quire.AtSnapshot(version)), version, w.createReadStep(formatFolder(w.random.IntN(folderCount))))
}

// runPinnedSnapshot holds a snapshot for up to five read windows, and then reads the bodies of a prefix.
func (w *worker) runPinnedSnapshot(ctx context.Context) {
	auditPrefix := pickElement(w.random, []string{"w0/", "w1/", "w2/", "w3/", "w4/", "w5/", "wl/", "wb/"})
	pinPrefix := pickElement(w.random, []string{"", auditPrefix, auditPrefix, auditPrefix})
	snapshot, err := w.pickClient(0).Snapshot(ctx, quire.PinOnlyPrefix(pinPrefix))
	if err != nil {
		return
	}
	defer snapshot.Close()
	deadline := time.Now().Add(time.Duration(w.random.Int64N(int64(5 * w.options.readWindow))))
	for time.Now().Before(deadline) && sleepFor(ctx, 50*time.Millisecond) {
		step, label := w.createReadStep(w.pickFolder()), "pinned"
		if !strings.HasPrefix(step.Key, pinPrefix) {
			label = "outside_pin"
		}
		if err := w.recordRead(ctx, label, snapshot, snapshot.Version(), step); label == "pinned" && errors.Is(err, quire.ErrSnapshotTooOld) {
			return
		}
	}
	w.auditSnapshot("pinned", snapshot, auditPrefix)
}

// auditSnapshot reads every body under prefix, and retries each read through the faults.
func (w *workload) auditSnapshot(label string, snapshot *quire.Snapshot, prefix string) {
	ctx := context.Background()
	var hasFailed atomic.Bool
	retryRead := func(key string, read func() error) {
		err := retryUntilSuccess(recoveryTimeout, func() error {
			if hasFailed.Load() {
				return nil
			}
			err := read()
			if errors.Is(err, quire.ErrSnapshotTooOld) {
				// The checker evaluates the recorded refusal.
				hasFailed.Store(true)
			}
			return err
		})
		if err != nil && !hasFailed.Swap(true) {
			w.recorder.addViolation("unreadable", "%s read of %q at version %d failed for %v: %v", label, key, snapshot.Version(), recoveryTimeout, err)
		}
	}
	readStep := func(step Step) {
		retryRead(step.Key, func() error { return w.recordRead(ctx, label, snapshot, snapshot.Version(), step) })
	}
	var listing *quire.Listing
	retryRead(prefix, func() (err error) {
		listing, err = snapshot.List(ctx, prefix, quire.Recursive())
		return err
	})
	if readStep(Step{Operation: "scan", Key: prefix, IsRecursive: true}); listing != nil {
		runInParallel(len(listing.Entries), 4, func(index int) { readStep(Step{Operation: "get", Key: listing.Entries[index].Key}) })
	}
}

// auditFinalState reads all keys through each node, and requires all three indexes to cover the last commit.
func (w *worker) auditFinalState() {
	ctx := context.Background()
	var snapshot *quire.Snapshot
	if err := retryUntilSuccess(30*time.Second, func() (err error) {
		snapshot, err = w.admin.Snapshot(ctx)
		return err
	}); err != nil {
		w.recorder.addViolation("no_recovery", "no final snapshot: %v", err)
		return
	}
	defer snapshot.Close()
	w.auditSnapshot("final", snapshot, modelPrefix)
	for _, member := range w.getMembers() {
		if err := retryUntilSuccess(10*time.Second, func() error {
			return w.recordRead(ctx, "final", w.nodeClients[member.index].Load(), 0, Step{Operation: "list", Key: modelPrefix, IsRecursive: true})
		}); err != nil {
			w.recorder.addViolation("no_recovery", "final listing through node%d: %v", member.index, err)
		}
	}
	for _, query := range []SearchRecord{{Form: "prefix", Terms: []string{modelPrefix}}, {Form: "path", Terms: []string{"w*/**"}}, {Form: "word", Terms: []string{"alpha"}}} {
		if err := retryUntilSuccess(time.Minute, func() error {
			return w.recordSearch(ctx, w.admin, &SearchRecord{Form: query.Form, Terms: query.Terms, Scope: modelPrefix, MinVersion: snapshot.Version()}, 500, 0)
		}); err != nil {
			w.recorder.addViolation("no_recovery", "final %s search at version %d: %v", query.Form, snapshot.Version(), err)
			return
		}
	}
}

func (w *worker) runSearch(ctx context.Context) {
	folder := w.pickFolder()
	search := &SearchRecord{
		Form:  pickElement(w.random, []string{"prefix", "prefix", "path", "path", "word", "and", "or", "not", "phrase"}),
		Scope: pickElement(w.random, []string{folder, folder[:3]}),
	}
	pageSize, pageDelay := 5+w.random.IntN(60), time.Duration(0)
	if w.random.IntN(12) == 0 {
		search.Scope, pageSize = modelPrefix, 500
	}
	switch search.Form {
	case "prefix":
		search.Terms = []string{search.Scope}
	case "path":
		search.Terms = []string{pickElement(w.random, []string{"w*/**/*.md", "w?/f0/*", "**/manifest", "w*/f*/s?/**", "w*/*/k00?7", folder + "a.txt"})}
	default:
		indexes := w.random.Perm(14)
		search.Terms = []string{vocabulary[indexes[0]], vocabulary[indexes[1]]}
	}
	if w.random.IntN(3) == 0 {
		search.MinVersion = w.latestVersion.Load()
	}
	if w.random.IntN(80) == 0 {
		pageDelay = time.Duration(w.random.IntN(12_000)) * time.Millisecond
	}
	_ = w.recordSearch(ctx, w.pickClient(10), search, pageSize, pageDelay)
}

// recordSearch reads all pages, and waits for pageDelay after the first one.
func (w *workload) recordSearch(ctx context.Context, client *quire.Client, search *SearchRecord, pageSize int, pageDelay time.Duration) error {
	options := []quire.SearchOption{quire.WithPageSize(pageSize), quire.WithMaxWait(2 * time.Second), quire.WithMinVersion(search.MinVersion)}
	query := quire.MatchPrefix(search.Terms[0])
	if search.Form != "prefix" {
		options = append(options, quire.InScope(search.Scope))
	}
	switch search.Form {
	case "path":
		query = quire.MatchPath(search.Terms[0])
	case "word":
		query = quire.MatchText(search.Terms[0])
	case "phrase":
		query = quire.MatchText(fmt.Sprintf(`"%s %s"`, search.Terms[0], search.Terms[1]))
	case "and", "or", "not":
		query = quire.MatchText(strings.Join(search.Terms, " "+strings.ToUpper(search.Form)+" "))
	}
	record := &Record{Kind: kindSearch, Label: search.Form, Start: w.recorder.getTime(), Search: search, Status: statusOK}
	defer w.recorder.addRecord(record)
	for page, err := range client.SearchPages(ctx, query, options...) {
		if err != nil {
			record.setError(err)
			return err
		}
		search.Pages = append(search.Pages, SearchPage{page.Version, page.Total, page.TotalBytes, page.Hits})
		if len(search.Pages) == 1 && len(page.NextPageToken) > 0 {
			sleepFor(ctx, pageDelay)
		}
	}
	return nil
}

// runWatch records the events after position, and resumes after each error other than truncation.
func (w *worker) runWatch(ctx context.Context, prefix string, position uint64) {
	for sleepFor(ctx, 50*time.Millisecond) {
		callStart, firstEventTime := w.recorder.getTime(), time.Duration(0)
		for event, err := range w.pickClient(30).Watch(ctx, prefix, quire.AfterVersion(position), quire.WithProgressEvents()) {
			if ctx.Err() != nil {
				return
			}
			var items []string
			for _, change := range event.Changes {
				items = append(items, formatInfo(change.Key, change.Object))
			}
			record := &Record{Kind: kindWatch, Key: prefix, Start: w.recorder.getTime(), Snapshot: position, Version: event.Version, Result: joinItems(items)}
			record.WatchStart, record.FirstEventTime, firstEventTime = callStart, firstEventTime, cmp.Or(firstEventTime, record.Start)
			if prefix != modelPrefix && len(event.Changes) > 0 {
				record.History = &HistoryRecord{}
				for _, change := range event.Changes {
					record.History.Items = append(record.History.Items, HistoryItem{change.Key, event.Version, event.Time.UnixMilli(), event.Principal, "", change.MovedFrom})
				}
			}
			record.setError(err)
			w.recorder.addRecord(record)
			if err == nil {
				position = event.Version
			} else if errors.Is(err, quire.ErrJournalTruncated) {
				return
			}
		}
	}
}

func (w *worker) runHistoricalWatch(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	w.runWatch(ctx, formatFolder(12+w.random.IntN(folderCount-12)), w.pickOldVersion(w.options.journalRetention*3/2))
}
