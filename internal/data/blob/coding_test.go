package blob

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/data/blob/blobpb"
	"github.com/palisade-docs/quire/internal/data/blob/erasure"
	"github.com/palisade-docs/quire/internal/storage/throttle"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// The nodes 1 to 3 are the members, the nodes from firstHolder hold the fragments, and spareNode has nothing.
const (
	firstHolder = 4
	lastHolder  = firstHolder + erasure.FragmentCount - 1
	spareNode   = lastHolder + 1
)

var codedMembers = []uint64{1, 2, 3}

// codingFixture has one group with chunks and fragment holders. Nothing is coded before startConversions.
type codingFixture struct {
	*fixture
	chunks []storedChunk
}

func runCodingTest(t *testing.T, run func(*testing.T, *codingFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &codingFixture{fixture: newFixture(t, spareNode, newGroup(1, 3, codedMembers...))}
		f.chunks = f.putChunks(1, 1, 3, erasure.MinChunkBytes+1)
		f.SetWatermarks(&topologypb.Watermarks{LogIndex: 1, LogTimeMs: 10_000})
		f.changeCoding(func(group *topologypb.BlobGroup) {
			group.Coding = &topologypb.GroupCoding{}
			for id := uint64(firstHolder); id <= lastHolder; id++ {
				group.Coding.Holders = append(group.Coding.Holders, id)
			}
		})
		f.waitForHolders()
		run(t, f)
	})
}

// buildNextMap returns the next map, in which change has been applied to the group under a new epoch.
func (f *codingFixture) buildNextMap(change func(*topologypb.BlobGroup)) *topologypb.ClusterMap {
	group := f.changeGroup(codedMembers, nil).BlobGroups[0]
	if change(group); group.Coding != nil {
		group.Coding.Epoch = group.Epoch
	}
	return f.clusterMap
}

func (f *codingFixture) changeCoding(change func(*topologypb.BlobGroup)) {
	f.SetMap(f.buildNextMap(change))
}

func (f *codingFixture) startConversions() {
	f.clusterMap = f.clusterMap.CloneVT()
	f.clusterMap.Epoch, f.clusterMap.CodingDelayMs = f.clusterMap.Epoch+1, 1000
	f.SetMap(f.clusterMap)
}

func (f *codingFixture) waitForHolders() {
	f.t.Helper()
	for _, id := range f.clusterMap.BlobGroups[0].Coding.Holders {
		f.waitUntil(fmt.Sprintf("holder %d is complete", id), func() bool { return len(f.getReport(id).Coding.GetIncompleteGroups()) == 0 })
	}
}

func (f *codingFixture) codeChunks() {
	f.t.Helper()
	f.startConversions()
	f.waitUntil("all members have stubs", func() bool { return f.countStubs(codedMembers...) == 3*len(f.chunks) })
}

func (f *codingFixture) countStubs(ids ...uint64) (count int) {
	for _, id := range ids {
		digests, _ := f.holders[id].getStubDigests(1)
		for _, digest := range digests {
			count += int(digest.ItemCount)
		}
	}
	return count
}

// countFragments counts the right fragments with index on a node.
func (f *codingFixture) countFragments(id uint64, index int) (count int) {
	_ = f.holders[id].fragments.useChunks(func(store *chunkStore) error {
		for _, chunk := range f.chunks {
			_, fragments, _ := erasure.Encode(chunk.data, chunk.ref.Checksum)
			if item, _ := store.readItem(uint64(newFragmentSet(1, 1, index)), convertChunkID(chunk.ref.ID)); slices.Equal(item.GetData(), fragments[index]) {
				count++
			}
		}
		return nil
	})
	return count
}

// storeWrongFragment gives a holder a fragment of the first chunk that is consistent with its own header.
func (f *codingFixture) storeWrongFragment(index int) {
	data := f.generateBytes(len(f.chunks[0].data))
	_, fragments, err := erasure.Encode(data, codec.ComputeChecksum(data))
	requireNoError(f.t, err)
	requireNoError(f.t, f.holders[uint64(firstHolder+index)].fragments.useChunks(func(store *chunkStore) error {
		return store.storeItems(uint64(newFragmentSet(1, 1, index)), []*blobpb.Item{newItem(convertChunkID(f.chunks[0].ref.ID), fragments[index])})
	}))
}

