package recipes

import (
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/selfexec"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestMain(m *testing.M) {
	selfexec.RunSubcommand()
	m.Run()
}

func runWithClient(t *testing.T, test func(t *testing.T, client *quire.Client)) {
	synctest.Test(t, func(t *testing.T) { test(t, testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()) })
}

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("the error is %v, expected %v", err, expected)
	}
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	requireError(t, err, nil)
}

func putText(t *testing.T, client *quire.Client, key, text string) {
	t.Helper()
	_, err := client.Put(t.Context(), key, []byte(text))
	requireNoError(t, err)
}

func TestTrash(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *quire.Client) {
		var trashKeys []string
		for _, text := range []string{"expired", "restored", "newest"} {
			time.Sleep(2 * time.Second)
			putText(t, client, "acme/files/inbox/a.txt", text)
			trashKey, err := MoveToTrash(t.Context(), client, "acme", "inbox/a.txt")
			requireNoError(t, err)
			trashKeys = append(trashKeys, trashKey)
		}
		requireNoError(t, DeleteExpiredTrash(t.Context(), client, "acme", 3*time.Second))
		for index, expected := range []error{quire.ErrNotFound, nil, quire.ErrAlreadyExists} {
			requireError(t, RestoreFromTrash(t.Context(), client, "acme", trashKeys[index]), expected)
		}
		restored, err := client.Get(t.Context(), "acme/files/inbox/a.txt")
		if requireNoError(t, err); string(restored.Body) != "restored" {
			t.Errorf(`the body is %q, expected "restored"`, restored.Body)
		}
	})
}

func TestShareLink(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *quire.Client) {
		putText(t, client, "tenant/50% ü?.html", "shared")
		link, err := CreateShareLink(t.Context(), client, "tenant/50% ü?.html", 2*time.Second)
		requireNoError(t, err)
		putText(t, client, "tenant/50% ü?.html", "private")
		putText(t, client, "tenant/other", "private")
		expectStatus := func(urlPath string, expected int) {
			response := httptest.NewRecorder()
			NewShareHandler(client)(response, httptest.NewRequestWithContext(t.Context(), http.MethodGet, urlPath, nil))
			if response.Code != expected || expected == http.StatusOK && response.Body.String() != "shared" {
				t.Errorf("%s returned %d %q, expected status %d", urlPath, response.Code, response.Body, expected)
			}
		}
		expectStatus(link, http.StatusOK)
		expectStatus("/tenant/other", http.StatusNotFound)
		expectStatus("/tenant/.shares/9/../../other", http.StatusNotFound)
		time.Sleep(3 * time.Second)
		expectStatus(link, http.StatusNotFound)

		putText(t, client, "tenant/other", "shared")
		link, err = CreateShareLink(t.Context(), client, "tenant/other", time.Hour)
		requireNoError(t, err)
		expectStatus(link, http.StatusOK)
		_, err = client.DeletePrefix(t.Context(), "tenant/")
		requireNoError(t, err)
		expectStatus(link, http.StatusNotFound)
	})
}

type memoryMirror struct {
	bodies        map[string]string
	version       quire.Version
	downloadCount int
}

func (m *memoryMirror) WriteObject(body *quire.BodyReader) error {
	data, err := io.ReadAll(body)
	m.bodies[body.Info.Key], m.downloadCount = string(data), m.downloadCount+1
	return err
}

func (m *memoryMirror) DeleteObject(key string) error             { delete(m.bodies, key); return nil }
func (m *memoryMirror) DeleteAllObjects() error                   { clear(m.bodies); return nil }
func (m *memoryMirror) GetVersion() quire.Version                 { return m.version }
func (m *memoryMirror) CommitVersion(version quire.Version) error { m.version = version; return nil }

