package consensus_test

import (
	"context"
	"fmt"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
)

const logDirectory = "/raft"

// member is one run of a node.
type member struct {
	*consensus.Node
	machine  *listMachine
	registry *prometheus.Registry
	// While isStalled is set, writes to the log block. While isFailing is set, its syncs fail.
	isStalled, isFailing atomic.Bool
	isPaused, isCutOff   atomic.Bool
	readDelay            time.Duration
	syncDelay            atomic.Int64
	fatalError           atomic.Pointer[error]
	wallClockOffset      atomic.Int64
	// onLog, if set, is called for each log line.
	onLog atomic.Pointer[func()]
}

func (m *member) Write(line []byte) (int, error) {
	if onLog := m.onLog.Load(); onLog != nil {
		(*onLog)()
	}
	return len(line), nil
}

// stepWallClock leaves the monotonic clock unchanged, as a suspend does.
func (m *member) stepWallClock(step time.Duration) { m.wallClockOffset.Add(int64(step)) }

func (m *member) injectFault(op errorfs.Op) error {
	for op.Kind.ReadOrWrite() == errorfs.OpIsWrite && m.isStalled.Load() {
		time.Sleep(10 * time.Millisecond)
	}
	if op.Kind == errorfs.OpFileReadAt {
		time.Sleep(m.readDelay)
	}
	if op.Kind != errorfs.OpFileSyncData && op.Kind != errorfs.OpFileSync {
		return nil
	}
	if time.Sleep(time.Duration(m.syncDelay.Load())); m.isFailing.Load() {
		return errorfs.ErrInjected
	}
	return nil
}

func (m *member) getCounter(name string) int {
	families, _ := m.registry.Gather()
	for _, family := range families {
		if family.GetName() == "quire_consensus_"+name {
			return int(family.Metric[0].GetCounter().GetValue()) + int(family.Metric[0].GetHistogram().GetSampleCount())
		}
	}
	return 0
}

// cluster runs nodes 1 to nodeCount, and fails the test if two of them apply different sequences.
type cluster struct {
	*environmenttest.Cluster
	t             *testing.T
	nodeCount     uint64
	initialVoters []uint64
	// hosts hold the session records.
	disks, hosts map[uint64]*vfs.MemFS
	// patches, syncDelay and readDelay apply to the nodes that start later.
	patches              logstore.Patches
	syncDelay, readDelay time.Duration
	witnesses            fakeWitnesses
	valueCount           atomic.Int64
	mutex                sync.Mutex
	members              map[uint64]*member
	// sequence holds every value that any node has applied.
	sequence []string
	// acknowledgedCount is the length of the prefix of sequence that proposers know as committed.
	acknowledgedCount int
}

// runCluster starts the first voterCount of nodeCount nodes inside a synctest bubble.
func runCluster(t *testing.T, voterCount, nodeCount uint64, test func(t *testing.T, c *cluster)) {
	synctest.Test(t, func(t *testing.T) {
		c := &cluster{t: t, nodeCount: nodeCount, disks: map[uint64]*vfs.MemFS{}, hosts: map[uint64]*vfs.MemFS{}, members: map[uint64]*member{}}
		clusterMap := &topologypb.ClusterMap{ClusterId: "test", Epoch: 1, ClusterVersion: uint32(release.ClusterVersion7)}
		for id := uint64(1); id <= nodeCount; id++ {
			clusterMap.Nodes = append(clusterMap.Nodes, &topologypb.Node{Id: id, IsVoter: id <= voterCount})
			c.disks[id], c.hosts[id] = vfs.NewCrashableMem(), vfs.NewCrashableMem()
			if id <= voterCount {
				c.initialVoters = append(c.initialVoters, id)
			}
		}
		c.Cluster = environmenttest.NewCluster(t, clusterMap)
		c.Network.SetDelay(100*time.Microsecond, 100*time.Microsecond)
		c.witnesses.confirmLostVoters = func(ids []uint64, last consensus.LogPosition) {
			c.mutex.Lock()
			members := slices.Collect(maps.Values(c.members))
			c.mutex.Unlock()
			for _, m := range members {
				m.ConfirmLostVoters(ids, last, 0)
			}
		}
		defer func() { c.cutPower(c.listRunning()...) }()
		for _, id := range c.initialVoters {
			c.startFresh(id)
		}
		test(t, c)
	})
}

