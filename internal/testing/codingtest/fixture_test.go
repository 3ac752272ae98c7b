package codingtest

import (
	"bytes"
	"fmt"
	"io"
	"log/slog"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	zoneCount   = 3
	repairDelay = 10 * time.Second
	// settleTimeout bounds a conversion, a repair or a compaction.
	settleTimeout = 3 * time.Minute
	// markerBytes of a replica or a fragment identify it in a file.
	markerBytes = 32
)

type options struct {
	// nodeCount defaults to 12. A node's zone is its index modulo zoneCount, unless hasNoZones is set.
	nodeCount  int
	hasNoZones bool
	// hasDedicatedVoters keeps data off the first five nodes.
	hasDedicatedVoters bool
	seed               uint64
	diskBytes          int64
	clusterVersion     release.ClusterVersion
}

// fixture is a cluster with fault tolerance 2, and the bodies that it must keep.
type fixture struct {
	*testing.T
	cluster *scenario.Cluster
	client  *quire.Client
	random  *rand.ChaCha8
	bodies  map[string][]byte
	// clusterMap is the last input of the planner.
	clusterMap atomic.Pointer[topologypb.ClusterMap]
}

func runFixture(t *testing.T, o options, run func(*fixture)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, random: rand.NewChaCha8([32]byte{byte(o.seed)}), bodies: map[string][]byte{}}
		if o.nodeCount == 0 {
			o.nodeCount = 12
		}
		f.cluster = scenario.StartCluster(t, o.diskBytes, testcluster.Options{
			NodeCount: o.nodeCount, Seed: o.seed, LogLevel: slog.LevelInfo,
			Init: quire.InitOptions{
				FaultTolerance: new(2), RepairDelay: repairDelay, ConflictWindow: scenario.ConflictWindow, ReadWindow: scenario.ReadWindow,
				JournalRetention: scenario.JournalRetention, OutcomeRetention: scenario.OutcomeRetention, UploadLease: scenario.UploadLease,
			},
			ConfigureNode: func(index int, config *node.Config) {
				if config.InitialClusterVersion = o.clusterVersion; !o.hasNoZones {
					config.Zone = fmt.Sprint("zone", index%zoneCount)
				}
				if o.hasDedicatedVoters {
					if config.Role = placement.RoleStorage; index < 5 {
						config.Role = placement.RoleVoter
					}
				}
				config.PlanNextMap = func(input placement.Input) *topologypb.ClusterMap {
					f.clusterMap.Store(input.Map)
					return placement.PlanNextMap(input)
				}
			},
			// A removed node stops.
			OnNodeFailure: func(index int, err error) {
				if !strings.Contains(err.Error(), "removed") {
					t.Errorf("node %d has failed: %v", index, err)
				}
			},
		})
		f.client = f.cluster.Connect()
		for f.clusterMap.Load() == nil {
			time.Sleep(time.Second)
		}
		run(f)
	})
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) requireErrorText(err error, text string) {
	f.Helper()
	if err == nil || !strings.Contains(err.Error(), text) {
		f.Fatalf("the error is %v, expected %q", err, text)
	}
}

// waitUntil polls getObstacle until that returns "".
func (f *fixture) waitUntil(timeout time.Duration, getObstacle func() string) {
	f.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(timeout / 90) {
		obstacle := getObstacle()
		if obstacle == "" {
			return
		} else if time.Now().After(deadline) {
			status, err := f.client.GetClusterStatus(f.Context())
			f.requireNoError(err)
			f.Fatalf("after %v, %s; the problems are %q, and the notices %q", timeout, obstacle, status.Problems, status.Notices)
		}
	}
}

func (f *fixture) generateBody() []byte {
	body := make([]byte, erasure.MinChunkBytes+f.random.Uint64()%5000)
	_, _ = f.random.Read(body)
	return body
}

func (f *fixture) putBody(key string, body []byte) quire.Version {
	f.Helper()
	result, err := f.client.Put(f.Context(), key, body)
	f.requireNoError(err)
	f.bodies[key] = body
	return result.Version
}

// putBodies writes count bodies of one chunk each under prefix.
func (f *fixture) putBodies(prefix string, count int) {
	f.Helper()
	for index := range count {
		f.putBody(fmt.Sprint(prefix, index), f.generateBody())
	}
}

// requireBodies reads every body through client.
func (f *fixture) requireBodies(client *quire.Client) {
	f.Helper()
	for _, key := range slices.Sorted(maps.Keys(f.bodies)) {
		if object, err := client.Get(f.Context(), key); err != nil {
			f.Fatalf("read the body of %s: %v", key, err)
		} else if !bytes.Equal(object.Body, f.bodies[key]) {
			f.Fatalf("the body of %s has wrong bytes", key)
		}
	}
}

func (f *fixture) configureCluster(options quire.ConfigureOptions) error {
	_, err := f.client.ConfigureCluster(f.Context(), options)
	return err
}

func (f *fixture) setCodingDelay(delay time.Duration) {
	f.Helper()
	f.requireNoError(f.configureCluster(quire.ConfigureOptions{CodingDelay: &delay}))
}

