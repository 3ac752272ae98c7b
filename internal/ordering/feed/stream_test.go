package feed

import (
	"context"
	"runtime"
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// The relay of subscriberID is ownRelayID.
const ownRelayID, otherRelayID, subscriberID = 1, 2, 4

// heldBundle is what the holders return for every commit.
const heldBundle = "a bundle from a holder"

var subscribedRanges = keyspace.NewRangeSet(keyspace.NewPrefixRange("a/"))

// streamFixture has two voters and one subscriber on a network without delay.
type streamFixture struct {
	t       *testing.T
	cluster *environmenttest.Cluster
	servers map[topology.NodeID]*Server
	client  *Client
	// version is that of the last commit, and after that of the last page.
	version, after keyspace.Version
}

func runStreamTest(t *testing.T, test func(t *testing.T, f *streamFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &streamFixture{t: t, servers: map[topology.NodeID]*Server{ownRelayID: NewServer(), otherRelayID: NewServer()}, version: 1, after: 1}
		f.cluster = environmenttest.NewCluster(t, &topologypb.ClusterMap{
			ClusterId: "test", Epoch: 1, Nodes: []*topologypb.Node{{Id: ownRelayID, IsVoter: true}, {Id: otherRelayID, IsVoter: true}, {Id: subscriberID}},
		})
		findBundles := func([]object.BundleRef) [][]byte { return [][]byte{[]byte("a bundle with another hash")} }
		for id, server := range f.servers {
			server.Reset(f.version)
			server.Serve(f.cluster.Environments[id].Server, testLog{}, findBundles)
			t.Cleanup(server.StartRelay(f.cluster.Environments[id], testLog{}, findBundles))
		}
		f.client = NewClient(f.cluster.Environments[subscriberID], func(_ context.Context, refs []object.BundleRef, _ keyspace.RangeSet, _ int) [][]byte {
			return slices.Repeat([][]byte{[]byte(heldBundle)}, len(refs))
		})
		f.readPage(Request{})
		test(t, f)
	})
}

func (f *streamFixture) publishCommit(key string) {
	f.version++
	for _, server := range f.servers {
		testLog{}.publishCommit(server, f.version, key)
	}
	synctest.Wait()
}

// readPage continues from the last page.
func (f *streamFixture) readPage(request Request) (page Page, elapsed time.Duration) {
	startTime := time.Now()
	request.Ranges, request.After = subscribedRanges, f.after
	page, err := f.client.ReadPage(f.t.Context(), request)
	if err != nil || len(page.Commits) > 0 && page.Commits[0].Content != nil {
		f.t.Fatalf("ReadPage(%+v) returned %+v and %v, expected no unverified content and no error", request, page, err)
	}
	f.after = page.Through
	return page, time.Since(startTime)
}

func (f *streamFixture) requireCurrentPage(request Request, expectedCommitCount int, expectedDelay time.Duration) {
	f.t.Helper()
	if page, elapsed := f.readPage(request); page.Through != f.version || len(page.Commits) != expectedCommitCount || elapsed != expectedDelay {
		f.t.Fatalf("the page has %d commits through %d after %v, expected %d through %d after %v",
			len(page.Commits), page.Through, elapsed, expectedCommitCount, f.version, expectedDelay)
	}
}

func countRequests(method string) (count uint64) {
	for _, traffic := range transport.GetTraffic().Messages {
		if traffic.Method == method && traffic.Kind == transport.TrafficRequest {
			count += traffic.MessageCount
		}
	}
	return count
}

func TestFramesAreSpacedUnlessAReaderWaits(t *testing.T) {
	runStreamTest(t, func(t *testing.T, f *streamFixture) {
		fetchCount := countRequests(fetchMethod.GetName())
		f.publishCommit("a/x")
		f.publishCommit("a/y")
		f.requireCurrentPage(Request{}, 2, commitInterval)
		f.publishCommit("z/x")
		f.requireCurrentPage(Request{}, 0, progressInterval)
		f.publishCommit("z/x")
		f.requireCurrentPage(Request{Demand: newDemand(f.version)}, 0, 0)
		for range fullFrameCommitCount {
			f.publishCommit("a/x")
		}
		f.requireCurrentPage(Request{}, fullFrameCommitCount, 0)
		f.publishCommit("a/y")
		f.requireCurrentPage(Request{IsEager: true}, 1, 0)
		f.requireCurrentPage(Request{}, 0, progressInterval)
		for range 2 * subscriptionTimeout / keepaliveInterval {
			f.requireCurrentPage(Request{}, 0, keepaliveInterval)
		}
		if added := countRequests(fetchMethod.GetName()) - fetchCount; added != 0 {
			t.Errorf("the subscriber sent %d fetches, expected 0", added)
		}
	})
}

