package storage

import (
	"bytes"
	"errors"
	"io"
	"io/fs"
	"math/rand/v2"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/tools/backup/storage/storagetest"
)

func requireError(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func generateKey(t *testing.T) *Key {
	content, err := GenerateKeyFile()
	requireError(t, err, nil)
	key, err := ParseKeyFile([]byte("\ufeff" + strings.ReplaceAll(string(content), "\n", " \r\n")))
	requireError(t, err, nil)
	return key
}

func generateContent(size int) []byte {
	content := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{}).Read(content)
	return content
}

func readFile(files Storage, name string) ([]byte, error) {
	file, err := files.Open(name)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	return io.ReadAll(file)
}

func requireContent(t *testing.T, files Storage, name string, expected []byte) {
	t.Helper()
	if content, err := readFile(files, name); err != nil || !bytes.Equal(content, expected) {
		t.Fatalf("read %d bytes of %s with error %v, expected the %d written ones", len(content), name, err, len(expected))
	}
}

func requireNames(t *testing.T, files Storage, directory string, expected ...string) {
	t.Helper()
	if names, err := files.List(directory); err != nil || !slices.Equal(names, expected) {
		t.Fatalf("directory %q has %q with error %v, expected %q", directory, names, err, expected)
	}
}

var digestName = strings.Repeat("0123456789abcdef", 4)

func checkContract(t *testing.T, files Storage) {
	name := "bodies/" + digestName
	requireNames(t, files, "bodies")
	_, err := files.Open(name)
	requireError(t, err, fs.ErrNotExist)
	for _, size := range []int{0, firstRangeBytes, partBytes, partBytes + 1, 1} {
		content := generateContent(size)
		requireError(t, files.Write(name, bytes.NewReader(bytes.Clone(content))), nil)
		requireError(t, files.Write(name, io.MultiReader(bytes.NewReader(make([]byte, size+1)), iotest.ErrReader(fs.ErrClosed))), fs.ErrClosed)
		requireContent(t, files, name, content)
	}
	requireError(t, files.Remove(name+TemporarySuffix), nil)
	requireNames(t, files, "", "bodies")
	requireNames(t, files, "bodies", digestName)
	requireError(t, files.Rename(name, "renamed"), nil)
	requireContent(t, files, "renamed", generateContent(1))
	if exists, err := files.Exists(name); exists || err != nil {
		t.Fatalf("Exists returned %t and %v after Rename", exists, err)
	}
}

func TestDirectoryFulfillsTheContract(t *testing.T) {
	checkContract(t, NewDirectory(vfs.NewMem(), "/backup"))
	checkContract(t, encryptedStorage{NewDirectory(vfs.NewMem(), "/backup"), generateKey(t)})
}

func TestDirectoryChangesNothingAfterTheRemovalOfItsLockFile(t *testing.T) {
	for _, isReplaced := range []bool{false, true} {
		root := t.TempDir()
		files, other := NewDirectory(vfs.Default, root), NewDirectory(vfs.Default, root)
		lock, err := files.Lock()
		requireError(t, err, nil)
		requireError(t, errors.Join(files.Write("file", strings.NewReader("content")), other.Remove(LockName)), nil)
		if isReplaced {
			requireError(t, other.Write(LockName, strings.NewReader("")), nil)
		}
		for _, err := range []error{files.Write("file", strings.NewReader("late")), files.Rename("file", "renamed"), files.Remove("file")} {
			requireError(t, err, ErrLockLost)
		}
		requireContent(t, other, "file", []byte("content"))
		requireError(t, lock.Close(), nil)
	}
}

