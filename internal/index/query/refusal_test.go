package query

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// runWithTwoPartitions runs test at version 2, with two objects in each of two partitions.
func runWithTwoPartitions(t *testing.T, test func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, "b")
		f.commitWrites(map[string]string{"a/1": "red", "a/2": "chunked red", "b/1": "lost red", "b/2": "green"})
		f.advanceAllPartitions()
		test(t, f)
	})
}

func (f *fixture) startPaging(request *quirev1.SearchRequest) *quirev1.SearchRequest {
	request.Limit = 1
	response, err := f.coordinators[0].Search(f.t.Context(), request)
	if err != nil {
		f.t.Fatal(err)
	}
	request.PageToken = response.NextPageToken
	return request
}

func TestMalformedRequests(t *testing.T) {
	runWithTwoPartitions(t, func(_ *testing.T, f *fixture) {
		f.checkRefusal(&quirev1.SearchRequest{}, errcode.InvalidArgument, "one of path")
		f.checkRefusal(newPathRequest("a/[1"), errcode.InvalidArgument, "byte 2")
		f.checkRefusal(newPathRequest(strings.Repeat("*", 5000)), errcode.TooLarge, "limit")
		f.checkRefusal(newPrefixRequest("\xff"), errcode.InvalidArgument, "UTF-8")
		f.checkRefusal(newTextRequest("(red"), errcode.InvalidArgument, "")
		f.checkRefusal(newTextRequest(""), errcode.InvalidArgument, "")
		request := newPrefixRequest("")
		request.MinVersion = 3
		f.checkRefusal(request, errcode.InvalidArgument, "future")
	})
}

func TestMinVersionWaitsForEveryPartition(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		f.commitWrites(map[string]string{"a/1": "", "b/3": "red"})
		f.advancePartition(f.partitions[0], 3)
		request := newTextRequest("red")
		request.MinVersion, request.MaxWaitMs = 3, 2000
		f.checkRefusal(request, errcode.IndexUnavailable, "partition 2 on node 2: the text index is at version 2")
		start := time.Now()
		time.AfterFunc(time.Second, func() { f.advancePartition(f.partitions[1], 3) })
		if version := f.checkAllPages(request, nil); version != 3 || time.Since(start) != time.Second {
			t.Fatalf("the answer has version %d after %v; expected version 3 after 1s", version, time.Since(start))
		}
	})
}

func TestWaitMayOutlastTheHistoryOfAnotherPartition(t *testing.T) {
	runWithTwoPartitions(t, func(_ *testing.T, f *fixture) {
		for range 4 {
			f.commitWrites(map[string]string{"a/1": "red"})
		}
		f.advancePartition(f.partitions[0], 3)
		time.AfterFunc(time.Second, func() {
			for through := range uint64(3) {
				f.advancePartition(f.partitions[0], 4+through)
			}
			time.Sleep(20 * time.Second)
			f.advancePartition(f.partitions[1], 6)
		})
		request := newPathRequest("**")
		request.MinVersion, request.MaxWaitMs = 3, maxWaitMs
		f.checkAllPages(request, nil)
	})
}

func TestPartitionsWithoutCommonVersion(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		f.commitWrites(map[string]string{"a/1": "", "b/3": "red"})
		rebuilt := f.partitions[0]
		f.advancePartition(rebuilt, 3)
		rebuilt.catalog.Withdraw(rebuilt.id)
		f.checkRefusal(newPrefixRequest(""), errcode.IndexUnavailable, "partition 1 on node 1: no generation")
		rebuilt.publishFrom(3)
		f.checkRefusal(newPrefixRequest(""), errcode.IndexUnavailable, "partition 2 on node 2: the path index is at version 2")
		time.AfterFunc(time.Millisecond, func() { f.advancePartition(f.partitions[1], 3) })
		if version := f.checkAllPages(newPrefixRequest(""), nil); version != 3 {
			t.Fatalf("the answer has version %d; expected 3", version)
		}
	})
}

func TestUnreachableBuilderRefusesOnlyItsRange(t *testing.T) {
	runWithTwoPartitions(t, func(_ *testing.T, f *fixture) {
		nextPage := f.startPaging(newPrefixRequest(""))
		f.cluster.Network.SetBlocked(environmenttest.GetAddress(1), environmenttest.GetAddress(2), true)
		f.checkRefusal(nextPage, errcode.IndexUnavailable, "partition 2")
		f.cluster.StopNode(2)
		f.checkRefusal(newPathRequest("**/1"), errcode.IndexUnavailable, "partition 2")
		f.checkAllPages(newPathRequest("a/**"), nil)
	})
}