func TestDemandForAFutureVersionCostsOneFrame(t *testing.T) {
	runStreamTest(t, func(t *testing.T, f *streamFixture) {
		const entryCount = 5
		countMessages := func() [3]uint64 {
			return [3]uint64{countRequests(subscribeMethod.GetName()), countRequests(frameMethod.GetName()), countRequests(fetchMethod.GetName())}
		}
		before, demand, done := countMessages(), newDemand(f.version+entryCount), make(chan struct{})
		go func() {
			defer close(done)
			if page, elapsed := f.readPage(Request{Demand: demand}); page.Through != demand.MaxVersion || elapsed != entryCount*time.Millisecond {
				t.Errorf("the page ends at version %d after %v, expected %d at its decision", page.Through, elapsed, demand.MaxVersion)
			}
		}()
		for range entryCount {
			time.Sleep(time.Millisecond)
			f.publishCommit("z/x")
		}
		<-done
		if actual, expected := countMessages(), [3]uint64{before[0] + 1, before[1] + 1, before[2]}; actual != expected {
			t.Errorf("the counts of requests, frames and fetches are %v, expected %v", actual, expected)
		}
	})
}

func TestVersionThatIsNeverDecidedDelaysNoOtherAndKeepsTheRelay(t *testing.T) {
	runStreamTest(t, func(_ *testing.T, f *streamFixture) {
		const futureVersion = 100
		for range 20 {
			f.readPage(Request{Demand: newDemand(futureVersion)})
			f.requireRelay(ownRelayID)
		}
		f.publishCommit("a/x")
		f.requireCurrentPage(Request{Demand: Demand{f.version, futureVersion}}, 1, 0)
	})
}

func TestSilentRelayIsReplaced(t *testing.T) {
	runStreamTest(t, func(_ *testing.T, f *streamFixture) {
		f.publishCommit("a/x")
		f.readPage(Request{})
		f.setRelayBlocked(true)
		f.publishCommit("a/x")
		f.requireCurrentPage(Request{}, 1, progressInterval+overdueTimeout)
		f.requireCurrentPage(Request{}, 0, 0)
		f.publishCommit("a/x")
		f.requireCurrentPage(Request{}, 1, commitInterval)
	})
}

func newDemand(version keyspace.Version) Demand { return Demand{version, version} }

func (f *streamFixture) setRelayBlocked(isBlocked bool) {
	f.cluster.Network.SetBlocked(environmenttest.GetAddress(ownRelayID), environmenttest.GetAddress(subscriberID), isBlocked)
}

// awaitCommits teaches the subscriber that its demands take no time.
func (f *streamFixture) awaitCommits() {
	for range 500 {
		f.publishCommit("a/x")
		f.requireCurrentPage(Request{Demand: newDemand(f.version)}, 1, 0)
	}
}

func (f *streamFixture) requireRelay(expectedID topology.NodeID) {
	f.t.Helper()
	if actualID := f.client.subscription.source.relayID; actualID != expectedID {
		f.t.Fatalf("the node follows relay %d, expected %d", actualID, expectedID)
	}
}

func TestStalledRelayDelaysAWaitingReaderByOneHedge(t *testing.T) {
	for stallDuration, expectedID := range map[time.Duration]topology.NodeID{awaitedTimeout / 2: ownRelayID, 2 * awaitedTimeout: otherRelayID} {
		runStreamTest(t, func(t *testing.T, f *streamFixture) {
			f.awaitCommits()
			f.setRelayBlocked(true)
			for startTime := time.Now(); time.Since(startTime) < stallDuration; time.Sleep(time.Millisecond) {
				f.publishCommit("a/x")
				if page, elapsed := f.readPage(Request{Demand: newDemand(f.version)}); page.Through != f.version || elapsed > hedge.MinDelay {
					t.Fatalf("the page ends at version %d after %v, expected %d within %v", page.Through, elapsed, f.version, hedge.MinDelay)
				}
			}
			f.requireRelay(expectedID)
			f.setRelayBlocked(false)
			for startTime := time.Now(); time.Since(startTime) < 2*substituteDuration; {
				f.readPage(Request{})
			}
			f.requireRelay(ownRelayID)
		})
	}
}

