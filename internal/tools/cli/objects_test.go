package cli

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func generateBody(size int) string {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body) // Never fails.
	return string(body)
}

func TestPutGetAndStat(t *testing.T) {
	t.Parallel()
	for _, size := range []int{0, 1, 2048, 9<<20 + 1} {
		key, body := fmt.Sprintf("%s/%d", getNamespace(t), size), generateBody(size)
		path := filepath.Join(t.TempDir(), "body")
		requireNoError(t, os.WriteFile(path, []byte(body), 0o644))
		version := runJSON(t, "put", key, path).Version

		requireEqual(t, "body", getText(t, key), body)
		info := runJSON(t, "stat", key)
		requireEqual(t, "key", info.Key, key)
		requireEqual(t, "size", info.Size, int64(size))
		requireEqual(t, "sha256", info.SHA256, fmt.Sprintf("%x", sha256.Sum256([]byte(body))))
		requireEqual(t, "version", info.Version, version)
	}
}

func TestGetRange(t *testing.T) {
	t.Parallel()
	key := getNamespace(t)
	putText(t, key, "0123456789")
	requireEqual(t, "middle", getText(t, key, "--offset", "2", "--length", "3"), "234")
	requireEqual(t, "suffix", getText(t, key, "--offset", "7"), "789")
	requireEqual(t, "clipped range", getText(t, key, "--offset", "8", "--length", "100"), "89")
	requireEqual(t, "empty range", getText(t, key, "--length", "0"), "")
}

func TestReadsAtAVersion(t *testing.T) {
	t.Parallel()
	prefix := getNamespace(t) + "/"
	version := fmt.Sprint(putText(t, prefix+"a", "first"))
	putText(t, prefix+"a", "second")
	putText(t, prefix+"b", "")

	requireEqual(t, "body", getText(t, prefix+"a", "--at", version), "first")
	requireEqual(t, "size", runJSON(t, "stat", prefix+"a", "--at", version).Size, 5)
	listing := runJSON(t, "ls", prefix, "--at", version)
	requireEqual(t, "version", fmt.Sprint(listing.Version), version)
	requireEqual(t, "entry count", len(listing.Entries), 1)
	runCommand(t, "stat", prefix+"b", "--at", version, "--json").requireError(4, "not_found")
	runCommand(t, "ls", prefix, "--at", "999999999999", "--json").requireError(4, "invalid_argument", "999999999999")
}

func TestPutOptions(t *testing.T) {
	t.Parallel()
	key, sum := getNamespace(t), fmt.Sprintf("%x", sha256.Sum256([]byte("body")))
	runCommandWithInput(t, "other", "put", key, "-", "--sha256", sum, "--json").requireError(4, "checksum_mismatch")
	runCommand(t, "get", key, "--json").requireError(4, "not_found", key)

	runCommandWithInput(t, "body", "put", key, "-", "--sha256", sum, "--content-type", "text/x-note", "--metadata", "tags=a,b=c").requireExitCode(0)
	info := runJSON(t, "stat", key)
	requireEqual(t, "content_type", info.ContentType, "text/x-note")
	requireEqual(t, "metadata", info.Metadata["tags"], "a,b=c")
}

func TestPutRejectsBadInput(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	runCommand(t, "put", getNamespace(t), filepath.Join(directory, "absent"), "--json").requireError(1, "io_error", "absent")
	requireContains(t, runCommand(t, "put", getNamespace(t), directory).requireExitCode(1).stderr, "is a directory", "quire import")
	runCommand(t, "put", "", "-", "--json").requireError(2, "usage", "KEY is empty")
	runCommand(t, "put", "a\xff", "-", "--json").requireError(4, "invalid_argument", "UTF-8")
	runCommand(t, "put", strings.Repeat("k", 1025), "-", "--json").requireError(4, "invalid_argument", "1024")
}

func TestListGroupsChildPrefixes(t *testing.T) {
	t.Parallel()
	prefix := getNamespace(t) + "/"
	for _, name := range []string{"a", "b/1", "b/2", "c", "d/e/f"} {
		putText(t, prefix+name, name)
	}
	listing := runJSON(t, "ls", prefix)
	requireEqual(t, "entry count", len(listing.Entries), 2)
	requireEqual(t, "prefixes", strings.Join(listing.Prefixes, " "), prefix+"b/ "+prefix+"d/")
	requireEqual(t, "keys", listKeys(t, prefix), "a b/1 b/2 c d/e/f")
	requireContains(t, runCommand(t, "ls", prefix+"absent/", "--json").requireExitCode(0).stdout, `"entries":[]`, `"prefixes":[]`)
}

func TestHumanOutputEscapesControlCharacters(t *testing.T) {
	t.Parallel()
	prefix := getNamespace(t) + "/"
	key := prefix + "résumé\n\x1b[2J\u202e"
	putText(t, key, "")
	for _, args := range [][]string{{"ls", prefix}, {"stat", key}} {
		requireContains(t, runCommand(t, args...).requireExitCode(0).stdout, `résumé\n\x1b[2J\u202e"`)
	}
	requireEqual(t, "JSON key", runJSON(t, "ls", prefix).Entries[0].Key, key)
	requireContains(t, runCommand(t, "put", key, filepath.Join(t.TempDir(), "\x1b[2J")).requireExitCode(1).stderr, `\x1b[2J`)
}

func TestMoveCopyAndRemove(t *testing.T) {
	t.Parallel()
	prefix := getNamespace(t) + "/"
	putText(t, prefix+"a", "first")
	putText(t, prefix+"b", "second")

	runCommand(t, "mv", prefix+"absent", prefix+"c", "--json").requireError(4, "not_found", prefix+"absent")
	requireContains(t, runCommand(t, "cp", prefix+"a", prefix+"b").requireExitCode(4).stderr, "already_exists", "--overwrite")
	runJSON(t, "cp", prefix+"a", prefix+"c")
	runJSON(t, "mv", prefix+"a", prefix+"b", "--overwrite")
	requireEqual(t, "keys", listKeys(t, prefix), "b c")
	requireEqual(t, "body", getText(t, prefix+"b"), "first")
	runJSON(t, "rm", prefix+"c")
	runJSON(t, "rm", prefix+"c")
	requireEqual(t, "keys", listKeys(t, prefix), "b")
}

func TestRecursiveOperationsStopAtTheDirectoryBoundary(t *testing.T) {
	t.Parallel()
	prefix := getNamespace(t) + "/"
	for _, name := range []string{"inbox/a", "inbox/sub/b", "inbox.manifest", "inbox2/c"} {
		putText(t, prefix+name, name)
	}
	runJSON(t, "cp", "--recursive", prefix+"inbox", prefix+"copy/")
	version := runJSON(t, "mv", "--recursive", prefix+"copy/", prefix+"moved").Version
	runJSON(t, "rm", "--recursive", prefix+"inbox")

	requireEqual(t, "keys", listKeys(t, prefix), "inbox.manifest inbox2/c moved/a moved/sub/b")
	for _, entry := range runJSON(t, "ls", "-r", prefix+"moved/").Entries {
		requireEqual(t, "version of "+entry.Key, entry.Version, version)
	}
}
