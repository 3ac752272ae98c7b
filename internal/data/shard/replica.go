package shard

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/pagestore"
	"github.com/palisade-docs/quire/internal/data/shard/versionmap"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// closeTimeout bounds the wait for the last checkpoint.
	closeTimeout = 10 * time.Second
	// These are the defaults of pagestore.Options.
	maxStoreFileBytes, maxHistorySegmentBytes = 64 << 20, 1 << 20
)

// Feed is the source of the commit order. See feed.Client.
type Feed interface {
	ReadPage(ctx context.Context, request feed.Request) (feed.Page, error)
}

// BundleSource returns verified bundles in the order of refs. See blob.Client.
type BundleSource interface {
	// GetBundles returns about maxBytes at most. The bundles that it omits are nil, and the first is never.
	GetBundles(ctx context.Context, refs []object.BundleRef, ranges keyspace.RangeSet, maxBytes int) ([][]byte, error)
}

// Options are the settings of a Replica. The zero value selects the defaults.
type Options struct {
	// OpenStore selects the storage engine. The default is pagestore.Open.
	OpenStore store.OpenFunc
	// JournalMaxBytes bounds the change journal. The default is changejournal.DefaultMaxBytes.
	JournalMaxBytes int64
	// TransferPageBytes is the size of the pages that the replica exports. The default is 1 MiB.
	TransferPageBytes int
	// MaxFeedBacklog is the number of missed commits above which the replica reads them from its peers. The default is 250,000.
	MaxFeedBacklog uint64
	// MinDeferredBytes is the size of unwritten old versions from which a checkpoint is deferred. The
	// default is 32 MiB.
	MinDeferredBytes int64
	// HistoryID is that of durable.Quarantine.
	HistoryID uint64
	// EarlierHistories are those under which a store may have been quarantined.
	EarlierHistories []EarlierHistory
	// BundleLogDirectory is that of changejournal.Config.
	BundleLogDirectory string
}

// rangeState is an immutable description of what the store contains.
type rangeState struct {
	// held is a subset of tracked.
	held, tracked keyspace.RangeSet
	// floors are at or above the store's floors before the store reclaims anything.
	floors versionmap.Map
	// importSources has, in place of a version, the id of the node from which this process imported each key.
	importSources versionmap.Map
	// current has the ranges of the running import that have their values at currentVersion. It is a subset of tracked.
	current        keyspace.RangeSet
	currentVersion keyspace.Version
	// dropCount rises whenever held or current loses a range.
	dropCount uint64
}

// Replica holds the shards of one node.
type Replica struct {
	openTime time.Time

	env       environment.Environment
	options   Options
	directory string
	feed      Feed
	bundles   BundleSource
	store     store.Store
	journal   *changejournal.Journal
	metrics   metrics
	tasks     *lifetime.Group

	// The locks are taken in this order. checkpointLock serializes checkpoints, journalLock the
	// journal's writes, and trimLock its trims, which must not wait for a write that waits for space.
	// writeLock serializes the store's Writer methods and journal appends, and guards leases and all
	// changes of ranges and of the applied version.
	checkpointLock, journalLock, trimLock, writeLock lock

	ranges     atomic.Pointer[rangeState]
	feedRanges atomic.Pointer[feedRanges]
	progress   progress
	// journalSlots bounds the concurrent reads of old changes.
	journalSlots *admission.Queue
	// changeCache answers repeated reads of the stored journal without a wait for journalSlots.
	changeCache changeCache
	leases      map[topology.NodeID]lease

	// retentions reflects the applied version, unless lacksRetentions is set. That lasts from a skip of commits to the
	// next import. Changes of both need writeLock.
	retentions      retention.Table
	lacksRetentions bool
	retained        historyServer
	scanSlots       *admission.Queue
	sweeper         rowSweeper

	// olderChangesRecovered is closed once the journal and the backfills list all their stored commits.
	olderChangesRecovered chan struct{}
	backfills             atomic.Pointer[backfillState]
	// checkpoint is the last finished one. openCheckpoints are the later ones in ascending order, and
	// need checkpointLock.
	checkpoint      atomic.Pointer[checkpointState]
	openCheckpoints []*openCheckpoint
	// syncedVersion is the version through which the journal is durable.
	syncedVersion atomic.Uint64
	// appendedBytes counts the commits that this process has applied, by changejournal.GetCommitBytes.
	appendedBytes atomic.Int64
	// spentCreditBytes belongs to takeRepairCredit.
	spentCreditBytes atomic.Int64

	// feedFloor is above the applied version while the feed has dropped commits that the replica needs, and it
	// does not get them from the journals of its peers.
	feedFloor atomic.Uint64
	// isStalled is set while the feed or the bundle source fails, also during a catch-up from the journals of peers.
	isStalled atomic.Bool
	// isStuck is set once isStalled has lasted for stallWarningDelay.
	isStuck atomic.Bool
	// isWaitingForSpace is set once waitForSpace has waited for stallWarningDelay.
	isWaitingForSpace atomic.Bool
	// fullDiskPutBytes is the size of the blocks with puts since the disk last had room for evictions.
	fullDiskPutBytes atomic.Int64
	// journalSyncs has the goroutines of waitForJournalSync.
	journalSyncs sync.WaitGroup
	// stallCount rises whenever detectStalls fails the long polls.
	stallCount atomic.Uint64
	// isDamaged is set from the detection of corruption in the store until its repair or reset. damage is
	// the last such error.
	isDamaged atomic.Bool
	damage    atomic.Pointer[error]
	// repairCount rises whenever isDamaged is cleared.
	repairCount atomic.Uint64
	damageScan  atomic.Pointer[damageScan]
	// incompleteRecovery is nil once the replica has everything that its disk had at the start.
	incompleteRecovery atomic.Pointer[incompleteRecovery]
	// hasStartReadError is set if EIO kept recoverState from opening the store or replaying the journal.
	hasStartReadError bool

	// exportedTable is nil, or the snapshot that one peer is reading in pages.
	exportedTable atomic.Pointer[tableSnapshot]

	// surplusRangeCount is as of the last attempt at a release.
	surplusRangeCount atomic.Uint64
	shardReports      atomic.Pointer[topologypb.ShardReports]

	// isMissingKeys is set from ResetForMissingKeys until the reset of the store.
	isMissingKeys atomic.Bool
	difference    differenceStore
	// skipsReplay makes the start treat the journal as unreadable, because its replay does not fit into the memory.
	skipsReplay bool

	appendSignal, flushSignal, reconcileSignal, backfillSignal, damageScanSignal lifetime.Signal
}

