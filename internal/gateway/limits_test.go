package gateway_test

import (
	"errors"
	"fmt"
	"runtime"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func newDelete(message *quirev1.Delete) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: message}}
}

func newCopy(transfer *quirev1.Transfer) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Copy{Copy: transfer}}
}

func TestRecursiveWritesNeedFolders(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.commitWrites(newPut("t1/a", "1"), newPut("t10/a", "2"), newPut("u", "3"))
		for cause, writes := range map[string][]*quirev1.Write{
			"allow_whole_store": {
				newDelete(&quirev1.Delete{Recursive: true}), newDelete(&quirev1.Delete{Recursive: true, AllowPartialName: true}),
				newMove(&quirev1.Transfer{To: "x/", Recursive: true}), newCopy(&quirev1.Transfer{To: "x/", Recursive: true}),
				newMove(&quirev1.Transfer{From: "t1/", Recursive: true}), newCopy(&quirev1.Transfer{From: "t1/", Recursive: true}),
			},
			"allow_partial_name": {
				newDelete(&quirev1.Delete{Key: "t1", Recursive: true, AllowWholeStore: true}),
				newMove(&quirev1.Transfer{From: "t1", To: "x/", Recursive: true}), newCopy(&quirev1.Transfer{From: "t1/", To: "x", Recursive: true}),
			},
		} {
			for _, write := range writes {
				_, err := api.Commit.Call(f.Context(), f.peers[0], newRequest(write))
				f.expectCode(err, errcode.InvalidArgument, cause)
			}
		}
		for _, prefix := range []string{"", "t1"} {
			if _, err := f.client.DeletePrefix(f.Context(), prefix); !errors.Is(err, quire.ErrInvalidArgument) {
				f.Errorf("DeletePrefix(%q) returned %v, expected invalid_argument", prefix, err)
			}
		}
		f.expectContents("t1/a=1 t10/a=2 u=3")
		f.commitWrites(newCopy(&quirev1.Transfer{From: "t1/", Recursive: true, AllowWholeStore: true}), newDelete(&quirev1.Delete{Key: "t1", Recursive: true, AllowPartialName: true}))
		f.expectContents("a=1 u=3")
		f.commitWrites(newDelete(&quirev1.Delete{Recursive: true, AllowWholeStore: true}))
		f.expectContents("")
	})
}

// measureAllocatedBytes returns what the whole process allocates during action.
func measureAllocatedBytes(action func()) uint64 {
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	action()
	runtime.ReadMemStats(&after)
	return after.TotalAlloc - before.TotalAlloc
}

func newCopies(source string, count int) (writes []*quirev1.Write) {
	for index := range count {
		writes = append(writes, newCopy(&quirev1.Transfer{From: source, To: fmt.Sprint("c/", index), Attributes: &quirev1.Attributes{ContentType: "a/b"}}))
	}
	return writes
}

func TestExpansionIsRefusedBeforeItIsAllocated(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		// A body stays inline if its transaction has read the key.
		request := newRequest(newPut("inline", strings.Repeat("x", 32<<10)))
		request.Snapshot, request.Reads = f.commitWrites(), []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Key{Key: "inline"}}}
		f.decideRequest(0, request)
		allocatedBytes := measureAllocatedBytes(func() {
			_, err := api.CommitBulk.Call(f.Context(), f.peers[0], newRequest(newCopies("inline", keyspace.MaxWriteCount)...))
			f.expectCode(err, errcode.TooLarge, "descriptors")
		})
		if limit := uint64(6 * keyspace.MaxBundleBytes); allocatedBytes > limit {
			f.Errorf("the refused commit allocated %d bytes, expected at most %d", allocatedBytes, limit)
		}
	})
}

func TestCopiesOfNewBodyShareItsChunk(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		body := strings.Repeat("x", 1<<20)
		allocatedBytes := measureAllocatedBytes(func() { f.commitWrites(append([]*quirev1.Write{newPut("new", body)}, newCopies("new", 200)...)...) })
		if limit := uint64(100 * len(body)); allocatedBytes > limit {
			f.Errorf("200 copies of %d bytes allocated %d bytes, expected at most %d", len(body), allocatedBytes, limit)
		}
		if stored, err := f.client.Get(f.Context(), "c/199"); err != nil || string(stored.Body) != body || stored.ContentType != "a/b" {
			f.Errorf("the last copy has another body or content type, or error %v", err)
		}
	})
}

func TestRepeatedScansAreBounded(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		var puts []*quirev1.Write
		for index := range 1000 {
			puts = append(puts, newPut(fmt.Sprint("a/", strings.Repeat("k", 1000), index), ""))
		}
		f.commitWrites(puts...)
		copies := slices.Repeat([]*quirev1.Write{newCopy(&quirev1.Transfer{From: "a/", To: "b/", Recursive: true, Overwrite: true})}, keyspace.MaxRecursiveWriteCount)
		_, err := api.CommitBulk.Call(f.Context(), f.peers[0], newRequest(copies...))
		f.expectCode(err, errcode.TooLarge, "sources")
	})
}
