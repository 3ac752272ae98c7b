package failovertest

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// electionCounter is a log that counts the elections.
type electionCounter struct{ count atomic.Int64 }

func (c *electionCounter) Write(line []byte) (int, error) {
	c.count.Add(int64(bytes.Count(line, []byte("became the Raft leader"))))
	return len(line), nil
}

func fetchPath(t *testing.T, cluster *testcluster.Cluster, index int, path string) (statusCode int, body []byte) {
	request, _ := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.GetAddress(index)+path, http.NoBody)
	response, err := newHTTPClient(cluster).Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	if body, err = io.ReadAll(response.Body); err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, body
}

var assessmentCountPattern = regexp.MustCompile(`quire_controller_computation_seconds_count\{kind="assessment"\} (\d+)`)

func countAssessments(t *testing.T, cluster *testcluster.Cluster, voterIndexes []int) (total int) {
	for _, index := range voterIndexes {
		_, body := fetchPath(t, cluster, index, "/metrics")
		count, _ := strconv.Atoi(string(assessmentCountPattern.FindSubmatch(body)[1]))
		total += count
	}
	return total
}

// A zone of 7 storage nodes, with the leader, is absent for longer than the repair delay.
func TestZoneLossAndReturnCauseFewEvents(t *testing.T) {
	for seed, fault := range []string{"kill", "partition"} {
		t.Run(fault, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) { runZoneLoss(t, uint64(seed), fault) })
		})
	}
}

func runZoneLoss(t *testing.T, seed uint64, fault string) {
	const nodeCount, voterCount, observerCount, repairDelay = 26, 5, 20, 12 * time.Second
	var elections electionCounter
	var mutex sync.Mutex
	var mapChangeCount, moveCount, peakMoveCount, shardCount int
	cluster := testcluster.Start(t, testcluster.Options{
		NodeCount: nodeCount, Seed: seed, Init: quire.InitOptions{FaultTolerance: new(2), RepairDelay: repairDelay},
		ConfigureNode: func(index int, config *node.Config) {
			config.Logger = slog.New(slog.NewTextHandler(&elections, nil))
			if config.Zone, config.Role = fmt.Sprint("zone", index%3), placement.RoleStorage; index < voterCount {
				config.Role = placement.RoleVoter
			}
			config.PlanNextMap = func(input placement.Input) *topologypb.ClusterMap {
				next := placement.PlanNextMap(input)
				mutex.Lock()
				defer mutex.Unlock()
				if shardCount = len(next.Shards); next != input.Map {
					moving := slices.DeleteFunc(slices.Clone(next.Shards), func(shard *topologypb.Shard) bool { return shard.MoveEpoch == 0 })
					mapChangeCount, peakMoveCount = mapChangeCount+1, max(peakMoveCount, len(moving))
					moveCount += len(slices.DeleteFunc(moving, func(shard *topologypb.Shard) bool { return shard.MoveEpoch != next.Epoch }))
				}
				return next
			}
		},
	})
	var lost, kept []int
	for index, leader := 0, cluster.FindLeader(); index < nodeCount; index++ {
		if index%3 == leader%3 {
			lost = append(lost, index)
		} else {
			kept = append(kept, index)
		}
	}
	keptVoters := slices.DeleteFunc(slices.Clone(kept), func(index int) bool { return index >= voterCount })
	client, initialElectionCount, initialAssessmentCount := cluster.Connect(keptVoters...), elections.count.Load(), countAssessments(t, cluster, keptVoters)
	if fault == "partition" {
		cluster.Partition(lost, kept)
	} else {
		cluster.CutPower(lost...)
	}
	time.Sleep(time.Second)
	const outage = repairDelay + 4*time.Second
	var observers sync.WaitGroup
	for range observerCount {
		observers.Go(func() {
			for start := time.Now(); time.Since(start) < outage; lifetime.Sleep(t.Context(), 250*time.Millisecond) {
				ctx, cancel := context.WithTimeout(t.Context(), time.Second)
				if status, err := client.GetClusterStatus(ctx); err != nil || status.Healthy {
					t.Errorf("the status returned %v after %v of the outage, expected a problem within 1s", err, time.Since(start))
				}
				cancel()
			}
		})
	}
	for start, index := time.Now(), 0; time.Since(start) < outage; index++ {
		if _, err := client.Put(t.Context(), fmt.Sprint("acme/", index), []byte("body")); err != nil {
			t.Errorf("a put failed after %v of the outage: %v", time.Since(start), err)
		}
		time.Sleep(time.Second)
	}
	observers.Wait()
	assessmentCount := countAssessments(t, cluster, keptVoters) - initialAssessmentCount
	for _, index := range lost {
		if fault == "kill" {
			cluster.Restart(index)
		}
	}
	cluster.Heal()
	time.Sleep(5 * time.Second)
	cluster.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool { return status.Healthy && status.Repair.MoveCount == 0 })
	mutex.Lock()
	defer mutex.Unlock()
	electionCount, requestCount := elections.count.Load()-initialElectionCount, observerCount*int(outage/(250*time.Millisecond))
	t.Logf("%d elections, %d map changes, %d moves of %d shards, %d at once, and %d assessments", electionCount, mapChangeCount, moveCount, shardCount, peakMoveCount, assessmentCount)
	if electionCount > 2 || mapChangeCount > 40 || moveCount == 0 || moveCount > shardCount || peakMoveCount > shardCount/4 || assessmentCount > requestCount/4 {
		t.Errorf("expected at most 2 elections, 40 map changes, 1 to %d moves, %d at once, and %d assessments", shardCount, shardCount/4, requestCount/4)
	}
}

