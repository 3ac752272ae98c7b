package shard

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/base/stripe"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

const replicaDirectory = "shard"

// fakeLog is a Feed and a BundleSource. A bundle's batch id is its version.
type fakeLog struct {
	mutex   sync.Mutex
	model   storetest.Model
	floor   keyspace.Version
	changed chan struct{}
	// missingVersion is a commit whose bundle is unavailable.
	missingVersion keyspace.Version
	fetchCount     int
	// bundleDelay is the duration of each GetBundles.
	bundleDelay atomic.Int64
}

func (l *fakeLog) getVersion() keyspace.Version {
	return keyspace.InitialVersion + uint64(len(l.model.Commits))
}

func (l *fakeLog) update(change func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	change()
	close(l.changed)
	l.changed = make(chan struct{})
}

func (l *fakeLog) ReadPage(ctx context.Context, request feed.Request) (feed.Page, error) {
	ranges, after, awaitedVersion := request.Ranges, request.After, min(request.Demand.MaxVersion, request.After+1)
	l.mutex.Lock()
	l.fetchCount++
	l.mutex.Unlock()
	timeout := time.After(time.Second)
	for isExpired := false; ; {
		l.mutex.Lock()
		page, floor, changed := feed.Page{Through: l.getVersion()}, l.floor, l.changed
		for _, commit := range l.model.Commits[after-keyspace.InitialVersion:] {
			if len(storetest.RestrictCommit(commit, ranges).Mutations) > 0 {
				page.Commits = append(page.Commits, feed.Commit{Version: commit.Version, TimeMs: commit.TimeMs, Bundle: object.BundleRef{Batch: object.BatchRef{BatchID: commit.Version}}})
			}
		}
		l.mutex.Unlock()
		if after < floor {
			return feed.Page{}, &errcode.Error{Code: errcode.JournalTruncated, OldestVersion: floor}
		}
		if isExpired || len(page.Commits) > 0 || awaitedVersion > after && page.Through >= awaitedVersion {
			return page, nil
		}
		select {
		case <-changed:
		case <-timeout:
			isExpired = true
		case <-ctx.Done():
			return feed.Page{}, errcode.New(errcode.Unavailable, "%v", ctx.Err())
		}
	}
}

func (l *fakeLog) GetBundles(ctx context.Context, refs []object.BundleRef, _ keyspace.RangeSet, maxBytes int) ([][]byte, error) {
	if delay := time.Duration(l.bundleDelay.Load()); delay > 0 {
		lifetime.Sleep(ctx, delay)
	}
	l.mutex.Lock()
	defer l.mutex.Unlock()
	bundles := make([][]byte, len(refs))
	for index, ref := range refs {
		version := ref.Batch.BatchID
		if version <= l.floor || version == l.missingVersion {
			return nil, errcode.New(errcode.Unavailable, "bundle %d is missing", version)
		}
		bundles[index] = object.AppendBundle(nil, l.model.Commits[version-keyspace.InitialVersion-1].Mutations, nil)
		if maxBytes -= len(bundles[index]); maxBytes <= 0 {
			break
		}
	}
	return bundles, nil
}

// shardSpec is a shard that ends where the next one starts.
type shardSpec struct {
	start             string
	replicas, joining []topology.NodeID
}

func newShard(start string, replicas ...topology.NodeID) shardSpec {
	return shardSpec{start: start, replicas: replicas}
}

type testCluster struct {
	*environmenttest.Cluster
	t          *testing.T
	log        *fakeLog
	generator  storetest.Generator
	nodeCount  int
	epoch      uint64
	watermarks *topologypb.Watermarks
	background *throttle.Limiter
	// budget replaces background if that is nil.
	budget   throttle.Budget
	options  Options
	replicas map[topology.NodeID]*Replica
	routers  map[topology.NodeID]*Router
	// clusterVersion is that of the next map.
	clusterVersion release.ClusterVersion
}

// runCluster runs test in a synctest bubble with nodes 1 to nodeCount.
func runCluster(t *testing.T, nodeCount int, shards []shardSpec, test func(t *testing.T, c *testCluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &testCluster{
			t: t, log: &fakeLog{changed: make(chan struct{})}, generator: storetest.NewGenerator(1), nodeCount: nodeCount, options: Options{TransferPageBytes: 64},
			watermarks: &topologypb.Watermarks{}, replicas: map[topology.NodeID]*Replica{}, routers: map[topology.NodeID]*Router{},
		}
		c.Cluster = environmenttest.NewCluster(t, c.newMap(shards))
		c.Network.SetDelay(200*time.Microsecond, 100*time.Microsecond)
		defer func() {
			for id := range c.replicas {
				c.cutPower(id)
			}
		}()
		for id := range c.Environments {
			c.openReplica(id)
		}
		test(t, c)
	})
}

// runLatestCluster is runCluster at the latest cluster version instead of the base version.
func runLatestCluster(t *testing.T, nodeCount int, shards []shardSpec, test func(t *testing.T, c *testCluster)) {
	runCluster(t, nodeCount, shards, func(t *testing.T, c *testCluster) {
		c.clusterVersion = release.GetSupport().Max
		c.setShards(shards...)
		test(t, c)
	})
}

