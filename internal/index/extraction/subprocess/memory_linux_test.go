package subprocess

import (
	"fmt"
	"io"
	"math"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

// startSmallestExtractor sets the smallest --memory-mib until the test ends.
func startSmallestExtractor(t *testing.T, spillDirectory string) *Extractor {
	heapsize.SetMemoryLimit(minNodeKiB << 10)
	extractor := NewExtractor([]string{os.Args[0], childArgument}, spillDirectory)
	t.Cleanup(func() {
		_ = extractor.Close()
		heapsize.SetMemoryLimit(0)
	})
	return extractor
}

// readChildFile extracts body, and returns the child's file of that name in /proc.
func readChildFile(t *testing.T, extractor *Extractor, body, name string) string {
	if err := extractor.WriteText(t.Context(), io.Discard, newDocument(body, extraction.PlainVariant)); err != nil {
		t.Fatal(err)
	}
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/%s", extractor.child.Process.Pid, name))
	if err != nil {
		t.Skip(err)
	}
	return strings.TrimSpace(string(content))
}

func TestChildHasTheHighestOOMScore(t *testing.T) {
	if actual := readChildFile(t, startSmallestExtractor(t, t.TempDir()), "<html>", "oom_score_adj"); actual != "1000" {
		t.Errorf("oom_score_adj of the child is %s, expected 1000", actual)
	}
}

func TestNestedMailFitsTheSmallestNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the test needs 1 GiB of memory")
	}
	part := "\n" + strings.Repeat("some words\n", 5<<20)
	for range 7 { // Each level with a transfer encoding needs a decoded copy.
		part = "Content-Type: message/rfc822\nContent-Transfer-Encoding: quoted-printable\n\n" + part
	}
	expectPeakWithoutSpilling(t, "From: a\n"+part)
}

func TestLargePDFFitsTheSmallestNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the test needs 1 GiB of memory")
	}
	expectPeakWithinSmallestNode(t, buildLargePDF())
}

func TestLargePDFWaitsForSpillSpaceOnTheSmallestNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the test needs 1 GiB of memory")
	}
	body, spillDirectory := buildLargePDF(), filepath.Join(t.TempDir(), "absent")
	extractor := startSmallestExtractor(t, spillDirectory)
	if err := extractor.WriteText(t.Context(), io.Discard, newDocument(body, extraction.PlainVariant)); !strings.Contains(fmt.Sprint(err), "cannot spill") {
		t.Errorf("error %v, expected one that names the spill directory", err)
	}
	expectChildPeakWithin(t, extractor, string(extractiontest.BuildPDF("word")), minNodeKiB)
	if err := os.Mkdir(spillDirectory, 0o700); err != nil {
		t.Fatal(err)
	}
	expectChildPeakWithin(t, extractor, body, minNodeKiB)
}

func buildLargePDF() string {
	content := "BT /F1 12 Tf (word) Tj ET" + strings.Repeat(" ", 120<<20)
	return string(extractiontest.BuildPDFFromStream(content, "", ""))
}

func TestMailWhoseLevelsAllDifferFitsTheSmallestNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the test needs 1 GiB of memory")
	}
	// Each level decodes one "3D", and so needs its own copy.
	part := "Content-Type: text/html\n\n<html>=3D3D3D3D\n" + strings.Repeat("<"+strings.Repeat("a", 61)+">\n", 127<<14)
	expectPeakWithinSmallestNode(t, "From: a\r\n"+strings.Repeat("Content-Type: message/rfc822\nContent-Transfer-Encoding: quoted-printable\n\n", 3)+part)
}

func TestCompilingPDFiumLeavesHalfOfTheSmallestNode(t *testing.T) {
	if testing.Short() {
		t.Skip("the race detector multiplies the memory")
	}
	expectPeakWithin(t, t.TempDir(), string(extractiontest.BuildPDF("word")), minNodeKiB/2)
}

const minNodeKiB = 512 << 10

func expectPeakWithinSmallestNode(t *testing.T, body string) {
	expectPeakWithin(t, t.TempDir(), body, minNodeKiB)
}

// expectPeakWithoutSpilling keeps all buffers in memory, as a nearly full disk does.
func expectPeakWithoutSpilling(t *testing.T, body string) { expectPeakWithin(t, "", body, minNodeKiB) }

// expectPeakWithin extracts body with the smallest --memory-mib.
func expectPeakWithin(t *testing.T, spillDirectory, body string, maxKiB int) {
	expectChildPeakWithin(t, startSmallestExtractor(t, spillDirectory), body, maxKiB)
}

// expectChildPeakWithin extracts body. The peak includes the child's earlier extractions.
func expectChildPeakWithin(t *testing.T, extractor *Extractor, body string, maxKiB int) {
	status := readChildFile(t, extractor, body, "status")
	_, peakField, _ := strings.Cut(status, "VmHWM:")
	var peakKiB int
	if _, err := fmt.Sscan(peakField, &peakKiB); err != nil || peakKiB > maxKiB {
		t.Errorf("the child used %d KiB (parse error %v), expected at most %d KiB", peakKiB, err, maxKiB)
	}
}

func TestChildIsKilledBeforeTheHardMemoryLimit(t *testing.T) {
	if getAnonymousBytes(os.Getpid()) == 0 {
		t.Skip("the kernel does not report RssAnon")
	}
	extractor := NewExtractor([]string{os.Args[0], childArgument}, t.TempDir())
	defer extractor.Close()
	extractor.maxResidentBytes = 1
	waitForExit := writerFunc(func(data []byte) (int, error) {
		for extractor.connection.Err() == nil {
			time.Sleep(time.Millisecond)
		}
		return len(data), nil
	})
	if err := extractor.WriteText(t.Context(), waitForExit, newDocument("word", extraction.PlainVariant)); !strings.Contains(fmt.Sprint(err), "bytes of memory") {
		t.Fatalf("error %v, expected one that names the memory limit", err)
	}
	// If the child was killed before its first output, the call can fail before the connection has an error.
	_, _ = waitForExit(nil)
	extractor.maxResidentBytes = math.MaxInt64
	if err := extractor.WriteText(t.Context(), io.Discard, newDocument("word", extraction.PlainVariant)); err != nil {
		t.Fatal(err)
	}
}
