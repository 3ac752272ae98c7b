package blob

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// rotatePack starts a new pack on each running node.
func (f *fixture) rotatePack() {
	synctest.Wait()
	for _, holder := range f.holders {
		_, err := holder.chunks.packs.Rotate()
		requireNoError(f.t, err)
	}
}

// putChunksInPacks gives each node an empty first pack, and then packCount packs with 3 chunks each.
func (f *fixture) putChunksInPacks(packCount int) (chunks []storedChunk) {
	time.Sleep(time.Second) // The compaction that follows a start would remove the empty pack.
	for range packCount {
		f.rotatePack()
		chunks = append(chunks, f.putChunks(1, 1, 3, 1000)...)
		time.Sleep(time.Second)
	}
	f.rotatePack()
	return chunks
}

// startUnverified starts node 1, whose verification waits at its first pack until the call of resume.
func (f *fixture) startUnverified(fs vfs.FS) (resume func()) {
	const id = 1
	firstPack, resumed := f.listFiles(id, "chunks/packs", ".wal")[0], make(chan struct{})
	env := f.RestartNode(id, errorfs.Wrap(fs, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpOpen && operation.Path == firstPack {
			<-resumed
		}
		return nil
	})))
	if f.isMaintenanceBlocked {
		env.Background.Maintenance = throttle.NewLimiter(1)
		env.Background.Maintenance.ChargeBytes(1 << 20)
	}
	f.openNode(env)
	resume = sync.OnceFunc(func() { close(resumed) })
	f.t.Cleanup(resume)
	if !f.getReport(id).IsVerifyingChunks {
		f.t.Fatalf("node %d reports a verified index", id)
	}
	return resume
}

func (f *fixture) readFile(id uint64, path string) []byte {
	file, err := f.getFS(id).Open(path)
	requireNoError(f.t, err)
	defer file.Close()
	content, err := io.ReadAll(file)
	requireNoError(f.t, err)
	return content
}

func (f *fixture) hasBytesInPacks(id uint64, data []byte) bool {
	return slices.ContainsFunc(f.listFiles(id, "chunks/packs", ".wal"), func(path string) bool { return bytes.Contains(f.readFile(id, path), data) })
}

func TestStartWaitsForNoPackBelowTheCheckpoint(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		chunks := f.putChunksInPacks(100)
		packs, expectedBytes := f.listFiles(1, "chunks/packs", ".wal"), f.getReport(1).GroupBytes[1]
		f.stopNode(1)
		startTime := time.Now()
		f.startNode(1, errorfs.Wrap(f.getFS(1), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && slices.Contains(packs[:len(packs)-1], operation.Path) {
				time.Sleep(time.Second)
			}
			return nil
		})))
		if elapsed := time.Since(startTime); elapsed > maxVerificationWait {
			t.Errorf("the start took %v, expected at most %v", elapsed, maxVerificationWait)
		}
		f.requireChunks(1, slices.Concat(chunks[len(chunks)-1:], f.putChunks(1, 1, 3, 1000)))
		if report := f.getReport(1); !report.IsVerifyingChunks || len(report.IncompleteGroups) != 1 || len(report.GroupBytes) > 0 {
			t.Errorf("the node reports %v, expected an unverified index, an incomplete group and no sizes", report)
		}
		f.waitUntilComplete(1)
		if actual := f.getReport(1).GroupBytes[1]; actual != expectedBytes/300*303 {
			t.Errorf("the group has %d bytes, expected %d", actual, expectedBytes/300*303)
		}
	})
}

func TestUnverifiedHolderConfirmsNoChunkOfAMissingPack(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 2, 1, 2))
		chunks := f.putChunksInPacks(2)
		f.stopNode(1)
		requireNoError(t, f.getFS(1).Remove(f.listFiles(1, "chunks/packs", ".wal")[1]))
		f.startUnverified(f.getFS(1))
		holder, ids := f.holders[1], appendItemIDs(nil, convertChunkID(chunks[0].ref.ID))
		errs := map[string]error{}
		_, errs["digests"] = holder.handleGetDigests(t.Context(), &blobpb.GetDigestsRequest{GroupId: 1, GroupEpoch: 1})
		_, errs["list"] = holder.handleList(t.Context(), &blobpb.ListRequest{GroupId: 1, GroupEpoch: 1})
		_, errs["handoff"] = holder.handleHandOff(t.Context(), &blobpb.HandOffRequest{GroupId: 1, GroupEpoch: 1, OfferedIds: ids})
		_, errs["presence"] = holder.handleFindMissing(t.Context(), &blobpb.FetchRequest{GroupId: 1, Ids: ids})
		_, errs["audit"] = holder.handleSweep(t.Context(), &blobpb.SweepRequest{
			GroupId: 1, LeaseFloor: 2, Bounds: appendItemIDs(nil, itemID{}, maxItemID), LiveIds: object.EncodeChunkIDs([]object.ChunkID{chunks[0].ref.ID}),
		})
		for name, err := range errs {
			if !errcode.Has(err, errcode.Unavailable) {
				t.Errorf("the request for %s returned error %v, expected Unavailable", name, err)
			}
		}
		f.requireChunks(1, chunks)
	})
}