func (c *cluster) openMember(id uint64, isFirstStart bool) error {
	m := &member{registry: prometheus.NewRegistry(), readDelay: c.readDelay}
	m.syncDelay.Store(int64(c.syncDelay))
	env := c.RestartNode(id, errorfs.Wrap(c.disks[id], errorfs.InjectorFunc(m.injectFault)))
	env.Metrics, env.Logger = m.registry, slog.New(slog.NewTextHandler(m, nil))
	env.Clock = func() time.Time { return time.Now().Add(time.Duration(m.wallClockOffset.Load())) }
	env.OnFatal = func(err error) { m.fatalError.Store(&err) }
	var err error
	if m.machine, err = openListMachine(c.disks[id]); err != nil {
		return err
	}
	m.machine.onApply = c.checkApplied
	m.Node, err = consensus.Open(consensus.Config{
		Environment: env, Directory: logDirectory, Machine: m.machine, InitialVoters: c.initialVoters,
		IsFirstStart: isFirstStart, SegmentBytes: 64 << 10, Patches: c.patches, Witnesses: &c.witnesses, SessionFS: c.hosts[id], SessionPath: "session",
	})
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		c.members[id] = m
	}
	return err
}

func (c *cluster) checkApplied(ordinal int, value string) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if ordinal == len(c.sequence) {
		c.sequence = append(c.sequence, value)
	} else if c.sequence[ordinal] != value {
		c.t.Errorf("value %d is %q on one node and %q on another", ordinal, c.sequence[ordinal], value)
	}
}

func (c *cluster) requireNoError(err error) {
	c.t.Helper()
	if err != nil {
		c.t.Fatal(err)
	}
}

func (c *cluster) startFresh(id uint64) { c.requireNoError(c.openMember(id, true)) }

func (c *cluster) restartNodes(ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		c.requireNoError(c.openMember(id, false))
	}
}

func (c *cluster) getMember(id uint64) *member {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.members[id]
}

func (c *cluster) listRunning() []uint64 {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.members))
}

func (c *cluster) listRunningExcept(ids ...uint64) []uint64 {
	return slices.DeleteFunc(c.listRunning(), func(id uint64) bool { return slices.Contains(ids, id) })
}

// copyDisk returns the synced state of a node's disk.
func (c *cluster) copyDisk(id uint64) *vfs.MemFS { return c.disks[id].CrashClone(vfs.CrashCloneCfg{}) }

// copyHost returns the present session record of a node.
func (c *cluster) copyHost(id uint64) *vfs.MemFS {
	return c.hosts[id].CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 100, RNG: rand.New(rand.NewPCG(0, 0))})
}

// cutPower is killNodes, and drops the session records too.
func (c *cluster) cutPower(ids ...uint64) {
	c.killNodes(ids...)
	for _, id := range ids {
		c.hosts[id] = vfs.NewCrashableMem()
	}
}

// killNodes stops the nodes at one simulated instant and drops their unsynced writes.
func (c *cluster) killNodes(ids ...uint64) {
	synctest.Wait()
	var stopped []*member
	for _, id := range ids {
		stopped = append(stopped, c.getMember(id))
		c.hosts[id], c.disks[id] = c.copyHost(id), c.copyDisk(id)
		c.mutex.Lock()
		delete(c.members, id)
		c.mutex.Unlock()
		c.StopNode(id)
	}
	var waitGroup sync.WaitGroup
	for _, m := range stopped {
		if err := m.fatalError.Load(); err != nil {
			c.t.Errorf("unexpected fatal error: %v", *err)
		}
		waitGroup.Go(func() { _ = m.Close() })
	}
	// Close has stopped every node before a stalled write can finish and be acknowledged.
	synctest.Wait()
	for _, m := range stopped {
		m.isStalled.Store(false)
	}
	waitGroup.Wait()
}

func (c *cluster) setClusterVersion(version release.ClusterVersion) {
	clusterMap := c.Environments[1].View.GetState().Map.CloneVT()
	clusterMap.Epoch, clusterMap.ClusterVersion = clusterMap.Epoch+1, uint32(version)
	c.SetMap(clusterMap)
}

func (c *cluster) setBlocked(from, to uint64, isBlocked bool) {
	c.Network.SetBlocked(environmenttest.GetAddress(from), environmenttest.GetAddress(to), isBlocked)
}

// setIsolated blocks or unblocks all links between ids and the other nodes.
func (c *cluster) setIsolated(isIsolated bool, ids ...uint64) {
	for other := uint64(1); other <= c.nodeCount; other++ {
		for _, id := range ids {
			if !slices.Contains(ids, other) {
				c.setBlocked(id, other, isIsolated)
				c.setBlocked(other, id, isIsolated)
			}
		}
	}
}

