//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"log"
	"math"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
)

const (
	// longRetention outlasts every run.
	longRetention  = 24 * time.Hour
	shortRetention = 15 * time.Second
	purgePeriod    = 6 * time.Minute
	// maxListedVersionCount ends a ListVersions of a key with many writes. It exceeds the first page of 64.
	maxListedVersionCount = 150
)

// HistoryRecord is the request and the answer of one call to the history or usage service.
type HistoryRecord struct {
	After uint64 `json:",omitempty"`
	// TimeMs is the Unix time of a ResolveTime, or of a restore with --at TIME.
	TimeMs int64 `json:",omitempty"`
	// PrincipalFilter is that of an audit. TokenPrefix is the prefix of the caller's token.
	PrincipalFilter string `json:",omitempty"`
	TokenPrefix     string `json:",omitempty"`
	// RestoredVersion is the backup's version if a restored cluster answered.
	RestoredVersion                  uint64        `json:",omitempty"`
	IsTruncated                      bool          `json:",omitempty"`
	Items                            []HistoryItem `json:",omitempty"`
	Bytes, ObjectCount, HistoryBytes int64         `json:",omitempty"`
}

// HistoryItem is one write. Content is an operation for an audit, and otherwise the result of formatItem.
type HistoryItem struct {
	Key                string
	Version            uint64
	TimeMs             int64
	Principal, Content string
	MovedFrom          string `json:",omitempty"`
}

// getRetentions returns the rules for -history. In "mixed", w5/ has none, and w4/ a short one with a longer one inside.
func getRetentions(layout string) map[string]time.Duration {
	rules := map[string]time.Duration{treePrefix: longRetention}
	if layout == "all" {
		rules[modelPrefix] = longRetention
		return rules
	}
	for _, prefix := range []string{"w0/", "w1/", "w2/", "w3/", "w4/f0/", "w5/f1/", "wb/", "wl", "wq"} {
		rules[prefix] = longRetention
	}
	rules["w4/"] = shortRetention
	return rules
}

func (w *workload) setRetentions() {
	for prefix, duration := range getRetentions(w.options.history) {
		version, err := w.admin.SetRetention(context.Background(), prefix, duration)
		requireSuccess(err)
		w.recorder.addRecord(&Record{Kind: kindRetention, Key: prefix, Version: version, Result: duration.String()})
	}
}

// pickPastVersion returns a version of any age, with a preference for the edges of the read window and the short retention.
func (w *worker) pickPastVersion() uint64 {
	return max(w.firstVersion, w.pickOldVersion(pickElement(w.random, []time.Duration{time.Second, 2 * shortRetention, 2 * w.options.readWindow, longRetention})))
}

func (w *worker) pickHistoryPrefix() string {
	folder := formatFolder(w.random.IntN(folderCount))
	return pickElement(w.random, []string{folder, folder, w.pickFolder(), w.pickSubfolder(w.pickFolder()), folder + "s", folder[:3]})
}

func (w *worker) runPastRead(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 5*time.Second)
	defer cancel()
	w.readPastVersion(ctx, "past", w.pickClient(30), w.pickPastVersion())
}

func (w *worker) readPastVersion(ctx context.Context, label string, client *quire.Client, version uint64) {
	step := w.createReadStep(formatFolder(w.random.IntN(folderCount)))
	switch choice := w.random.IntN(100); {
	case choice == 0:
		step = Step{Operation: "get", Key: fmt.Sprintf("wl/%d", w.random.IntN(4))}
	case choice == 1:
		step = Step{Operation: "scan", Key: "wb/", IsRecursive: true}
	case choice < 12:
		step = Step{Operation: "get", Key: fmt.Sprintf("w%d/probe/%d", w.random.IntN(tenantCount), w.random.IntN(3))}
	}
	_ = w.recordRead(ctx, label, client.Begin(quire.AtSnapshot(version)), version, step)
}

