package quire_test

import (
	"bytes"
	"reflect"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestWriteTimeIsSetByPutsAndKeptByTransfers(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx := t.Context()
		commitPut := func() quire.Result {
			tx := client.Begin(quire.WithID("put"))
			tx.Put("first", []byte("body"))
			result, err := tx.Commit(ctx)
			requireNoError(t, err)
			return result
		}
		startTime := time.Now().Truncate(time.Millisecond)
		version := commitPut().Version
		endTime := time.Now()

		time.Sleep(time.Minute)
		requireEqual(t, "version of a later resend", commitPut().Version, version)
		_, err := client.Move(ctx, "first", "moved")
		requireNoError(t, err)
		_, err = client.Copy(ctx, "moved", "copied", quire.ReplaceAttributes("", nil))
		requireNoError(t, err)
		listing, err := client.List(ctx, "")
		requireNoError(t, err)
		for _, entry := range listing.Entries {
			if entry.WriteTime.Before(startTime) || entry.WriteTime.After(endTime) {
				t.Errorf("%q has write time %v, expected %v to %v", entry.Key, entry.WriteTime, startTime, endTime)
			}
			if transferTime := startTime.Add(time.Minute); entry.ChangeTime.Before(transferTime) || entry.ChangeTime.After(time.Now()) {
				t.Errorf("%q has change time %v, expected %v to %v", entry.Key, entry.ChangeTime, transferTime, time.Now())
			}
		}
	})
}

func TestPutStatesItsWriteTime(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx, writeTime := t.Context(), time.UnixMilli(1234).UTC()
		requireWriteTime := func(reader quire.Reader) {
			object, err := reader.Get(ctx, "key")
			requireNoError(t, err)
			requireEqual(t, "write time", object.WriteTime, writeTime)
		}
		tx := client.Begin(quire.WithID("put"))
		tx.Put("key", nil, quire.WithWriteTime(writeTime.Add(time.Microsecond)))
		requireWriteTime(tx)
		_, err := tx.Commit(ctx)
		requireNoError(t, err)
		requireWriteTime(client)

		resend := client.Begin(quire.WithID("put"))
		resend.Put("key", nil, quire.WithWriteTime(writeTime.Add(time.Second)))
		_, err = resend.Commit(ctx)
		requireError(t, err, quire.ErrIDReused)
		for _, year := range []int{1969, 1970, 10000} {
			_, err = client.Put(ctx, "key", nil, quire.WithWriteTime(time.Date(year, time.January, 1, 0, 0, 0, 0, time.UTC)))
			requireError(t, err, quire.ErrInvalidArgument)
		}
	})
}

func TestTransfersReplaceAttributes(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx, oldMetadata, newMetadata := t.Context(), map[string]string{"a": "1"}, map[string]string{"b": "2"}
		for _, size := range []int{0, 10, 2 << 10, 5 << 20} {
			body := createRandomBody(size)
			putOptions := []quire.PutOption{quire.WithContentType("old/type"), quire.WithMetadata(oldMetadata)}
			_, err := client.Put(ctx, "stored", body, putOptions...)
			requireNoError(t, err)
			tx := client.Begin()
			tx.Put("own", body, putOptions...)
			tx.Copy("own", "own-copy", quire.Overwrite(), quire.ReplaceAttributes("new/type", nil))
			tx.Copy("stored", "stored-copy", quire.Overwrite(), quire.ReplaceAttributes("", newMetadata))
			tx.Copy("stored", "stored", quire.Overwrite(), quire.ReplaceAttributes("new/type", newMetadata))
			expected := map[string]quire.ObjectInfo{
				"own":         {ContentType: "old/type", Metadata: oldMetadata},
				"own-copy":    {ContentType: "new/type"},
				"stored-copy": {ContentType: "old/type", Metadata: newMetadata},
				"stored":      {ContentType: "new/type", Metadata: newMetadata},
			}
			requireExpectedObjects := func(reader quire.Reader) {
				for key, attributes := range expected {
					object, err := reader.Get(ctx, key)
					requireNoError(t, err)
					if object.ContentType != attributes.ContentType || !reflect.DeepEqual(object.Metadata, attributes.Metadata) || !bytes.Equal(object.Body, body) {
						t.Fatalf("read %+v, expected the %d source bytes with %q and %v", object.ObjectInfo, size, attributes.ContentType, attributes.Metadata)
					}
				}
			}
			requireExpectedObjects(tx)
			_, err = tx.Commit(ctx)
			requireNoError(t, err)
			requireExpectedObjects(client)
		}
		_, err := client.Copy(ctx, "stored", "stored", quire.ReplaceAttributes("", nil))
		requireError(t, err, quire.ErrAlreadyExists)
		_, err = client.CopyPrefix(ctx, "own", "other", quire.ReplaceAttributes("", nil))
		requireError(t, err, quire.ErrInvalidArgument)
	})
}
