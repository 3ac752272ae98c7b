package publicapi_test

import (
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

var defaultGRPCOptions = connect.WithClientOptions(connect.WithGRPCWeb(), connect.WithReadMaxBytes(4<<20))

// putLongKeys commits keys of about 1,000 bytes in one transaction. Every third one is in a folder of its own.
func (f *fixture) putLongKeys(keyCount int) (keys []string, version quire.Version) {
	tx := f.root.Begin()
	for index := range keyCount {
		keys = append(keys, fmt.Sprintf("long/%01000d%s", index, []string{"", "", "/a"}[index%3]))
		tx.Put(keys[index], nil)
	}
	result, err := tx.Commit(f.Context())
	f.requireNoError(err)
	return keys, result.Version
}

func TestReadsFitTheDefaultGRPCLimit(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		store := quirev1connect.NewStoreServiceClient(f.http, "http://"+f.cluster.GetAddress(0), defaultGRPCOptions)
		body := generateBody(5 << 20)
		f.putText("video", body)
		f.putText("photo", body[:1<<20])
		for offset := 0; offset < len(body); {
			piece, err := store.ReadBody(f.Context(), &quirev1.ReadBodyRequest{Key: "video", Offset: uint64(offset), Length: 2 << 20})
			f.requireNoError(err)
			if len(piece.Data) == 0 || !strings.HasPrefix(body[offset:], string(piece.Data)) {
				f.Fatalf("the piece at offset %d differs from the body", offset)
			}
			offset += len(piece.Data)
		}
		expectedKeys, _ := f.putLongKeys(5000)
		request := &quirev1.ReadRequest{
			Gets: slices.Repeat([]*quirev1.Get{{Key: "photo", WithBody: true}}, 4), Lists: []*quirev1.List{{Prefix: "long/", Limit: 10_000}},
		}
		var keys []string
		for hasMore := true; hasMore; hasMore = len(request.Lists[0].Start) > 0 {
			response, err := store.Read(f.Context(), request)
			f.requireNoError(err)
			for _, entry := range response.Lists[0].Entries {
				keys = append(keys, entry.Key)
			}
			for _, child := range response.Lists[0].Prefixes {
				keys = append(keys, child.Witness)
			}
			request.Lists[0].Start = response.Lists[0].NextStart
		}
		if slices.Sort(keys); !slices.Equal(keys, expectedKeys) {
			f.Errorf("the %d listed keys differ from the %d stored ones", len(keys), len(expectedKeys))
		}
	})
}

func TestKnownIssueReadBodyWithoutLengthExceedsTheDefaultGRPCLimit(t *testing.T) {
	knownissue.ExpectFailure(t, "larger than configured max")
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		store := quirev1connect.NewStoreServiceClient(f.http, "http://"+f.cluster.GetAddress(0), defaultGRPCOptions)
		for _, bodyBytes := range []int{4<<20 - 200, 5 << 20} {
			f.putText("video", generateBody(bodyBytes))
			_, err := store.ReadBody(f.Context(), &quirev1.ReadBodyRequest{Key: "video"})
			f.requireNoError(err)
		}
	})
}

func TestWatchReturnsALargeTransactionInParts(t *testing.T) { checkWatchInParts(t, 4<<20) }

func TestKnownIssueUnboundedWatchExceedsTheDefaultGRPCLimit(t *testing.T) {
	knownissue.ExpectFailure(t, "larger than configured max")
	checkWatchInParts(t, 0)
}

func TestUnboundedGRPCWatchReturnsWholeTransactions(t *testing.T) {
	for _, test := range []struct {
		keyCounts []int
		options   connect.ClientOption
	}{
		{[]int{1, 5000, 2}, connect.WithGRPCWeb()},
		// Each of these transactions fits the default limit, and their sum does not.
		{[]int{500, 1800, 500}, defaultGRPCOptions},
	} {
		runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
			search := quirev1connect.NewSearchServiceClient(f.http, "http://"+f.cluster.GetAddress(0), test.options)
			for _, keyCount := range test.keyCounts {
				f.putLongKeys(keyCount)
			}
			var changeCounts []int
			for request := (&quirev1.WatchRequest{Prefix: "long/", After: 1, MaxWaitMs: 1000}); len(changeCounts) < len(test.keyCounts); {
				response, err := search.Watch(f.Context(), request)
				f.requireNoError(err)
				for _, transaction := range response.Transactions {
					changeCounts = append(changeCounts, len(transaction.Changes))
				}
				request.After = response.Through
			}
			if !slices.Equal(changeCounts, test.keyCounts) {
				f.Errorf("the transactions have %v changes, expected %v", changeCounts, test.keyCounts)
			}
		})
	}
}

