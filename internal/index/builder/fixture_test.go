package builder_test

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"log/slog"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/heartbeat/heartbeatpb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	indexPath = testcluster.DataDirectory + "/index"
	// journalRetention makes a builder persist every 5 s.
	journalRetention = 20 * time.Second
	waitTimeout      = 5 * time.Minute
)

// The tenants lie in the three initial partitions. Node index i builds the partition of tenants[i].
var (
	tenants    = []string{"acme/", "mars/", "zeta/"}
	vocabulary = []string{"alpha", "beta", "gamma", "delta", "epsilon", "kappa", "lambda", "omega"}
)

type fixture struct {
	*testcluster.Cluster
	t      *testing.T
	client *quire.Client
	random *rand.Rand
}

// runClusterTest runs test on three nodes with short windows. options may add to the defaults.
func runClusterTest(t *testing.T, options testcluster.Options, test func(f *fixture)) {
	t.Parallel()
	runSerialClusterTest(t, options, test)
}

func runSerialClusterTest(t *testing.T, options testcluster.Options, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		options.NodeCount, options.LogLevel = 3, slog.LevelWarn
		options.Init = quire.InitOptions{
			ConflictWindow: 5 * time.Second, ReadWindow: cmp.Or(options.Init.ReadWindow, 10*time.Second),
			JournalRetention: cmp.Or(options.Init.JournalRetention, journalRetention),
		}
		f := &fixture{Cluster: testcluster.Start(t, options), t: t, random: rand.New(rand.NewPCG(options.Seed, 1))}
		f.client = f.Connect()
		test(f)
	})
}

// disablePlacement keeps each partition on its builder. The controller would otherwise move it to the
// standby during an outage, and would change the partitions that a test has set.
func disablePlacement(_ int, config *node.Config) {
	config.PlanNextMap = func(input placement.Input) *topologypb.ClusterMap { return input.Map }
}

func (f *fixture) requireNoError(err error) {
	f.t.Helper()
	if err != nil {
		f.t.Fatal(err)
	}
}

// generateBody returns distinct text. About half of the bodies are short enough to be inline.
func (f *fixture) generateBody() []byte {
	body := fmt.Appendf(nil, "id%x", f.random.Uint64())
	for range 1 + f.random.IntN(12) {
		body = append(append(body, ' '), vocabulary[f.random.IntN(len(vocabulary))]...)
	}
	return body
}

func (f *fixture) commit(write func(*quire.Tx)) quire.Version {
	f.t.Helper()
	result, err := f.client.Transact(f.t.Context(), func(tx *quire.Tx) error {
		write(tx)
		return nil
	})
	f.requireNoError(err)
	return result.Version
}

// putNotes writes noteCount new bodies under prefix in one commit.
func (f *fixture) putNotes(prefix string, noteCount int) quire.Version {
	f.t.Helper()
	return f.commit(func(tx *quire.Tx) {
		for number := range noteCount {
			tx.Put(fmt.Sprintf("%snote%05d.txt", prefix, number), f.generateBody(), quire.WithContentType("text/plain"))
		}
	})
}

// populate writes 30 notes and a binary object for each tenant, and waits until they are indexed.
func (f *fixture) populate() (version quire.Version) {
	f.t.Helper()
	for _, tenant := range tenants {
		f.putNotes(tenant+"a/", 15)
		f.putNotes(tenant+"b/", 15)
		version = f.commit(func(tx *quire.Tx) {
			tx.Put(tenant+"image", []byte("alpha"), quire.WithContentType("application/x-binary"))
		})
	}
	f.checkIndexes()
	return version
}

func (f *fixture) getStatus() []quire.IndexPartitionStatus {
	f.t.Helper()
	status, err := f.client.GetIndexStatus(f.t.Context())
	f.requireNoError(err)
	return status.Partitions
}

func (f *fixture) waitUntil(description string, isReached func() bool) {
	f.t.Helper()
	for deadline := time.Now().Add(waitTimeout); !isReached(); time.Sleep(200 * time.Millisecond) {
		if time.Now().After(deadline) {
			f.t.Fatalf("timeout until %s; status %+v", description, f.getStatus())
		}
	}
}