// lossyConnection stops at its first message above 1,400 bytes, in either direction, while isLossy is set.
type lossyConnection struct {
	net.Conn
	isLossy   func() bool
	isBlocked atomic.Bool
}

func (c *lossyConnection) checkBlocked(length int) bool {
	if length > 1400 && c.isLossy() {
		c.isBlocked.Store(true)
	}
	return c.isBlocked.Load()
}

func (c *lossyConnection) Write(data []byte) (int, error) {
	if c.checkBlocked(len(data)) {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func (c *lossyConnection) Read(data []byte) (int, error) {
	for {
		if length, err := c.Conn.Read(data); err != nil || !c.checkBlocked(length) {
			return length, err
		}
	}
}

func TestNodeThatLosesLargePacketsIsReportedAndAvoided(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var lossyAddress atomic.Value
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, ConfigureNode: func(_ int, config *node.Config) {
			dial, ownAddress := config.Dial, config.AdvertiseAddress
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := dial(ctx, address)
				if err != nil {
					return nil, err
				}
				return &lossyConnection{Conn: connection, isLossy: func() bool { return lossyAddress.Load() == address || lossyAddress.Load() == ownAddress }}, nil
			}
		}})
		lossyIndex := cluster.FindLeader()
		lossyAddress.Store(cluster.GetAddress(lossyIndex))
		time.Sleep(20 * time.Second)
		status, err := cluster.Connect((lossyIndex + 1) % 3).GetClusterStatus(t.Context())
		if err != nil {
			t.Fatal(err)
		}
		if problems := strings.Join(status.Problems, "\n"); strings.Count(problems, "MTU") != 1 || !strings.Contains(problems, cluster.GetAddress(lossyIndex)+" exchanges") || cluster.FindLeader() == lossyIndex {
			t.Errorf("node %d leads, and the problems are %q; expected another leader, and the MTU of index %d", status.Leader, problems, lossyIndex)
		}
		for index := range 3 {
			if code, _ := fetchPath(t, cluster, index, "/readyz"); (code == http.StatusOK) == (index == lossyIndex) {
				t.Errorf("/readyz of index %d returned %d, and index %d loses packets", index, code, lossyIndex)
			}
		}
		lossyAddress.Store("")
		cluster.WaitUntilHealthy(20 * time.Second)
	})
}
