package cli

import (
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
)

func writeTree(t *testing.T, directory string, bodiesByPath map[string]string) {
	t.Helper()
	for path, body := range bodiesByPath {
		path = filepath.Join(directory, path)
		requireNoError(t, os.MkdirAll(filepath.Dir(path), 0o755))
		requireNoError(t, os.WriteFile(path, []byte(body), 0o644))
	}
}

func requireTree(t *testing.T, directory string, expected map[string]string) {
	t.Helper()
	remaining := maps.Clone(expected)
	requireNoError(t, fs.WalkDir(os.DirFS(directory), ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		body, err := os.ReadFile(filepath.Join(directory, path))
		if expectedBody, isExpected := remaining[path]; !isExpected || string(body) != expectedBody {
			t.Errorf("%q is unexpected or has the wrong body", path)
		}
		delete(remaining, path)
		return err
	}))
	for path := range remaining {
		t.Errorf("%q is missing", path)
	}
}

func TestImportExportRoundTripAndResume(t *testing.T) {
	t.Parallel()
	files := map[string]string{
		"empty": "", ".hidden": "h", "日本語/with space\n.txt": "unicode", "a": "file", "a.d/b": "sibling",
		"media/boundary": generateBody(1 << 20), "media/large": generateBody(5<<20 + 3),
	}
	for index := range 300 {
		files[fmt.Sprintf("notes/%d/%d.txt", index%7, index)] = generateBody(index)
	}
	source := t.TempDir()
	writeTree(t, source, files)
	putText(t, getNamespace(t)+".manifest", "outside the directory prefix")

	first := runJSON(t, "import", source, getNamespace(t))
	requireEqual(t, "object_count", first.ObjectCount, len(files))
	requireEqual(t, "unchanged_count", first.UnchangedCount, 0)

	firstFiles := maps.Clone(files)
	changes := map[string]string{"a": "FILE", "media/large": files["media/large"][1:] + "x", "new": "new"}
	writeTree(t, source, changes)
	maps.Copy(files, changes)
	second := runJSON(t, "import", source+"/", getNamespace(t)+"/")
	requireEqual(t, "object_count", second.ObjectCount, len(files))
	requireEqual(t, "unchanged_count", second.UnchangedCount, len(files)-len(changes))
	requireEqual(t, "unchanged_count", runJSON(t, "import", source, getNamespace(t)).UnchangedCount, len(files))

	destination := filepath.Join(t.TempDir(), "new", "directory")
	requireEqual(t, "version", runJSON(t, "export", getNamespace(t)+"/", destination, "--at", fmt.Sprint(first.Version)).Version, first.Version)
	requireTree(t, destination, firstFiles)
	requireEqual(t, "object_count", runJSON(t, "export", getNamespace(t), destination).ObjectCount, len(files))
	requireTree(t, destination, files)
}

func TestImportOfAnEmptyOrMissingDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	output := runJSON(t, "import", directory, getNamespace(t))
	requireEqual(t, "object_count", output.ObjectCount, 0)
	requireEqual(t, "has version", output.Version > 0, true)
	runCommand(t, "import", filepath.Join(directory, "absent"), getNamespace(t), "--json").requireError(1, "io_error", "absent")
	runCommand(t, "import", testBinary, getNamespace(t), "--json").requireError(1, "io_error", "not a directory")
	requireContains(t, runCommand(t, "export", getNamespace(t), directory).requireExitCode(0).stderr, "no key starts with")
}

func TestImportSkipsLinksAndSpecialFiles(t *testing.T) {
	t.Parallel()
	source, rootLink := t.TempDir(), filepath.Join(t.TempDir(), "root")
	writeTree(t, source, map[string]string{"file": ""})
	requireNoError(t, os.Symlink(source, rootLink))
	requireNoError(t, os.Symlink(".", filepath.Join(source, "loop")))
	requireNoError(t, syscall.Mkfifo(filepath.Join(source, "pipe"), 0o644))

	result := runCommand(t, "import", rootLink, getNamespace(t), "--json").requireExitCode(0)
	requireEqual(t, "skipped_count", result.decodeJSON().SkippedCount, 2)
	requireContains(t, result.stderr, `loop": symbolic link`, `pipe": special file`)
	requireEqual(t, "keys", listKeys(t, getNamespace(t)+"/"), "file")
}

