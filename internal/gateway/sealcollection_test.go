package gateway_test

import (
	"bytes"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// waitForSweep returns once the storage nodes have removed expectedCount chunk copies since their start.
func (f *separatedFixture) waitForSweep(expectedCount int) {
	f.Helper()
	for deadline := time.Now().Add(2 * time.Minute); ; time.Sleep(time.Second) {
		sweptCount := 0
		for _, index := range []int{9, 10, 11, 12} {
			sweptCount += f.readMetric(index, "quire_blob_swept_chunks_total")
		}
		if sweptCount >= expectedCount {
			return
		}
		if time.Now().After(deadline) {
			f.Fatalf("%d chunk copies were swept, expected %d", sweptCount, expectedCount)
		}
	}
}

// prepareSealedMove lists "a/" and returns a function that sends a move of source with its sealed descriptor.
// The request declares no reads, so only the dependency that the gateway adds protects it.
func (f *separatedFixture) prepareSealedMove(source, destination string) (sendMove func() *quirev1.Outcome) {
	const gatewayIndex = 3
	pool := transport.NewPool(transport.PoolConfig{Dial: f.cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.ClientPath})
	f.Cleanup(pool.Close)
	peer := pool.GetPeer(transport.Target{Address: f.cluster.GetAddress(gatewayIndex)})
	info, err := f.client.Stat(f.Context(), source)
	if err != nil {
		f.Fatal(err)
	}
	listing, err := api.Read.Call(f.Context(), peer, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: "a/", Packed: true}}, TurnHoldMs: 1, MinSnapshot: info.Version})
	if err != nil {
		f.Fatal(err)
	}
	transfer := &quirev1.Transfer{From: source, To: destination, Overwrite: true}
	err = object.VisitDescriptors(listing.Lists[0].PackedEntries, listing.Lists[0].SealedTails, func(key, header, tail []byte, hasTail bool) {
		if string(key) == source && hasTail {
			transfer.SealedSource = slices.Concat(header, tail, listing.Lists[0].SealSuffix)
		}
	})
	if err != nil || transfer.SealedSource == nil {
		f.Fatalf("the listing has no sealed descriptor of %q (error %v)", source, err)
	}
	return func() *quirev1.Outcome {
		response, err := api.Commit.Call(f.Context(), peer, &quirev1.CommitRequest{Snapshot: listing.Snapshot, Writes: []*quirev1.Write{newMove(transfer)}})
		if err != nil {
			f.Fatal(err)
		}
		return response.Outcome
	}
}

func TestSealedMoveNeverCommitsCollectedChunks(t *testing.T) {
	const copyCount = 2
	options := quire.InitOptions{ConflictWindow: 4 * time.Second, ReadWindow: 8 * time.Second, UploadLease: 6 * time.Second}
	oldBody, newBody, keptBody := strings.Repeat("o", 2048), strings.Repeat("n", 2048), strings.Repeat("k", 2048)
	for _, isOverwritten := range []bool{false, true} {
		t.Run(fmt.Sprintf("isOverwritten=%v", isOverwritten), func(t *testing.T) {
			runWithSeparateRolesAndOptions(t, options, func(f *separatedFixture) {
				f.putObjects(map[string]string{"a/source": oldBody})
				f.putObjects(map[string]string{"a/kept": keptBody})
				time.Sleep(time.Second)
				sendMove := f.prepareSealedMove("a/source", "z/direct")
				if outcome := f.prepareSealedMove("a/kept", "z/kept")(); !outcome.Committed {
					f.Fatalf("the move of an unchanged source has outcome %v, expected a commit", outcome)
				}
				requireAbort := func(expectedReason string) {
					if outcome := sendMove(); outcome.Committed || outcome.Reason != expectedReason {
						f.Fatalf("the move of a replaced source has outcome %v, expected an abort with reason %s", outcome, expectedReason)
					}
				}
				attemptCount := 0
				_, err := f.transactInFolder("a/", 0, func(tx *quire.Tx) {
					tx.Move("a/source", "z/moved")
					if attemptCount++; attemptCount > 1 {
						return
					}
					if isOverwritten {
						f.putObjects(map[string]string{"a/source": newBody})
					} else {
						f.requireOneAttempt(f.client.Delete(f.Context(), "a/source"))
					}
					requireAbort(quire.ReasonConflict)
					f.waitForSweep(copyCount)
					requireAbort(quire.ReasonSnapshotTooOld)
				})
				expectedBodies := map[string]string{"z/kept": keptBody}
				expectedErr := quire.ErrNotFound
				if isOverwritten {
					expectedBodies["z/moved"], expectedErr = newBody, nil
				}
				if !errors.Is(err, expectedErr) {
					f.Errorf("Transact returned %v after %d attempts, expected %v", err, attemptCount, expectedErr)
				}
				if listing, err := f.client.List(f.Context(), "z/"); err != nil || len(listing.Entries) != len(expectedBodies) {
					f.Errorf("the destinations are %v (error %v), expected %d keys", listing, err, len(expectedBodies))
				}
				for key, expected := range expectedBodies {
					if stored, err := f.client.Get(f.Context(), key); err != nil || !bytes.Equal(stored.Body, []byte(expected)) {
						f.Errorf("the body of %q differs after the collection (error %v)", key, err)
					}
				}
			})
		})
	}
}
