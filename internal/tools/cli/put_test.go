package cli

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"
	"time"
)

func TestFileModifiedDuringItsUploadIsNotStored(t *testing.T) {
	key, path := getNamespace(t)+"/key", filepath.Join(t.TempDir(), "file")
	// The file exceeds the parts in flight, so its end is read only after a reply of the cluster.
	if err := os.WriteFile(path, make([]byte, 24<<20), 0o666); err != nil {
		t.Fatal(err)
	}
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for second := int64(1); t.Context().Err() == nil; second++ {
			if err := os.Chtimes(path, time.Time{}, time.Unix(second, 0)); err != nil {
				t.Error(err)
				return
			}
		}
	})
	stdin, err := os.Open(path)
	if err != nil {
		t.Fatal(err)
	}
	defer stdin.Close()
	var output bytes.Buffer
	redirected := commandResult{args: []string{"put", key, "-"}}
	redirected.exitCode = Run(t.Context(), redirected.args, stdin, &output, &output)
	redirected.stderr = output.String()
	request := fmt.Sprintf(`{"writes": [{"op": "put", "key": %q, "file": %q}]}`, key, path)
	for _, result := range []commandResult{redirected, runCommand(t, "put", key, path), runCommandWithInput(t, request, "txn")} {
		if result.exitCode == 0 || !strings.Contains(result.stderr, "changed while it was read") {
			t.Errorf("quire %q: exit code %d and stderr %q, expected a reported change", result.args, result.exitCode, result.stderr)
		}
	}
	if result := runCommand(t, "stat", key); result.exitCode == 0 {
		t.Errorf("key %q exists: %s", key, result.stdout)
	}
}

func TestHiddenDestinationIsRefused(t *testing.T) {
	for _, args := range [][]string{{"put", "\xfehidden/key", "-"}, {"cp", "key", "\xfehidden/key"}, {"mv", "-r", "folder", "\xfehidden"}} {
		runCommand(t, append(args, "--json")...).requireError(4, "invalid_argument", "UTF-8")
	}
}
