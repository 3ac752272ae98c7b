package membershiptest

import (
	"bytes"
	"encoding/hex"
	"errors"
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestSurvivingCopyIsRepairedAfterForcedRemovals(t *testing.T) {
	t.Parallel()
	for _, isReplaced := range []bool{false, true} {
		t.Run(fmt.Sprint("replaced=", isReplaced), func(t *testing.T) {
			options := newSeparatedOptions(7)
			options.Init.RepairDelay = 3 * time.Second
			runCluster(t, options, func(t *testing.T, f *fixture) {
				f.putObjects(40)
				time.Sleep(5 * time.Second)
				f.waitUntilSettled(7)
				admin, ids := f.Connect(0, 1, 2), []uint64{f.getNodeStatus(5).ID, f.getNodeStatus(6).ID}
				if f.CutPower(5, 6); isReplaced {
					f.WipeDisk(5)
					f.WipeDisk(6)
					f.restartNodes(5, 6)
					time.Sleep(recoveryTimeout)
					f.requireProblem("`quire cluster remove --accept-data-loss ")
				}
				for _, id := range ids {
					if !isReplaced {
						f.getNodeStatus(f.AddNode())
					}
					f.retryUntilSuccess(func() error {
						return admin.RemoveNode(t.Context(), id, quire.RemoveOptions{Force: true, AcceptDataLoss: true})
					})
				}
				f.WaitUntilHealthy(recoveryTimeout)
				f.CutPower(3)
				f.requireObjects()
			})
		})
	}
}

func TestRemovalKeepsTheChangeJournal(t *testing.T) {
	t.Parallel()
	for _, isDrained := range []bool{false, true} {
		t.Run(fmt.Sprint("drained=", isDrained), func(t *testing.T) {
			options := testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ConflictWindow: 2 * time.Second, ReadWindow: 2 * time.Second}}
			runCluster(t, options, func(t *testing.T, f *fixture) {
				client, random, description := f.Connect(), rand.NewChaCha8([32]byte{}), make([]byte, 3500)
				put, err := client.Put(t.Context(), "inbox/first", nil)
				f.requireNoError(err)
				for range 30 {
					tx := client.Begin()
					for index := range 200 {
						_, _ = random.Read(description)
						tx.Put(fmt.Sprint("bulk/", index), nil, quire.WithMetadata(map[string]string{"description": hex.EncodeToString(description)}))
					}
					_, err := tx.Commit(t.Context())
					f.requireNoError(err)
				}
				time.Sleep(5 * time.Second)
				// The delay makes the copy of this small journal outlast the moves.
				f.Network.SetSendDelay(f.GetAddress(0), 100*time.Millisecond)
				f.getNodeStatus(f.AddNode())
				if client = f.Connect(1); isDrained {
					f.requireNoError(client.RemoveNode(t.Context(), f.drainNode(0), quire.RemoveOptions{}))
				} else {
					f.retryUntilSuccess(func() error { return client.RemoveNode(t.Context(), 1, quire.RemoveOptions{}) })
				}
				time.Sleep(10 * time.Second)
				for event, err := range client.Watch(t.Context(), "inbox/", quire.AfterVersion(put.Version-1)) {
					if err != nil || event.Version != put.Version {
						t.Fatalf("the watch returned version %d and error %v, expected version %d", event.Version, err, put.Version)
					}
					break
				}
			})
		})
	}
}

func TestUploadThatAForcedRemovalLostDoesNotCommit(t *testing.T) { runWithLostUploads(t, false) }

func TestUploadThatReplacedDisksLostDoesNotCommit(t *testing.T) { runWithLostUploads(t, true) }

func runWithLostUploads(t *testing.T, isReplaced bool) {
	options := newSeparatedOptions(7)
	runCluster(t, options, func(t *testing.T, f *fixture) {
		client, body := f.Connect(0), bytes.Repeat([]byte("body"), 10_000)
		commitUpload := func(upload *quire.Upload) error {
			tx := client.Begin()
			tx.PutUpload("upload", upload)
			_, err := tx.Commit(t.Context())
			if err == nil {
				if object, err := client.Get(t.Context(), "upload"); err != nil || !bytes.Equal(object.Body, body) {
					t.Fatalf("a committed upload has a wrong body, or error %v", err)
				}
			}
			return err
		}
		createUploads := func() (uploads []*quire.Upload) {
			for range 20 {
				upload, err := client.Upload(t.Context(), bytes.NewReader(body))
				f.requireNoError(err)
				t.Cleanup(upload.Release)
				uploads = append(uploads, upload)
			}
			return uploads
		}
		f.waitUntilSettled(7)
		ids := []uint64{f.getNodeStatus(5).ID, f.getNodeStatus(6).ID}
		time.Sleep(5 * time.Second)
		// Only the nodes that are removed receive these chunks.
		f.CutPower(3, 4)
		uploads := createUploads()
		f.CutPower(5, 6)
		f.restartNodes(3, 4)
		if isReplaced {
			f.WipeDisk(5)
			f.WipeDisk(6)
			f.restartNodes(5, 6)
			time.Sleep(recoveryTimeout)
			// The empty nodes are refused, since those that they replace have the only copies.
			f.requireProblem(fmt.Sprintf("node %d at ", ids[0]))
			f.requireProblem(fmt.Sprintf("node %d at ", ids[1]))
		}
		for _, id := range ids {
			if !isReplaced {
				f.getNodeStatus(f.AddNode())
			}
			f.retryUntilSuccess(func() error {
				return client.RemoveNode(t.Context(), id, quire.RemoveOptions{Force: true, AcceptDataLoss: true})
			})
		}
		f.WaitUntilHealthy(recoveryTimeout)
		for _, upload := range uploads {
			if err := commitUpload(upload); err != nil && !errors.Is(err, quire.ErrUploadExpired) {
				t.Fatalf("the commit returned %v, expected success or upload_expired", err)
			}
		}
		for _, upload := range createUploads() {
			f.requireNoError(commitUpload(upload))
		}
	})
}

func TestRefusedReplacementLogsItsReason(t *testing.T) {
	runClusterWithDiskFaults(t, 0, newSeparatedOptions(6), func(t *testing.T, f *fixture) {
		f.CutPower(3, 4, 5)
		f.WipeDisk(3)
		f.Restart(3)
		time.Sleep(20 * time.Second)
		if count := f.faults.GetLog(3).CountText("--accept-data-loss 4` if its disk is gone, with --force"); count != 1 {
			t.Errorf("the empty node has logged its refusal %d times, expected 1", count)
		}
	})
}
