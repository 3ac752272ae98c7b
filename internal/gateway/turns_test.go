package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const roundTrip = 4 * time.Millisecond

// separatedFixture is a cluster whose voters, gateways and replicas are different nodes.
type separatedFixture struct {
	*testing.T
	cluster *testcluster.Cluster
	client  *quire.Client
}

func runWithSeparateRoles(t *testing.T, test func(f *separatedFixture)) {
	runWithSeparateRolesAndOptions(t, quire.InitOptions{}, test)
}

func runWithSeparateRolesAndOptions(t *testing.T, options quire.InitOptions, test func(f *separatedFixture)) {
	runWithConfiguredRoles(t, options, func(*node.Config) {}, test)
}

func runWithConfiguredRoles(t *testing.T, options quire.InitOptions, configureNode func(*node.Config), test func(f *separatedFixture)) {
	options.FaultTolerance = new(1)
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{
			NodeCount: len(separateMachines.roles), Init: options,
			ConfigureNode: func(index int, config *node.Config) {
				config.Role = separateMachines.roles[index]
				configureNode(config)
			},
		})
		cluster.Network.SetDelay(roundTrip/2, 0)
		test(&separatedFixture{T: t, cluster: cluster, client: cluster.Connect()})
	})
}

// transactInFolder lists folder, waits for thinkTime, and commits the writes of addWrites.
func (f *separatedFixture) transactInFolder(folder string, thinkTime time.Duration, addWrites func(*quire.Tx)) (quire.Result, error) {
	return f.client.Transact(f.Context(), func(tx *quire.Tx) error {
		if _, err := tx.List(f.Context(), folder); err != nil {
			return err
		}
		time.Sleep(thinkTime)
		addWrites(tx)
		return nil
	})
}

func (f *separatedFixture) requireOneAttempt(result quire.Result, err error) {
	f.Helper()
	if err != nil || result.Attempts != 1 {
		f.Errorf("the transaction took %d attempts and returned %v, expected one attempt", result.Attempts, err)
	}
}

// openConnections uses every path, since a dial delays a transaction by two round trips.
func (f *separatedFixture) openConnections() {
	for index := range 100 {
		time.Sleep(time.Duration(index%7) * time.Millisecond)
		folder := []string{"hot/", fmt.Sprintf("source%d/", index/2%12)}[index%2]
		if _, err := f.transactInFolder(folder, 0, func(tx *quire.Tx) { tx.Put("hot/manifest", nil) }); err != nil {
			f.Fatal(err)
		}
	}
}

func TestWritersFromOtherGatewaysAbortNoTransaction(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		runClients := func(checkResult func(quire.Result, error)) {
			var clients sync.WaitGroup
			for index := range 12 {
				clients.Go(func() {
					// Every third client lists the hot folder, and the others write into it from their own.
					folder := fmt.Sprintf("source%d/", index)
					if index%3 == 0 {
						folder = "hot/"
					}
					for number := range 10 {
						time.Sleep(time.Duration(index+number) * roundTrip)
						checkResult(f.transactInFolder(folder, roundTrip, func(tx *quire.Tx) {
							tx.Put(folder+"manifest", nil)
							tx.Put(fmt.Sprintf("hot/%d-%d", index, number), nil)
						}))
					}
				})
			}
			clients.Wait()
		}
		f.openConnections()
		// Writers pass a holder that takes three times the usual time. The first round dials the paths that only
		// concurrent transactions use, and makes their duration the usual one.
		runClients(func(_ quire.Result, err error) {
			if err != nil {
				f.Error(err)
			}
		})
		runClients(f.requireOneAttempt)
	})
}

func TestLongQueueKeepsItsOrder(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		var clients sync.WaitGroup
		var versions [60]quire.Version
		f.openConnections()
		for index := range versions {
			clients.Go(func() {
				result, err := f.transactInFolder("hot/", 0, func(tx *quire.Tx) { tx.Put("hot/manifest", nil) })
				f.requireOneAttempt(result, err)
				versions[index] = result.Version
			})
			time.Sleep(roundTrip)
		}
		clients.Wait()
		for index := 1; index < len(versions); index++ {
			if versions[index] != versions[index-1]+1 {
				f.Fatalf("the versions are %v, expected the order of arrival", versions)
			}
		}
	})
}

func TestTakeTurnThatTimesOutIsOverloaded(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		var callers sync.WaitGroup
		// Six turns of 1.9 s begin within the timeout of 10 s.
		for index := range 7 {
			callers.Go(func() {
				_, err := api.TakeTurn.Call(f.Context(), f.peers[0], &quirev1.TakeTurnRequest{Name: "hot/", HoldMs: 1900})
				if index < 6 && err != nil || index == 6 && !errcode.Has(err, errcode.Overloaded) {
					f.Errorf("call %d returned %v, expected Overloaded for the last call only", index, err)
				}
			})
			time.Sleep(10 * time.Millisecond)
		}
		callers.Wait()
	})
}

