package s3gateway

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestWriteInProgressNoticesOnlyTheDeletionOfItsBucket(t *testing.T) {
	checkBucketDeletionDuringWrite(t, 0)
	checkBucketDeletionDuringWrite(t, time.Minute)
}

// checkBucketDeletionDuringWrite commits commitDelay after each change of the bucket.
func checkBucketDeletionDuringWrite(t *testing.T, commitDelay time.Duration) {
	for _, tokenPrefix := range []string{"", "acme/team/"} {
		for _, hasRecord := range []bool{false, true} {
			runWithClockFixture(t, func(f *clockFixture) {
				r := f.newRequest()
				if r.bucket, r.tokenPrefix = "acme", tokenPrefix; hasRecord {
					f.recreateObject(r.getBucketRecordKey(), "")
				}
				f.recreateObject("acme/first", "body")
				witness, err := r.findBucketWitness()
				f.requireSuccess(nil, err)
				target := writeTarget{request: r, key: "acme/team/key", witness: witness}
				for _, isDeleted := range []bool{false, true} {
					if isDeleted {
						f.commitBucketDeletion(r)
					}
					f.recreateObject("acme/first", "body")
					time.Sleep(commitDelay)
					if _, _, err := target.readState(f.Context(), f.client.Begin()); isNoSuchBucket(err) != isDeleted || err != nil && !isDeleted {
						f.Errorf("token prefix %q, hasRecord %v, isDeleted %v: the error is %v", tokenPrefix, hasRecord, isDeleted, err)
					}
				}
			})
		}
	}
}

func TestWriteInProgressOutlivesDeletesOfObjects(t *testing.T) {
	for tokenPrefix, addWrites := range map[string]func(*quire.Tx){
		"acme/team/": func(tx *quire.Tx) { tx.Delete("acme/team/first") },
		"": func(tx *quire.Tx) {
			tx.DeletePrefix("acme/")
			tx.Put("acme/second", nil)
		},
	} {
		runWithClockFixture(t, func(f *clockFixture) {
			f.recreateObject("acme/team/first", "body")
			r := f.newRequest()
			r.bucket, r.tokenPrefix = "acme", tokenPrefix
			witness, err := r.findBucketWitness()
			f.requireSuccess(nil, err)
			tx := f.client.Begin()
			addWrites(tx)
			f.requireSuccess(tx.Commit(f.Context()))
			target := writeTarget{request: r, key: "acme/team/key", witness: witness}
			if _, _, err := target.readState(f.Context(), f.client.Begin()); err != nil {
				f.Errorf("token prefix %q: the error is %v, expected none", tokenPrefix, err)
			}
		})
	}
}

func TestWriteInProgressIsRefusedIfTheJournalCannotShowItsBucket(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		f.requireSuccess(f.client.ConfigureCluster(f.Context(), quire.ConfigureOptions{InitOptions: quire.InitOptions{JournalRetention: 3 * time.Minute}}))
		f.recreateObject("acme/first", "body")
		r := f.newRequest()
		r.bucket = "acme"
		witness, err := r.findBucketWitness()
		f.requireSuccess(nil, err)
		f.commitBucketDeletion(r)
		for range 10 {
			f.recreateObject("acme/first", "body")
			time.Sleep(time.Minute)
		}
		target := writeTarget{request: r, key: "acme/key", witness: witness}
		if _, _, err := target.readState(f.Context(), f.client.Begin()); err == nil || r.convertError(err).BaseError().Code != "ServiceUnavailable" {
			f.Errorf("the error is %v, expected ServiceUnavailable", err)
		}
	})
}

// commitBucketDeletion commits the writes of DeleteBucket, also if the bucket of r has objects.
func (f *clockFixture) commitBucketDeletion(r *request) {
	f.requireSuccess(f.client.Transact(f.Context(), func(tx *quire.Tx) error {
		tx.DeletePrefix(r.getBucketPrefix())
		tx.DeletePrefix(r.getBucketRecordKey())
		r.recordBucketDeletion(tx)
		return nil
	}))
}

func TestBucketsOfEarlierReleasesGetRecordsOnce(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		s3Metadata := quire.WithMetadata(map[string]string{digestsName: "digests"})
		f.recreateObject("native/a", "body")
		f.recreateObject("written/a", "body")
		f.requireSuccess(f.client.Put(f.Context(), "written/b", nil, s3Metadata))
		f.requireSuccess(f.client.Put(f.Context(), "empty/", nil, quire.WithContentType(markerContentType)))
		f.server.migrateBucketsUntilDone(f.Context())
		f.requireSuccess(f.client.Put(f.Context(), "copied/a", nil, s3Metadata))
		f.server.migrateBucketsUntilDone(f.Context())
		for name, expected := range map[string]bool{"native": false, "written": true, "empty": true, "copied": false} {
			r := f.newRequest()
			r.bucket = name
			f.requireSuccess(f.client.DeletePrefix(f.Context(), r.getBucketPrefix()))
			if err := r.requireBucket(); (err == nil) != expected {
				f.Errorf("the lookup of bucket %q returned %v, expected it to exist: %v", name, err, expected)
			}
		}
	})
}