func TestMapAheadOfGenerations(t *testing.T) {
	runWithTwoPartitions(t, func(_ *testing.T, f *fixture) {
		clusterMap := proto.CloneOf(f.cluster.Environments[1].View.GetState().Map.ClusterMap)
		clusterMap.Epoch++
		clusterMap.IndexPartitions[0].Range.End = []byte("b/2")
		clusterMap.IndexPartitions[1].Range.Start = []byte("b/2")
		f.cluster.SetMap(clusterMap)
		f.checkRefusal(newPrefixRequest("b/"), errcode.IndexUnavailable, "partition 1 on node 1: no generation")
		f.checkAllPages(newPrefixRequest("a/"), nil)

		clusterMap = proto.CloneOf(clusterMap)
		clusterMap.Epoch++
		clusterMap.IndexPartitions = clusterMap.IndexPartitions[1:]
		f.cluster.SetMap(clusterMap)
		f.checkRefusal(newPrefixRequest(""), errcode.IndexUnavailable, "no index partition")
	})
}

func TestExpiredLeaseFailsTheNextPage(t *testing.T) {
	runWithTwoPartitions(t, func(_ *testing.T, f *fixture) {
		nextPage := f.startPaging(newPrefixRequest(""))
		for range 2 {
			f.commitWrites(map[string]string{"a/3": "red"})
			f.advanceAllPartitions()
		}
		time.Sleep(2 * generation.LeaseDuration)
		f.checkRefusal(nextPage, errcode.SnapshotTooOld, "version 2")
	})
}

func TestTokenIsBoundToItsQuery(t *testing.T) {
	runWithTwoPartitions(t, func(_ *testing.T, f *fixture) {
		token := f.startPaging(newTextRequest("red")).PageToken
		scoped := newTextRequest("red")
		scoped.Scope = "a/"
		for _, request := range []*quirev1.SearchRequest{newTextRequest("green"), newPathRequest("red"), newPrefixRequest(""), scoped} {
			request.PageToken = token
			f.checkRefusal(request, errcode.InvalidArgument, "page_token")
		}
		for offset := range token {
			request := newTextRequest("red")
			request.PageToken = slices.Clone(token)
			request.PageToken[offset] ^= 1
			f.checkRefusal(request, errcode.InvalidArgument, "page_token")
			request.PageToken = token[:max(offset, 1)]
			f.checkRefusal(request, errcode.InvalidArgument, "page_token")
		}
	})
}

// Another tokenizer gives other matches and scores at the same version, so a later page would skip or repeat hits.
func TestTextTokenExpiresWithItsTermsVersion(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		startPagingWithChecksum := func(request *quirev1.SearchRequest, checksum uint32) *quirev1.SearchRequest {
			p, err := newPlan(f.startPaging(request))
			if err != nil {
				t.Fatal(err)
			}
			p.token.TermsVersionChecksum = checksum
			if request.PageToken, err = p.encodeToken(p.token); err != nil {
				t.Fatal(err)
			}
			return request
		}
		// A token of release 0.2.0 has checksum 0.
		for _, checksum := range []uint32{0, 1} {
			f.checkRefusal(startPagingWithChecksum(newTextRequest("red"), checksum), errcode.SnapshotTooOld, "page_token")
			response, err := f.coordinators[0].Search(t.Context(), startPagingWithChecksum(newPrefixRequest(""), checksum))
			if err != nil || len(response.Hits) != 1 || response.Hits[0].Key != "a/2" {
				t.Errorf("page 2 of a prefix search is %v with error %v, expected key a/2", response, err)
			}
		}
	})
}

// FuzzDecodeToken adds a valid digest to its input, so that the input reaches the field checks.
func FuzzDecodeToken(f *testing.F) {
	p, _ := newPlan(newPrefixRequest("a/"))
	valid, _ := p.encodeToken(&querypb.PageToken{Version: 2, Total: 5, ReturnedCount: 1, LastHit: &querypb.Hit{Key: "a/1"}})
	f.Add(valid[:len(valid)-tokenDigestBytes])
	f.Fuzz(func(t *testing.T, payload []byte) {
		token, err := p.decodeToken(slices.Concat(payload, p.computeTokenDigest(payload)))
		if err == nil && !p.keyRange.Contains(token.LastHit.Key) || err != nil && !errcode.Has(err, errcode.InvalidArgument) {
			t.Fatalf("decodeToken returned %v and %v", token, err)
		}
	})
}

