package gateway_test

import (
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// The indexes of the nodes of runWithSeparateGateway.
const (
	storageIndex = 0
	gatewayIndex = 1
)

// runWithSeparateGateway starts small nodes, of which only the first has a shard replica.
func runWithSeparateGateway(t *testing.T, test func(f *fixture)) {
	runWithOptions(t, testcluster.Options{NodeCount: 3, Init: quire.InitOptions{FaultTolerance: new(0)}, ConfigureNode: func(index int, config *node.Config) {
		config.MemoryBytes, config.Role = smallMemoryBytes, []string{"storage", "gateway", "voter"}[index]
	}}, test)
}

// putManyPartObject stores a descriptor of about 60 KB.
func (f *fixture) putManyPartObject(key string) {
	parts := [][]byte{nil}
	for range 4000 {
		response, err := api.UploadPart.Call(f.Context(), f.peers[storageIndex], &quirev1.UploadPartRequest{Data: []byte{0}, PreviousPart: parts[len(parts)-1]})
		if err != nil {
			f.Fatal(err)
		}
		parts = append(parts, response.Part)
	}
	finished, err := api.FinishUpload.Call(f.Context(), f.peers[storageIndex], &quirev1.FinishUploadRequest{Parts: parts[1:]})
	if err != nil {
		f.Fatal(err)
	}
	f.commitWrites(newPutRequest(&quirev1.Put{Key: key, UploadHandle: finished.Handle}).Writes...)
}

// putManyEntryObject stores a descriptor of 14 KB, whose metadata takes over 300 KB once decoded.
func (f *fixture) putManyEntryObject(key string) keyspace.Version {
	metadata := map[string]string{}
	for index := range int64(3000) {
		metadata[strconv.FormatInt(index, 36)] = ""
	}
	return f.commitWrites(newPutRequest(&quirev1.Put{Key: key, Metadata: metadata}).Writes...)
}

func newRepeatedGets(key string, count int) *quirev1.ReadRequest {
	return &quirev1.ReadRequest{Gets: slices.Repeat([]*quirev1.Get{{Key: key}}, count)}
}

func newRepeatedListings(prefix string, count int) *quirev1.ReadRequest {
	return &quirev1.ReadRequest{Lists: slices.Repeat([]*quirev1.List{{Prefix: prefix}}, count)}
}

func TestReadsReserveLargeDescriptors(t *testing.T) {
	runWithSeparateGateway(t, func(f *fixture) {
		f.putManyPartObject("parts/a")
		f.putManyEntryObject("entries/a")
		for _, peer := range f.peers[:2] {
			for _, folder := range []string{"parts/", "entries/"} {
				for _, request := range []*quirev1.ReadRequest{newRepeatedGets(folder+"a", 1000), newRepeatedListings(folder, 1000)} {
					_, err := api.Read.Call(f.Context(), peer, request)
					f.expectCode(err, errcode.TooLarge, "the limit for one request")
				}
				if _, err := api.Read.Call(f.Context(), peer, newRepeatedGets(folder+"a", 50)); err != nil {
					f.Errorf("50 gets in %s: %v", folder, err)
				}
			}
		}
	})
}

func TestForwardedReadsReserveMemoryAtTheirHome(t *testing.T) {
	runWithSeparateGateway(t, func(f *fixture) {
		version := f.putManyEntryObject("entries/a")
		pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.PeerPath})
		defer pool.Close()
		request := newRepeatedListings("entries/", 1000)
		request.TurnHoldMs = 100
		readAtHome := transport.NewMethod[gatewaypb.ReplicaReadRequest, quirev1.ReadResponse]("gateway.ReadAtReplica", transport.LaneRead)
		_, err := readAtHome.Call(f.Context(), pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(storageIndex)}), &gatewaypb.ReplicaReadRequest{Gets: request.Gets, Lists: request.Lists, MinVersion: version})
		f.expectCode(err, errcode.TooLarge, "the limit for one request")
	})
}

// The gateway reads speculatively, and again if the folder has changed.
func TestRepeatedLargeListingReservesOnce(t *testing.T) {
	runWithSeparateGateway(t, func(f *fixture) {
		f.commitWrites(generateWrites(400, func(index int) *quirev1.Write { return newPut(fmt.Sprint("a/", index, strings.Repeat("k", 1000)), "") })...)
		for range 20 {
			f.commitWrites(newPut("a/new", ""))
			response, err := api.Read.Call(f.Context(), f.peers[gatewayIndex], newRepeatedListings("a/", 1))
			if err != nil || len(response.Lists[0].Entries) != 401 {
				f.Fatalf("the listing lacks entries, or has error %v", err)
			}
		}
	})
}

func TestWatchesOfOneLargeCommitWaitForMemory(t *testing.T) {
	const keyCount, watchCount = 20_000, 12
	runWithSeparateGateway(t, func(f *fixture) {
		f.commitWrites(generateWrites(keyCount, func(index int) *quirev1.Write { return newPut(fmt.Sprint("a/", index), "") })...)
		var watches sync.WaitGroup
		for index := range watchCount {
			watches.Go(func() {
				response, err := api.Watch.Call(f.Context(), f.peers[index%2], &quirev1.WatchRequest{Prefix: "a/", After: 1, MaxWaitMs: 30_000})
				if err != nil || len(response.Transactions) != 1 || len(response.Transactions[0].Changes) != keyCount {
					f.Errorf("watch %d lacks the transaction, or has error %v", index, err)
				}
			})
		}
		watches.Wait()
	})
}

func TestWatchWithoutFreeMemoryLoadsNoChanges(t *testing.T) {
	const keyCount, idleWatchCount = 30_000, 3000
	runWithSeparateGateway(t, func(f *fixture) {
		version := f.commitWrites(generateWrites(keyCount, func(index int) *quirev1.Write { return newPut(fmt.Sprint("a/", index), "") })...)
		for _, peer := range f.peers[:2] {
			var watches sync.WaitGroup
			for range idleWatchCount {
				watches.Go(func() {
					_, _ = api.Watch.Call(f.Context(), peer, &quirev1.WatchRequest{Prefix: "idle/", After: version, MaxWaitMs: 2000})
				})
			}
			time.Sleep(100 * time.Millisecond)
			_, err := api.Watch.Call(f.Context(), peer, &quirev1.WatchRequest{Prefix: "a/", After: 1})
			f.expectCode(err, errcode.Overloaded, "request bytes")
			watches.Wait()
		}
	})
}

func TestCommitThatNoWatchCouldDecodeIsRefused(t *testing.T) {
	runWithSeparateGateway(t, func(f *fixture) {
		f.putManyEntryObject("a/a")
		_, err := api.CommitBulk.Call(f.Context(), f.peers[storageIndex], newRequest(newDoublingCopies(8)...))
		f.expectCode(err, errcode.TooLarge, "the limit for one request")
		version := f.commitWrites(newDoublingCopies(6)...)
		if _, err := api.Watch.Call(f.Context(), f.peers[gatewayIndex], &quirev1.WatchRequest{After: version - 1}); err != nil {
			f.Errorf("watch of the accepted commit: %v", err)
		}
	})
}
