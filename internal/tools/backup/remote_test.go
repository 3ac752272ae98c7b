package backup

import (
	"crypto/sha256"
	"io"
	"net/url"
	"slices"
	"testing"
	"testing/iotest"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
)

// remoteDirectory has the behavior of an S3 bucket that an update depends on.
type remoteDirectory struct {
	storage.Storage
	listedCount int
	// announcedNames has the arguments of BeginRemoval, whose removals stay pending.
	announcedNames []string
}

func (r *remoteDirectory) BeginRemoval(names []string) (io.Closer, error) {
	r.announcedNames = append(r.announcedNames, names...)
	return r.Storage.BeginRemoval(names)
}

func (r *remoteDirectory) HasPendingRemoval(name string) bool {
	return slices.Contains(r.announcedNames, name)
}

func (*remoteDirectory) IsRemote() bool { return true }

func (r *remoteDirectory) ListFrom(directory, startAfter string) ([]string, error) {
	names, err := r.List(directory)
	names = slices.DeleteFunc(names, func(name string) bool { return name <= startAfter })
	r.listedCount += len(names)
	return names, err
}

func TestRemoteUpdateRewritesAMissingBodyOfTheHistory(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, body := startEmptyCluster(t, 1), newTestStore(vfs.NewMem()), generateBody(1, maxPackedBodyBytes+1)
		setRetention(t, source, "a/")
		requireNoError(t, discardResult(source.Put(t.Context(), "a/video", body)))
		requireNoError(t, discardResult(source.Delete(t.Context(), "a/video")))
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(files.fs))))
		requireNoError(t, files.fs.Remove(files.getFilePath(bodiesName, sha256.Sum256(body))))

		u := &updater{store: store{Storage: &remoteDirectory{Storage: files.Storage}}, options: newUpdateOptions(files.fs), client: source, clusterID: source.GetClusterID()}
		requireNoError(t, discardResult(u.saveSnapshot(t.Context(), func(commitMark) {})))
		requireNoError(t, discardResult(Verify(t.Context(), newOptions(files.fs))))
	})
}

func TestLateDeleteRemovesNoFileThatASnapshotNeeds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, files, body := startEmptyCluster(t, 1), newTestStore(vfs.NewMem()), generateBody(1, maxPackedBodyBytes+1)
		requireNoError(t, discardResult(Create(t.Context(), source, newOptions(files.fs))))
		remote := &remoteDirectory{Storage: files.Storage}
		u := &updater{store: store{Storage: remote}, options: newUpdateOptions(files.fs), client: source, clusterID: source.GetClusterID()}
		u.options.KeepCount = 1
		saveSnapshot := func() *manifest {
			m, err := u.saveSnapshot(t.Context(), func(commitMark) {})
			requireNoError(t, err)
			return m
		}
		var m *manifest
		for _, content := range [][]byte{body, generateBody(2, len(body)), body} {
			requireNoError(t, discardResult(source.Put(t.Context(), "video", content)))
			m = saveSnapshot()
		}
		if name := formatFileName(bodiesName, sha256.Sum256(body)); !remote.HasPendingRemoval(name) {
			t.Fatalf("the prunes announced %q, expected %s among them", remote.announcedNames, name)
		}
		// A killed prune of an unfinished snapshot can leave its pack.
		remote.announcedNames = append(remote.announcedNames, formatFileName(packsName, m.packs[0]))
		saveSnapshot()
		if names, err := files.List(spareDirectoryPrefix + bodiesName); err != nil || len(names) != 1 {
			t.Fatalf("the spare bodies are %q with error %v, expected one", names, err)
		}
		for _, name := range remote.announcedNames {
			requireNoError(t, files.Remove(name))
		}
		requireNoError(t, discardResult(Verify(t.Context(), newOptions(files.fs))))

		requireNoError(t, discardResult(source.Put(t.Context(), "video", generateBody(3, len(body)))))
		saveSnapshot()
		if names, err := files.List(spareDirectoryPrefix + bodiesName); err != nil || len(names) > 0 {
			t.Fatalf("the spare bodies are %q with error %v, expected none", names, err)
		}
	})
}

func TestRemoteListingSkipsTheEarlierLog(t *testing.T) {
	const segmentCount, segmentLength = 100, 100_000
	remote := &remoteDirectory{Storage: newTestStore(vfs.NewMem()).Storage}
	files := store{Storage: remote}
	for index := range uint64(segmentCount) {
		requireNoError(t, files.writeFile(segment{after: index * segmentLength, through: (index + 1) * segmentLength}.formatName(), nil))
	}
	const version = (segmentCount-2)*segmentLength + 1
	segments, err := files.listSegmentsFrom(version)
	if chain, _ := findChain(segments, version, segmentCount*segmentLength); err != nil || len(chain) != 2 || remote.listedCount != 2 {
		t.Fatalf("listed %d names for a chain of %d segments with error %v, expected 2 and 2", remote.listedCount, len(chain), err)
	}
}

func TestBodyReaderReportsNoDamageForAClosedConnection(t *testing.T) {
	closed := &url.Error{Op: "Get", Err: io.EOF}
	_, err := io.ReadAll(newVerifyingReader(iotest.ErrReader(closed), &quire.ObjectInfo{Size: 1}))
	requireError(t, err, closed)
}