func TestHoldersThatWriteIntoEachOthersFoldersDoNotDeadlock(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		var requests []*quirev1.CommitRequest
		for folder, otherFolder := range map[string]string{"a/": "b/", "b/": "a/"} {
			granted, err := api.TakeTurn.Call(f.Context(), f.peers[0], &quirev1.TakeTurnRequest{Name: folder, HoldMs: 2000})
			if err != nil {
				f.Fatal(err)
			}
			request := newRequest(newPut(otherFolder+"key", ""))
			request.TurnTicket, requests = granted.Ticket, append(requests, request)
		}
		var commits sync.WaitGroup
		startTime := time.Now()
		for index, request := range requests {
			commits.Go(func() {
				if response, err := api.Commit.Call(f.Context(), f.peers[index], request); !response.GetOutcome().GetCommitted() {
					f.Errorf("commit %d returned %v and error %v", index, response, err)
				}
			})
		}
		if commits.Wait(); time.Since(startTime) > time.Second {
			f.Errorf("the commits took %v of simulated time, expected at most half of their turns", time.Since(startTime))
		}
	})
}

func TestTransactionsThatOnlyReadAFolderRunConcurrently(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		const clientCount, thinkTime = 100, 50 * time.Millisecond
		var clients sync.WaitGroup
		startTime := time.Now()
		for index := range clientCount {
			clients.Go(func() {
				f.requireOneAttempt(f.transactInFolder("configuration/", thinkTime, func(tx *quire.Tx) { tx.Put(fmt.Sprint("output/", index), nil) }))
			})
		}
		clients.Wait()
		if elapsed := time.Since(startTime); elapsed > 20*thinkTime {
			f.Errorf("%d transactions of %v took %v of simulated time", clientCount, thinkTime, elapsed)
		}
	})
}

func TestSlowTransactionsOfDistinctFoldersRunConcurrently(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		const clientCount, thinkTime = 900, 300 * time.Millisecond
		f.openConnections()
		var clients sync.WaitGroup
		startTime := time.Now()
		for index := range clientCount {
			folder := fmt.Sprintf("slow/%d/", index)
			clients.Go(func() {
				f.requireOneAttempt(f.transactInFolder(folder, thinkTime, func(tx *quire.Tx) { tx.Put(folder+"manifest", nil) }))
			})
		}
		if clients.Wait(); time.Since(startTime) > 2*thinkTime {
			f.Errorf("%d transactions of %v took %v of simulated time, expected them to run concurrently", clientCount, thinkTime, time.Since(startTime))
		}
	})
}

func TestSilentGatewayDoesNotStopWriters(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		const writerIndex, silentIndex = 3, 4
		f.cluster.Partition([]int{writerIndex}, []int{silentIndex})
		client := f.cluster.Connect(writerIndex)
		for number := range 40 {
			startTime := time.Now()
			if _, err := client.Put(f.Context(), fmt.Sprintf("folder%d/key", number), nil); err != nil || time.Since(startTime) > time.Second {
				f.Fatalf("put %d returned %v after %v of simulated time", number, err, time.Since(startTime))
			}
		}
	})
}

func (f *separatedFixture) putObjects(bodies map[string]string) {
	f.Helper()
	_, err := f.client.Transact(f.Context(), func(tx *quire.Tx) error {
		for key, body := range bodies {
			// A body whose key was read is stored inline.
			if strings.HasSuffix(key, "inline") {
				tx.DependOnKey(key)
			}
			tx.Put(key, []byte(body))
		}
		return nil
	})
	if err != nil {
		f.Fatal(err)
	}
}

func (f *separatedFixture) requireBodies(expected map[string]string) {
	f.Helper()
	listing, err := f.client.List(f.Context(), "", quire.Recursive())
	if err != nil || len(listing.Entries) != len(expected) {
		f.Fatalf("the listing is %v with error %v, expected %d keys", listing, err, len(expected))
	}
	for key, body := range expected {
		if object, err := f.client.Get(f.Context(), key); err != nil || string(object.Body) != body {
			f.Errorf("key %q has %v and error %v, expected body %.20q", key, object, err, body)
		}
	}
}

func TestMovesAreResolvedFromTheListing(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		long := strings.Repeat("x", 500)
		bodies := map[string]string{"a/tiny": "1", "a/chunked": long, "a/inline": long + "i", "a/sub/nested": "2", "b/occupied": "3"}
		f.putObjects(bodies)
		for _, testCase := range []struct {
			moves    string
			expected error
		}{
			{"a/tiny>b/occupied", quire.ErrAlreadyExists},
			{"a/tiny>a/chunked", quire.ErrAlreadyExists},
			{"a/tiny>a/sub/nested", quire.ErrAlreadyExists},
			{"a/tiny>b/free a/chunked>b/free", quire.ErrAlreadyExists},
			{"a/tiny>b/occupied a/absent>b/free", quire.ErrAlreadyExists},
			{"a/absent>b/free a/tiny>b/occupied", quire.ErrNotFound},
			{"a/tiny>b/tiny a/chunked>a/tiny", nil},
			{"a/inline>b/inline a/sub/nested>b/nested", nil},
			{"a/tiny>b/first b/first>b/second", nil},
		} {
			_, err := f.transactInFolder("a/", 0, func(tx *quire.Tx) {
				for move := range strings.FieldsSeq(testCase.moves) {
					from, to, _ := strings.Cut(move, ">")
					if tx.Move(from, to); testCase.expected == nil {
						bodies[to] = bodies[from]
						delete(bodies, from)
					}
				}
			})
			if !errors.Is(err, testCase.expected) {
				f.Errorf("moves %q returned %v, expected %v", testCase.moves, err, testCase.expected)
			}
			f.requireBodies(bodies)
		}
	})
}