// RecoverReplica restores the replica in directory to its last durable version. The caller then calls Start or Close.
func RecoverReplica(env environment.Environment, directory string, options Options) (*Replica, error) {
	for deadline := time.Now().Add(startRereadTimeout); ; time.Sleep(startRereadDelay) {
		r, err := openReplica(env, directory, options, false)
		if errors.Is(err, errReplayMemory) && hasReplicaPeers(env) {
			env.Logger.Error("shard replica starts from its checkpoint, and keeps its journal until it has caught up from other replicas", "error", err)
			return openReplica(env, directory, options, true)
		}
		if err != nil || !r.hasStartReadError || time.Now().After(deadline) {
			return r, err
		}
		r.tasks.Stop()
		if err := r.closeFiles(); err != nil {
			return nil, err
		}
	}
}

// newReplica returns a replica without open files.
func newReplica(env environment.Environment, directory string, options Options) *Replica {
	if options.OpenStore == nil {
		options.OpenStore = openPageStore
	}
	options.TransferPageBytes, options.MaxFeedBacklog = cmp.Or(options.TransferPageBytes, 1<<20), cmp.Or(options.MaxFeedBacklog, 250_000)
	options.JournalMaxBytes = cmp.Or(options.JournalMaxBytes, changejournal.DefaultMaxBytes)
	options.MinDeferredBytes = cmp.Or(options.MinDeferredBytes, 32<<20)
	r := &Replica{
		openTime: time.Now(), scanSlots: newScanSlots(), journalSlots: newScanSlots(),
		env: env, options: options, directory: directory, tasks: lifetime.NewGroup(),
		checkpointLock: newLock(), journalLock: newLock(), trimLock: newLock(), writeLock: newLock(),
		appendSignal: lifetime.NewSignal(), reconcileSignal: lifetime.NewSignal(), backfillSignal: lifetime.NewSignal(),
		flushSignal: lifetime.NewSignal(), damageScanSignal: lifetime.NewSignal(), leases: map[topology.NodeID]lease{}, olderChangesRecovered: make(chan struct{}),
	}
	r.backfills.Store(&backfillState{})
	r.loadDifferenceRecord()
	r.retained.replica, r.sweeper.replica = r, r
	return r
}

func openReplica(env environment.Environment, directory string, options Options, skipsReplay bool) (*Replica, error) {
	r := newReplica(env, directory, options)
	r.skipsReplay = skipsReplay
	if err := r.recoverState(r.tasks.GetContext()); err != nil {
		r.tasks.Stop()
		return nil, errors.Join(fmt.Errorf("open shard replica %s: %w", directory, err), r.closeFiles())
	}
	return r, nil
}

// ShareBundleLog lets the change journal refer to bundleLog, which must stay open until Close returns.
func (r *Replica) ShareBundleLog(bundleLog changejournal.BundleLog) {
	r.journal.ShareBundleLog(bundleLog)
}