func (c *testCluster) newMap(shards []shardSpec) *topologypb.ClusterMap {
	c.epoch++
	clusterMap := &topologypb.ClusterMap{ClusterId: "test", Epoch: c.epoch, ClusterVersion: uint32(c.clusterVersion)}
	for id := range uint64(c.nodeCount) {
		clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{Id: id + 1, IsStorage: true})
	}
	var table stripe.Table
	for index, shard := range shards {
		// A stripe joins the first shard with the same nodes, unless it follows that.
		firstIndex := slices.IndexFunc(shards, func(other shardSpec) bool {
			return slices.Equal(other.replicas, shard.replicas) && slices.Equal(other.joining, shard.joining)
		})
		if firstIndex+1 >= index {
			firstIndex, clusterMap.Shards = index, append(clusterMap.Shards, &topologypb.Shard{Id: uint64(index + 1), Replicas: shard.replicas, Joining: shard.joining})
		}
		if table = append(table, stripe.Stripe{End: keyspace.MaxBound, ShardID: uint64(firstIndex + 1)}); index > 0 {
			table[index-1].End = shard.start
		}
	}
	topology.SetStripes(clusterMap, table)
	return clusterMap
}

func (c *testCluster) setShards(shards ...shardSpec) { c.SetMap(c.newMap(shards)) }

func (c *testCluster) updateWatermarks(change func(*topologypb.Watermarks)) {
	c.watermarks = c.watermarks.CloneVT()
	c.watermarks.LogIndex++
	change(c.watermarks)
	c.SetWatermarks(c.watermarks)
}

func (c *testCluster) truncateFeed(floor keyspace.Version) {
	c.log.update(func() { c.log.floor = floor })
	c.updateWatermarks(func(watermarks *topologypb.Watermarks) {
		watermarks.FeedFloor, watermarks.Version = floor, max(watermarks.Version, floor)
	})
}

func (c *testCluster) openReplica(id topology.NodeID) {
	env := c.Environments[id]
	if env.Background = c.budget; c.background != nil {
		env.Background = throttle.Budget{Repair: c.background, Maintenance: c.background}
	}
	replica, err := RecoverReplica(env, replicaDirectory, c.options)
	if err != nil {
		c.t.Fatal(err)
	}
	replica.Start(c.log, c.log)
	c.replicas[id], c.routers[id] = replica, NewRouter(env, replica)
}

// cutPower stops a node and returns its disk without the unsynced writes.
func (c *testCluster) cutPower(id topology.NodeID) *vfs.MemFS {
	disk := vfs.Root(c.Environments[id].FS).(*vfs.MemFS).CrashClone(vfs.CrashCloneCfg{})
	c.StopNode(id)
	if err := c.replicas[id].Close(); err != nil {
		c.t.Error(err)
	}
	delete(c.replicas, id)
	delete(c.routers, id)
	return disk
}

// stopNode stops a node gracefully and returns its disk, which then has no obsolete files.
func (c *testCluster) stopNode(id topology.NodeID) vfs.FS {
	c.cutPower(id)
	return c.Environments[id].FS
}

func (c *testCluster) startNode(id topology.NodeID, disk vfs.FS) {
	c.RestartNode(id, disk)
	c.openReplica(id)
}

func (c *testCluster) commit(mutations ...object.Mutation) keyspace.Version {
	version := c.log.getVersion() + 1
	c.log.update(func() {
		c.log.model.Commits = append(c.log.model.Commits, object.Commit{Version: version, TimeMs: version / 2, Mutations: mutations})
	})
	return version
}

func (c *testCluster) put(key, descriptor string) keyspace.Version {
	return c.commit(object.Mutation{Key: key, Descriptor: []byte(descriptor)})
}

func (c *testCluster) commitRandomly(commitCount int) keyspace.Version {
	for range commitCount {
		c.commit(c.generator.DrawCommit(c.log.getVersion() + 1).Mutations...)
	}
	return c.log.getVersion()
}

func (c *testCluster) getReport(id topology.NodeID) (held keyspace.RangeSet, report *topologypb.NodeReport) {
	report = new(topologypb.NodeReport)
	c.replicas[id].FillReport(report)
	return topology.DecodeRangeSet(report.HeldRanges), report
}

// waitUntil polls condition for up to 10 minutes of simulated time.
func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(10 * time.Minute); !condition(); lifetime.Sleep(c.t.Context(), 50*time.Millisecond) {
		if time.Now().After(deadline) {
			c.t.Fatalf("timeout while waiting until %s", description)
		}
	}
}

// waitUntilConverged waits until each running node holds exactly its assigned ranges, durably
// through the newest version.
func (c *testCluster) waitUntilConverged() {
	c.t.Helper()
	c.waitUntil("all replicas have converged", func() bool {
		for id := range c.replicas {
			held, report := c.getReport(id)
			assigned := c.Environments[id].View.GetState().Map.GetAssignedRanges(id)
			if !slices.Equal(held, assigned) || len(held) > 0 && report.DurableVersion < c.log.getVersion() {
				return false
			}
		}
		return true
	})
}