func convertObjectVersions(versions iter.Seq2[quire.ObjectVersion, error], maxCount int, result *HistoryRecord) error {
	for version, err := range versions {
		if err != nil {
			return err
		}
		if result.IsTruncated = len(result.Items) == maxCount; result.IsTruncated {
			break
		}
		item := HistoryItem{version.Key, version.Version, version.Time.UnixMilli(), version.Principal, formatInfo(version.Key, &version.ObjectInfo), version.MovedFrom}
		if version.IsDeleted {
			item.Content = formatInfo(version.Key, nil)
		}
		result.Items = append(result.Items, item)
	}
	return nil
}

// recordHistoryCall fills record, whose Label selects the call, and adds it to the history.
func (w *workload) recordHistoryCall(ctx context.Context, client *quire.Client, record *Record) (err error) {
	record.Kind, record.Start = kindHistory, w.recorder.getTime()
	result := record.History
	switch record.Label {
	case "versions":
		err = convertObjectVersions(client.ListVersions(ctx, record.Key), maxListedVersionCount, result)
	case "changes":
		var changes quire.ChangeSet
		if changes, err = client.ListChanges(ctx, record.Key, result.After); err == nil {
			record.Snapshot, record.IsFresh = changes.Version, true
			err = convertObjectVersions(changes.Changes, math.MaxInt, result)
		}
	case "audit":
		for write, writeErr := range client.ListWrites(ctx, quire.WriteFilter{Prefix: record.Key, After: result.After, Through: record.Snapshot, Principal: result.PrincipalFilter}) {
			if err = writeErr; err == nil {
				result.Items = append(result.Items, HistoryItem{write.Key, write.Version, write.Time.UnixMilli(), write.Principal, write.Operation, write.MovedFrom})
			}
		}
	case "resolve_time":
		if record.Version, err = client.ResolveTime(ctx, record.Key, time.UnixMilli(result.TimeMs)); err == nil {
			// The refusal of this read is one of the time.
			_, err = client.ReadAt(ctx, record.Version, quire.Reads{Lists: []string{record.Key}})
		}
	case "usage":
		var usage quire.Usage
		if usage, err = client.GetUsage(ctx, record.Key, record.Snapshot); err == nil {
			record.IsFresh, record.Snapshot = record.Snapshot == 0, usage.Version
			result.Bytes, result.ObjectCount, result.HistoryBytes = usage.Bytes, usage.ObjectCount, usage.HistoryBytes
		}
	}
	if record.setError(err); err != nil {
		result.Items = nil
	}
	w.recorder.addRecord(record)
	return err
}

func (w *worker) runHistoryCall(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, 8*time.Second)
	defer cancel()
	client, record := w.pickClient(30), w.createHistoryRequest(w.pickPastVersion(), w.latestVersion.Load())
	if strings.HasPrefix(record.Key, w.probeToken.Prefix) && record.History.PrincipalFilter == "" && w.random.IntN(2) == 0 {
		client, record.History.TokenPrefix = w.probeClient, w.probeToken.Prefix
	}
	_ = w.recordHistoryCall(ctx, client, record)
}

func (w *worker) createHistoryRequest(version, maxVersion uint64) *Record {
	record := &Record{Label: pickElement(w.random, []string{"versions", "changes", "audit", "resolve_time", "usage"}), Key: w.pickHistoryPrefix(), History: &HistoryRecord{}}
	isBulk := w.random.IntN(25) == 0
	if isBulk {
		// Its changes fill several pages, and its objects have many moves.
		record.Key = pickElement(w.random, []string{"wb/", "wb/0/", "wb/1/k0"})
	}
	switch record.Label {
	case "versions":
		if record.Key = w.pickKey(pickElement(w.random, []string{w.pickFolder(), formatFolder(w.random.IntN(folderCount))})); isBulk {
			record.Key = fmt.Sprintf("wb/%d/k%04d", w.random.IntN(3), w.random.IntN(bulkKeyCount))
		}
	case "changes":
		record.History.After = version
	case "audit":
		record.History.After, record.Snapshot = version, max(version, min(version+w.random.Uint64N(600), maxVersion))
		if w.random.IntN(4) == 0 {
			record.History.PrincipalFilter = "root"
		}
	case "resolve_time":
		maxAge := min(w.recorder.getTime()-w.firstVersionTime, pickElement(w.random, []time.Duration{20 * time.Millisecond, 2 * shortRetention, longRetention}))
		record.History.TimeMs = time.Now().Add(-time.Duration(w.random.Int64N(int64(maxAge)))).UnixMilli()
	case "usage":
		record.Key = pickElement(w.random, []string{record.Key, record.Key, record.Key, "wb/", "wq", modelPrefix})
		record.Snapshot = pickElement(w.random, []uint64{0, version})
	}
	return record
}

