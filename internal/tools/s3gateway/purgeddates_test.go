package s3gateway

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/daterecord"
)

func TestPurgeRemovesNamesAndDigestsFromDateRecordsAndKeepsTheirConditions(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		const deletedKey, overwrittenKey, keptKey, otherKey = "acme/purged/secret", "acme/purged/overwritten", "acme/purged/kept", "acme/other/key"
		time.Sleep(time.Until(time.Now().Truncate(time.Second).Add(time.Second)))
		stated := map[string]*quire.ObjectInfo{}
		for _, key := range []string{deletedKey, overwrittenKey, keptKey} {
			stated[key] = f.recreateObject(key, "first "+key)
			f.newRequest().recordOpenDates("", stated[key])
		}
		f.requireSuccess(f.client.Delete(f.Context(), deletedKey))
		f.recreateObject(overwrittenKey, "second")
		f.requireSuccess(f.client.Purge(f.Context(), "acme/purged/"))
		for item, err := range f.client.Scan(f.Context(), daterecord.Prefix, quire.Recursive()) {
			f.requireSuccess(nil, err)
			for _, secret := range []string{deletedKey, daterecord.GetRecordPrefix(deletedKey), getObjectIdentity(stated[deletedKey]), getObjectIdentity(stated[overwrittenKey])} {
				if text := fmt.Sprint(item.Key, item.Metadata); strings.Contains(text, secret) {
					f.Errorf("the date record %q has %q of a purged object", text, secret)
				}
			}
		}
		if recreated := f.recreateObject(deletedKey, "second"); !getLastModified(recreated).Equal(getLastModified(stated[deletedKey])) {
			f.Fatalf("the recreated object has the change time %v, expected the second of %v", recreated.ChangeTime, stated[deletedKey].ChangeTime)
		}
		stated[otherKey] = f.recreateObject(otherKey, "first")
		time.Sleep(dateRecordRetention + time.Minute)
		f.requireSuccess(nil, f.server.removeDateRecords(f.Context(), time.Now().Add(-dateRecordRetention)))
		for key, info := range stated {
			f.expectModified(info, key == deletedKey || key == overwrittenKey)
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
		listing, err := f.client.List(f.Context(), daterecord.Prefix)
		if err != nil || len(listing.Entries) != 1 || daterecord.ParseRecord(listing.Entries[0].Metadata).Key != "restored/recreated" {
			f.Errorf("the date records are %+v with error %v, expected only that of restored/recreated", listing.Entries, err)
		}
	})
}

func TestPurgeReplacesSeveralPagesOfDateRecords(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		const recordCount = 2500
		f.requireSuccess(f.server.callers.root.Transact(f.Context(), func(tx *quire.Tx) error {
			for version := range quire.Version(recordCount) {
				for _, key := range []string{"acme/purged/key", "acme/other/key"} {
					record := daterecord.Record{Key: key, Version: version, Second: time.Now().Unix()}
					tx.Put(record.FormatKey(), nil, quire.WithMetadata(record.FormatMetadata()))
				}
			}
			return nil
		}))
		f.requireSuccess(f.client.Purge(f.Context(), "acme/purged/"))
		countsByKey := map[string]int{}
		for item, err := range f.client.Scan(f.Context(), daterecord.Prefix, quire.Recursive()) {
			f.requireSuccess(nil, err)
			countsByKey[daterecord.ParseRecord(item.Metadata).Key]++
		}
		if len(countsByKey) != 2 || countsByKey["acme/other/key"] != recordCount || countsByKey[""] != 3 {
			f.Errorf("the record counts by key are %v, expected %d of the other key and 3 without a key", countsByKey, recordCount)
		}
	})
}