func TestSyncMirror(t *testing.T) {
	runWithClient(t, func(t *testing.T, client *quire.Client) {
		mirror := &memoryMirror{bodies: map[string]string{}}
		expectSync := func(downloadCount int, expected map[string]string) {
			t.Helper()
			mirror.downloadCount = 0
			if requireNoError(t, SyncMirror(t.Context(), client, "t/", mirror)); !maps.Equal(mirror.bodies, expected) || mirror.downloadCount != downloadCount {
				t.Fatalf("the mirror is %+v, expected %v after %d downloads", mirror, expected, downloadCount)
			}
		}
		putText(t, client, "t/a", "1")
		putText(t, client, "t/b", "2")
		expectSync(2, map[string]string{"t/a": "1", "t/b": "2"})

		// The retention starts after the mirror's version, which causes a reload.
		_, err := client.Move(t.Context(), "t/b", "t/c")
		requireNoError(t, err)
		_, err = client.SetRetention(t.Context(), "t/", time.Hour)
		requireNoError(t, err)
		expectSync(2, map[string]string{"t/a": "1", "t/c": "2"})

		_, err = client.Move(t.Context(), "t/c", "t/d/e")
		requireNoError(t, err)
		expectSync(1, map[string]string{"t/a": "1", "t/d/e": "2"})
		expectSync(0, map[string]string{"t/a": "1", "t/d/e": "2"})
	})
}

func TestSyncMirrorReloadsAtAVersionOfAnotherHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1, HasInitialGap: true}).Connect()
		_, err := client.SetRetention(t.Context(), "t/", time.Hour)
		requireNoError(t, err)
		current, err := client.Put(t.Context(), "t/a", []byte("1"))
		requireNoError(t, err)
		for _, version := range []quire.Version{current.Version / 2, current.Version * 2} {
			mirror, expected := &memoryMirror{bodies: map[string]string{"t/lost": "2"}, version: version}, map[string]string{"t/a": "1"}
			if requireNoError(t, SyncMirror(t.Context(), client, "t/", mirror)); !maps.Equal(mirror.bodies, expected) || mirror.version != current.Version {
				t.Fatalf("the mirror from version %d is %+v, expected %v at version %d", version, mirror, expected, current.Version)
			}
			requireError(t, SyncMirror(t.Context(), client, "\xff", mirror), quire.ErrInvalidArgument)
			if !maps.Equal(mirror.bodies, expected) {
				t.Fatalf("the mirror is %+v after a call with an invalid prefix, expected %v", mirror, expected)
			}
		}
	})
}

func TestSyncMirrorReloadsAfterAPurgeInALaterPage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const directoryCount, objectCount = 10, 60
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 6, Init: quire.InitOptions{FaultTolerance: new(1), MaxShardBytes: 64 << 10}})
		client, mirror := cluster.Connect(), &memoryMirror{bodies: map[string]string{}}
		_, err := client.SetRetention(t.Context(), "t/", time.Hour)
		requireNoError(t, err)
		random := rand.NewChaCha8([32]byte{})
		for directory := range directoryCount {
			_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
				for index := range objectCount {
					note := make([]byte, 500)
					_, _ = random.Read(note)
					tx.Put(fmt.Sprint("t/", directory, "/", index), nil, quire.WithMetadata(map[string]string{"note": hex.EncodeToString(note)}))
				}
				return nil
			})
			requireNoError(t, err)
		}
		requireNoError(t, SyncMirror(t.Context(), client, "t/", mirror))
		// The shards split and spread over the nodes, so that the purge is not in the first page.
		time.Sleep(2 * time.Minute)
		_, deleteErr := client.DeletePrefix(t.Context(), "t/9/")
		_, purgeErr := client.Purge(t.Context(), "t/9/")
		requireNoError(t, errors.Join(deleteErr, purgeErr, SyncMirror(t.Context(), client, "t/", mirror)))
		if expectedCount := (directoryCount - 1) * objectCount; len(mirror.bodies) != expectedCount {
			t.Fatalf("the mirror has %d objects, expected %d", len(mirror.bodies), expectedCount)
		}
	})
}