func checkWatchInParts(t *testing.T, maxResponseBytes uint32) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		search := quirev1connect.NewSearchServiceClient(f.http, "http://"+f.cluster.GetAddress(0), defaultGRPCOptions)
		var keys, expectedKeys []string
		var version quire.Version
		for _, keyCount := range []int{1, 5000, 2, 2500} {
			keys, version = f.putLongKeys(keyCount)
			expectedKeys = append(expectedKeys, keys...)
		}
		keys = nil
		for request := (&quirev1.WatchRequest{Prefix: "long/", After: 1, MaxWaitMs: 1000, MaxResponseBytes: maxResponseBytes}); request.After < version; {
			response, err := search.Watch(f.Context(), request)
			f.requireNoError(err)
			for _, transaction := range response.Transactions {
				for _, change := range transaction.Changes {
					keys = append(keys, change.Key)
				}
			}
			request.After, request.StartKey = response.Through, response.NextStartKey
		}
		if !slices.Equal(keys, expectedKeys) {
			f.Errorf("the %d watched keys differ from the %d written ones", len(keys), len(expectedKeys))
		}
		for _, invalid := range []string{`{"max_response_bytes": 1}`, `{"start_key": "a"}`, `{"prefix": "acme/", "after": 1, "start_key": "a"}`} {
			f.expectStatus(http.StatusBadRequest, http.MethodPost, "/quire.v1.SearchService/Watch", invalid, "Content-Type: application/json")
		}
	})
}

func TestWatchPassesATransactionAboveTheMessageLimit(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		keyCount := 50_000
		if testing.Short() {
			// This still takes two parts.
			keyCount = 17_000
		}
		keys, version := f.putLongKeys(keyCount)
		f.putText("long/!", "next")
		expectedEvents := [][]string{keys, {"long/!"}}
		for event, err := range f.root.Watch(f.Context(), "long/", quire.AfterVersion(version-1)) {
			f.requireNoError(err)
			if !slices.EqualFunc(event.Changes, expectedEvents[0], func(change quire.Change, key string) bool { return change.Key == key }) {
				f.Fatalf("the %d changes of version %d differ from its %d keys", len(event.Changes), event.Version, len(expectedEvents[0]))
			}
			if expectedEvents = expectedEvents[1:]; len(expectedEvents) == 0 {
				break
			}
		}
	})
}

func TestGRPCReadBodyIsShortOnlyAtTheEndOfTheBody(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for _, test := range []struct {
			bodyBytes, length, expectedBytes int
			options                          connect.ClientOption
		}{
			{3 << 20, 0, 3 << 20, defaultGRPCOptions},
			{4<<20 - 10_000, 0, 4<<20 - 10_000, defaultGRPCOptions},
			{4<<20 - 200, 0, 4<<20 - 200, connect.WithGRPCWeb()},
			{5 << 20, 0, 4 << 20, connect.WithGRPCWeb()},
			{5 << 20, 2 << 20, 2 << 20, defaultGRPCOptions},
			{5 << 20, 4 << 20, 4 << 20, connect.WithGRPCWeb()},
		} {
			body := generateBody(test.bodyBytes)
			f.putText("video", body)
			store := quirev1connect.NewStoreServiceClient(f.http, "http://"+f.cluster.GetAddress(0), test.options)
			response, err := store.ReadBody(f.Context(), &quirev1.ReadBodyRequest{Key: "video", Length: uint64(test.length)})
			f.requireNoError(err)
			if string(response.Data) != body[:test.expectedBytes] || response.Crc32C != codec.ComputeChecksum(response.Data) {
				f.Errorf("ReadBody returned %d bytes, expected the first %d of %d with their checksum", len(response.Data), test.expectedBytes, test.bodyBytes)
			}
		}
	})
}

func TestIncompressibleResponsesFitTheDefaultGRPCLimitAfterCompression(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		store := quirev1connect.NewStoreServiceClient(f.http, "http://"+f.cluster.GetAddress(0), defaultGRPCOptions)
		f.putText("photo", generateBody(1<<20-200))
		_, err := store.Read(f.Context(), &quirev1.ReadRequest{Gets: slices.Repeat([]*quirev1.Get{{Key: "photo", WithBody: true}}, 4)})
		f.expectError("Read", err, nil)
	})
}
