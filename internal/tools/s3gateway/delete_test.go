package s3gateway

import (
	"context"
	"errors"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

func TestStalledDeleteWithAFalseConditionEndsDuringOtherCommits(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		info, r, writers := f.recreateObject("acme/key", "body"), f.newRequest(), lifetime.NewGroup()
		defer writers.Stop()
		f.cluster.Network.SetDelay(20*time.Millisecond, 0)
		for range 4 {
			time.Sleep(10 * time.Millisecond)
			writers.Start(func(ctx context.Context) {
				for ctx.Err() == nil {
					_, _ = f.client.Put(ctx, "other/key", nil)
				}
			})
		}
		time.Sleep(time.Second)
		r.bucket, r.guard = "acme", latewrite.NewGuard(nil, time.Second, r.startTime, info.Version)
		failures, err := r.deleteBatch([]deletedObject{{Key: "key", Size: "1"}})
		if duration := time.Since(r.startTime); err != nil || failures[0] == nil || duration > 2*time.Second {
			f.Errorf("the delete returned %v and %v after %v of simulated time, expected a failed condition within 2s", failures, err, duration)
		}
	})
}

func TestDeleteStopsDependingOnAWitnessThatIsRewritten(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		for _, key := range []string{"acme/first", "acme/key", "acme/witness"} {
			f.recreateObject(key, "body")
		}
		r, attemptCount := f.newRequest(), 0
		r.bucket = "acme"
		err := r.commitDeletes(func(ctx context.Context, tx *quire.Tx) (err error) {
			tx.Delete("acme/key")
			if _, err = tx.GetSnapshot(ctx); err == nil && attemptCount < 10 {
				_, err = f.client.Put(ctx, "acme/witness", nil)
			}
			attemptCount++
			return err
		})
		if err != nil || attemptCount > 3 {
			f.Errorf("the delete returned %v after %d attempts, expected nil after at most 3", err, attemptCount)
		}
	})
}

func TestDeleteKeepsItsKeyLockWhenItsWitnessIsRewritten(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		f.recreateObject("acme/key", "old")
		version := f.recreateObject("acme/witness", "body").Version
		newQueuedRequest := func() *request {
			r := f.newRequest()
			r.bucket, r.key, r.guard = "acme", "key", latewrite.NewGuard(nil, time.Minute, r.startTime, version)
			r.queueWrite()
			return r
		}
		putResult := make(chan error, 1)
		startPut := sync.OnceFunc(func() {
			go func() {
				putResult <- newQueuedRequest().runTransaction(func(_ context.Context, tx *quire.Tx) error {
					tx.Put("acme/key", []byte("new"))
					return nil
				})
			}()
			time.Sleep(10 * time.Millisecond)
			f.requireSuccess(f.client.Put(f.Context(), "acme/witness", nil))
		})
		f.requireSuccess(nil, newQueuedRequest().commitDeletes(func(ctx context.Context, tx *quire.Tx) error {
			tx.Delete("acme/key")
			_, err := tx.GetSnapshot(ctx)
			startPut()
			return err
		}))
		f.requireSuccess(nil, <-putResult)
		if _, err := f.client.Stat(f.Context(), "acme/key"); err != nil {
			f.Errorf("the put that followed the delete is lost: %v", err)
		}
	})
}

func TestVersionDeleteConflictsWithAPutOnlyIfItNamesTheLatestVersion(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendRequest := f.connectCaller()
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme?versioning", formatVersioning("Enabled"), "200")
		for _, isLatest := range []bool{false, true} {
			ids := map[bool]string{false: sendRequest("PUT /acme/key", "old", "200")}
			ids[true] = sendRequest("PUT /acme/key", "latest", "200")
			r, tx, objects := f.newRequest(), f.server.callers.root.Begin(), []*deletedObject{{Key: "key", VersionID: ids[isLatest]}}
			r.bucket = "acme"
			index, err := readDeletedObjects(f.Context(), r, tx, objects)
			f.requireSuccess(nil, err)
			deletion := &versionedDelete{request: r, index: index, refusals: &deleteRefusals{}, deletions: map[string]*keyDeletion{}}
			f.requireSuccess(nil, ignorePromotion(deletion.addDeletes(f.Context(), tx, objects)))
			sendRequest("PUT /acme/key", "concurrent", "200")
			if _, err := tx.Commit(f.Context()); errors.Is(err, quire.ErrConflict) != isLatest || err != nil && !isLatest {
				f.Errorf("with isLatest=%t, the error is %v", isLatest, err)
			}
		}
	})
}