// runRevert reverts a key or a folder, in place or into another one, or copies one old object in a transaction.
func (w *worker) runRevert(ctx context.Context) {
	ctx, cancel := w.createCallContext(ctx)
	defer cancel()
	folder, client := formatFolder(w.random.IntN(folderCount)), w.pickClient(20)
	step := Step{Operation: "revert_prefix", Key: pickElement(w.random, []string{folder, w.pickSubfolder(folder)}), PastVersion: w.pickPastVersion()}
	switch w.random.IntN(8) {
	case 0:
		a := w.beginAttempt("copy_version", client)
		step = Step{Operation: "copy_version", Key: fmt.Sprintf("w%d/probe/%d", w.random.IntN(3), w.random.IntN(3)), Destination: w.pickKey(folder), PastVersion: step.PastVersion, IsOverwrite: true}
		a.tx.CopyVersion(step.Key, step.PastVersion, step.Destination, quire.Overwrite())
		a.record.Steps = []Step{step}
		_ = w.commitAttempt(ctx, a)
		return
	case 1, 2:
		step.Operation, step.Key = "revert", pickElement(w.random, []string{w.pickKey(folder), folder[:3] + "probe/0", "wl/0"})
	}
	var options []quire.RevertOption
	if step.Destination = step.Key; step.Operation == "revert_prefix" && w.random.IntN(4) == 0 {
		if destination := w.pickSubfolder(w.pickFolder()); destination != step.Key && strings.Count(step.Key, "/") == 3 {
			step.Destination, options = destination, []quire.RevertOption{quire.RevertInto(destination)}
		}
	}
	revertKeys := client.RevertPrefix
	if step.Operation == "revert" {
		revertKeys = client.Revert
	}
	record := &Record{Kind: kindTransaction, Label: "revert", ID: "revert-" + w.createTag(), Key: step.Key, Start: w.recorder.getTime()}
	result, err := revertKeys(ctx, step.Key, step.PastVersion, options...)
	record.CommitStart = record.Start
	record.setCommitResult(quire.Result{Version: result.Version}, err)
	record.IsCurrent = record.Code == "not_found" || record.Code == "already_exists"
	// The answer to a resend has no counts.
	if result.ObjectCount+result.DeletedCount > 0 {
		if step.Result = formatRevertCounts(result.ObjectCount, result.WrittenCount, result.DeletedCount); result.WrittenCount+result.DeletedCount == 0 {
			record.Kind, record.Status, record.Snapshot, record.Version, record.IsFresh = kindRead, statusOK, result.Version, 0, true
		}
	}
	if failure, isClientError := errors.AsType[*quire.Error](err); isClientError && record.Status == statusUnknown {
		record.Label, record.ID, record.Snapshot = "revert_unknown", failure.ID, failure.Snapshot
	}
	record.Steps = []Step{step}
	w.recorder.addRecord(record)
}

func formatRevertCounts(objectCount, writtenCount, deletedCount int64) string {
	return fmt.Sprintf("%d objects, %d written, %d deleted", objectCount, writtenCount, deletedCount)
}