// suspendRepairs keeps the holders of the nodes that are down.
func (f *fixture) suspendRepairs() {
	f.Helper()
	f.requireNoError(f.configureCluster(quire.ConfigureOptions{InitOptions: quire.InitOptions{RepairDelay: time.Hour}}))
}

// listNodesExcept returns the indexes of all other nodes.
func (f *fixture) listNodesExcept(excluded ...int) (indexes []int) {
	for index := range f.cluster.GetNodeCount() {
		if !slices.Contains(excluded, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

func (f *fixture) listZone(zone int) []int {
	return slices.DeleteFunc(f.listNodesExcept(), func(index int) bool { return index%zoneCount != zone })
}

// findNode returns the member with the given index in the last map.
func (f *fixture) findNode(index int) *topologypb.Node {
	nodes := f.clusterMap.Load().Nodes
	return nodes[slices.IndexFunc(nodes, func(member *topologypb.Node) bool { return member.Address == f.cluster.GetAddress(index) })]
}

// selectNonVoters returns those of indexes that have no vote.
func (f *fixture) selectNonVoters(indexes []int) []int {
	return slices.DeleteFunc(slices.Clone(indexes), func(index int) bool { return f.findNode(index).IsVoter })
}

func (f *fixture) restartNodes(indexes ...int) {
	for _, index := range indexes {
		f.requireNoError(f.cluster.Restart(index))
	}
}

// copies has the indexes of the nodes whose synced files contain a body, and each of its fragments.
type copies struct {
	replicas  []int
	fragments [erasure.FragmentCount][]int
}

// readPacks returns the concatenated synced files in a directory of a node.
func (f *fixture) readPacks(index int, directory string) (content []byte) {
	disk := f.cluster.CopyDisk(index)
	scenario.VisitFiles(disk, testcluster.DataDirectory+directory, func(path string, _ int64) {
		file, err := disk.Open(path)
		f.requireNoError(err)
		data, err := io.ReadAll(file)
		f.requireNoError(err)
		content = append(content, data...)
	})
	return content
}

// findCopies searches the packs of the given nodes for each of bodies.
func (f *fixture) findCopies(bodies map[string][]byte, indexes []int) map[string]*copies {
	found, fragmentsByKey := map[string]*copies{}, map[string]erasure.Fragments{}
	for key, body := range bodies {
		_, fragments, err := erasure.Encode(body, codec.ComputeChecksum(body))
		f.requireNoError(err)
		found[key], fragmentsByKey[key] = &copies{}, fragments
	}
	// The short search is faster. A torn copy may lie beside an intact one.
	containsWhole := func(content, data []byte) bool {
		return bytes.Contains(content, data[len(data)/2:][:markerBytes]) && bytes.Contains(content, data)
	}
	for _, index := range indexes {
		chunks, fragments := f.readPacks(index, "/blob/chunks/packs"), f.readPacks(index, "/blob/fragments/packs")
		for key, body := range bodies {
			if containsWhole(chunks, body) {
				found[key].replicas = append(found[key].replicas, index)
			}
			for position, fragment := range fragmentsByKey[key] {
				if containsWhole(fragments, fragment) {
					found[key].fragments[position] = append(found[key].fragments[position], index)
				}
			}
		}
	}
	return found
}

func (c *copies) countFragments() (count int) {
	for _, indexes := range c.fragments {
		count += min(1, len(indexes))
	}
	return count
}

// waitForCopies returns once isExpected accepts the copies of each body on the nodes outside excluded.
func (f *fixture) waitForCopies(excluded []int, isExpected func(*copies) bool) map[string]*copies {
	f.Helper()
	var found map[string]*copies
	f.waitUntil(settleTimeout, func() string {
		found = f.findCopies(f.bodies, f.listNodesExcept(excluded...))
		for key, c := range found {
			if !isExpected(c) {
				return fmt.Sprintf("%s has the copies %+v", key, *c)
			}
		}
		return ""
	})
	return found
}

// waitUntilCoded returns once no body has a replica, and each has nine fragments on the nodes outside excluded.
func (f *fixture) waitUntilCoded(excluded ...int) map[string]*copies {
	f.Helper()
	found := f.waitForCopies(excluded, func(c *copies) bool { return len(c.replicas) == 0 && c.countFragments() == erasure.FragmentCount })
	if len(excluded) == 0 {
		f.cluster.WaitUntilHealthy(settleTimeout)
	}
	return found
}

// waitUntilDecoded returns once each body has three replicas and no fragment on the nodes outside excluded.
func (f *fixture) waitUntilDecoded(excluded ...int) map[string]*copies {
	f.Helper()
	return f.waitForCopies(excluded, func(c *copies) bool { return len(c.replicas) >= 3 && c.countFragments() == 0 })
}

// putCodedBodies turns coding on, and returns the copies of count coded bodies.
func (f *fixture) putCodedBodies(count int) map[string]*copies {
	f.Helper()
	f.putBodies("media/", count)
	f.setCodingDelay(time.Second)
	return f.waitUntilCoded()
}
