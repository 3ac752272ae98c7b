//go:build unix

package extraction

import (
	"bytes"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

const (
	corpusVariable = "QUIRE_DOCUMENT_CORPUS"
	minRecall      = 0.99
)

func getCPUTime(t *testing.T) time.Duration {
	var usage syscall.Rusage
	if err := syscall.Getrusage(syscall.RUSAGE_SELF, &usage); err != nil {
		t.Fatal(err)
	}
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// countFoundTerms returns the size of the intersection of two multisets.
func countFoundTerms(expected, actual []string) (foundCount int) {
	counts := map[string]int{}
	for _, term := range actual {
		counts[term]++
	}
	for _, term := range expected {
		if counts[term]--; counts[term] >= 0 {
			foundCount++
		}
	}
	return foundCount
}

// TestRealDocuments compares each file NAME with NAME.txt, the text that another program extracts from it.
func TestRealDocuments(t *testing.T) {
	if os.Getenv(corpusVariable) == "" {
		t.Skipf("set %s to a directory of documents, each with its expected text in NAME.txt", corpusVariable)
	}
	referencePaths, _ := filepath.Glob(filepath.Join(os.Getenv(corpusVariable), "*.*.txt"))
	if len(referencePaths) == 0 {
		t.Fatalf("%s has no file that matches *.*.txt", corpusVariable)
	}
	startTime := getCPUTime(t)
	expectTerms(t, extractiontest.BuildPDF("warm"), Variant{}, "warm")
	t.Logf("the first PDF file took %v of CPU time", getCPUTime(t)-startTime)
	type totals struct {
		fileCount, fileBytes, textBytes, expectedCount, foundCount int
		cpuTime                                                    time.Duration
	}
	totalsByExtension := map[string]totals{}
	for _, referencePath := range referencePaths {
		path := strings.TrimSuffix(referencePath, ".txt")
		body, bodyErr := os.ReadFile(path)
		reference, referenceErr := os.ReadFile(referencePath)
		if bodyErr != nil || referenceErr != nil {
			t.Fatal(bodyErr, referenceErr)
		}
		var text bytes.Buffer
		startTime := getCPUTime(t)
		if err := WriteText(t.Context(), &text, body, Variant{}); err != nil {
			t.Errorf("%s: %v", path, err)
		}
		cpuTime := getCPUTime(t) - startTime
		expected := analysis.ListTerms(reference, "")
		foundCount := countFoundTerms(expected, analysis.ListTerms(text.Bytes(), ""))
		t.Logf("%s: %.2f%% of %d words", filepath.Base(path), 100*float64(foundCount)/float64(len(expected)), len(expected))
		sum := totalsByExtension[filepath.Ext(path)]
		totalsByExtension[filepath.Ext(path)] = totals{
			sum.fileCount + 1, sum.fileBytes + len(body), sum.textBytes + text.Len(), sum.expectedCount + len(expected), sum.foundCount + foundCount, sum.cpuTime + cpuTime,
		}
	}
	for _, extension := range slices.Sorted(maps.Keys(totalsByExtension)) {
		sum := totalsByExtension[extension]
		recall, microseconds := float64(sum.foundCount)/float64(sum.expectedCount), float64(sum.cpuTime.Microseconds())
		t.Logf("%s: %d files, %.2f%% of %d words, %.2f MB/s of files, %.2f MB/s of text",
			extension, sum.fileCount, 100*recall, sum.expectedCount, float64(sum.fileBytes)/microseconds, float64(sum.textBytes)/microseconds)
		if recall < minRecall {
			t.Errorf("%s: the recall is %.4f, expected at least %v", extension, recall, minRecall)
		}
	}
}