// checkReplica compares one replica's own content with the model.
func (c *testCluster) checkReplica(id topology.NodeID, version keyspace.Version, keyRange keyspace.Range) {
	c.t.Helper()
	page, err := c.replicas[id].listEntries(version, HistoryScope{}, ListOptions{Range: keyRange, Limit: 1 << 30, MaxBytes: 1 << 30})
	if expected := c.log.model.List(version, keyRange); err != nil || page.NextStart != "" || !storetest.AreEntriesEqual(page.Entries, expected) {
		c.t.Fatalf("node %d lists %d entries of %v at version %d, expected %d; error: %v", id, len(page.Entries), keyRange, version, len(expected), err)
	}
}

// listModel is the brute-force version of Router.List.
func listModel(model *storetest.Model, version keyspace.Version, options ListOptions) (page Page) {
	itemCount, byteCount, next := 0, 0, options.Range.Start
	for _, entry := range model.List(version, options.Range) {
		if entry.Key < next {
			continue
		}
		if childPrefix, isWitness := keyspace.GetChildPrefix(options.Prefix, entry.Key); isWitness && options.IsDelimited {
			page.Witnesses, next = append(page.Witnesses, entry.Key), keyspace.NewPrefixRange(childPrefix).End
		} else {
			page.Entries, next = append(page.Entries, entry), keyspace.GetSuccessor(entry.Key)
			byteCount += len(entry.Descriptor)
		}
		itemCount, byteCount = itemCount+1, byteCount+len(entry.Key)
		if itemCount == options.Limit || options.MaxBytes > 0 && byteCount >= options.MaxBytes {
			if next < options.Range.End {
				page.NextStart = next
			}
			break
		}
	}
	return page
}

// checkRouter compares random reads through one router with the model, and returns their errors.
func (c *testCluster) checkRouter(id topology.NodeID) []error {
	g, model, router, ctx := c.generator, &c.log.model, c.routers[id], c.t.Context()
	newest := c.log.getVersion()
	options := ListOptions{Range: g.DrawRange(), Limit: g.IntN(2) * g.IntN(30), MaxBytes: g.IntN(2) * g.IntN(300)}
	if options.IsDelimited = g.IntN(2) == 0; options.IsDelimited {
		options.Prefix = []string{"", "a", "a/", "/"}[g.IntN(4)]
		options.Range = keyspace.NewPrefixRange(options.Prefix)
	}
	floor := keyspace.InitialVersion
	if pins := c.watermarks.Pins; len(pins) > 0 && topology.DecodeRange(pins[0].Range).Covers(options.Range) {
		floor = min(pins[0].Version, max(floor, c.watermarks.ReadFloor))
	} else {
		floor = max(floor, c.watermarks.ReadFloor)
	}
	version := g.DrawVersion(floor, newest)
	page, listErr := router.List(ctx, version, options)
	if expected := listModel(model, version, options); listErr == nil &&
		(!storetest.AreEntriesEqual(page.Entries, expected.Entries) || !slices.Equal(page.Witnesses, expected.Witnesses) || page.NextStart != expected.NextStart) {
		c.t.Fatalf("List(%d, %+v) returned %+v, expected %+v", version, options, page, expected)
	}

	var keys []string
	var expected []object.Entry
	for range 20 {
		if key := g.DrawKey(); options.Range.Contains(key) {
			keys, expected = append(keys, key), append(expected, model.Get(version, key))
		}
	}
	entries, getErr := router.Get(ctx, version, keys)
	if getErr == nil && !storetest.AreEntriesEqual(entries, expected) {
		c.t.Fatalf("Get(%d) returned %+v, expected %+v", version, entries, expected)
	}

	after := max(g.DrawVersion(0, newest), 2) - 1
	changes, changesErr := router.ReadChanges(ctx, options.Range, after, ChangeOptions{AwaitedVersion: newest, MaxWait: time.Second, MaxBytes: options.MaxBytes})
	if changesErr == nil && (changes.Through < min(after+1, newest) || !storetest.AreCommitsEqual(changes.Commits, model.GetChanges(options.Range, after, changes.Through))) {
		c.t.Fatalf("ReadChanges(%v, %d) returned %+v, which differs from the model", options.Range, after, changes)
	}
	if errcode.Has(changesErr, errcode.JournalTruncated) && errcode.From(changesErr).OldestVersion > after {
		changesErr = nil
	}
	return slices.DeleteFunc([]error{listErr, getErr, changesErr}, func(err error) bool { return err == nil })
}

// checkAllRouters requires exact answers, and no error, from every running node.
func (c *testCluster) checkAllRouters() {
	c.t.Helper()
	for id := range uint64(c.nodeCount) {
		for round := 0; round < 5 && c.routers[id+1] != nil; round++ {
			if errs := c.checkRouter(id + 1); len(errs) > 0 {
				c.t.Fatalf("reads through node %d failed: %v", id+1, errs)
			}
		}
	}
}
