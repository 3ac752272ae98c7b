package certifier

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/ordering/certifier/outcomestore"
)

// VerifyDirectory reads every file of the closed state in directory, and returns the log index of its checkpoint.
func VerifyDirectory(fileSystem vfs.FS, directory string) (checkpointIndex uint64, err error) {
	config := Config{FS: fileSystem, Directory: directory}
	checkpoint, message, err := loadCheckpoint(config)
	if err == nil {
		_, err = loadTokenFile(config, checkpoint)
	}
	if err != nil {
		return 0, err
	}
	outcomes, err := outcomestore.Open(fileSystem, directory, checkpoint.OutcomeRuns, getOutcomeFloors(checkpoint))
	if err != nil {
		return 0, err
	}
	runs, err := outcomes.OpenRuns(checkpoint.OutcomeRuns, 0)
	if err == nil {
		_, err = io.Copy(io.Discard, runs)
		err = errors.Join(err, runs.Close())
	}
	return message.Watermarks.LogIndex, errors.Join(err, outcomes.Close())
}
