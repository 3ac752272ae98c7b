package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"
	"sync/atomic"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
)

type restorer struct {
	store
	options Options
	client  *quire.Client
	point   *restorePoint
	// manifest is set by loadState.
	manifest *manifest
	history  historyReplay
	// markerKey identifies the restore of all keys. fenceSource identifies that of a prefix, and starts with its version.
	markerKey, fenceSource string
	transferredBytes       atomic.Int64
	// latestSecond is the latest Unix change time of the objects, once restoreObjects has run.
	latestSecond int64
	// hasSeenMarker is set once an absent marker means that the restore has ended.
	hasSeenMarker bool
	// hasBegunFence is set once an absent fence of all keys means that the restore has ended.
	hasBegunFence bool
	// erasesPolicies is set if the cluster has a retention or a quota, which a whole restore erases.
	erasesPolicies bool
}

// Restore writes every object of the backup to an empty cluster, or those of Options.Prefix to a running one, or resumes
// an unfinished restore. Other clients get ErrUnavailable until it ends; client ignores restore fences from now on.
func Restore(ctx context.Context, client *quire.Client, options Options) (Summary, error) {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	options.cachesDownloads = true
	files, err := openStore(ctx, options)
	if err != nil {
		return Summary{}, err
	}
	r := &restorer{store: files, options: options, client: client}
	client.IgnoreRestoreFences()
	defer func() {
		r.scratch.removeFiles(options.Warn)
		r.history.db.removeFiles(options.Warn)
	}()
	if options.isPartial() {
		return restorePrefix(ctx, r)
	}
	return r.restoreCluster(ctx)
}

func (r *restorer) restoreCluster(ctx context.Context) (Summary, error) {
	client := r.client
	r.fenceSource = wholeStoreSource
	foundMarkerKey, err := findMarkerKey(ctx, client)
	if err != nil {
		return Summary{}, err
	}
	if r.point, err = r.selectRestoredPoint(ctx, foundMarkerKey); err != nil {
		return Summary{}, err
	}
	if r.markerKey = foundMarkerKey; !r.point.matchesMarkerKey(foundMarkerKey) {
		r.markerKey = r.point.formatMarkerKey()
	}
	// BeginRestore repeats this check.
	isResumed, err := r.checkDestination(ctx, client)
	hasFinalHold, _ := r.Exists(r.getFinalHoldName())
	if hasFinalHold && err == nil && !isResumed {
		// Clients may have deleted every object since the end.
		err = fmt.Errorf("%w (to begin another restore, delete %s)", ErrAlreadyRestored, r.Locate(r.getFinalHoldName()))
	}
	if hasFinalHold && (errors.Is(err, ErrClusterNotEmpty) || errors.Is(err, ErrAlreadyRestored)) {
		return r.confirmCompletion(ctx, err)
	} else if err != nil {
		return Summary{}, err
	}
	if !isResumed {
		if err := runSteps(ctx, r.checkErasure, r.fenceEmptyCluster); err != nil {
			return Summary{}, err
		}
	}
	holdPath := r.generateHoldName(isResumed)
	r.holdVersion(holdPath)
	var startVersion quire.Version
	if err = runSteps(ctx, r.loadVerifiedState, r.loadHistory, r.checkFenceImport, r.checkOutageImport); err == nil && r.hasBegunFence {
		err = r.checkFence(ctx)
	}
	if err == nil && !isResumed {
		var erasure []quire.RetentionOption
		if r.options.CanErase {
			erasure = append(erasure, quire.AllowErasure())
		}
		startVersion, err = client.BeginRestore(ctx, r.manifest.version, r.manifest.hasOutcomes(), erasure...)
	}
	if err != nil {
		if !isResumed && !errors.Is(err, quire.ErrOutcomeUnknown) {
			r.removeHold(holdPath)
		}
		if r.hasBegunFence && !errors.Is(err, ErrRestoreEnded) && !errors.Is(r.checkFence(ctx), ErrRestoreEnded) {
			err = fmt.Errorf("%w; %w", err, ErrStillFenced)
		}
		return Summary{}, err
	}
	var result quire.Result
	if !isResumed {
		err = r.prepareDestination(ctx, startVersion)
	}
	if err == nil {
		err = r.restoreContents(ctx)
	}
	if err == nil {
		err = r.deleteKeys(ctx, r.getReceiptPrefix(), nil)
	}
	if err != nil && r.hasEnded(ctx, err) {
		r.removeHold(holdPath)
		return Summary{}, ErrRestoreEnded
	}
	if err == nil {
		// holdVersion has warned about a read-only backup.
		_ = r.writeHold(r.getFinalHoldName())
		result, err = client.Delete(ctx, r.markerKey)
	}
	if err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	return r.finishRestore(ctx, result.Version), nil
}

func (r *restorer) loadState(ctx context.Context) (err error) {
	if err := r.checkNotWithdrawn(r.point); err != nil {
		return err
	}
	// A remote server checks its own files. Only a restore that replaces data reads them all before its first write.
	isDestructive := r.erasesPolicies || r.options.isPartial() && r.options.CanOverwrite
	r.defersBodyChecks, r.rereadsLargeBodies = r.IsRemote() && !isDestructive, isDestructive
	r.rereadsPacks = isDestructive || len(r.point.chain) > 0
	r.store, r.manifest, err = r.replayPoint(ctx, r.point, r.options)
	return err
}