func TestEncryptionHidesContentAndDigestsAndDetectsChanges(t *testing.T) {
	inner, key, content := NewDirectory(vfs.NewMem(), "/backup"), generateKey(t), durable.EncodeFile(1, []byte("secret contract"))
	files, err := ApplyKey(inner, key, "manifest")
	requireError(t, err, nil)
	for _, name := range []string{"manifest", digestName} {
		requireError(t, files.Write(name, bytes.NewReader(content)), nil)
	}
	stored, err := readFile(inner, "manifest")
	if names, _ := inner.List(""); err != nil || bytes.Contains(stored, []byte("secret")) || len(names) != 2 || slices.Contains(names, digestName) {
		t.Fatalf("stored %q as %q with error %v, expected no plaintext", stored, names, err)
	}
	for _, otherKey := range []*Key{nil, generateKey(t)} {
		_, err = ApplyKey(inner, otherKey, "absent", "manifest")
		requireError(t, err, ErrWrongKey)
	}
	for offset := range stored {
		flipped := bytes.Clone(stored)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, bytes.Clone(stored[:offset])} {
			requireError(t, inner.Write("manifest", bytes.NewReader(damaged)), nil)
			_, err := readFile(files, "manifest")
			requireError(t, err, ErrCorrupt)
		}
	}
	requireError(t, inner.Write("manifest", bytes.NewReader(content)), nil)
	_, err = ApplyKey(inner, key, "manifest")
	requireError(t, err, ErrWrongKey)
}

func TestMetadataServiceIsNotContactedByDefault(t *testing.T) {
	mock := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, request *http.Request) {
		t.Errorf("unexpected request for %s", request.URL)
	}))
	defer mock.Close()
	storagetest.IsolateEnvironment(t)
	t.Setenv("AWS_EC2_METADATA_SERVICE_ENDPOINT", mock.URL)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "")
	if _, err := OpenS3(t.Context(), "s3://bucket/path", mock.URL); err == nil || !strings.Contains(err.Error(), "no S3 credentials") {
		t.Fatalf("error is %v, expected one about missing credentials", err)
	}
}

func TestParseS3URL(t *testing.T) {
	for location, expected := range map[string]string{
		"s3://bucket": "bucket ", "s3://bucket/": "bucket ", "s3://bucket/a b/c%20/": "bucket a b/c%20/",
		"s3://": " ", "s3://host:9000/bucket": " ", "s3://user:password@bucket": " ", "s3://bucket//a": " ", "s3://bucket/a/..": " ",
	} {
		if bucket, prefix, err := ParseS3URL(location); bucket+" "+prefix != expected || (err != nil) != (bucket == "") {
			t.Errorf("%s has bucket %q and prefix %q with error %v, expected %q", location, bucket, prefix, err, expected)
		}
	}
}

func TestS3(t *testing.T) {
	serverURL, err := url.Parse(storagetest.StartServer(t))
	requireError(t, err, nil)
	openStorage := func(t *testing.T, endpoint string) *s3Storage {
		files, err := OpenS3(t.Context(), "s3://"+storagetest.Bucket+"/a b+ü/"+t.Name(), endpoint)
		requireError(t, err, nil)
		return files.(*s3Storage)
	}
	t.Run("Contract", func(t *testing.T) { checkContract(t, openStorage(t, "")) })
	t.Run("DownloadContinuesAfterBrokenConnections", func(t *testing.T) {
		proxy := httputil.NewSingleHostReverseProxy(serverURL)
		proxy.ModifyResponse = func(response *http.Response) error {
			response.Body = readCloser{io.LimitReader(response.Body, 100_000), response.Body}
			return nil
		}
		server := httptest.NewServer(proxy)
		defer server.Close()
		files, content := openStorage(t, server.URL), generateContent(1<<20)
		requireError(t, files.Write("file", bytes.NewReader(content)), nil)
		requireContent(t, files, "file", content)
	})
	t.Run("WriterThatLostItsLeaseChangesNothing", func(t *testing.T) {
		suspended, successor := openStorage(t, ""), openStorage(t, "")
		requireError(t, suspended.putLease(t.Context()), nil)
		if err := successor.putLease(t.Context()); !errcode.Has(err, errcode.AlreadyExists) {
			t.Fatalf("a second lease returned %v, expected a refusal", err)
		}
		if testing.Short() {
			return // Lock waits for leaseExpiry.
		}
		lock, err := successor.Lock()
		requireError(t, err, nil)
		requireError(t, lock.Close(), nil)
		if !errcode.Has(suspended.Write("file", strings.NewReader("late")), errcode.AlreadyExists) || suspended.Remove("file") == nil {
			t.Fatal("a change succeeded after the loss of the lease")
		}
		requireNames(t, successor, "")
	})
}
