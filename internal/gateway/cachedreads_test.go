package gateway_test

import (
	"bytes"
	"fmt"
	"maps"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	cachingGatewayIndex = 3
	cachedFolder        = "tenant/cached/"
	cachedKey           = cachedFolder + "key"
)

// cacheFixture reads through one dedicated gateway, and counts the bytes that storage nodes send to it.
type cacheFixture struct {
	*separatedFixture
	peer         *transport.Peer
	fetchedBytes atomic.Int64
}

func runWithReadCache(t *testing.T, test func(f *cacheFixture)) {
	runWithSeparateRolesAndOptions(t, quire.InitOptions{ReadWindow: 15 * time.Second, ConflictWindow: 15 * time.Second}, func(separated *separatedFixture) {
		f := &cacheFixture{separatedFixture: separated, peer: separated.openPeer(cachingGatewayIndex)}
		gatewayAddress, firstStorageAddress := f.cluster.GetAddress(cachingGatewayIndex), f.cluster.GetAddress(slices.Index(separateMachines.roles, placement.RoleStorage))
		f.cluster.Network.SetTap(func(from, to string, _ uint64, data []byte) {
			if to == gatewayAddress && from >= firstStorageAddress && from <= f.cluster.GetAddress(len(separateMachines.roles)) {
				f.fetchedBytes.Add(int64(len(data)))
			}
		})
		test(f)
	})
}