func (r *restorer) loadVerifiedState(ctx context.Context) error {
	if err := r.loadState(ctx); err != nil {
		return err
	}
	return r.verifyFiles(ctx, r.manifest, r.options)
}

// restoreContents does the steps that the marker does not show as done. The fence ends before the import of the
// outcomes, so that the version of each outcome is readable.
func (r *restorer) restoreContents(ctx context.Context) error {
	for r.hasSeenMarker = true; ; {
		results, err := r.client.Read(ctx, quire.Reads{Stats: []string{r.markerKey}})
		switch {
		case err != nil:
		case results.Stats[0] == nil:
			err = ErrRestoreEnded
		case isCompared(results.Stats[0]):
			if err := r.client.EndRestoreFenceAt(ctx, "", wholeStoreSource, results.Version, r.point.listActiveFences()...); err != nil {
				return err
			}
			return r.restoreOutcomes(ctx)
		default:
			// A restore that release 0.4.0 or earlier began has no fence.
			if err = r.beginFence(ctx, results.Version); err == nil {
				err = r.restoreKeys(ctx)
			}
		}
		if err != nil {
			return err
		}
	}
}

// hasEnded reports whether another client has caused runErr by finishing or abandoning the restore.
func (r *restorer) hasEnded(ctx context.Context, runErr error) bool {
	if _, err := r.client.Stat(ctx, r.markerKey); !errors.Is(err, quire.ErrNotFound) || errors.Is(runErr, quire.ErrOutcomeUnknown) {
		return false
	}
	return errors.Is(r.checkFence(ctx), ErrRestoreEnded) && (r.hasSeenMarker || errors.Is(runErr, ErrRestoreEnded))
}

// checkErasure refuses a cluster with a retention or a quota unless Options.CanErase is set. BeginRestore repeats the check.
func (r *restorer) checkErasure(ctx context.Context) error {
	for _, prefix := range keyspace.PolicyPrefixes {
		listing, err := r.client.List(ctx, prefix, quire.Recursive(), quire.WithLimit(1))
		if err != nil {
			return err
		} else if len(listing.Entries) > 0 && !r.options.CanErase {
			return fmt.Errorf("%w, such as those of prefix %q", ErrErasureNotAllowed, strings.TrimPrefix(listing.Entries[0].Key, prefix))
		}
		r.erasesPolicies = r.erasesPolicies || len(listing.Entries) > 0
	}
	return nil
}

// fenceEmptyCluster begins the fence before the backup is verified, so that no client takes the empty cluster for the restored one.
// It does nothing before release.ClusterVersion7, since the fence would then cover the versions of the restored history.
func (r *restorer) fenceEmptyCluster(ctx context.Context) error {
	if isActive, err := r.waitForClusterVersion(ctx, release.ClusterVersion7); !isActive {
		return err
	}
	emptyVersion, err := r.checkDestinationAtSnapshot(ctx)
	if err == nil {
		err = r.beginFence(ctx, emptyVersion)
	}
	if err != nil {
		return err
	}
	// Another client may have written before the fence.
	version, err := r.checkDestinationAtSnapshot(ctx)
	if errors.Is(err, ErrClusterNotEmpty) && !errors.Is(err, errOtherRestore) {
		err = errors.Join(err, r.client.EndRestoreFenceAt(ctx, "", wholeStoreSource, version))
	}
	return err
}

// checkDestinationAtSnapshot is checkDestination at one version, which it returns also with a refusal. Any marker is a refusal.
func (r *restorer) checkDestinationAtSnapshot(ctx context.Context) (quire.Version, error) {
	snapshot, err := r.client.Snapshot(ctx)
	if err != nil {
		return 0, err
	}
	defer snapshot.Close()
	if key, err := findMarkerKey(ctx, snapshot); err != nil {
		return 0, err
	} else if key != "" {
		return snapshot.Version(), newOtherRestoreError(key)
	}
	_, err = r.checkDestination(ctx, snapshot)
	return snapshot.Version(), err
}

// restoreKeys writes and compares the objects and the hidden records, behind the fence.
func (r *restorer) restoreKeys(ctx context.Context) error {
	return runSteps(ctx, r.restoreObjects, r.restoreRecordsAndHistory, r.recordDroppedDates, r.recordSkippedTimes, r.compareListing, r.recordComparison)
}

// runSteps stops at the first error.
func runSteps(ctx context.Context, steps ...func(context.Context) error) error {
	for _, runStep := range steps {
		if err := runStep(ctx); err != nil {
			return err
		}
	}
	return nil
}