// Start registers the replica's RPCs and starts following feed.
func (r *Replica) Start(feed Feed, bundles BundleSource) {
	r.feed, r.bundles, r.metrics = feed, bundles, newMetrics(r.env.Metrics, r)
	r.registerHandlers()
	r.startTask(r.followFeed)
	r.startTask(r.runJournalSyncs)
	r.startTask(r.runCheckpoints)
	r.startTask(r.runReclamation)
	r.startTask(r.recoverOlderChanges)
	r.startTask(r.sweeper.runSweeps)
	r.tasks.StartPeriodic(expiryPollInterval, r.retained.sampleState)
	r.tasks.StartPeriodic(leaseDuration, func(context.Context) { r.getExportedTable() })
	r.tasks.Start(r.measureShards)
	r.tasks.Start(r.journal.RunNotifier)
	r.tasks.Start(r.detectStalls)
	r.tasks.Start(r.runDamageScans)
}

// openPageStore opens the default store, with smaller files on a small disk.
func openPageStore(config store.Config) (store.Store, error) {
	fileBytes := disk.LimitSegmentBytes(config.FS, config.FS.PathDir(config.Directory), maxStoreFileBytes)
	return pagestore.Options{FileBytes: fileBytes, SegmentBytes: min(fileBytes, maxHistorySegmentBytes)}.Open(config)
}

// startTask runs a background loop, whose failure stops the node.
func (r *Replica) startTask(run func(ctx context.Context) error) {
	r.tasks.Start(func(ctx context.Context) {
		if err := run(ctx); err != nil && ctx.Err() == nil {
			r.env.OnFatal(fmt.Errorf("shard replica: %w", err))
		}
	})
}

// Close stops the replica. It writes a checkpoint, so that the next start replays nothing, unless
// that would have to write many old versions, which a replay rebuilds faster, or would take the space that the next start needs.
func (r *Replica) Close() error {
	r.tasks.Stop()
	if (r.shouldDeferCheckpoint() || !r.hasSpaceForImmediateCheckpoint()) && !r.hasNewJournalDamage() || r.getSkippedBytes() > 0 {
		return r.closeFiles()
	}
	ctx, cancel := context.WithTimeout(context.Background(), closeTimeout)
	defer cancel()
	return errors.Join(r.checkpointLock.run(ctx, func() error { return r.replaceCheckpoints(ctx) }), r.closeFiles())
}

func (r *Replica) closeFiles() (err error) {
	r.journalSyncs.Wait()
	if r.journal != nil {
		err = r.journal.Close()
	}
	for _, b := range r.backfills.Load().backfills {
		err = errors.Join(err, b.Close())
	}
	if r.store != nil {
		err = errors.Join(err, r.store.Close())
	}
	return err
}

// GetAppliedVersion returns the version through which the replica is complete.
func (r *Replica) GetAppliedVersion() keyspace.Version { return r.progress.getApplied() }

// FillReport sets the applied version, the durable version, the held ranges and the shards' sizes and
// loads. It omits the ranges that may be damaged.
func (r *Replica) FillReport(report *topologypb.NodeReport) {
	var held keyspace.RangeSet
	held, report.AppliedVersion, report.DurableVersion = r.getDurableState()
	r.reportUnreadableRanges(report, held)
	held = held.Subtract(r.getDamagedRanges())
	report.HeldRanges, report.Shards = topology.EncodeRangeSet(held), r.shardReports.Load()
	report.LackingRanges = topology.EncodeRangeSet(r.GetDifferenceRecord().LackingRanges.Intersect(held))
	report.SurplusRangeCount = r.surplusRangeCount.Load()
	report.JournalGapRanges = topology.EncodeRangeSet(r.getJournalGaps(allKeys).GetNonzeroRanges().Subtract(r.backfills.Load().lostGaps.GetNonzeroRanges()))
	// Like a write that waits for space, this must not hold the log back.
	report.IsDiskStalled = r.isWaitingForSpace.Load()
	report.IsReplicaStuck = r.isStuck.Load() && len(held) > 0
}

// getDurableState returns the held ranges that would survive a power loss, and their versions.
func (r *Replica) getDurableState() (held keyspace.RangeSet, applied, durable keyspace.Version) {
	// The versions are read first: they jump only after the held ranges have become empty.
	durable = max(r.syncedVersion.Load(), r.checkpoint.Load().version)
	applied = max(r.progress.getApplied(), durable)
	checkpoint := r.checkpoint.Load()
	return checkpoint.held.Subtract(checkpoint.replaced).Intersect(r.ranges.Load().held), applied, durable
}

// updateRanges publishes a changed copy of the range state. The caller holds writeLock.
func (r *Replica) updateRanges(change func(next *rangeState)) {
	next := *r.ranges.Load()
	change(&next)
	r.journal.SetRanges(next.tracked)
	r.ranges.Store(&next)
}