func TestSnippetsComeFromTheAnswersVersion(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		f.commitWrites(map[string]string{"a/1": "overwritten"})
		request := newTextRequest("red")
		request.WithSnippets = true
		response, err := f.coordinators[2].Search(t.Context(), request)
		if err != nil || len(response.Hits) != 3 {
			t.Fatalf("the search returned %v and %v", response, err)
		}
		for index, expected := range []string{"red", "chunked red", ""} {
			hit := response.Hits[index]
			if hit.Snippet != expected || expected != "" && hit.Snippet[hit.Highlights[0].Start:hit.Highlights[0].End] != "red" {
				t.Errorf("hit %d is {%v}; expected the snippet %q", index, hit, expected)
			}
		}
	})
}

func TestCorruptSegmentIsReportedAndRefused(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		partition, fs := f.partitions[1], vfs.NewMem()
		err := partition.segments[0].WriteFile(fs, "segment")
		if err == nil {
			partition.segments[0], err = segment.Open(fs, "segment")
		}
		if err != nil {
			t.Fatal(err)
		}
		file, _ := fs.OpenReadWrite("segment", vfs.WriteCategoryUnspecified)
		defer file.Close()
		if _, err := file.WriteAt(make([]byte, partition.segments[0].GetByteCount()), 0); err != nil {
			t.Fatal(err)
		}
		partition.publishFrom(2)
		reported := make(chan uint64, 1)
		partition.catalog.SetOnCorruption(func(partitionID uint64, _ error) { reported <- partitionID })
		f.checkRefusal(newTextRequest(`"lost red"`), errcode.IndexUnavailable, "damaged")
		if partitionID := <-reported; partitionID != partition.id {
			t.Fatalf("corruption was reported for partition %d; expected %d", partitionID, partition.id)
		}
	})
}

func TestEvaluationsAreBounded(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		s := newServer(nil, f.partitions[0].catalog)
		request := &querypb.PartitionRequest{PartitionId: 1, Range: topology.EncodeRange(keyspace.NewPrefixRange("a/")), Glob: "a/*", Limit: 1}
		expired, cancel := context.WithTimeout(t.Context(), 0)
		defer cancel()
		if _, err := s.handleRequest(expired, request); !errcode.Has(err, errcode.TooLarge) {
			t.Fatalf("an evaluation past its deadline returned %v; expected too_large", err)
		}
		request.SearchStart = []byte("b/")
		for range getWorkerCount() {
			_, _ = s.shortLane.workers.TryAdmit(getRequestFlow(request), admission.SlotCost)
		}
		if _, err := s.handleRequest(t.Context(), request); !errcode.Has(err, errcode.Overloaded) {
			t.Fatalf("a request without a free worker returned %v; expected overloaded", err)
		}
		for _, other := range [][2]string{{"", "a/"}, {"token", "b/"}} {
			request.PrincipalName, request.SearchStart = other[0], []byte(other[1])
			if _, err := s.handleRequest(t.Context(), request); err != nil {
				t.Fatalf("the search of %q returned %v while another flow held its workers", other, err)
			}
		}
		for range maxConcurrentSearches {
			_, _ = f.coordinators[0].searches.TryAdmit(admission.NewFlow("", ""), admission.SlotCost)
		}
		f.checkRefusal(newPrefixRequest(""), errcode.Overloaded, "coordinated searches")
		if _, err := f.coordinators[0].Search(t.Context(), newPrefixRequest("a/")); err != nil {
			t.Fatalf("the search of another prefix returned %v", err)
		}
	})
}

func TestTextQueriesShareABudgetOfMemory(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		s := newServer(nil, f.partitions[0].catalog)
		s.matchBytes.Capacity = 100
		request := &querypb.PartitionRequest{PartitionId: 1, Range: topology.EncodeRange(keyspace.NewPrefixRange("a/")), Text: "word", Limit: 1}
		ticket, _ := s.matchBytes.TryAdmit(getRequestFlow(request), s.matchBytes.Capacity/2)
		if _, err := s.handleRequest(t.Context(), request); !errcode.Has(err, errcode.Overloaded) {
			t.Fatalf("a query beside another large one returned %v; expected overloaded", err)
		}
		s.matchBytes.Release(ticket)
		if _, err := s.handleRequest(t.Context(), request); err != nil {
			t.Fatalf("a query above the budget returned %v; expected it to run alone", err)
		}
	})
}