// runPurge repeats a purge until it succeeds. It takes effect above record.Snapshot, and at or below record.Version.
// It pauses for most of each purgePeriod, because a replica erases rows only two minutes after the last purge of their prefix.
func (w *worker) runPurge(context.Context) {
	if w.recorder.getTime()%purgePeriod > time.Minute {
		return
	}
	record := &Record{Kind: kindPurge, Key: pickElement(w.random, []string{"w3/f0/", "w3/f1/s", "w3/f2/", "w3/"}), Start: w.recorder.getTime(), Snapshot: w.latestVersion.Load()}
	var options []quire.TransferOption
	if !strings.HasSuffix(record.Key, "/") {
		options = append(options, quire.AllowPartialName())
	}
	err := retryUntilSuccess(recoveryTimeout, func() (err error) {
		record.Version, err = w.pickClient(0).Purge(context.Background(), record.Key, options...)
		return err
	})
	if record.setError(err); err != nil {
		record.Version = math.MaxUint64
	}
	w.recorder.addRecord(record)
}

// runRetentionChange sets a retention, and later shortens it, lengthens it or removes it. record.CommitStart is the time
// of that change, before which the retention must hold.
func (w *worker) runRetentionChange(ctx context.Context) {
	// Each worker has its own prefix.
	if w.retainedPrefix == "" {
		w.retainedPrefix = []string{"w5/", "w5/f0/", "w4/f1/"}[w.retentionWorkerCount.Add(1)%3]
	}
	setRetention := func(duration time.Duration) (version uint64) {
		if err := retryUntilSuccess(2*recoveryTimeout, func() (err error) {
			version, err = w.pickClient(0).SetRetention(context.Background(), w.retainedPrefix, duration, quire.AllowErasure())
			return err
		}); err != nil {
			w.recorder.addViolation("no_recovery", "retention of %v for %q: %v", duration, w.retainedPrefix, err)
			return math.MaxUint64
		}
		w.recorder.addEvent("set_retention", nil)
		return version
	}
	record := &Record{Kind: kindRetention, Key: w.retainedPrefix, Start: w.recorder.getTime(), Result: longRetention.String()}
	record.Version = setRetention(longRetention)
	sleepFor(ctx, time.Duration(w.random.Int64N(int64(pickElement(w.random, []time.Duration{time.Second, time.Minute, 4 * time.Minute})))))
	record.CommitStart = w.recorder.getTime()
	w.recorder.addRecord(record)
	setRetention(pickElement(w.random, []time.Duration{0, 0, time.Second, shortRetention}))
}

// auditHistory lists every retained write, reads old versions through each node, and counts the administrative calls.
func (w *worker) auditHistory() {
	ctx, through := context.Background(), w.latestVersion.Load()
	for prefix := range getRetentions(w.options.history) {
		if err := retryUntilSuccess(recoveryTimeout, func() error {
			if prefix == treePrefix {
				return nil
			}
			return w.recordHistoryCall(ctx, w.admin, &Record{Label: "audit", Key: prefix, Snapshot: through, History: &HistoryRecord{}})
		}); err != nil {
			w.recorder.addViolation("unreadable", "final audit of %q: %v", prefix, err)
		}
	}
	for _, member := range w.getMembers() {
		for range 100 {
			w.readPastVersion(ctx, "past", w.nodeClients[member.index].Load(), max(w.firstVersion, w.pickOldVersion(longRetention)))
		}
	}
	record := &Record{Kind: kindHistory, Label: "admin", Start: w.recorder.getTime()}
	record.setError(retryUntilSuccess(recoveryTimeout, func() error {
		record.History = &HistoryRecord{}
		for action, err := range w.admin.ListAdminActions(ctx, quire.ActionFilter{}) {
			if err != nil {
				log.Printf("listing the admin log: %v", err)
				return err
			}
			record.History.Items = append(record.History.Items, HistoryItem{Key: action.Method, TimeMs: action.Time.UnixMilli(), Principal: action.Principal, Content: action.Result})
		}
		return nil
	}))
	w.recorder.addRecord(record)
}