func TestReplicaStaysUntilAllNineHoldersConfirm(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		// The holder answers, and cannot store.
		requireNoError(t, f.holders[lastHolder].fragments.closeChunks())
		f.startConversions()
		time.Sleep(20 * time.Second)
		if stubCount, fragmentCount := f.countStubs(codedMembers...), f.countFragments(firstHolder, 0); stubCount != 0 || fragmentCount != len(f.chunks) {
			t.Fatalf("with eight holders, %d replicas were deleted, and one holder has %d fragments", stubCount, fragmentCount)
		}
		requireNoError(t, f.holders[lastHolder].fragments.openChunks(false))
		f.codeChunks()
		f.waitUntil("the replicas have left the packs", func() bool { return f.getPackBytes(1) < erasure.MinChunkBytes })
		f.requireChunks(1, f.chunks)
	})
}

func TestPowerLossAtEveryStepOfAConversion(t *testing.T) {
	stubCounts := map[int]bool{}
	for step := range 9 {
		runCodingTest(t, func(t *testing.T, f *codingFixture) {
			f.Network.SetDelay(10*time.Millisecond, 11*time.Millisecond)
			hasFragments := func(h *Holder) bool { return h.fragments.buildReport(h.env.View.GetState().Map).FragmentBytes > 0 }
			for f.startConversions(); !slices.ContainsFunc(slices.Collect(maps.Values(f.holders)), hasFragments); {
				time.Sleep(time.Millisecond)
			}
			time.Sleep(time.Duration(step*step) * time.Millisecond)
			for id, image := range f.cutPower(50*(step%2), slices.Collect(maps.Keys(f.holders))...) {
				f.startNode(id, image)
			}
			stubCount := f.countStubs(codedMembers...)
			for index := range erasure.FragmentCount {
				if count := f.countFragments(uint64(firstHolder+index), index); stubCount > 0 && count != len(f.chunks) {
					t.Fatalf("after step %d there are %d stubs, and holder %d has %d fragments", step, stubCount, index, count)
				}
			}
			stubCounts[stubCount] = true
			f.requireChunks(spareNode, f.chunks)
			f.codeChunks()
			f.cutPower(0, firstHolder, firstHolder+1, firstHolder+2)
			f.requireChunks(spareNode, f.chunks)
		})
	}
	if !stubCounts[0] || !stubCounts[9] {
		t.Errorf("the steps did not span the conversion: they ended with the stub counts %v", stubCounts)
	}
}

func TestConversionKeepsToTheBudgetOfAHolder(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.stopNode(lastHolder)
		env := f.RestartNode(lastHolder, f.getFS(lastHolder))
		env.Background.Maintenance = throttle.NewLimiter(1 << 20)
		f.openNode(env)
		f.waitForHolders()
		time.Sleep(2 * minConversionInterval)
		debt := env.Background.Maintenance.ChargeBytes(100 << 20)
		startTime := time.Now()
		if f.codeChunks(); time.Since(startTime) < debt {
			t.Errorf("the conversion took %v beside a holder whose budget was exhausted for %v", time.Since(startTime), debt)
		}
	})
}

func TestConversionReplacesTheFragmentOfAWrongEncoder(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.storeWrongFragment(7)
		if f.codeChunks(); f.countFragments(firstHolder+7, 7) != len(f.chunks) {
			t.Error("the replicas were deleted beside a wrong fragment")
		}
	})
}

func TestWrongFragmentsAreNeverServedAndAreRepaired(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.codeChunks()
		for index := range erasure.ParityCount {
			f.storeWrongFragment(2 * index)
		}
		f.requireChunks(spareNode, f.chunks)
		f.waitUntil("the wrong fragments are replaced", func() bool {
			return f.countFragments(firstHolder, 0)+f.countFragments(firstHolder+2, 2)+f.countFragments(firstHolder+4, 4) == 3*len(f.chunks)
		})
		for index := range erasure.ParityCount + 1 {
			f.storeWrongFragment(index)
		}
		_, err := f.clients[spareNode].GetChunk(t.Context(), f.chunks[0].ref)
		requireCode(t, err, errcode.Unavailable)
	})
}

func TestReadHedgesToParityAndNeedsNoMember(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.codeChunks()
		for id := uint64(firstHolder); id < firstHolder+erasure.ParityCount; id++ {
			f.setIsolated(id, true)
		}
		startTime := time.Now()
		if f.requireChunks(spareNode, f.chunks); time.Since(startTime) > 100*time.Millisecond {
			t.Errorf("reads beside three silent holders took %v", time.Since(startTime))
		}
		f.cutPower(0, codedMembers...)
		f.requireChunks(spareNode, f.chunks)
	})
}

func TestScrubRepairsADamagedFragment(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.codeChunks()
		pack := f.listFiles(lastHolder, "fragments/packs", ".wal")[0]
		f.flipBit(lastHolder, pack, 10_000)
		time.Sleep(firstScrubDelay + time.Minute)
		if repairedCount := getCount(f.holders[lastHolder].metrics.repairedFragments); repairedCount != 1 || f.countFragments(lastHolder, 8) != len(f.chunks) {
			t.Errorf("the scrub has repaired %d fragments", repairedCount)
		}
	})
}

