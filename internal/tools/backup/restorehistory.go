package backup

import (
	"context"
	"errors"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// The steps of an import are described in package retention. Each may be repeated until the last has put the receipt.

func (r *restorer) getHistoryReceiptKey() string { return r.getReceiptPrefix() + "history" }

// loadHistory also verifies the log, of which the restore of the objects reads only a part.
func (r *restorer) loadHistory(ctx context.Context) error {
	r.history.files, r.history.point = r.store, r.point
	if err := r.history.replayHistory(ctx, r.manifest); err != nil || r.history.db == nil {
		return err
	}
	seenBodies := map[digest]bool{}
	if len(r.point.chain) > 0 {
		if err := r.verifyUnseenFiles(ctx, r.point.base, r.options, seenBodies); err != nil {
			return err
		}
	}
	return r.verifyLog(ctx, r.point, r.options, seenBodies)
}

// checkOutageImport refuses a cluster that would drop the outages of the history, and so expire it early.
func (r *restorer) checkOutageImport(ctx context.Context) error {
	if len(r.history.horizons.GetTimeJumps()) == 0 {
		return nil
	}
	isActive, err := r.waitForClusterVersion(ctx, release.ClusterVersion6)
	if err == nil && !isActive {
		return &quire.Error{Code: quire.CodePreconditionFailed, Message: "an outage has extended the backup's history, which the cluster can keep only after `quire cluster finalize-upgrade`"}
	}
	return err
}

// restoreRecordsAndHistory writes the retentions, which are hidden records, between the rows and their horizons.
func (r *restorer) restoreRecordsAndHistory(ctx context.Context) error {
	isImporting, err := r.beginHistoryImport(ctx)
	if err != nil {
		return err
	}
	if isImporting {
		err = runSteps(ctx, r.stageBodies, r.importRows, r.restoreDerivedRecords, r.restoreHiddenRecords, r.importHorizons, r.endHistoryImport)
	} else {
		err = runSteps(ctx, r.restoreDerivedRecords, r.restoreHiddenRecords)
	}
	if err != nil || r.history.db == nil {
		return err
	}
	return r.deleteKeys(ctx, stagingPrefix, nil)
}

// beginHistoryImport returns false if there is no history, or an earlier run has imported it.
func (r *restorer) beginHistoryImport(ctx context.Context) (isImporting bool, err error) {
	if r.history.db == nil {
		return false, nil
	}
	_, err = r.client.Transact(ctx, func(tx *quire.Tx) error {
		stats, err := r.statWithMarker(ctx, tx, []string{r.getHistoryReceiptKey(), keyspace.HistoryImportKey})
		if isImporting = err == nil && stats[0] == nil; isImporting && stats[1] == nil {
			tx.Put(keyspace.HistoryImportKey, nil)
		}
		return err
	})
	return isImporting, err
}

func (r *restorer) endHistoryImport(ctx context.Context) error {
	_, err := r.client.Transact(ctx, func(tx *quire.Tx) error {
		_, err := r.statWithMarker(ctx, tx, nil)
		tx.Delete(keyspace.HistoryImportKey)
		tx.Put(r.getHistoryReceiptKey(), nil)
		return err
	})
	return err
}

// abandonHistoryImport drops the rows of an unfinished import, by beginning and ending another.
func (r *restorer) abandonHistoryImport(ctx context.Context) error {
	_, err := r.client.Stat(ctx, keyspace.HistoryImportKey)
	if err == nil {
		_, err = r.client.Put(ctx, keyspace.HistoryImportKey, nil)
	}
	if err == nil {
		_, err = r.client.Delete(ctx, keyspace.HistoryImportKey)
	}
	if err != nil && !errors.Is(err, quire.ErrNotFound) {
		return err
	}
	return r.deleteKeys(ctx, stagingPrefix, nil)
}

// importRows sends the even pages and then the odd ones, because two neighbors conflict if they share a key.
func (r *restorer) importRows(ctx context.Context) error {
	r.options.Progress.StartPhase("Restoring history", r.history.rowCount, 0)
	return r.options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		for _, isSkipped := range []bool{true, false} {
			err := r.history.db.scanValues(ctx, scratchSpooledPage, func(_, encodedPage []byte) (err error) {
				if isSkipped = !isSkipped; isSkipped {
					return nil
				}
				page := new(retentionpb.Archive)
				if err = page.UnmarshalVT(encodedPage); err == nil {
					submit(func() error { return r.importPage(ctx, page) })
				}
				return err
			})
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// importPage halves a page whose descriptors exceed the limits of one commit.
func (r *restorer) importPage(ctx context.Context, page *retentionpb.Archive) error {
	encodedPage, err := page.MarshalVT()
	if err == nil {
		err = r.client.ImportHistory(ctx, encodedPage)
	}
	if !errors.Is(err, quire.ErrTooLarge) || len(page.Rows) < 2 {
		r.options.Progress.AddDone(int64(len(page.Rows)), 0)
		return err
	}
	for half := range slices.Chunk(page.Rows, (len(page.Rows)+1)/2) {
		if err := r.importPage(ctx, &retentionpb.Archive{Rows: half}); err != nil {
			return err
		}
	}
	return nil
}

// importHorizons sends the purges first, so that no purged version is ever readable.
func (r *restorer) importHorizons(ctx context.Context) error {
	var pages []*retentionpb.Archive
	for purges := range slices.Chunk(r.history.horizons.Purges, maxPackObjectCount) {
		pages = append(pages, &retentionpb.Archive{Purges: purges})
	}
	for rules := range slices.Chunk(r.history.horizons.Rules, maxPackObjectCount) {
		pages = append(pages, &retentionpb.Archive{Rules: rules})
	}
	for _, page := range pages {
		page.Versions, page.TimeJumps = r.history.horizons.Versions, r.history.horizons.TimeJumps
		if err := r.importPage(ctx, page); err != nil {
			return err
		}
	}
	return nil
}
