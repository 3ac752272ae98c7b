package analysis

import (
	"os"
	"strings"
	"testing"
)

func TestVersionNamesTheLinkedSegmenter(t *testing.T) {
	if modules, err := os.ReadFile("../../../go.mod"); err != nil || !strings.Contains(string(modules), segmenterModule+"\n") {
		t.Errorf("go.mod does not require %q (read error %v); update segmenterModule", segmenterModule, err)
	}
}