func (f *fixture) waitForPartitions(description string, isReached func(quire.IndexPartitionStatus) bool) {
	f.t.Helper()
	f.waitUntil(description, func() bool {
		return !slices.ContainsFunc(f.getStatus(), func(status quire.IndexPartitionStatus) bool { return !isReached(status) })
	})
}

func (f *fixture) waitForStandbys(version quire.Version) {
	f.t.Helper()
	f.waitForPartitions("the standbys have copies", func(status quire.IndexPartitionStatus) bool { return status.StandbyVersion >= version })
}

// waitUntilFollowing returns the status that ended the wait. Another call may reach a node that has not redialed a restarted builder yet.
func (f *fixture) waitUntilFollowing(partitionIndex int) quire.IndexPartitionStatus {
	f.t.Helper()
	var status quire.IndexPartitionStatus
	f.waitUntil("the partition follows", func() bool {
		status = f.getStatus()[partitionIndex]
		return status.State == "following"
	})
	return status
}

// expectRecovery checks the indexes, and then how a partition got its state and what it tokenized.
func (f *fixture) expectRecovery(partitionIndex int, expectedRecovery string, expectedTokenizedCount uint64) {
	f.t.Helper()
	f.checkIndexes()
	if status := f.waitUntilFollowing(partitionIndex); status.LastRecovery != expectedRecovery || status.TokenizedCount != expectedTokenizedCount {
		f.t.Fatalf("partition %d recovered by %q and tokenized %d bodies, expected %q and %d",
			status.ID, status.LastRecovery, status.TokenizedCount, expectedRecovery, expectedTokenizedCount)
	}
}

// searchAll returns the hits as sorted lines of key, size and version, and the answer's version.
func (f *fixture) searchAll(query quire.Query, options ...quire.SearchOption) (lines []string, version quire.Version, err error) {
	for page, err := range f.client.SearchPages(f.t.Context(), query, append(options, quire.WithPageSize(quire.MaxPageSize))...) {
		if err != nil {
			return nil, 0, err
		}
		for _, hit := range page.Hits {
			lines = append(lines, fmt.Sprint(hit.Key, " ", hit.Size, " ", hit.Version))
		}
		version = page.Version
	}
	slices.Sort(lines)
	return lines, version, nil
}

// scanStore returns the lines of searchAll for the objects at version: under "" all of them, and
// under each word the text objects that contain it.
func (f *fixture) scanStore(version quire.Version) map[string][]string {
	f.t.Helper()
	snapshot, err := f.client.SnapshotAt(f.t.Context(), version)
	f.requireNoError(err)
	defer snapshot.Close()
	listing, err := snapshot.List(f.t.Context(), "", quire.Recursive())
	f.requireNoError(err)
	lines := map[string][]string{}
	for entries := range slices.Chunk(listing.Entries, 100) {
		var reads quire.Reads
		for _, entry := range entries {
			reads.Gets = append(reads.Gets, entry.Key)
		}
		results, err := snapshot.Read(f.t.Context(), reads)
		f.requireNoError(err)
		for _, stored := range results.Gets {
			words := []string{""}
			if strings.HasPrefix(stored.ContentType, "text/") {
				words = append(words, strings.Fields(string(stored.Body))...)
			}
			for _, word := range slices.Compact(slices.Sorted(slices.Values(words))) {
				lines[word] = append(lines[word], fmt.Sprint(stored.Key, " ", stored.Size, " ", stored.Version))
			}
		}
	}
	return lines
}

// checkIndexes waits until the indexes include every commit so far, and compares them with the store.
func (f *fixture) checkIndexes() {
	f.t.Helper()
	listing, err := f.client.List(f.t.Context(), "")
	f.requireNoError(err)
	var expected map[string][]string
	var expectedVersion quire.Version
	for _, word := range append([]string{""}, vocabulary...) {
		query := quire.MatchText(word)
		if word == "" {
			query = quire.MatchPrefix("")
		}
		actual, version, err := f.searchAll(query, quire.WithMinVersion(listing.Version), quire.WithMaxWait(waitTimeout))
		if err != nil {
			f.t.Fatalf("search for %q: %v; status %+v", word, err, f.getStatus())
		}
		if version != expectedVersion {
			expected, expectedVersion = f.scanStore(version), version
		}
		if slices.Sort(expected[word]); !slices.Equal(actual, expected[word]) {
			f.t.Fatalf("search for %q at version %d returned %.2000s, expected %.2000s", word, version, fmt.Sprint(actual), fmt.Sprint(expected[word]))
		}
	}
}

