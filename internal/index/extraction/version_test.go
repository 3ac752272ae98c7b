package extraction

import (
	"crypto/sha256"
	"fmt"
	"go/scanner"
	"go/token"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

// TestVersionCoversTheSource hashes code instead of the output for examples, which would miss a change for any other input.
func TestVersionCoversTheSource(t *testing.T) {
	readFile := func(path string) []byte {
		content, err := os.ReadFile(path)
		if err != nil {
			t.Fatal(err)
		}
		return content
	}
	digest := sha256.New()
	digest.Write(regexp.MustCompile(`\ngo \d+\.\d+`).Find(readFile("../../../go.mod")))
	for _, pattern := range []string{"*.go", "pdfium/*.go", "../analysis/*.go", "../builder/extract.go", "../../base/contenttype/detect.go", "../../base/contenttype/mail.go"} {
		paths, _ := filepath.Glob(pattern)
		if len(paths) == 0 {
			t.Fatalf("no file matches the pattern %q", pattern)
		}
		for _, path := range paths {
			if strings.HasSuffix(path, "_test.go") || path == "version.go" {
				continue
			}
			source := readFile(path)
			var tokens scanner.Scanner
			tokens.Init(token.NewFileSet().AddFile(path, -1, len(source)), source, nil, 0)
			for _, kind, literal := tokens.Scan(); kind != token.EOF; _, kind, literal = tokens.Scan() {
				digest.Write(fmt.Appendln(nil, kind, literal))
			}
		}
	}
	if expected := fmt.Sprintf("%.8x", digest.Sum(nil)); sourceDigest != expected {
		t.Errorf("the extraction code has changed, so existing indexes must be rebuilt: set sourceDigest = %q in version.go", expected)
	}
}