func TestFramesOfALaggingRelayDoNotPostponeTheHedge(t *testing.T) {
	runStreamTest(t, func(_ *testing.T, f *streamFixture) {
		const lagCount = 20
		f.awaitCommits()
		lagging, laggingVersion, tasks := f.servers[ownRelayID], f.version, lifetime.NewGroup()
		defer tasks.Stop()
		delete(f.servers, ownRelayID)
		for range lagCount {
			f.publishCommit("a/x")
		}
		tasks.Start(func(ctx context.Context) {
			for lifetime.Sleep(ctx, hedge.MinDelay/3) {
				laggingVersion++
				testLog{}.publishCommit(lagging, laggingVersion, "a/x")
			}
		})
		f.requireCurrentPage(Request{Demand: newDemand(f.version)}, lagCount, hedge.MinDelay)
	})
}

func TestLaggingRelayIsReplaced(t *testing.T) {
	runStreamTest(t, func(_ *testing.T, f *streamFixture) {
		delete(f.servers, ownRelayID)
		f.publishCommit("a/x")
		f.cluster.Environments[subscriberID].View.SetWatermarks(&topologypb.Watermarks{LogIndex: 9, Version: f.version})
		f.requireCurrentPage(Request{}, 1, progressInterval+overdueTimeout)
	})
}

func TestReadBelowTheWindowFetchesOrReportsTruncation(t *testing.T) {
	runStreamTest(t, func(t *testing.T, f *streamFixture) {
		f.publishCommit("a/x")
		f.readPage(Request{})
		f.readPage(Request{})
		f.after = 1
		f.requireCurrentPage(Request{}, 1, 0)
		f.servers[ownRelayID].Trim(f.version)
		if _, err := f.client.ReadPage(t.Context(), Request{Ranges: subscribedRanges, After: 1}); !errcode.Has(err, errcode.JournalTruncated) {
			t.Errorf("a read below the floor returned %v, expected JournalTruncated", err)
		}
	})
}

func TestBufferedCommitsDoNotHideATruncation(t *testing.T) {
	runStreamTest(t, func(t *testing.T, f *streamFixture) {
		f.publishCommit("a/x")
		f.readPage(Request{})
		f.servers[ownRelayID].Trim(f.version)
		f.cluster.Environments[subscriberID].View.SetWatermarks(&topologypb.Watermarks{LogIndex: 9, Version: f.version, FeedFloor: f.version})
		if _, err := f.client.ReadPage(t.Context(), Request{Ranges: subscribedRanges, After: 1}); !errcode.Has(err, errcode.JournalTruncated) {
			t.Errorf("a repeated read below the floor returned %v, expected JournalTruncated", err)
		}
	})
}

func TestTailSharesTheStreamWithinOneHistory(t *testing.T) {
	runStreamTest(t, func(t *testing.T, f *streamFixture) {
		tail, ranges := f.client.NewTail(), keyspace.NewRangeSet(keyspace.NewPrefixRange("z/"))
		tail.ReadPage(t.Context(), ranges, 1, maxAttachedBytes)
		f.publishCommit("z/x")
		f.publishCommit("a/x")
		f.requireCurrentPage(Request{}, 1, commitInterval)
		if page, isAvailable := tail.ReadPage(t.Context(), ranges, 1, maxAttachedBytes); !isAvailable || page.Through != 3 || len(page.Commits) != 1 || page.Commits[0].Version != 2 {
			t.Errorf("the tail returned %+v and %v, expected commit 2 through version 3", page, isAvailable)
		}
		f.cluster.Environments[subscriberID].View.SetRecoveryDigest(7)
		if page, isAvailable := tail.ReadPage(t.Context(), ranges, 1, maxAttachedBytes); isAvailable {
			t.Errorf("after a forced recovery the tail returned the buffered page %+v", page)
		}
	})
}

func TestSubscriberThatDoesNotReadCostsBoundedBytes(t *testing.T) {
	r, now, bundle, sentBytes := newRelay(new(atomic.Int64)), time.Unix(1e9, 0), make([]byte, fullFrameBytes/4), 0
	filter := &feedpb.Filter{Ranges: topology.EncodeRangeSet(keyspace.NewRangeSet(keyspace.FullRange)), IsDeferred: true}
	r.handleRequest(&feedpb.SubscribeRequest{SubscriptionId: 1, Generation: 1, Filters: []*feedpb.Filter{filter}, NeedsBundles: true}, now)
	for version := range keyspace.Version(1000) {
		r.routeEntry(decidedEntry{commits: []Commit{{Version: version + 1, Content: bundle}}})
		frames, _ := r.takeFrames(now)
		for _, outgoing := range frames {
			sentBytes += outgoing.frame.SizeVT()
		}
	}
	if sentBytes < maxUnrenewedBytes || sentBytes > maxUnrenewedBytes+2*fullFrameBytes || len(r.subscribers) != 0 {
		t.Errorf("the relay sent %d bytes and has %d subscribers, expected about %d and 0", sentBytes, len(r.subscribers), maxUnrenewedBytes)
	}
}