// listIndexFiles returns the paths of a node's files of the first partition whose names end in suffix.
func (f *fixture) listIndexFiles(nodeIndex int, suffix string) (paths []string) {
	fs := f.GetFS(nodeIndex)
	directories, _ := fs.List(indexPath)
	for _, directory := range directories {
		names, _ := fs.List(fs.PathJoin(indexPath, directory))
		for _, name := range names {
			if strings.Contains(directory, "partition1-") && strings.HasSuffix(name, suffix) {
				paths = append(paths, fs.PathJoin(indexPath, directory, name))
			}
		}
	}
	return paths
}

// flipBit damages the middle of a file in place, so that open handles see it too.
func (f *fixture) flipBit(fs vfs.FS, path string) {
	f.t.Helper()
	file, err := fs.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	f.requireNoError(err)
	defer file.Close()
	content, err := io.ReadAll(file)
	f.requireNoError(err)
	_, err = file.WriteAt([]byte{content[len(content)/2] ^ 1}, int64(len(content)/2))
	f.requireNoError(err)
}

func (f *fixture) truncateFile(fs vfs.FS, path string) {
	f.t.Helper()
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	f.requireNoError(err)
	f.requireNoError(file.Close())
}

var (
	getMapMethod = transport.NewMethod[heartbeatpb.GetMapRequest, heartbeatpb.GetMapResponse]("heartbeat.GetMap", transport.LaneRead)
	beatMethod   = transport.NewMethod[heartbeatpb.BeatRequest, heartbeatpb.BeatResponse]("heartbeat.Beat", transport.LaneCommit)
)

// callAsPeer runs call with connections to the nodes and the current map, as the controller has.
func (f *fixture) callAsPeer(call func(ctx context.Context, env environment.Environment) error) {
	f.t.Helper()
	pool := transport.NewPool(transport.PoolConfig{Dial: f.Network.NewDialer(testcluster.ClientAddress), Path: transport.PeerPath})
	defer pool.Close()
	status, err := f.client.GetClusterStatus(f.t.Context())
	f.requireNoError(err)
	pool.SetClusterID(status.ClusterID)
	response, err := getMapMethod.Call(f.t.Context(), pool.GetPeer(transport.Target{Address: f.GetAddress(f.FindLeader())}), &heartbeatpb.GetMapRequest{})
	f.requireNoError(err)
	view := topology.NewView(topology.NewMap(response.Map))
	f.requireNoError(call(f.t.Context(), environment.Environment{View: view, Peers: topology.NewPeers(view, pool)}))
}

// setPartitions replaces the partitions, and waits until the nodes have had the map.
func (f *fixture) setPartitions(partitions ...*topologypb.IndexPartition) {
	f.t.Helper()
	f.callAsPeer(func(ctx context.Context, env environment.Environment) error {
		leader := sequencer.NewClient(env)
		defer leader.Close()
		next := env.View.GetState().Map.CloneVT()
		next.Epoch, next.IndexPartitions = next.Epoch+1, partitions
		return leader.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_SetMap{SetMap: &certifierpb.SetMap{Map: next}}})
	})
	time.Sleep(time.Second)
}

func (f *fixture) getPins() (pins []*topologypb.Pin) {
	f.t.Helper()
	f.callAsPeer(func(_ context.Context, env environment.Environment) error {
		pins = f.fetchWatermarks(env).Pins
		return nil
	})
	return pins
}

func (f *fixture) fetchWatermarks(env environment.Environment) *topologypb.Watermarks {
	f.t.Helper()
	response, err := beatMethod.Call(f.t.Context(), env.Peers.GetPeer(1), &heartbeatpb.BeatRequest{Report: &topologypb.NodeReport{}})
	f.requireNoError(err)
	return response.Watermarks
}
