package indextest

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

const (
	shortRetention = 15 * time.Second
	// outcomeRetention is the default of a cluster, which outlasts every scenario.
	outcomeRetention = 6 * time.Hour
	// notePrefix is in the first partition. No worker writes under it.
	notePrefix = "a-notes/"
	// convergenceTimeout bounds the time from the end of a fault until the indexes are current.
	convergenceTimeout = time.Minute
)

// scenarioOptions has a default for each zero field.
type scenarioOptions struct {
	nodeCount        int
	seed             uint64
	thinkTime        time.Duration
	journalRetention time.Duration
	// planNextMap is node.Config.PlanNextMap.
	planNextMap func(placement.Input) *topologypb.ClusterMap
}

// fixture is a simulated cluster under recorded load.
type fixture struct {
	*testing.T
	cluster *simulatedCluster
	load    *chaos.Load
	// client records into the history. admin does not, and commits nothing.
	client *chaos.Client
	admin  *quire.Client
	// connectClient returns a recording client of the given nodes, or of all.
	connectClient func(indexes ...int) *chaos.Client
}

// runScenario calls run in a bubble and then checks the history. run must heal its faults.
func runScenario(t *testing.T, options scenarioOptions, run func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		nodeCount := cmp.Or(options.nodeCount, 3)
		cluster := &simulatedCluster{replyDelays: make([]atomic.Int64, nodeCount)}
		configureNode := func(index int, config *node.Config) {
			cluster.delayReplies(index, config)
			config.PlanNextMap = options.planNextMap
		}
		started := scenario.StartFixture(t, scenario.Options{
			NodeCount: nodeCount, Seed: options.seed, ConfigureNode: configureNode, ThinkTime: cmp.Or(options.thinkTime, 60*time.Millisecond),
			JournalRetention: cmp.Or(options.journalRetention, shortRetention), OutcomeRetention: outcomeRetention,
		})
		cluster.Cluster = started.Cluster
		run(&fixture{
			T: t, cluster: cluster, load: started.Load, connectClient: started.ConnectClient, admin: cluster.Connect(), client: started.ConnectClient(),
		})
		if report := started.CheckHistory(); report.ReplyCounts["search ok"] == 0 || report.ReplyCounts["watch ok"] == 0 {
			t.Error("the history lacks a successful search or watch")
		}
	})
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// waitUntil polls isMet every interval, and fails the test after timeout.
func (f *fixture) waitUntil(description string, timeout, interval time.Duration, isMet func() bool) {
	f.Helper()
	for deadline := time.Now().Add(timeout); !isMet(); time.Sleep(interval) {
		if time.Now().After(deadline) {
			f.Fatalf("timed out after %v waiting until %s\n%s", timeout, description, f.describePartitions())
		}
	}
}

// commitWrites commits writes exactly once, and returns their version.
func (f *fixture) commitWrites(writes ...chaos.Write) (version uint64) {
	f.Helper()
	f.waitUntil("the writes commit", convergenceTimeout, 10*time.Millisecond, func() bool {
		reply := f.client.Begin("", 0).Commit(f.Context(), writes...)
		for id, snapshot := reply.ID, reply.Snapshot; reply.Error == history.ErrorOutcomeUnknown || reply.Kind == history.KindResolve && reply.Outcome == nil; {
			reply = f.client.ResolveOutcome(f.Context(), id, snapshot)
		}
		if reply.IsCommitted() {
			version = reply.Outcome.Version
		}
		return reply.IsCommitted()
	})
	return version
}

// putNotes commits count distinct notes, which contain "note" and label, under prefix. No worker writes there.
func (f *fixture) putNotes(prefix, label string, count int) (version uint64) {
	f.Helper()
	var puts []chaos.Write
	for number := range count {
		text := fmt.Sprintf("note %s n%d%s", label, number, strings.Repeat(" filler", 10+number%7))
		if puts = append(puts, chaos.NewTextPut(getNoteKey(prefix, number), text, text)); len(puts) == 200 || number == count-1 {
			version, puts = f.commitWrites(puts...), nil
		}
	}
	return version
}

func getNoteKey(prefix string, number int) string { return fmt.Sprintf("%s%04d", prefix, number) }

func newDelete(key string) chaos.Write {
	return chaos.Write{Write: history.Write{Kind: history.WriteDelete, Key: key}}
}

func newMove(source, destination string) chaos.Write {
	return chaos.Write{Write: history.Write{Kind: history.WriteMove, Key: source, Destination: destination}}
}

func newPathSearch(glob string) history.Search {
	return history.Search{Kind: history.SearchPath, Pattern: glob, PageSize: 100}
}

func newWordSearch(term string) history.Search {
	return history.Search{
		Kind: history.SearchText, Pattern: term, PageSize: 100, Expression: &history.Expression{Operator: history.OperatorPhrase, Terms: []string{term}},
	}
}

// requireTotal waits for an answer to search that covers minVersion, and requires its total.
func (f *fixture) requireTotal(search history.Search, minVersion uint64, expectedTotal int) {
	f.Helper()
	var reply *history.Operation
	search.MinVersion = minVersion
	f.waitUntil(search.String()+" has an answer", convergenceTimeout, 10*time.Millisecond, func() bool {
		reply = f.client.Search(f.Context(), search, time.Second, nil)
		return reply.Error == ""
	})
	if page := reply.Search.Pages[0]; page.Total != int64(expectedTotal) {
		f.Fatalf("%v has a total of %d at version %d, expected %d", &search, page.Total, page.Version, expectedTotal)
	}
}

// getPartition returns the status of the partition that holds key.
func (f *fixture) getPartition(key string) quire.IndexPartitionStatus {
	f.Helper()
	status, err := f.admin.GetIndexStatus(f.Context())
	f.requireNoError(err)
	return status.Partitions[slices.IndexFunc(status.Partitions, func(partition quire.IndexPartitionStatus) bool {
		return partition.End == "" || key < partition.End
	})]
}

// getNotePartition returns the status of the partition of notePrefix. It retries until a
// gateway that has reconnected to the builder answers.
func (f *fixture) getNotePartition() (partition quire.IndexPartitionStatus) {
	f.Helper()
	f.waitUntil("the builder is reachable", convergenceTimeout, 100*time.Millisecond, func() bool {
		partition = f.getPartition(notePrefix)
		return partition.State != "unreachable"
	})
	return partition
}

func (f *fixture) describePartitions() string {
	status, err := f.admin.GetIndexStatus(f.Context())
	if err != nil {
		return err.Error()
	}
	description := fmt.Sprintf("store version %d", status.Version)
	for _, partition := range status.Partitions {
		description += fmt.Sprintf("\n%+v\n  path %+v\n  text %+v\n  progress %+v", partition, partition.Path, partition.Text, partition.Progress)
	}
	return description
}

// getNodeIndex converts a node id.
func (f *fixture) getNodeIndex(id uint64) int {
	f.Helper()
	status := f.cluster.WaitForStatus(time.Minute, func(*quire.ClusterStatus) bool { return true })
	member := status.Nodes[slices.IndexFunc(status.Nodes, func(member quire.NodeStatus) bool { return member.ID == id })]
	return slices.Index(f.cluster.GetClientConfig().Endpoints, member.Endpoint)
}

// findBuilder returns the index of the node that builds the partition of key.
func (f *fixture) findBuilder(key string) int { return f.getNodeIndex(f.getPartition(key).Builder) }

func (f *fixture) restartNode(index int) { f.requireNoError(f.cluster.Restart(index)) }

func (f *fixture) killNode(index int) { f.requireNoError(f.cluster.Kill(index)) }
