package cli

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestListedVersionBeforeTheHistoryIsReadable(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx := t.Context()
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ConflictWindow: 4 * time.Second, ReadWindow: 8 * time.Second}}).Connect()
		putObject := func(key, body string) pointFlag {
			result, err := client.Put(ctx, key, []byte(body))
			requireNoError(t, err)
			return pointFlag{text: "version", version: versionFlag(result.Version)}
		}
		expired := putObject("a/replaced", "expired")
		points := map[string]pointFlag{}
		for _, key := range []string{"a/replaced", "a/current", "unretained/current"} {
			points[key] = putObject(key, key)
		}
		putObject("other", "")
		_, err := client.SetRetention(ctx, "a/", time.Hour)
		requireNoError(t, err)
		for range 3 {
			putObject("a/replaced", "newer")
			time.Sleep(10 * time.Second)
		}
		readBody := func(at pointFlag, key string) (string, error) {
			snapshot, err := openSnapshotForKey(ctx, client, at, key)
			if err != nil {
				return "", err
			}
			defer snapshot.Close()
			object, err := snapshot.Get(ctx, key)
			if err != nil {
				return "", err
			}
			return string(object.Body), nil
		}
		for key, at := range points {
			if body, err := readBody(at, key); body != key {
				t.Errorf("key %q at version %d has body %q with error %v, expected %[1]q", key, at.version, body, err)
			}
		}
		if body, err := readBody(expired, "a/replaced"); !errors.Is(err, quire.ErrSnapshotTooOld) {
			t.Errorf("an expired version has body %q with error %v, expected ErrSnapshotTooOld", body, err)
		}
	})
}

func TestZeroTimeDoesNotSelectTheLatestState(t *testing.T) {
	for text, isValid := range map[string]bool{"0001-01-01T00:00:00Z": false, "0001-01-01T01:00:00+01:00": false, "1970-01-01T00:00:00Z": true, "1": true} {
		if err := new(pointFlag).Set(text); isValid != (err == nil) {
			t.Errorf("Set(%q) returned %v, expected success: %t", text, err, isValid)
		}
	}
}