func TestUncheckedDestinationHoldsBackOnlyItsOwnRecord(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		const gatewayIndex = 3
		var storageIndexes []int
		for index, role := range separateMachines.roles {
			if role == placement.RoleStorage {
				storageIndexes = append(storageIndexes, index)
			}
		}
		f.client = f.cluster.Connect(gatewayIndex)
		bodies := map[string]string{"a/1": "1", "c/2": "2", "b/occupied": "3"}
		f.putObjects(bodies)
		var clients sync.WaitGroup
		clients.Go(func() {
			f.requireOneAttempt(f.transactInFolder("a/", 50*time.Millisecond, func(tx *quire.Tx) { tx.Move("a/1", "b/free") }))
		})
		clients.Go(func() {
			_, err := f.transactInFolder("c/", 50*time.Millisecond, func(tx *quire.Tx) { tx.Move("c/2", "b/occupied") })
			if !errors.Is(err, quire.ErrAlreadyExists) {
				f.Errorf("the move to an occupied key returned %v", err)
			}
		})
		time.Sleep(45 * time.Millisecond)
		f.cluster.Partition([]int{gatewayIndex}, storageIndexes)
		var previous quire.Version
		for range 10 {
			result, err := f.client.Put(f.Context(), "d/other", []byte("4"))
			if err != nil || previous != 0 && result.Version != previous+1 {
				f.Fatalf("a put after version %d got version %d and error %v", previous, result.Version, err)
			}
			previous = result.Version
		}
		f.cluster.Heal()
		clients.Wait()
		f.requireBodies(map[string]string{"b/free": "1", "c/2": "2", "b/occupied": "3", "d/other": "4"})
	})
}

// countDeliveries commits body, and counts its arrivals at each storage node by the role of the sender.
func (f *separatedFixture) countDeliveries(body string) map[string]map[string]int {
	roleByAddress, counts := map[string]string{}, map[string]map[string]int{}
	for index, role := range separateMachines.roles {
		roleByAddress[f.cluster.GetAddress(index)], counts[role] = role, map[string]int{}
	}
	for range 20 {
		f.putObjects(map[string]string{"a/key": "opens the connections to the relays"})
	}
	f.cluster.Network.SetTap(func(from, to string, _ uint64, data []byte) {
		if count := bytes.Count(data, []byte(body)); count > 0 && roleByAddress[to] == placement.RoleStorage {
			counts[roleByAddress[from]][to] += count
		}
	})
	f.putObjects(map[string]string{"a/key": body})
	time.Sleep(time.Second)
	f.cluster.Network.SetTap(nil)
	return counts
}

func TestReplicasGetBundlesWithTheFeed(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		f.openConnections()
		var deliveryCounts []int
		for number := 0; len(deliveryCounts) < 10; number++ {
			if number == 100 {
				f.Fatalf("%d of %d bundles reached no storage node from a gateway, expected at least 10", len(deliveryCounts), number)
			}
			counts, deliveryCount := f.countDeliveries(fmt.Sprintf("inline body %d, which only a bundle carries", number)), 0
			if len(counts[placement.RoleGateway]) > 0 {
				// The blob group of this batch has storage nodes, which need no second copy.
				continue
			}
			if len(counts[placement.RoleVoter]) != 3 {
				f.Errorf("storage nodes got bundle %d from %v, expected 3 of them to get it from voters", number, counts)
			}
			for _, count := range counts[placement.RoleVoter] {
				deliveryCount += count
			}
			deliveryCounts = append(deliveryCounts, deliveryCount)
		}
		// A read may cancel a poll whose page is in flight, and that page is then sent again.
		if slices.Sort(deliveryCounts); deliveryCounts[2] != 3 {
			f.Errorf("the bundles were delivered %v times, expected 3 times except after a cancelled poll", deliveryCounts)
		}
	})
}

func TestTransactReturnsAnErrorWithoutCommitGateways(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		for index, role := range separateMachines.roles {
			if role == placement.RoleGateway {
				f.cluster.Kill(index)
			}
		}
		// The client refreshes its endpoints within 30 s, and the role moves after 60 s.
		time.Sleep(40 * time.Second)
		ctx, cancel := context.WithCancel(f.Context())
		defer cancel()
		_, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
			if _, err := tx.List(ctx, "a/"); err != nil {
				f.Fatal(err)
			}
			cancel()
			_, err := tx.Get(ctx, "b")
			return err
		})
		if !errors.Is(err, context.Canceled) {
			f.Errorf("Transact returned %v, expected the context's error", err)
		}
	})
}