func TestImportReportsInvalidEntriesBeforeWriting(t *testing.T) {
	t.Parallel()
	source, prefix := t.TempDir(), getNamespace(t)+strings.Repeat("x", 900)+"/"
	longName := strings.Repeat("n", 200)
	writeTree(t, source, map[string]string{"a": "", longName: ""})
	expectedProblems := []string{longName + `": its key would have`}
	// Some file systems refuse such a name, and root can read any file.
	if os.WriteFile(filepath.Join(source, "latin1-\xe9"), nil, 0o644) == nil {
		expectedProblems = append(expectedProblems, `latin1-\xe9": the name is not valid UTF-8`)
	}
	if os.Geteuid() != 0 {
		requireNoError(t, os.WriteFile(filepath.Join(source, "private"), nil, 0))
		expectedProblems = append(expectedProblems, `private": unreadable: permission denied`)
	}

	runCommand(t, "import", source, prefix, "--json").requireError(4, "invalid_argument", expectedProblems...)
	requireEqual(t, "keys", listKeys(t, prefix), "")

	result := runCommand(t, "import", source, prefix, "--skip-invalid", "--json").requireExitCode(0)
	requireEqual(t, "skipped_count", result.decodeJSON().SkippedCount, len(expectedProblems))
	requireContains(t, result.stderr, expectedProblems...)
	requireEqual(t, "keys", listKeys(t, prefix), "a")
}

func TestExportReportsInvalidKeysBeforeWriting(t *testing.T) {
	t.Parallel()
	prefix, parent := getNamespace(t)+"/", t.TempDir()
	destination := filepath.Join(parent, "export")
	invalidNames := []string{"../outside", "/absolute", "a//b", "a/./b", "marker/", "file/child", "nul\x00", strings.Repeat("n", 256)}
	for _, name := range append(invalidNames, "file", "file.txt") {
		putText(t, prefix+name, name)
	}

	var expectedProblems []string
	for _, name := range invalidNames {
		expectedProblems = append(expectedProblems, fmt.Sprintf("key %q", prefix+name))
	}
	runCommand(t, "export", prefix, destination, "--json").requireError(4, "invalid_argument", expectedProblems...)
	requireTree(t, parent, nil)

	requireEqual(t, "skipped_count", runJSON(t, "export", prefix, destination, "--skip-invalid").SkippedCount, len(invalidNames))
	requireTree(t, parent, map[string]string{"export/file": "file", "export/file.txt": "file.txt"})
}

func TestExportDoesNotWriteThroughLinksToTheOutside(t *testing.T) {
	t.Parallel()
	prefix, destination, outside := getNamespace(t)+"/", t.TempDir(), t.TempDir()
	writeTree(t, outside, map[string]string{"target": "original"})
	requireNoError(t, os.Symlink(filepath.Join(outside, "target"), filepath.Join(destination, "file")))
	requireNoError(t, os.Symlink(outside, filepath.Join(destination, "subdirectory")))
	putText(t, prefix+"file", "exported")
	putText(t, prefix+"subdirectory/target", "exported")

	runCommand(t, "export", prefix, destination, "--json").requireError(1, "io_error", prefix+"subdirectory/target")
	requireTree(t, outside, map[string]string{"target": "original"})
	requireTree(t, destination, map[string]string{"file": "exported"})
}

func TestExportByRootKeepsTheOwnerOfAReplacedFile(t *testing.T) {
	if os.Geteuid() != 0 {
		t.Skip("only root can change the owner of a file")
	}
	t.Parallel()
	prefix, destination := getNamespace(t)+"/", t.TempDir()
	putText(t, prefix+"file", "exported")
	writeTree(t, destination, map[string]string{"file": "original"})
	requireNoError(t, os.Chown(filepath.Join(destination, "file"), 1234, 5678))
	runCommand(t, "export", prefix, destination)
	requireTree(t, destination, map[string]string{"file": "exported"})
	info, err := os.Stat(filepath.Join(destination, "file"))
	requireNoError(t, err)
	if owner := info.Sys().(*syscall.Stat_t); owner.Uid != 1234 || owner.Gid != 5678 {
		t.Errorf("the replaced file has the owner %d:%d, expected 1234:5678", owner.Uid, owner.Gid)
	}
}

func TestExportKeepsThePermissionsOfAReplacedFile(t *testing.T) {
	t.Parallel()
	prefix, destination := getNamespace(t)+"/", t.TempDir()
	putText(t, prefix+"file", "exported")
	for _, mode := range []os.FileMode{0o600, 0o750} {
		writeTree(t, destination, map[string]string{"file": "original"})
		requireNoError(t, os.Chmod(filepath.Join(destination, "file"), mode))
		runCommand(t, "export", prefix, destination)
		requireTree(t, destination, map[string]string{"file": "exported"})
		info, err := os.Stat(filepath.Join(destination, "file"))
		requireNoError(t, err)
		if info.Mode() != mode {
			t.Errorf("the replaced file has mode %v, expected %v", info.Mode(), mode)
		}
	}
}
