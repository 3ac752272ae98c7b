package s3gateway

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestSharedDateIsDetectedAfterTheReadWindowByAnotherGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1})
		client := cluster.Connect()
		requireSuccess := func(_ any, err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		newGatewayRequest := func() *request {
			server, err := Connect(ctx, Config{Cluster: cluster.GetClientConfig()})
			requireSuccess(nil, err)
			t.Cleanup(server.Close)
			return &request{ctx: ctx, server: server, client: client, startTime: time.Now()}
		}
		statObject := func(key string) *quire.ObjectInfo {
			info, err := client.Stat(ctx, key)
			requireSuccess(nil, err)
			return &info
		}
		date, first := time.Now().Truncate(time.Second).Add(time.Second), newGatewayRequest()
		time.Sleep(time.Until(date))
		isModifiedByKey := map[string]bool{"acme/overwritten": true, "acme/recreated": true, "acme/unchanged": false}
		for key := range isModifiedByKey {
			requireSuccess(client.Put(ctx, key, []byte("first")))
			first.recordOpenDates("", statObject(key))
		}
		requireSuccess(client.Put(ctx, "acme/overwritten", []byte("second")))
		requireSuccess(client.Delete(ctx, "acme/recreated"))
		requireSuccess(client.Put(ctx, "acme/recreated", []byte("second")))

		second, tasks := newGatewayRequest(), lifetime.NewGroup()
		defer tasks.Stop()
		tasks.Start(second.server.removeDateRecordsPeriodically)
		time.Sleep(4 * time.Minute)
		for key, expected := range isModifiedByKey {
			info := statObject(key)
			if isModified, err := second.isModifiedSince(info, date); isModified != expected || err != nil || !getLastModified(info).Equal(date) {
				t.Errorf("%q with change time %v is modified since %v: %v with error %v, expected %v in the same second", key, info.ChangeTime, date, isModified, err, expected)
			}
		}
		if listing, err := client.List(ctx, dateRecordsPrefix); err != nil || len(listing.Entries) != 2 {
			t.Errorf("the records are %+v with error %v, expected those of the 2 modified objects", listing, err)
		}
	})
}