func TestHoldersRestoreStubsThatEveryMemberHasLost(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.codeChunks()
		f.waitUntil("the replicas have left the packs", func() bool { return f.getPackBytes(1)+f.getPackBytes(2)+f.getPackBytes(3) < erasure.MinChunkBytes })
		for _, id := range codedMembers {
			packs := f.listFiles(id, "chunks/packs", ".wal")
			f.stopNode(id)
			for _, pack := range packs {
				requireNoError(t, f.getFS(id).Remove(pack))
			}
		}
		for _, id := range codedMembers {
			f.startNode(id, f.getFS(id))
		}
		if time.Sleep(2 * auditInterval); f.countStubs(codedMembers...) != 3*len(f.chunks) || len(f.getReport(1).UnverifiedGroups) > 0 {
			t.Errorf("the members have %d stubs, and one reports %v", f.countStubs(codedMembers...), f.getReport(1))
		}
	})
}

func TestSuccessorIsCopiedOnlyWithEveryFragment(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.codeChunks()
		images := f.cutPower(0, firstHolder, firstHolder+1, firstHolder+2, firstHolder+3)
		f.changeCoding(func(group *topologypb.BlobGroup) {
			group.Coding.Successors = append([]uint64{spareNode}, make([]uint64, erasure.FragmentCount-1)...)
		})
		isCopied := func() bool { return len(f.getReport(spareNode).Coding.GetCopiedGroups()) > 0 }
		if time.Sleep(20 * time.Second); isCopied() {
			t.Fatal("the successor is reported as copied, with five sources")
		}
		// Members that may run on old images cannot say which chunks exist.
		maps.Copy(images, f.cutPower(0, codedMembers...))
		for _, id := range []uint64{1, 2, firstHolder + 3} {
			f.startNode(id, images[id])
		}
		if time.Sleep(20 * time.Second); isCopied() || f.countFragments(spareNode, 0) != len(f.chunks) {
			t.Fatalf("with unverified members, the successor is reported as copied: %t, and has %d fragments", isCopied(), f.countFragments(spareNode, 0))
		}
		f.startNode(3, images[3])
		f.waitUntil("the successor is copied", isCopied)
	})
}

func TestFormerHolderKeepsItsFragmentsUntilTheHandoff(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.codeChunks()
		coding := f.clusterMap.BlobGroups[0].Coding
		requireFragments := func(condition string) {
			if time.Sleep(20 * time.Second); f.countFragments(firstHolder, 0) != len(f.chunks) {
				t.Fatalf("the former holder has deleted its fragments %s", condition)
			}
		}
		f.changeCoding(func(group *topologypb.BlobGroup) { group.Coding = nil })
		requireFragments("without the end of their coding")
		// The new holder cannot reconstruct them.
		images := f.cutPower(0, spareNode, lastHolder, lastHolder-1, lastHolder-2)
		f.changeCoding(func(group *topologypb.BlobGroup) {
			group.Coding = coding.CloneVT()
			group.Coding.Holders[0] = spareNode
		})
		requireFragments("while the holder is down")
		f.startNode(spareNode, images[spareNode])
		f.waitUntil("the fragments are handed off", func() bool { return len(f.getReport(firstHolder).Coding.GetSurplusSets()) == 0 })
		f.requireChunks(1, f.chunks)
	})
}

func TestNoStubIsStoredAfterTheEpochHasChanged(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.holders[1].stubLock <- struct{}{}
		f.startConversions()
		f.waitUntil("the other members have stubs", func() bool { return f.countStubs(2, 3) == 2*len(f.chunks) })
		f.changeCoding(func(group *topologypb.BlobGroup) {
			group.Coding.Successors = append([]uint64{spareNode}, make([]uint64, erasure.FragmentCount-1)...)
		})
		<-f.holders[1].stubLock
		if time.Sleep(20 * time.Second); f.countStubs(1) > 0 {
			t.Error("a replica was deleted during a move")
		}
	})
}