func TestSmallerQueriesDoNotStarveALargeScope(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		s := newServer(nil, f.partitions[0].catalog)
		s.matchBytes.Capacity = 100
		var others sync.WaitGroup
		defer others.Wait()
		for index := range 4 {
			others.Go(func() {
				for range 50 {
					ticket, _ := s.matchBytes.WaitForAdmission(t.Context(), admission.NewFlow(fmt.Sprint(index), "b/"), s.matchBytes.Capacity/5)
					time.Sleep(100 * time.Millisecond)
					s.matchBytes.Release(ticket)
				}
			})
			time.Sleep(20 * time.Millisecond)
		}
		request := &querypb.PartitionRequest{PartitionId: 1, Range: topology.EncodeRange(keyspace.NewPrefixRange("a/")), Text: "word", Limit: 1}
		if _, err := s.handleRequest(t.Context(), request); err != nil {
			t.Errorf("a large query among short smaller ones returned %v; expected an answer", err)
		}
	})
}

// moveSegmentToFile publishes version 2 again, with a segment that calls delay before each file operation.
func (p *testPartition) moveSegmentToFile(t *testing.T, delay func()) {
	fs := errorfs.Wrap(vfs.NewMem(), errorfs.InjectorFunc(func(errorfs.Op) error {
		delay()
		return nil
	}))
	err := p.segments[0].WriteFile(fs, "segment")
	if err == nil {
		p.segments[0], err = segment.Open(fs, "segment")
	}
	if err != nil {
		t.Fatal(err)
	}
	p.publishFrom(2)
}

func TestTimeoutOnAStalledDiskIsNotAttributedToTheQuery(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		var isStalled atomic.Bool
		f.partitions[1].moveSegmentToFile(t, func() {
			if isStalled.Swap(false) {
				time.Sleep(evaluationTimeout + time.Millisecond)
			}
		})
		isStalled.Store(true)
		f.checkRefusal(newTextRequest(`"lost red"`), errcode.IndexUnavailable, "disk")
	})
}

func TestPartsOfOneSearchDoNotGetEachOtherRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		// Each builder needs three rounds of its workers, and the third would begin after queueTimeout.
		writes, bounds := map[string]string{"a": "red"}, []string(nil)
		for index := range 3*nodeCount*getWorkerCount() - 1 {
			bounds = append(bounds, fmt.Sprintf("b%03d", index))
			writes[bounds[index]] = "red"
		}
		f := newFixture(t, bounds...)
		f.commitWrites(writes)
		f.advanceAllPartitions()
		for _, partition := range f.partitions {
			var isSlow atomic.Bool
			partition.moveSegmentToFile(t, func() {
				if isSlow.Swap(false) {
					time.Sleep(queueTimeout * 3 / 5)
				}
			})
			isSlow.Store(true)
		}
		if response, err := f.coordinators[0].Search(t.Context(), newTextRequest("red")); err != nil || response.Total != uint64(len(writes)) {
			t.Fatalf("the search returned %v and %v, expected %d matches", response, err, len(writes))
		}
	})
}

func TestShortSearchesDoNotWaitForScans(t *testing.T) {
	runWithTwoPartitions(t, func(t *testing.T, f *fixture) {
		s := newServer(nil, f.partitions[0].catalog)
		request := &querypb.PartitionRequest{PartitionId: 1, Range: topology.EncodeRange(keyspace.NewPrefixRange("a/")), Limit: 1}
		for range getWorkerCount() {
			_, _ = s.scanLane.workers.TryAdmit(getRequestFlow(request), admission.SlotCost)
		}
		for _, test := range []struct {
			text             string
			minKeysPerWorker uint64
			isRefused        bool
		}{{"", 1, false}, {"red", defaultMinKeysPerWorker, false}, {"red", 1, true}} {
			request.Text, s.minKeysPerWorker = test.text, test.minKeysPerWorker
			if _, err := s.handleRequest(t.Context(), request); errcode.Has(err, errcode.Overloaded) != test.isRefused || err != nil && !test.isRefused {
				t.Errorf("%+v: the request returned %v while scans held their workers", test, err)
			}
		}
	})
}
