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
