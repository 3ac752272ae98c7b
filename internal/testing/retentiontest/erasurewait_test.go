package retentiontest

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

const purgedName = "name-of-a-purged-file"

// putAndDeleteSecrets returns texts that only the history of "t/purged/" has.
func (f *fixture) putAndDeleteSecrets() []string {
	secrets := []string{purgedName, f.generateBody(60), f.generateBody(3000), "xylophonist"}
	f.setRetention("t/", 100*24*time.Hour)
	for index := range 20 {
		f.putText(fmt.Sprintf("t/purged/%s-%d", purgedName, index), secrets[1+index%3])
		f.putText(fmt.Sprint("t/kept/", index), f.generateBody(3000))
	}
	time.Sleep(2 * time.Minute)
	requireValue(f.client.DeletePrefix(f.Context(), "t/purged/"))
	return secrets
}

func (f *fixture) waitForErasure(timeout time.Duration) (lastReason string, err error) {
	ctx, cancel := context.WithTimeout(f.Context(), timeout)
	defer cancel()
	err = f.client.WaitForErasure(ctx, func(waitingFor string) { lastReason = waitingFor })
	return lastReason, err
}

// requireErasure searches all files at the moment when WaitForErasure returns.
func (f *fixture) requireErasure(secrets []string) {
	f.Helper()
	if reason, err := f.waitForErasure(30 * time.Minute); err != nil {
		f.Fatalf("the erasure still waits for %s: %v", reason, err)
	}
	for _, secret := range secrets {
		if paths := f.findFiles(secret); len(paths) > 0 {
			f.Errorf("WaitForErasure has returned, and %.20q is still in %q", secret, paths)
		}
	}
	if f.hasPendingPurge() {
		f.Error("the status lists a pending purge after WaitForErasure")
	}
}

func (f *fixture) requirePendingErasure(reasonPart string) {
	f.Helper()
	if reason, err := f.waitForErasure(12 * time.Minute); !errors.Is(err, context.DeadlineExceeded) || !strings.Contains(reason, reasonPart) || !f.hasPendingPurge() {
		f.Fatalf("WaitForErasure has waited for %q and returned %v, expected a timeout with %q, and a notice in the status", reason, err, reasonPart)
	}
}

func (f *fixture) hasPendingPurge() bool {
	status := f.cluster.WaitForStatus(time.Minute, func(*quire.ClusterStatus) bool { return true })
	return slices.ContainsFunc(status.Notices, func(notice string) bool { return strings.Contains(notice, "are pending") })
}

func TestWaitForErasureOutlastsASnapshotAndARestart(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		requireValue(f.waitForErasure(time.Second))
		secrets := f.putAndDeleteSecrets()
		snapshot := requireValue(f.client.Snapshot(f.Context()))
		requireValue(snapshot.Get(f.Context(), "t/kept/0"))
		requireValue(f.client.Purge(f.Context(), "t/purged/"))
		f.requirePendingErasure("earlier snapshots")
		snapshot.Close()
		f.requireErasure(secrets)

		time.Sleep(time.Minute)
		f.cluster.CutPower(0)
		f.cluster.Restart(0)
		if reason, err := f.waitForErasure(90 * time.Second); err != nil {
			f.Errorf("after a restart the erased purge waits for %s: %v", reason, err)
		}
	})
}

// The node returns ten days of commit time after the purge.
func TestNodeErasesAPurgeAfterALongAbsence(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		secrets := f.putAndDeleteSecrets()
		victim := (f.cluster.FindLeader() + 1) % 3
		f.cluster.Kill(victim)
		requireValue(f.client.Purge(f.Context(), "t/purged/"))
		f.requirePendingErasure("which is down")
		f.clockOffset.Store(int64(10 * 24 * time.Hour))
		f.putText("later", "")
		time.Sleep(time.Minute)
		f.cluster.Restart(victim)
		f.requireErasure(secrets)

		f.cluster.AddNode()
		for range 4 {
			if time.Sleep(30 * time.Second); f.hasPendingPurge() {
				f.Fatal("a new node makes the erased purge pending again")
			}
		}
	})
}

// A pending erasure has the name of its key. Its removal takes one more sweep, also after the last retention has ended.
func TestWaitForErasureCoversTheNamesOfErasedVersions(t *testing.T) {
	for _, isVersioningRemoved := range []bool{false, true} {
		t.Run(fmt.Sprint("isVersioningRemoved=", isVersioningRemoved), func(t *testing.T) {
			runFixture(t, 1, func(f *fixture) {
				const key = "b/purged/" + purgedName
				f.enableVersioning("b/", time.Hour)
				version := f.putText(key, "erased")
				// The purge then falls within the first sweep of the retention.
				time.Sleep(20 * time.Second)
				requireValue(f.client.Transact(f.Context(), func(tx *quire.Tx) error {
					tx.Delete(key)
					tx.EraseVersion(key, version)
					return nil
				}))
				if isVersioningRemoved {
					f.enableVersioning("b/", 0)
				}
				requireValue(f.client.Purge(f.Context(), "b/purged/"))
				f.requireErasure([]string{purgedName})
			})
		})
	}
}

func TestPurgeIsPendingUntilAHoldEnds(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		const key = "t/purged/held"
		secret := f.generateBody(3000)
		f.setRetention("t/", 100*24*time.Hour)
		f.putText(key, secret)
		snapshot := requireValue(f.client.Snapshot(f.Context()))
		hold := requireValue(snapshot.HoldBodies(f.Context()))
		references := requireValue(hold.GetReferences(f.Context(), []string{key}))
		snapshot.Close()
		requireValue(f.client.Delete(f.Context(), key))
		requireValue(f.client.Purge(f.Context(), "t/purged/"))
		f.requirePendingErasure("the end of a backup")
		if bodies := requireValue(hold.ReadBodies(f.Context(), references)); string(bodies[0]) != secret {
			f.Error("the held body differs after the purge")
		}
		hold.Close()
		f.requireErasure([]string{secret})
	})
}
