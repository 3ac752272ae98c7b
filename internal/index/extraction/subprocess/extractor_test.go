package subprocess

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/index/extraction"
)

const childArgument = "serve-extraction"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == childArgument {
		Serve(os.Stdin, os.Stdout)
		return
	}
	m.Run()
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestChildExtractsAndIsReplacedAfterACrash(t *testing.T) {
	extractor := NewExtractor([]string{os.Args[0], childArgument})
	defer extractor.Close()
	variant := extraction.Variant{IsHTML: true, Charset: "windows-1252"}
	for range 2 {
		var text strings.Builder
		if err := extractor.WriteText(t.Context(), &text, []byte("K\xfcn<b>digung</b>"), variant); err != nil || text.String() != "Kündigung" {
			t.Fatalf("text %q and error %v, expected Kündigung", &text, err)
		}
		if err := extractor.WriteText(t.Context(), io.Discard, []byte("PK\x03\x04"), variant); !errors.Is(err, extraction.Damaged) {
			t.Fatalf("error %v, expected Damaged", err)
		}
		killChild := writerFunc(func(data []byte) (int, error) {
			_ = extractor.child.Process.Kill()
			return len(data), nil
		})
		// The text exceeds the flow control window, so the child cannot have finished.
		err := extractor.WriteText(t.Context(), killChild, []byte(strings.Repeat("word ", 1<<20)), extraction.PlainVariant)
		if err == nil || errors.As(err, new(extraction.SkipReason)) {
			t.Fatalf("error %v after a crash, expected a transient one", err)
		}
	}
}

func TestChildStartsAfterItsPathIsRemoved(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has " + runningExecutablePath)
	}
	executable, err := os.Executable()
	link := filepath.Join(t.TempDir(), "link")
	if err = errors.Join(err, os.Symlink(executable, link)); err != nil {
		t.Fatal(err)
	}
	extractor := NewExtractor([]string{link, childArgument})
	defer extractor.Close()
	if err := errors.Join(os.Remove(link), extractor.WriteText(t.Context(), io.Discard, []byte("<html>"), extraction.PlainVariant)); err != nil {
		t.Fatal(err)
	}
}
