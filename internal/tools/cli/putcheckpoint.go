package cli

import (
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"os"
	"path/filepath"
	"time"

	"github.com/palisade-docs/quire/internal/client/checkpointfile"
)

// maxCheckpointAge is the time after which the checkpoint file of an abandoned put is deleted.
const maxCheckpointAge = 7 * 24 * time.Hour

// createCheckpointFile creates the upload checkpoint of key in the user's cache directory, unless it exists.
// The name needs neither the cluster nor the source, because the client validates a checkpoint against both.
func createCheckpointFile(key string) (path string, err error) {
	cacheDirectory, err := os.UserCacheDir()
	if err != nil {
		return "", err
	}
	directory := filepath.Join(cacheDirectory, "quire", "uploads")
	if err := os.MkdirAll(directory, 0o700); err != nil {
		return "", err
	}
	deleteExpiredCheckpoints(directory)
	keyDigest := sha256.Sum256([]byte(key))
	file, err := os.OpenFile(filepath.Join(directory, hex.EncodeToString(keyDigest[:])), os.O_RDWR|os.O_CREATE, 0o600)
	if err != nil {
		return "", err
	}
	if !checkpointfile.HasHeader(file) {
		// The client refuses such a file, which might be a user's. This one is a damaged checkpoint.
		err = file.Truncate(0)
	}
	return file.Name(), errors.Join(err, file.Close())
}

// deleteExpiredCheckpoints ignores errors, since the next put repeats it.
func deleteExpiredCheckpoints(directory string) {
	entries, _ := os.ReadDir(directory)
	for _, entry := range entries {
		if info, err := entry.Info(); err == nil && time.Since(info.ModTime()) > maxCheckpointAge {
			_ = os.Remove(filepath.Join(directory, entry.Name()))
		}
	}
}
