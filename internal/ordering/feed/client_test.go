package feed

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

// startVoterAndReader returns a cluster whose only voter is node 1.
func startVoterAndReader(t *testing.T) *environmenttest.Cluster {
	return environmenttest.NewCluster(t, &topologypb.ClusterMap{Nodes: []*topologypb.Node{{Id: 1, IsVoter: true}, {Id: 2}}})
}

func TestFetchSendsItsRangesOnlyIfTheVoterLacksThem(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := startVoterAndReader(t)
		var registry rangeRegistry
		var sentRangeCount atomic.Int64
		fetchMethod.Handle(cluster.Environments[1].Server, func(_ context.Context, request *feedpb.FetchRequest) (*feedpb.FetchResponse, error) {
			sentRangeCount.Add(int64(len(request.Ranges)))
			ranges, isKnown := registry.resolveRanges(request)
			return &feedpb.FetchResponse{Through: uint64(len(ranges)), NeedsRanges: !isKnown}, nil
		})
		var ranges keyspace.RangeSet
		for index := range 30 {
			ranges = append(ranges, keyspace.NewPrefixRange(fmt.Sprintf("%02d/", index)))
		}
		subject := fetcher{env: cluster.Environments[2]}
		for _, step := range []struct {
			rangeCount, expectedSentCount int64
			isVoterRestarted              bool
		}{{20, 20, false}, {20, 0, false}, {30, 30, false}, {1, 1, false}, {30, 0, false}, {30, 30, true}} {
			if step.isVoterRestarted {
				registry.byNodeID.Clear()
			}
			page, err := subject.fetchPage(t.Context(), Request{Ranges: ranges[:step.rangeCount]}, false)
			if sentCount := sentRangeCount.Swap(0); err != nil || page.Through != uint64(step.rangeCount) || sentCount != step.expectedSentCount {
				t.Errorf("step %+v sent %d ranges, and the voter used %d; error: %v", step, sentCount, page.Through, err)
			}
		}
	})
}

func TestCongestedRelayCausesFewTimeouts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const frameCount, frameInterval = 50, 2 * awaitedTimeout
		client, timeoutCount := NewClient(startVoterAndReader(t).Environments[2], nil), 0
		for version := range uint64(frameCount) {
			frameTime := time.Now().Add(frameInterval)
			time.AfterFunc(frameInterval, func() {
				client.mutex.Lock()
				frame := &feedpb.Frame{SubscriptionId: client.subscription.id, Generation: client.subscription.generation, After: version, Through: version + 1}
				client.mutex.Unlock()
				compressEntries(frame)
				client.handleFrame(frame)
			})
			request := Request{Ranges: keyspace.RangeSet{keyspace.FullRange}, After: version, Demand: newDemand(version + 1)}
			if _, result := client.readStream(t.Context(), &client.replicaReader, request, maxAttachedBytes); result == resultFailure {
				timeoutCount++
			} else if version < timeoutBurstCount {
				t.Errorf("late frame %d caused no timeout", version)
			}
			time.Sleep(time.Until(frameTime))
			synctest.Wait()
		}
		if maxCount := timeoutBurstCount + int(frameCount*frameInterval/timeoutSpacing) + 1; timeoutCount > maxCount {
			t.Errorf("%d late frames caused %d timeouts, expected at most %d", frameCount, timeoutCount, maxCount)
		}
	})
}