// beginFence fails if the restore, which was unfinished at snapshot, has ended since. A run begins at most one fence,
// because snapshot reveals no end that precedes the version jump or the next commit.
func (r *restorer) beginFence(ctx context.Context, snapshot quire.Version) error {
	if r.hasBegunFence {
		return r.checkFence(ctx)
	}
	err := r.client.BeginRestoreFenceAt(ctx, "", wholeStoreSource, snapshot)
	if r.hasBegunFence = err == nil; errors.Is(err, quire.ErrPreconditionFailed) {
		return fmt.Errorf("%w: %w", ErrRestoreEnded, err)
	}
	return err
}

// confirmCompletion ends a restore that was interrupted after it had sent the delete of its marker.
// It returns refusal if the cluster differs from the backup.
func (r *restorer) confirmCompletion(ctx context.Context, refusal error) (Summary, error) {
	current, err := r.client.Read(ctx, quire.Reads{})
	if err == nil {
		err = r.loadState(ctx)
	}
	if err == nil {
		err = r.compareListing(ctx)
	}
	if errors.Is(err, ErrClusterChanged) {
		return Summary{}, fmt.Errorf("%w; an earlier run restored all of this version, and the cluster has changed since", refusal)
	} else if err != nil {
		return Summary{}, err
	}
	return r.finishRestore(ctx, current.Version), nil
}

// finishRestore runs once version includes the delete of the marker.
func (r *restorer) finishRestore(ctx context.Context, version quire.Version) Summary {
	r.releaseVersion()
	if key, _ := findMarkerKey(ctx, r.client); key != "" {
		r.options.Warn(fmt.Sprintf("objects may be missing: key %q shows that the backup was made during an unfinished restore", key))
	}
	if !r.manifest.hasOutcomes() || r.manifest.hasSuspensionPage() {
		r.options.Warn("the backup has no transaction outcomes for some or all of its objects, so the cluster refuses chosen ids and idempotency keys; " +
			"once no client will resend a transaction from before the backup, end that with `quire outcome --accept-lost`")
	}
	return r.buildRestoreSummary(version)
}

func (r *restorer) buildRestoreSummary(version quire.Version) Summary {
	summary := r.manifest.buildSummary()
	summary.Version, summary.BackupVersion, summary.TransferredByteCount = version, r.manifest.version, r.transferredBytes.Load()
	return summary
}

// prepareDestination deletes the hidden keys, which describe the previous history, and then puts the marker.
func (r *restorer) prepareDestination(ctx context.Context, startVersion quire.Version) error {
	if err := r.beginFence(ctx, startVersion); err != nil {
		return err
	}
	// The marker is absent before a restore and after it, and only the fence tells the two apart.
	if err := r.deleteKeys(ctx, keyspace.HiddenPrefix, func(ctx context.Context, reader quire.Reader) error {
		return cmp.Or(CheckNoRestore(ctx, reader), r.checkFence(ctx))
	}); err != nil {
		return err
	}
	for hasMarker := false; !hasMarker; {
		if _, err := r.client.Transact(ctx, func(tx *quire.Tx) (err error) {
			hasMarker, err = r.putMarker(ctx, tx)
			return err
		}); err != nil {
			return err
		}
	}
	return nil
}

// putMarker deletes a page of the date periods that an S3 gateway has closed again, and puts the marker with the last page.
// Only a finished restore ends the refusal of chosen ids, so the marker is put also beside another client's write.
func (r *restorer) putMarker(ctx context.Context, tx *quire.Tx) (hasMarker bool, err error) {
	if markerKey, err := findMarkerKey(ctx, tx); err != nil || markerKey == r.markerKey {
		return err == nil, err
	} else if markerKey != "" {
		return false, newOtherRestoreError(markerKey)
	} else if err := r.checkFence(ctx); err != nil {
		return false, err
	}
	periods, err := tx.List(ctx, keyspace.DatePeriodsPrefix, quire.Recursive(), quire.WithLimit(deletePageCount))
	if err != nil {
		return false, err
	}
	for _, entry := range periods.Entries {
		tx.Delete(entry.Key)
	}
	if periods.NextStart != "" {
		return false, nil
	}
	tx.Put(r.markerKey, r.formatMarkerBody())
	return true, nil
}

var errOtherRestore = errors.New("an unfinished restore of another backup or run")

func newOtherRestoreError(markerKey string) error {
	return fmt.Errorf("%w: key %q marks %w", ErrClusterNotEmpty, markerKey, errOtherRestore)
}

// checkDestination fails unless the cluster is empty or has the marker.
func (r *restorer) checkDestination(ctx context.Context, reader quire.Reader) (hasMarker bool, err error) {
	for _, prefix := range []string{r.markerKey, markerPrefix, ""} {
		listing, err := reader.List(ctx, prefix, quire.Recursive(), quire.WithLimit(1))
		switch {
		case err != nil:
			return false, err
		case len(listing.Entries) == 0:
		case listing.Entries[0].Key == r.markerKey:
			return true, nil
		case strings.HasPrefix(listing.Entries[0].Key, markerPrefix):
			return false, newOtherRestoreError(listing.Entries[0].Key)
		default:
			return false, fmt.Errorf("%w: it has key %q", ErrClusterNotEmpty, listing.Entries[0].Key)
		}
	}
	return false, nil
}
