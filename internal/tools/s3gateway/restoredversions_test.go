package s3gateway

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"

	"github.com/palisade-docs/quire"
)

// restoreIntoNewCluster returns a fixture whose cluster is restored from a snapshot of f.
func (f *clockFixture) restoreIntoNewCluster() *clockFixture {
	restored, options := startClockFixture(f.T), backup.Options{FS: vfs.NewMem(), Directory: "/backup", Progress: &progress.Counters{}}
	f.requireSuccess(backup.Create(f.Context(), f.cluster.Connect(), options))
	f.requireSuccess(backup.Restore(f.Context(), restored.cluster.Connect(), options))
	return restored
}

func formatVersioning(status string) string {
	return fmt.Sprintf("<VersioningConfiguration><Status>%s</Status></VersioningConfiguration>", status)
}

func TestDeleteOfTheNullVersionSparesNumberedOnesAfterARestore(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendRequest := f.connectCaller()
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme?versioning", formatVersioning("Enabled"), "200")
		numberedID := sendRequest("PUT /acme/numbered", "numbered", "200")
		sendRequest("PUT /acme?versioning", formatVersioning("Suspended"), "200")
		sendRequest("PUT /acme/suspended", "suspended", "200")

		sendRequest = f.restoreIntoNewCluster().connectCaller()
		sendRequest("DELETE /acme/suspended?versionId=null", "", "204")
		sendRequest("GET /acme/suspended", "", "NoSuchKey")
		sendRequest("PUT /acme/numbered", "replaced", "200")
		sendRequest("GET /acme/numbered?versionId="+numberedID, "", "200 numbered")
		sendRequest("DELETE /acme/numbered?versionId=null", "", "204")
		sendRequest("GET /acme/numbered", "", "200 numbered")
		sendRequest("DELETE /acme/numbered?versionId="+numberedID, "", "204")
		sendRequest("DELETE /acme", "", "204")
	})
}

func TestVersionIDsSurviveRepeatedRestores(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendRequest := f.connectCaller()
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme/unversioned", "unversioned", "200")
		sendRequest("PUT /acme?versioning", formatVersioning("Enabled"), "200")
		currentIDs, bodiesByTarget := map[string]string{"unversioned": nullVersionID}, map[string]string{"unversioned?versionId=null": "unversioned"}
		for generation := range 3 {
			for _, name := range []string{"replaced", "kept-", "purged-", "promoted-"} {
				key, body := strings.Replace(name, "-", fmt.Sprint(generation), 1), fmt.Sprint(name, generation)
				currentIDs[key] = sendRequest("PUT /acme/"+key, body, "200")
				bodiesByTarget[key+"?versionId="+currentIDs[key]] = body
			}
			promotedPath := fmt.Sprint("/acme/promoted", generation)
			sendRequest("DELETE "+promotedPath+"?versionId="+sendRequest("DELETE "+promotedPath, "", "204"), "", "204")
			// The purge leaves current objects without a row, as an expiry does.
			f.requireSuccess(f.client.Purge(f.Context(), "acme/purged", quire.AllowPartialName()))

			f = f.restoreIntoNewCluster()
			sendRequest = f.connectCaller()
			for key, expectedID := range currentIDs {
				if id := sendRequest("GET /acme/"+key, "", "200"); id != expectedID {
					f.Errorf("after restore %d, key %q has the id %q, expected %q", generation+1, key, id, expectedID)
				}
				sendRequest("GET /acme?versions&prefix="+key, "", "<VersionId>"+expectedID+"</VersionId><IsLatest>true")
			}
			for target, body := range bodiesByTarget {
				sendRequest("GET /acme/"+target, "", "200 "+body)
			}
		}
		moved, err := f.client.Move(f.Context(), "acme/kept0", "acme/moved")
		f.requireSuccess(nil, err)
		f.requireSuccess(f.client.Purge(f.Context(), "acme/moved", quire.AllowPartialName()))
		sendRequest("GET /acme?versions&prefix=moved", "", fmt.Sprintf("<VersionId>%d<", moved.Version))
	})
}

func TestVersionOfAPrefixRestoreKeepsItsIDAfterAPurge(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendRequest := f.connectCaller()
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme?versioning", formatVersioning("Enabled"), "200")
		expectedIDs := map[string]string{}
		for _, path := range []string{"/acme/kept", "/acme/replaced"} {
			expectedIDs[path] = sendRequest("PUT "+path, "saved", "200")
			sendRequest("DELETE "+path+"?versionId="+sendRequest("DELETE "+path, "", "204"), "", "204")
		}
		options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Progress: &progress.Counters{}}
		f.requireSuccess(backup.Create(f.Context(), f.cluster.Connect(), options))
		sendRequest("PUT /acme/replaced", "later", "200")
		options.Prefix, options.CanOverwrite = "acme/", true
		f.requireSuccess(backup.Restore(f.Context(), f.cluster.Connect(), options))
		expectedIDs["/acme/replaced"] = sendRequest("GET /acme/replaced", "", "200 saved")
		f.requireSuccess(f.client.Purge(f.Context(), "acme/"))
		for path, expectedID := range expectedIDs {
			if id := sendRequest("GET "+path, "", "200 saved"); id != expectedID {
				f.Errorf("%s has the id %q, expected %q", path, id, expectedID)
			}
		}
	})
}

func TestRestoreKeepsTheStartOfTheVersioning(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendRequest := f.connectCaller()
		f.requireSuccess(f.client.SetRetention(f.Context(), "acme/", 5*time.Minute))
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme/key", "earlier", "200")
		earlier := f.statObject("acme/key").Version
		sendRequest("PUT /acme/key", "null", "200")
		time.Sleep(time.Second)
		sendRequest("PUT /acme?versioning", formatVersioning("Enabled"), "200")
		sendRequest("PUT /acme/key", "current", "200")

		restored := f.restoreIntoNewCluster()
		readEarlier := func() error {
			_, err := restored.client.ReadAt(f.Context(), earlier, quire.Reads{Stats: []string{"acme/key"}})
			return err
		}
		f.requireSuccess(nil, readEarlier())
		if time.Sleep(10 * time.Minute); !errors.Is(readEarlier(), quire.ErrSnapshotTooOld) {
			f.Errorf("the read before the versioning has the error %v, expected snapshot_too_old", readEarlier())
		}
		restored.connectCaller()("GET /acme/key?versionId=null", "", "200 null")
	})
}