// Node 2 drains to node 1, whose index still names the chunks of a pack that it has lost.
func TestDrainKeepsTheOnlyCopyBesideAnUnverifiedMember(t *testing.T) {
	for name, damagePack := range map[string]func(f *fixture, path string){
		"missing":        func(f *fixture, path string) { requireNoError(f.t, f.getFS(1).Remove(path)) },
		"invalid header": func(f *fixture, path string) { f.flipBit(1, path, 1) },
		"truncated": func(f *fixture, path string) {
			content := f.readFile(1, path)
			file, err := f.getFS(1).Create(path, vfs.WriteCategoryUnspecified)
			requireNoError(f.t, err)
			_, err = file.Write(content[:getRecordOffset(0)+100])
			requireNoError(f.t, errors.Join(err, file.Close()))
		},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				f := newFixture(t, 2, newGroup(1, 2, 1, 2))
				chunks := f.putChunksInPacks(3)
				f.stopNode(1)
				damagePack(f, f.listFiles(1, "chunks/packs", ".wal")[2])
				// The scrub of a large disk takes days to reach the pack.
				f.isMaintenanceBlocked = true
				resume := f.startUnverified(f.getFS(1))
				group := f.changeGroup([]uint64{1}, nil).BlobGroups[0]
				group.WriteQuorum, group.PendingHandoffs = 1, []uint64{2}
				f.SetMap(f.clusterMap)
				time.Sleep(time.Minute)
				if f.countLocalChunks(2, chunks) != len(chunks) || len(f.getReport(2).HandedOffGroups) > 0 {
					t.Fatal("node 2 released the group to an unverified member")
				}
				resume()
				f.waitUntil("node 2 has deleted the group", func() bool { return f.countLocalChunks(2, chunks) == 0 })
				f.stopNode(2)
				f.requireChunks(1, chunks)
			})
		})
	}
}

func TestUnverifiedFormerMemberReportsNoHandoff(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 1, 1))
		chunks := f.putChunksInPacks(3)
		f.stopNode(1)
		pack := f.listFiles(1, "chunks/packs", ".wal")[2]
		requireNoError(t, f.getFS(1).Rename(pack, "/pack"))
		f.changeGroup([]uint64{2}, nil).BlobGroups[0].PendingHandoffs = []uint64{1}
		f.SetMap(f.clusterMap)
		resume := f.startUnverified(f.getFS(1))
		for range 2 {
			time.Sleep(time.Minute)
			if report := f.getReport(1); len(report.HandedOffGroups) > 0 || len(report.SurplusGroups) != 1 {
				t.Fatalf("node 1 reports %v, expected a surplus group and no handoff", report)
			}
			resume()
		}
		if count := f.getReport(1).UnreadableItemCount; count != 3 {
			t.Errorf("node 1 reports %d unreadable items, expected 3", count)
		}
		f.stopNode(1)
		requireNoError(t, f.getFS(1).Rename("/pack", pack))
		f.startNode(1, f.getFS(1))
		f.waitUntil("node 1 has handed off the group", func() bool { return len(f.getReport(1).HandedOffGroups) == 1 })
		f.stopNode(1)
		f.requireChunks(2, chunks)
	})
}

func TestMoveProceedsWithoutAnUnverifiedMember(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 4, newGroup(1, 2, 1, 2, 3))
		chunks := f.putChunksInPacks(2)
		f.stopNode(1)
		f.startUnverified(f.getFS(1))
		f.SetMap(f.changeGroup([]uint64{1, 2, 3}, []uint64{4}))
		f.waitUntil("the group is copied", func() bool { return len(f.getReport(4).CopiedGroups) == 1 })
		if count := f.countLocalChunks(4, chunks); count != len(chunks) {
			t.Errorf("node 4 has %d chunks, expected %d", count, len(chunks))
		}
	})
}

// The lost pack is above the checkpoint, so the next one gets its number, and grows past the positions of its rows.
func TestRowsOfAMissingPackAreFoundInsideItsSuccessor(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 2, newGroup(1, 2, 1, 2))
		f.putChunksInPacks(1)
		chunks := f.putChunks(1, 1, 3, 1000)
		requireNoError(t, f.holders[1].chunks.index.flush(t.Context()))
		image := f.cutPower(0, 1)[1]
		packs := f.listFiles(1, "chunks/packs", ".wal")
		requireNoError(t, image.Remove(packs[len(packs)-1]))
		resume := f.startUnverified(image)
		f.putChunks(1, 1, 10, 1000)
		resume()
		f.waitUntilComplete(1)
		f.stopNode(2)
		f.requireChunks(1, chunks)
	})
}

