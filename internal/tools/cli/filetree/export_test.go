package filetree

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"testing/iotest"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/tools/progress"
)

// The reference compares each key with every accepted key. '-' and '.' sort before '/', so other
// keys can come between a file and the keys under the directory of the same name.
func TestPathMapperMatchesBruteForce(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		names := rapid.SliceOfDistinct(rapid.StringMatching(`[a./-]{0,5}`), rapid.ID).Draw(t, "names")
		slices.Sort(names)
		mapper := pathMapper{prefix: "prefix/"}
		var acceptedNames []string
		for _, name := range names {
			isWellFormed := filepath.IsLocal(name) && filepath.Clean(name) == name && name != "."
			isUnderFile := slices.ContainsFunc(acceptedNames, func(file string) bool { return strings.HasPrefix(name, file+"/") })
			path, err := mapper.mapKey("prefix/" + name)
			if (err == nil) != (isWellFormed && !isUnderFile) || err == nil && path != name {
				t.Fatalf("mapKey(%q) = %q, %v after accepting %q", name, path, err, acceptedNames)
			}
			if err == nil {
				acceptedNames = append(acceptedNames, name)
			}
		}
	})
}

func TestFailedWriteKeepsTheOldFileAndLeavesNoOther(t *testing.T) {
	root, err := os.OpenRoot(t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	defer root.Close()
	if err := root.WriteFile("file", []byte("old"), 0o644); err != nil {
		t.Fatal(err)
	}
	readErr := errors.New("connection lost")
	bodies := []io.Reader{io.MultiReader(strings.NewReader("partial"), iotest.ErrReader(readErr))}
	err = exporter{root: root, progress: &progress.Counters{}}.writeEntries(t.Context(), []entry{{path: "file"}}, bodies)
	body, _ := root.ReadFile("file")
	entries, _ := os.ReadDir(root.Name())
	if !errors.Is(err, readErr) || string(body) != "old" || len(entries) != 1 {
		t.Fatalf("error %v, body %q, entries %v; expected the read error and only the old file", err, body, entries)
	}
}