func TestAddedRangeCausesAGapOnlyForItsReader(t *testing.T) {
	runStreamTest(t, func(t *testing.T, f *streamFixture) {
		tail, ranges := f.client.NewTail(), keyspace.NewRangeSet(keyspace.NewPrefixRange("z/"))
		tail.ReadPage(t.Context(), ranges, 1, maxAttachedBytes)
		f.publishCommit("z/x")
		f.publishCommit("b/x")
		request := Request{Ranges: subscribedRanges.Union(keyspace.RangeSet{keyspace.NewPrefixRange("b/")}), After: 1}
		if page, err := f.client.ReadPage(t.Context(), request); err != nil || len(page.Commits) != 1 || page.Commits[0].Version != 3 {
			t.Errorf("the replica read %+v with error %v, expected commit 3", page, err)
		}
		if page, isAvailable := tail.ReadPage(t.Context(), ranges, 1, maxAttachedBytes); !isAvailable || len(page.Commits) != 1 || page.Commits[0].Version != 2 {
			t.Errorf("the tail returned %+v and %v, expected commit 2", page, isAvailable)
		}
	})
}

func TestOnlyTheFirstRequestOfAGenerationHasFilters(t *testing.T) {
	stream, own, now := &subscription{}, &cursor{}, time.Unix(1e9, 0)
	for version := range keyspace.Version(5) {
		request := stream.moveCursor(own, Request{Ranges: subscribedRanges, Demand: newDemand(version + 1)}, streamSource{relayID: 1}, now)
		if request == nil || (len(request.Filters) > 0) != (version == 0) {
			t.Errorf("request %d is %v", version, request)
		}
	}
}

func TestTailContinuesAcrossAChangeOfRelay(t *testing.T) {
	runStreamTest(t, func(t *testing.T, f *streamFixture) {
		tail := f.client.NewTail()
		tail.ReadPage(t.Context(), subscribedRanges, 1, maxAttachedBytes)
		f.setRelayBlocked(true)
		f.publishCommit("a/x")
		f.readPage(Request{})
		page, isAvailable := tail.ReadPage(t.Context(), subscribedRanges, 1, maxAttachedBytes)
		if !isAvailable || len(page.Commits) != 1 || string(page.Commits[0].Content) != heldBundle {
			t.Errorf("the tail returned %+v and %v, expected commit 2 with its bundle", page, isAvailable)
		}
		for _, conflictFloor := range []uint64{1, 2} {
			f.cluster.SetWatermarks(&topologypb.Watermarks{LogIndex: 100 + conflictFloor, Version: 2, ConflictFloor: conflictFloor})
			if page, isAvailable := f.client.NewTail().ReadPage(t.Context(), subscribedRanges, 1, maxAttachedBytes); isAvailable != (conflictFloor == 1) || isAvailable && len(page.Commits) != 1 {
				t.Errorf("at conflict floor %d, a new tail returned %+v and %v from below the stream", conflictFloor, page, isAvailable)
			}
		}
	})
}

func TestBlockedPartitionDelaysNoOther(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(4))
	synctest.Test(t, func(t *testing.T) {
		const blockedID, otherID = 2, partitionIDCount + 2
		cluster := environmenttest.NewCluster(t, &topologypb.ClusterMap{Nodes: []*topologypb.Node{{Id: 1, IsVoter: true}, {Id: blockedID}, {Id: otherID}}})
		server, released := NewServer(), make(chan struct{})
		server.Reset(1)
		var callCount atomic.Int64
		defer server.StartRelay(cluster.Environments[1], testLog{}, func([]object.BundleRef) [][]byte {
			if callCount.Add(1) == 1 {
				<-released
			}
			return nil
		})()
		defer close(released)
		for index, id := range []topology.NodeID{blockedID, otherID} {
			client, version := NewClient(cluster.Environments[id], nil), keyspace.Version(index+2)
			_, _ = client.ReadPage(t.Context(), Request{Ranges: subscribedRanges, After: version - 1})
			testLog{}.publishCommit(server, version, "a/x")
			page, result := client.readStream(t.Context(), &client.replicaReader, Request{Ranges: subscribedRanges, After: version - 1, Demand: newDemand(version)}, maxAttachedBytes)
			if (result == resultPage && page.Through == version) != (id == otherID) {
				t.Errorf("node %d read %+v with result %d", id, page, result)
			}
		}
	})
}
