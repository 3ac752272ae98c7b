package cli

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

func TestPutKeepsItsCheckpointUntilTheCommit(t *testing.T) {
	key, body, path := getNamespace(t)+"video", strings.Repeat("x", 4<<20+1), filepath.Join(t.TempDir(), "video")
	requireNoError(t, os.WriteFile(path, []byte(body), 0o600))
	runCommand(t, "put", "--json", key, path, "--sha256", strings.Repeat("0", 64)).requireError(4, "checksum_mismatch")
	checkpointPath, err := createCheckpointFile(key)
	requireNoError(t, err)
	content, err := os.ReadFile(checkpointPath)
	requireNoError(t, err)
	requireEqual(t, "line count of the checkpoint", strings.Count(string(content), "\n"), 3)

	runJSON(t, "put", key, path)
	requireEqual(t, "equality of the bodies", getText(t, key) == body, true)
	_, err = os.Stat(checkpointPath)
	requireEqual(t, "absence of the checkpoint", os.IsNotExist(err), true)
}

func TestPutResetsItsDamagedCheckpoint(t *testing.T) {
	key, body, path := getNamespace(t)+"video", strings.Repeat("x", 4<<20+1), filepath.Join(t.TempDir(), "video")
	requireNoError(t, os.WriteFile(path, []byte(body), 0o600))
	checkpointPath, err := createCheckpointFile(key)
	requireNoError(t, err)
	requireNoError(t, os.WriteFile(checkpointPath, append(make([]byte, 4096), "second block"...), 0o600))
	runJSON(t, "put", key, path)
	requireEqual(t, "equality of the bodies", getText(t, key) == body, true)
}
