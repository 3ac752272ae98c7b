package actionlog

import (
	"encoding/json"
	"errors"
	"io/fs"
	"log/slog"
	"path"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	spoolFormatVersion         = 1
	intentSuffix, resultSuffix = ".intent", ".result"
)

// Spool keeps the records that the cluster could not commit, each in an immutable file that is named by its key.
type Spool struct {
	fs          vfs.FS
	guard       *disk.Guard
	directory   string
	logger      *slog.Logger
	addedSignal lifetime.Signal
}

// NewSpool does no I/O. The first record creates directory.
func NewSpool(fileSystem vfs.FS, guard *disk.Guard, directory string, logger *slog.Logger) *Spool {
	return &Spool{fs: disk.DisableSpaceWaits(fileSystem), guard: guard, directory: directory, logger: logger, addedSignal: lifetime.NewSignal()}
}

// getPath needs an assigned key.
func (s *Spool) getPath(next record) string {
	name := s.fs.PathJoin(s.directory, strings.TrimPrefix(next.key.assignOnce(0), keyspace.ActionPrefix))
	if next.Result == intentResult {
		return name + intentSuffix
	}
	return name + resultSuffix
}

// runUnlessStalled abandons change once the disk is stalled.
func (s *Spool) runUnlessStalled(change func() error) error {
	if s.guard.IsStalled() {
		return disk.ErrStalled
	}
	_, err := disk.RunRead(s.guard, func() (struct{}, error) { return struct{}{}, change() })
	return err
}

func (s *Spool) addRecord(next record) error {
	return s.runUnlessStalled(func() error {
		defer s.addedSignal.Send()
		if err := durable.MakeDirectory(s.fs, s.directory); err != nil {
			return err
		}
		payload, _ := json.Marshal(next) // Strings and booleans cannot fail.
		err := durable.WriteFile(s.fs, s.getPath(next), spoolFormatVersion, payload)
		if err != nil {
			_ = s.fs.Remove(s.getPath(next) + ".tmp") // It may not exist.
		}
		return err
	})
}

func (s *Spool) removeRecord(next record) error {
	return s.runUnlessStalled(func() error { return s.fs.Remove(s.getPath(next)) })
}

// drainRecords passes the present records to commit in batches, and removes each batch after it.
func (s *Spool) drainRecords(commit func([]record) error) error {
	names, err := s.fs.List(s.directory)
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return path.Ext(name) != intentSuffix && path.Ext(name) != resultSuffix })
	slices.Sort(names)
	for page := range slices.Chunk(names, maxBatchCount) {
		batch := s.readRecords(page)
		if len(batch) == 0 {
			continue
		} else if err := commit(batch); err != nil {
			return err
		}
		for _, next := range batch {
			if err := s.removeRecord(next); err != nil && !errors.Is(err, fs.ErrNotExist) {
				return err
			}
		}
	}
	return nil
}

// readRecords skips a file that it cannot read, which stays for the next pass.
func (s *Spool) readRecords(names []string) (batch []record) {
	for _, name := range names {
		next := record{key: &recordKey{text: keyspace.ActionPrefix + strings.TrimSuffix(name, path.Ext(name))}}
		payload, err := durable.ReadFile(s.fs, s.fs.PathJoin(s.directory, name), spoolFormatVersion)
		if err == nil {
			err = json.Unmarshal(payload, &next)
		}
		if err == nil {
			batch = append(batch, next)
		} else if !errors.Is(err, fs.ErrNotExist) {
			s.logger.Error("cannot read the audit record of an administrative call", "file", name, "error", err)
		}
	}
	return batch
}
