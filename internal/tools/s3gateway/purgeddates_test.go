package s3gateway

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueDateRecordKeepsAPurgedKeyWhileNoGatewayRuns(t *testing.T) {
	knownissue.ExpectFailure(t, "a date record has the purged key")
	runWithClockFixture(t, func(f *clockFixture) {
		const key = "acme/purged/name"
		f.newRequest().recordOpenDates("", f.recreateObject(key, "body"))
		f.requireSuccess(f.client.Delete(f.Context(), key))
		f.requireSuccess(f.client.Purge(f.Context(), "acme/purged/"))
		time.Sleep(2 * dateRecordRetention)
		for item, err := range f.client.Scan(f.Context(), dateRecordsPrefix, quire.Recursive()) {
			if f.requireSuccess(nil, err); parseDateRecord(&item.ObjectInfo).key == key {
				f.Fatal("a date record has the purged key")
			}
		}
	})
}

func TestRestoreOfAPrefixDelaysTheRemovalOfNoDateRecord(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		for _, key := range []string{"other/purged", "restored/unchanged", "restored/recreated"} {
			f.newRequest().recordOpenDates("", f.recreateObject(key, "first"))
		}
		f.recreateObject("restored/recreated", "second")
		f.requireSuccess(f.client.Delete(f.Context(), "other/purged"))
		f.requireSuccess(f.client.BeginRestoreFence(f.Context(), "restored/", "backup"))
		time.Sleep(dateRecordRetention + time.Minute)
		f.requireSuccess(nil, f.server.removeDateRecords(f.Context(), time.Now().Add(-dateRecordRetention)))
		listing, err := f.client.List(f.Context(), dateRecordsPrefix)
		if err != nil || len(listing.Entries) != 1 || parseDateRecord(&listing.Entries[0]).key != "restored/recreated" {
			f.Errorf("the date records are %+v with error %v, expected only that of restored/recreated", listing.Entries, err)
		}
	})
}