func (c *cluster) waitUntil(description string, timeout time.Duration, isSatisfied func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !isSatisfied(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			for _, id := range c.listRunning() {
				c.t.Logf("node %d: %+v", id, c.getMember(id).GetStatus())
			}
			c.t.Fatalf("timeout after %v: %s", timeout, description)
		}
	}
}

// findLeader returns the running leader with the highest term, or 0.
func (c *cluster) findLeader(excludedIDs ...uint64) (leaderID uint64) {
	var term uint64
	for _, id := range c.listRunningExcept(excludedIDs...) {
		if status := c.getMember(id).GetStatus(); status.IsLeader && status.Term > term {
			leaderID, term = id, status.Term
		}
	}
	return leaderID
}

func (c *cluster) waitForLeader() uint64 {
	c.t.Helper()
	c.waitUntil("a leader is elected", 10*time.Second, func() bool { return c.findLeader() != 0 })
	return c.findLeader()
}

// proposeValue proposes a new value that is padded to at least byteCount bytes.
func (c *cluster) proposeValue(m *member, byteCount int) error {
	value := fmt.Sprintf("value-%d", c.valueCount.Add(1))
	data := append([]byte(value), make([]byte, max(0, byteCount-len(value)))...)
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	result, err := m.Propose(ctx, data)
	if err == nil {
		c.mutex.Lock()
		defer c.mutex.Unlock()
		if length := result.(int); c.sequence[length-1] != value {
			c.t.Errorf("the proposer of %q got the result of %q", value, c.sequence[length-1])
		} else {
			c.acknowledgedCount = max(c.acknowledgedCount, length)
		}
	}
	return err
}

// proposeAtInterval starts valueCount proposals on m, one per interval, and waits for them.
func (c *cluster) proposeAtInterval(m *member, valueCount int, interval time.Duration) {
	var proposers sync.WaitGroup
	for range valueCount {
		proposers.Go(func() {
			if err := c.proposeValue(m, 0); err != nil {
				c.t.Error(err)
			}
		})
		time.Sleep(interval)
	}
	proposers.Wait()
}

// commitValues commits valueCount values of byteCount bytes through any leader but excludedIDs.
func (c *cluster) commitValues(valueCount, byteCount int, excludedIDs ...uint64) {
	c.t.Helper()
	for range valueCount {
		c.waitUntil("a value commits", 10*time.Second, func() bool {
			leaderID := c.findLeader(excludedIDs...)
			return leaderID != 0 && c.proposeValue(c.getMember(leaderID), byteCount) == nil
		})
	}
}

func (c *cluster) getAcknowledgedCount() int {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.acknowledgedCount
}

// checkRead fails the test if ReadIndex succeeds on a state that lacks an acknowledged value.
func (c *cluster) checkRead(m *member) error {
	expectedCount := c.getAcknowledgedCount()
	ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
	defer cancel()
	err := m.ReadIndex(ctx)
	if valueCount := len(m.machine.getState().Values); err == nil && valueCount < expectedCount {
		c.t.Errorf("a read saw %d values, but %d were acknowledged before it", valueCount, expectedCount)
	}
	return err
}

// waitForCatchUp waits until the nodes have recovered and applied every acknowledged value.
func (c *cluster) waitForCatchUp(ids ...uint64) {
	c.t.Helper()
	for _, id := range ids {
		m := c.getMember(id)
		c.waitUntil(fmt.Sprintf("node %d catches up", id), 20*time.Second, func() bool {
			return !m.GetStatus().IsRecovering && len(m.machine.getState().Values) >= c.getAcknowledgedCount()
		})
	}
}

// checkpointNodes checkpoints the nodes' machines and waits for the compaction of their logs.
func (c *cluster) checkpointNodes(ids ...uint64) {
	for _, id := range ids {
		machine := c.getMember(id).machine
		c.requireNoError(machine.storeCheckpoint(machine.getState()))
	}
	time.Sleep(time.Second)
}

func (c *cluster) countElections() (electionCount int) {
	for _, id := range c.listRunning() {
		electionCount += c.getMember(id).getCounter("elections_total")
	}
	return electionCount
}

// requireNoLeader fails the test if any of the nodes becomes the leader within duration.
func (c *cluster) requireNoLeader(duration time.Duration, ids ...uint64) {
	c.t.Helper()
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		for _, id := range ids {
			if c.getMember(id).GetStatus().IsLeader {
				c.t.Fatalf("node %d became the leader", id)
			}
		}
	}
}