func TestErasureAndCompactionWaitForTheVerification(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		chunks := f.putChunksInPacks(20)
		purged, live := chunks[30], slices.Delete(slices.Clone(chunks), 30, 31)
		_, err := f.holders[1].sweepRange(t.Context(), 1, 2, itemID{}, maxItemID, func(id itemID) bool { return id != convertChunkID(purged.ref.ID) })
		requireNoError(t, err)
		synctest.Wait()
		f.stopNode(1)
		packs := f.listFiles(1, "chunks/packs", ".wal")
		resume := f.startUnverified(f.getFS(1))
		if _, err := f.holders[1].EraseGarbage(t.Context()); !errcode.Has(err, errcode.Unavailable) {
			t.Errorf("the erasure on an unverified holder returned error %v, expected Unavailable", err)
		}
		f.holders[1].compactionRequested.Send()
		time.Sleep(time.Minute)
		if actual := f.listFiles(1, "chunks/packs", ".wal"); !slices.Equal(actual[:len(actual)-1], packs) || !f.hasBytesInPacks(1, purged.data) {
			t.Errorf("the unverified holder has packs %v, expected %v with the purged chunk, and a new one", actual, packs)
		}
		resume()
		f.waitUntilComplete(1)
		_, err = f.holders[1].EraseGarbage(t.Context())
		requireNoError(t, err)
		if f.hasBytesInPacks(1, purged.data) {
			t.Error("a pack has the purged chunk after the erasure")
		}
		f.startNode(1, f.cutPower(0, 1)[1])
		f.requireChunks(1, live)
	})
}

func TestIndexDamageThatTheVerificationFindsIsRepaired(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		chunks := slices.Concat(f.putChunksInPacks(1), f.putChunks(1, 1, 5000, 10))
		f.stopNode(1)
		for _, table := range f.listFiles(1, "chunks/index", ".sst") {
			info, err := f.getFS(1).Stat(table)
			requireNoError(t, err)
			f.flipBit(1, table, info.Size()/2)
		}
		resume := f.startUnverified(f.getFS(1))
		store := f.holders[1].chunks
		resume()
		f.waitUntilComplete(1)
		if f.holders[1].chunks == store {
			t.Error("the index was not rebuilt")
		}
		f.requireChunks(1, chunks)
	})
}

func TestVerificationRetriesAnErrorThatIsNoDamage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		chunks := f.putChunksInPacks(2)
		f.stopNode(1)
		var isRecovered atomic.Bool
		f.startNode(1, errorfs.Wrap(f.getFS(1), errorfs.InjectorFunc(func(operation errorfs.Op) error {
			if operation.Kind == errorfs.OpOpen && strings.HasSuffix(operation.Path, fmt.Sprintf("packs/%012d.wal", 2)) && !isRecovered.Load() {
				return syscall.EMFILE
			}
			return nil
		})))
		time.Sleep(10 * time.Second)
		if !f.getReport(1).IsVerifyingChunks {
			t.Error("the node reports a verified index")
		}
		isRecovered.Store(true)
		f.waitUntilComplete(1)
		if count := getCount(f.holders[1].metrics.damagedItems); count > 0 {
			t.Errorf("%d chunks counted as damaged", count)
		}
		f.requireChunks(1, chunks)
	})
}

// The chunks were written with one copy, so the quorum that rises during the verification proves no other.
func TestDamageThatTheVerificationFindsHasTheQuorumOfTheStart(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 3, newGroup(1, 1, 1))
		f.putChunksInPacks(2)
		f.stopNode(1)
		f.flipBit(1, f.listFiles(1, "chunks/packs", ".wal")[1], 1)
		resume := f.startUnverified(f.getFS(1))
		f.publishGroup([]uint64{1, 2, 3})
		resume()
		time.Sleep(time.Minute)
		if quorum := f.getReport(1).UnindexedQuorum; quorum != 1 {
			t.Errorf("the unindexed quorum is %d, expected 1", quorum)
		}
	})
}

func TestSweepsScanTheIndexOnlyOnceAPackIsSparse(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		chunks := f.putChunks(1, 1, 100, 1000)
		f.stopNode(1)
		f.startNode(1, f.getFS(1))
		for _, test := range []struct {
			deadCount int
			isScanned bool
		}{{10, false}, {30, false}, {40, true}} {
			requireNoError(t, f.holders[1].Sweep(t.Context(), 1, 2, func(id object.ChunkID) bool {
				return slices.ContainsFunc(chunks[test.deadCount:], func(chunk storedChunk) bool { return chunk.ref.ID == id })
			}))
			synctest.Wait()
			if isScanned := !f.holders[1].chunks.mayHaveGarbage.Load(); isScanned != test.isScanned || f.hasBytesInPacks(1, chunks[0].data) == isScanned {
				t.Errorf("with %d dead chunks of 100, isScanned is %t; expected %t, and a compaction only after a scan", test.deadCount, isScanned, test.isScanned)
			}
		}
		f.requireChunks(1, chunks[40:])
	})
}
