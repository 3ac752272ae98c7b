package backup

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

const (
	testDirectory  = "/backups/first"
	noteCount      = 2500
	largeBodyBytes = 4<<20 + 1000
)

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireError(t testing.TB, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func newOptions(fs vfs.FS) Options {
	return Options{FS: fs, Directory: testDirectory, Warn: func(string) {}, Progress: &progress.Counters{}}
}

func generateBody(seed, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(seed), byte(seed >> 8)}).Read(body)
	return body
}

func getNoteKey(index int) string { return fmt.Sprintf("notes/%04d", index) }

func startEmptyCluster(t *testing.T, nodeCount int) *quire.Client {
	return testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, Seed: 1}).Connect()
}

// startLoadedCluster stores several packs of notes, keys that are not file names, and shared bodies.
func startLoadedCluster(t *testing.T) *quire.Client {
	client := startEmptyCluster(t, 1)
	_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
		for index := range noteCount {
			tx.Put(getNoteKey(index), generateBody(index, 200))
		}
		for _, key := range []string{"\x00", "../outside", "/", "a", "a/", "a//b", "A", "caf\u00e9", "cafe\u0301", strings.Repeat("k", quire.MaxKeyBytes)} {
			tx.Put(key, []byte("shared body"), quire.WithMetadata(map[string]string{"owner": key, "empty": ""}))
		}
		tx.Put("empty", nil, quire.WithContentType("application/x-directory"))
		tx.Put("media/packed", generateBody(1, maxPackedBodyBytes), quire.WithWriteTime(time.UnixMilli(1)))
		tx.Put("media/unpacked", generateBody(2, maxPackedBodyBytes+1))
		tx.Put("media/unpacked-retyped", generateBody(2, maxPackedBodyBytes+1), quire.WithContentType("video/mp4"))
		tx.Put("media/large", generateBody(3, largeBodyBytes), quire.WithMetadata(map[string]string{"title": "large"}))
		tx.Copy("media/large", "z/large-copy")
		return nil
	})
	requireNoError(t, err)
	return client
}

func readAllObjects(t *testing.T, reader quire.Reader) []*quire.Object {
	t.Helper()
	listing, err := reader.List(t.Context(), "", quire.Recursive())
	requireNoError(t, err)
	var keys []string
	for _, entry := range listing.Entries {
		keys = append(keys, entry.Key)
	}
	results, err := reader.Read(t.Context(), quire.Reads{Gets: keys})
	requireNoError(t, err)
	return results.Gets
}

func describeObject(object *quire.Object) string {
	return fmt.Sprintf("%q %q %t %q %v %v", object.Key, object.ContentType, object.IsTypeDeclared, object.Metadata, object.WriteTime, object.ChangeTime)
}

func requireSameObjects(t *testing.T, actualReader, expectedReader quire.Reader) {
	t.Helper()
	actual, expected := readAllObjects(t, actualReader), readAllObjects(t, expectedReader)
	if len(actual) != len(expected) {
		t.Fatalf("found %d objects, expected %d", len(actual), len(expected))
	}
	for index := range expected {
		if describeObject(actual[index]) != describeObject(expected[index]) || !bytes.Equal(actual[index].Body, expected[index].Body) {
			t.Fatalf("found %s, expected %s with its body", describeObject(actual[index]), describeObject(expected[index]))
		}
	}
}

// listDataFiles returns the paths of the packs and the large bodies.
func listDataFiles(t *testing.T, fs vfs.FS) (paths []string) {
	for _, subdirectory := range []string{packsName, bodiesName} {
		names, err := fs.List(fs.PathJoin(testDirectory, subdirectory))
		requireNoError(t, err)
		for _, name := range names {
			paths = append(paths, fs.PathJoin(testDirectory, subdirectory, name))
		}
	}
	return paths
}

func readFile(t testing.TB, fs vfs.FS, path string) []byte {
	file, err := fs.Open(path)
	requireNoError(t, err)
	content, err := io.ReadAll(file)
	requireNoError(t, errors.Join(err, file.Close()))
	return content
}

func writeFile(t testing.TB, fs vfs.FS, path string, content []byte) {
	file, err := fs.Create(path, vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(bytes.Clone(content))
	requireNoError(t, errors.Join(err, file.Close()))
}

// testStore is a store in testDirectory.
type testStore struct {
	store
	fs vfs.FS
}

func newTestStore(fs vfs.FS) testStore {
	return testStore{store{Storage: storage.NewDirectory(fs, testDirectory)}, fs}
}

func (s testStore) getPath(name string) string { return s.Locate(name) }

func (s testStore) getFilePath(subdirectory string, name digest) string {
	return s.Locate(formatFileName(subdirectory, name))
}

// listBodyFiles returns the files of the large bodies, also temporary ones, without the small pages in the same directory.
func (s testStore) listBodyFiles() ([]string, error) {
	names, err := s.fs.List(s.getPath(bodiesName))
	return slices.DeleteFunc(names, func(name string) bool {
		info, err := s.fs.Stat(s.fs.PathJoin(s.getPath(bodiesName), name))
		return err != nil || info.Size() <= maxPackedBodyBytes
	}), err
}