func (f *cacheFixture) requireNoError(_ any, err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

// putCachedKey stores a body that is too large to be inline, and returns it.
func (f *cacheFixture) putCachedKey(word string) string {
	body := strings.Repeat(word, 1000)
	f.requireNoError(f.client.Put(f.Context(), cachedKey, []byte(body)))
	return body
}

func (f *cacheFixture) readFolder(snapshot quire.Version) (*quirev1.ReadResponse, error) {
	return api.Read.Call(f.Context(), f.peer, &quirev1.ReadRequest{
		Snapshot: snapshot, ReadOnly: true, Gets: []*quirev1.Get{{Key: cachedKey, WithBody: true}}, Lists: []*quirev1.List{{Prefix: cachedFolder}},
	})
}

// requireCachedFolder checks three reads, of which the last must not reach a storage node. It returns their snapshot.
func (f *cacheFixture) requireCachedFolder(snapshot quire.Version, expectedBody string, expectedEntryCount int) (version quire.Version) {
	f.Helper()
	for range 3 {
		f.fetchedBytes.Store(0)
		response, err := f.readFolder(snapshot)
		f.requireNoError(nil, err)
		if body, entries := response.Gets[0].Body, response.Lists[0].Entries; string(body) != expectedBody || len(entries) != expectedEntryCount {
			f.Fatalf("version %d has body %.20q and %d entries, expected %.20q and %d", response.Snapshot, body, len(entries), expectedBody, expectedEntryCount)
		}
		version = response.Snapshot
	}
	if byteCount := f.fetchedBytes.Load(); byteCount > 0 {
		f.Fatalf("the repeated read fetched %d bytes, expected cache hits", byteCount)
	}
	return version
}

func (f *cacheFixture) requireRefusedSnapshot(snapshot quire.Version) {
	f.Helper()
	if response, err := f.readFolder(snapshot); !errcode.Has(err, errcode.SnapshotTooOld) {
		f.Errorf("the read at version %d returned %.100v and error %v, expected snapshot_too_old", snapshot, response, err)
	}
	if _, err := api.ReadBody.Call(f.Context(), f.peer, &quirev1.ReadBodyRequest{Snapshot: snapshot, Key: cachedKey}); !errcode.Has(err, errcode.SnapshotTooOld) {
		f.Errorf("ReadBody at version %d returned error %v, expected snapshot_too_old", snapshot, err)
	}
}

// forceRecovery restarts two of the three voters, which must be stopped, and abandons the third.
func (f *cacheFixture) forceRecovery() {
	f.cluster.Restart(0)
	f.cluster.Restart(1)
	time.Sleep(5 * time.Second)
	admin := f.cluster.Connect(0)
	plan, err := admin.PlanRecovery(f.Context())
	f.requireNoError(nil, err)
	f.requireNoError(nil, admin.ForceRecovery(f.Context(), plan, plan.SilentEndpoints...))
	time.Sleep(5 * time.Second)
}

func TestReadCacheFollowsARecovery(t *testing.T) {
	runWithReadCache(t, func(f *cacheFixture) {
		f.requireCachedFolder(0, f.putCachedKey("before"), 1)
		f.cluster.CutPower(0, 1, 2)
		f.forceRecovery()
		f.client = f.cluster.Connect(cachingGatewayIndex + 1)
		f.requireCachedFolder(0, f.putCachedKey("after"), 1)
	})
}

// A recovery discards no commit that a reachable node has seen, so the caching gateway is cut off during it.
func TestReadCacheOmitsCommitsThatARecoveryDiscarded(t *testing.T) {
	runWithReadCache(t, func(f *cacheFixture) {
		keptBody := f.putCachedKey("kept")
		time.Sleep(2 * time.Second)
		images := map[int]*vfs.MemFS{}
		for index := range f.cluster.GetNodeCount() {
			images[index] = f.cluster.CopyDisk(index)
		}
		delete(images, cachingGatewayIndex)
		f.putObjects(map[string]string{cachedFolder + "discarded": ""})
		discardedVersion := f.requireCachedFolder(0, f.putCachedKey("discarded"), 2)

		revertedIndexes := slices.Sorted(maps.Keys(images))
		f.cluster.Partition([]int{cachingGatewayIndex}, revertedIndexes)
		f.cluster.CutPower(revertedIndexes...)
		for _, index := range revertedIndexes {
			if f.cluster.ReplaceDisk(index, images[index]); index > cachingGatewayIndex {
				f.cluster.Restart(index)
			}
		}
		f.forceRecovery()
		f.cluster.Heal()
		for range 200 {
			if response, err := f.readFolder(0); err == nil && (string(response.Gets[0].Body) != keptBody || len(response.Lists[0].Entries) != 1) {
				f.Fatalf("a read after the recovery returned body %.20q and %d entries", response.Gets[0].Body, len(response.Lists[0].Entries))
			}
			if _, err := f.readFolder(discardedVersion); err == nil {
				f.Fatalf("a read at the discarded version %d succeeded", discardedVersion)
			}
			time.Sleep(20 * time.Millisecond)
		}
		f.requireCachedFolder(0, keptBody, 1)
		f.requireRefusedSnapshot(discardedVersion)
	})
}

func TestReadCacheFollowsARestore(t *testing.T) {
	runWithReadCache(t, func(f *cacheFixture) {
		options := backup.Options{FS: vfs.NewMem(), Directory: "backup", WorkerCount: 4, Progress: new(progress.Counters), Warn: func(message string) { f.Log(message) }}
		restoredBody := f.putCachedKey("restored")
		f.requireNoError(backup.Create(f.Context(), f.client, options))
		f.putObjects(map[string]string{cachedFolder + "removed": ""})
		f.requireCachedFolder(0, f.putCachedKey("replaced"), 2)

		f.requireNoError(f.client.BeginRestoreFence(f.Context(), "tenant/", "source"))
		if response, err := f.readFolder(0); !errcode.Has(err, errcode.Unavailable) {
			f.Errorf("the read during a restore returned %.100v and error %v, expected unavailable", response, err)
		}
		f.requireNoError(f.client.EndRestoreFence(f.Context(), "tenant/", "source"))
		options.Prefix, options.CanOverwrite = "tenant/", true
		f.requireNoError(backup.Restore(f.Context(), f.cluster.Connect(), options))
		f.requireCachedFolder(0, restoredBody, 1)
	})
}

func TestReadCacheServesNoPurgedVersion(t *testing.T) {
	runWithReadCache(t, func(f *cacheFixture) {
		f.requireNoError(f.client.SetRetention(f.Context(), "tenant/", time.Hour))
		purgedBody := f.putCachedKey("purged")
		purgedVersion := f.requireCachedFolder(0, purgedBody, 1)
		f.requireNoError(f.client.Delete(f.Context(), cachedKey))
		f.requireCachedFolder(purgedVersion, purgedBody, 1)
		time.Sleep(30 * time.Second)
		f.requireNoError(f.readFolder(purgedVersion))

		f.requireNoError(f.client.Purge(f.Context(), "tenant/"))
		time.Sleep(30 * time.Second)
		f.requireRefusedSnapshot(purgedVersion)
		f.requireCachedFolder(0, "", 0)
	})
}

func TestConcurrentReadsFetchOneCopy(t *testing.T) {
	runWithReadCache(t, func(f *cacheFixture) {
		body, names := bytes.Repeat([]byte("x"), 3<<20), map[string]string{}
		for index := range 200 {
			names[fmt.Sprint(cachedFolder, index)] = ""
		}
		f.putObjects(names)
		f.requireNoError(f.client.Put(f.Context(), cachedKey, body))
		for name, readBytes := range map[string]func() (int, error){
			"listing": func() (int, error) {
				response, err := f.readFolder(0)
				return response.SizeVT(), err
			},
			"body": func() (int, error) {
				response, err := api.ReadBody.Call(f.Context(), f.peer, &quirev1.ReadBodyRequest{Key: cachedKey, Length: 1})
				return int(response.GetObject().GetSize()), err
			},
		} {
			var copyBytes atomic.Int64
			f.fetchedBytes.Store(0)
			for range 3 {
				var readers errgroup.Group
				for range 10 {
					readers.Go(func() error {
						byteCount, err := readBytes()
						copyBytes.Store(int64(byteCount))
						return err
					})
				}
				f.requireNoError(nil, readers.Wait())
			}
			if byteCount := f.fetchedBytes.Load(); byteCount == 0 || byteCount >= 2*copyBytes.Load() {
				f.Errorf("30 reads of a %s of %d bytes fetched %d bytes, expected one copy", name, copyBytes.Load(), byteCount)
			}
		}
	})
}
