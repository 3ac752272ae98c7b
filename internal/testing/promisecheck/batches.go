//go:build linux

package main

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
)

const (
	// treePrefix is outside the model, because a batched call does not reveal its transactions.
	treePrefix = "x/"
	// With treeMetadataBytes, treeFileCount files need two batches of a move and of a revert.
	treeFileCount     = 1400
	treeMetadataBytes = 2000
)

func (w *worker) loadTree() {
	tx := w.admin.Begin()
	for index := range treeFileCount {
		body, _ := w.createBinaryBody(40)
		tx.Put(fmt.Sprintf("%s0/d%d/%04d", treePrefix, index%7, index), body, quire.WithContentType("application/x-binary"),
			quire.WithMetadata(map[string]string{"padding": strings.Repeat("p", treeMetadataBytes)}))
	}
	result, err := tx.Commit(context.Background())
	requireSuccess(err)
	w.recordCensus("load", result.Version, "0")
}

// recordCensus records the names and hashes of the tree at version, without the directory that holds each. Unless
// expectedDirectory is "", files in another directory are named in full.
func (w *worker) recordCensus(label string, version uint64, expectedDirectory string) {
	record := &Record{Kind: kindCensus, Label: label, Start: w.recorder.getTime(), Snapshot: version}
	err := retryUntilSuccess(recoveryTimeout, func() error {
		var items []string
		for item, err := range w.pickClient(20).Begin(quire.AtSnapshot(version)).Scan(context.Background(), treePrefix, quire.Recursive()) {
			if err != nil {
				return err
			}
			directory, name, _ := strings.Cut(strings.TrimPrefix(item.Key, treePrefix), "/")
			if expectedDirectory != "" && directory != expectedDirectory {
				name = item.Key
			}
			items = append(items, fmt.Sprintf("%s %x", name, item.SHA256[:6]))
		}
		slices.Sort(items)
		record.Result = joinItems(items)
		return nil
	})
	record.setError(err)
	w.recorder.addRecord(record)
}

// runBatchedCalls moves the tree in batches, and sometimes replaces it by a batched copy of its earlier state. It cancels and repeats the calls.
func (w *worker) runBatchedCalls(context.Context) {
	repeatCall := func(label string, call func(context.Context) error) bool {
		timeout := time.Duration(1+w.random.IntN(400)) * time.Millisecond
		err := retryUntilSuccess(2*recoveryTimeout, func() error {
			ctx, cancel := context.WithTimeout(context.Background(), timeout)
			defer cancel()
			timeout = 20 * time.Second
			return call(ctx)
		})
		if w.recorder.addEvent(label, err); err != nil {
			w.recorder.addViolation("no_recovery", "%s failed for %v: %v", label, 2*recoveryTimeout, err)
		}
		return err == nil
	}
	// Each move has a new destination, so that a late batch of a canceled call cannot pass for a new one.
	source, destination := max(w.treeDirectory, "0"), w.createTag()
	var startVersion uint64
	var moved, deleted quire.TreeResult
	var batchVersions []uint64
	if !repeatCall("tree_snapshot", func(ctx context.Context) error {
		listing, err := w.pickClient(0).List(ctx, treePrefix)
		if err == nil {
			startVersion = listing.Version
		}
		return err
	}) || !repeatCall("batched_move", func(ctx context.Context) (err error) {
		moved, err = w.pickClient(0).MovePrefixInBatches(ctx, treePrefix+source+"/", treePrefix+destination+"/", func(progress quire.TreeResult) {
			batchVersions = append(batchVersions, progress.Version)
		})
		return err
	}) {
		return
	}
	w.treeDirectory = destination
	w.recordCensus("during_move", batchVersions[0], "")
	w.recordCensus("after_move", moved.Version, destination)
	var reverted quire.RevertResult
	copyDirectory := w.createTag()
	if w.random.IntN(3) == 0 && repeatCall("batched_revert", func(ctx context.Context) (err error) {
		reverted, err = w.pickClient(0).RevertPrefix(ctx, treePrefix+source+"/", startVersion, quire.RevertInBatches(), quire.RevertInto(treePrefix+copyDirectory+"/"))
		return err
	}) && repeatCall("batched_delete", func(ctx context.Context) (err error) {
		deleted, err = w.pickClient(0).DeletePrefixInBatches(ctx, treePrefix+destination+"/", nil)
		return err
	}) {
		w.treeDirectory = copyDirectory
		w.recordCensus("after_revert", max(reverted.Version, deleted.Version), copyDirectory)
	}
}

// checkCensuses requires that each census equals the first.
func (c *checker) checkCensuses(records []*Record) {
	expected := ""
	for _, record := range records {
		switch {
		case record.Kind != kindCensus || c.isForeignVersion(record.Snapshot):
		case record.Status != statusOK:
			c.addViolation("unreadable", record, "%s", record.Message)
		case expected == "":
			expected = record.Result
		default:
			if c.countEvaluation("batched_tree"); record.Result != expected {
				c.addViolation("batched_tree", record, "received %q, expected %q", record.Result, expected)
			}
		}
	}
}