func TestSweptChunkDoesNotReturnAsAFragment(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		h, group := f.holders[1], f.clusterMap.BlobGroups[0]
		entries, err := h.chunks.selectEntries(1, itemID{}, chunkEntry.isCodable)
		requireNoError(t, err)
		coded, _, err := h.encodeChunks(entries[:1])
		requireNoError(t, err)
		sender, id := fragmentSender{h, group, 0, firstHolder}, entries[0].id
		_, offer, err := sender.offerFragments(t.Context(), []itemID{id}, nil)
		requireNoError(t, err)
		requireNoError(t, f.clients[1].Sweep(t.Context(), 1, 2, nil))
		// The first offer precedes the sweep, and the second follows it.
		earlyErr, lateErr := sender.sendFragments(t.Context(), offer.SweepToken, []*blobpb.Item{newItem(id, coded[0].fragments[0])}), h.placeFragments(t.Context(), sender, coded)
		if f.countFragments(firstHolder, 0) > 0 {
			t.Errorf("a swept chunk has returned as a fragment, with the errors %v and %v", earlyErr, lateErr)
		}
	})
}

func TestCodedGroupIsEmptyOnlyAfterItsSweep(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.codeChunks()
		f.changeCoding(func(group *topologypb.BlobGroup) { group.IsSealed = true })
		requireNoError(t, f.clients[1].Sweep(t.Context(), 1, 2, listSortedIDs(f.chunks[:1])))
		if time.Sleep(3 * comparisonInterval); len(f.getReport(1).EmptyGroups) > 0 || f.countFragments(lastHolder, 8) != 1 {
			t.Fatalf("a group with one coded chunk has the report %v, and %d fragments on a holder", f.getReport(1), f.countFragments(lastHolder, 8))
		}
		f.requireChunks(spareNode, f.chunks[:1])
		requireNoError(t, f.clients[1].Sweep(t.Context(), 1, 2, nil))
		if time.Sleep(2 * auditInterval); len(f.getReport(1).EmptyGroups) == 0 || len(f.getReport(lastHolder).Coding.GetReleasedGroups()) == 0 {
			t.Errorf("an empty group has the reports %v and %v", f.getReport(1), f.getReport(lastHolder))
		}
	})
}

func (f *codingFixture) isDecoded(id uint64) bool {
	return len(f.getReport(id).Coding.GetDecodedGroups()) > 0
}

func TestStubOfAnEndedCodingIsNoCopy(t *testing.T) {
	runCodingTest(t, func(t *testing.T, f *codingFixture) {
		f.codeChunks()
		images := f.cutPower(0, 3, lastHolder, lastHolder-1, lastHolder-2, lastHolder-3)
		f.changeCoding(func(group *topologypb.BlobGroup) { group.Coding.IsDecoding = true })
		if time.Sleep(20 * time.Second); f.isDecoded(1) {
			t.Fatal("a member with stubs is reported as decoded")
		}
		f.startNode(lastHolder, images[lastHolder])
		f.waitUntil("the members have decoded", func() bool { return f.isDecoded(1) && f.isDecoded(2) })
		f.changeCoding(func(group *topologypb.BlobGroup) { group.Coding, group.DecodedCount = nil, 1 })
		f.waitUntil("the fragments are deleted", func() bool { return f.countFragments(firstHolder, 0) == 0 })
		f.startNode(3, images[3])
		f.waitUntilComplete(3)
		f.cutPower(0, 1, 2)
		f.requireChunks(3, f.chunks)
	})
}

func TestReplayPrefersAReplicaToALaterCopyOfItsStub(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := newFixture(t, 1, newGroup(1, 1, 1))
		chunks := f.putChunks(1, 1, 1, erasure.MinChunkBytes)
		header, _, err := erasure.Encode(chunks[0].data, chunks[0].ref.Checksum)
		requireNoError(t, err)
		// A compaction appends its copy, and then finds that the row has changed.
		stub := newStub(convertChunkID(chunks[0].ref.ID), 1, header)
		requireNoError(t, f.holders[1].chunks.writeChunks(func(int) uint64 { return 1 }, []*blobpb.Item{stub}, func([]chunkEntry) error { return nil }))
		f.startNode(1, f.cutPower(0, 1)[1])
		f.requireChunks(1, chunks)
	})
}

func TestStoredFormatsOfCoding(t *testing.T) {
	header, _, err := erasure.Encode([]byte("abcdef"), codec.ComputeChecksum([]byte("abcdef")))
	requireNoError(t, err)
	stub := newStub(itemID{2, 3}, 4, header)
	row := newChunkEntry(1, stub, wal.Position{Segment: 5, Offset: 6, Length: 7}).appendValue(nil)
	const expected = "record 02010000000000000000000000000000020000000000000003, data 040000000106000000, row 050607000406, set 1000048"
	record := appendRecordHeader(nil, 1, stub)
	if stored := fmt.Sprintf("record %x, data %x, row %x, set %x", record[:len(record)-4], stub.Data[:9], row, newFragmentSet(1, 4, 8)); stored != expected {
		t.Errorf("the formats are %s, expected %s", stored, expected)
	}
}
