package durable

import (
	"bytes"
	"errors"
	"io/fs"
	"math/rand/v2"
	"os"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
)

const testPath = "/parent/child/file"

func requireNoError(t testing.TB, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func createFile(t testing.TB, payload string) *vfs.MemFS {
	memory := vfs.NewCrashableMem()
	requireNoError(t, MakeDirectory(memory, memory.PathDir(testPath)))
	requireNoError(t, WriteFile(memory, testPath, 1, []byte(payload)))
	return memory
}

func readContent(t testing.TB, content []byte) ([]byte, error) {
	memory := vfs.NewMem()
	file, err := memory.Create("file", vfs.WriteCategoryUnspecified)
	requireNoError(t, err)
	_, err = file.Write(content)
	requireNoError(t, errors.Join(err, file.Close()))
	return ReadFile(memory, "file", 1)
}

func TestCrashLeavesTheOldOrTheNewContent(t *testing.T) {
	memory, random := createFile(t, "old"), rand.New(rand.NewPCG(1, 2))
	checkImages := func(expected ...string) {
		for percent := 0; percent <= 100; percent += 5 {
			payload, err := ReadFile(memory.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: percent, RNG: random}), testPath, 1)
			if !slices.Contains(expected, string(payload)) {
				t.Fatalf("read %q with error %v, expected one of %q", payload, err, expected)
			}
		}
	}
	requireNoError(t, WriteFile(errorfs.Wrap(memory, errorfs.InjectorFunc(func(errorfs.Op) error {
		checkImages("old", "new")
		return nil
	})), testPath, 1, []byte("new")))
	checkImages("new")
}

func TestReadFileDistinguishesItsFailures(t *testing.T) {
	memory := createFile(t, "payload")
	if _, err := ReadFile(memory, "absent", 1); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("absent file gave %v", err)
	}
	if _, err := ReadFile(memory, testPath, 2); err == nil || errors.Is(err, ErrCorrupt) {
		t.Errorf("other format version gave %v", err)
	}
	content, err := memory.UnsafeGetFileDataBuffer(testPath)
	requireNoError(t, err)
	for offset := range content {
		flipped := slices.Clone(content)
		flipped[offset] ^= 1
		for _, damaged := range [][]byte{flipped, content[:offset]} {
			if _, err := readContent(t, damaged); !errors.Is(err, ErrCorrupt) {
				t.Errorf("damage at offset %d gave %v", offset, err)
			}
		}
	}
}

func TestMakeDirectoryOnTheRealFileSystem(t *testing.T) {
	t.Chdir(t.TempDir())
	requireNoError(t, MakeDirectory(vfs.Default, "parent/child/"))
	requireNoError(t, WriteFile(vfs.Default, "parent/child/file", 1, nil))
}

func FuzzReadFile(f *testing.F) {
	content, err := createFile(f, "payload").UnsafeGetFileDataBuffer(testPath)
	requireNoError(f, err)
	f.Add(content)
	f.Fuzz(func(t *testing.T, content []byte) { _, _ = readContent(t, content) })
}

func TestReplaceFileInPagesWritesEachPageSeparately(t *testing.T) {
	content, writeCount := EncodeFile(1, bytes.Repeat([]byte("abc"), os.Getpagesize())), 0
	counted := errorfs.Wrap(createFile(t, "old"), errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind == errorfs.OpFileWrite {
			writeCount++
		}
		return nil
	}))
	requireNoError(t, ReplaceFileInPages(counted, testPath, bytes.Clone(content))) // vfs.File.Write may modify its argument.
	payload, err := ReadFile(counted, testPath, 1)
	if requireNoError(t, err); !bytes.Equal(EncodeFile(1, payload), content) || writeCount != 4 {
		t.Errorf("read %d bytes after %d writes, expected 3 pages after 4 writes", len(payload), writeCount)
	}
}
