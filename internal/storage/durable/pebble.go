package durable

import (
	"errors"
	"fmt"
	"log/slog"
	"os"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewPebbleOptions returns the options that every Pebble store starts from: a fixed format version,
// small caches and no routine logging.
//
// A broken invariant exits the process. onFatal receives a failed write of the manifest and a failed sync of
// the directory. The store then creates, renames and removes no file, and can still
// be closed. The caller must disregard every later result, including the success of a flush. onFatal
// also receives corruption, unless the caller replaces EventListener.DataCorruption to repair it.
func NewPebbleOptions(fs vfs.FS, logger *slog.Logger, onFatal func(error)) *pebble.Options {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	if onFatal == nil {
		onFatal = func(error) {}
	}
	fenced := &fencedFS{FS: fs, onFatal: onFatal}
	return &pebble.Options{
		FS:                 fenced,
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          8 << 20,
		MemTableSize:       8 << 20,
		MaxOpenFiles:       256,
		Logger:             pebbleLogger{logger: logger, fs: fenced},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) {
				fenced.hasFailedTable.Store(true)
				if !fenced.isFenced.Load() {
					logger.Warn("pebble background operation failed", "error", err.Error())
				}
			},
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onFatal(fmt.Errorf("%s: %w: %w", info.Path, ErrCorrupt, info.Details))
			},
		},
	}
}

type pebbleLogger struct {
	logger *slog.Logger
	fs     *fencedFS
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble: " + fmt.Sprintf(format, arguments...))
}

// Fatalf logs a failed commit or a broken invariant, and exits the process. If it returned, Pebble would report
// the commit as successful. Pebble may hold its mutex here, so a blocked or recovered goroutine would block Close.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fs.isFenced.Store(true)
	l.logger.Error("node failed", "error", "pebble: "+fmt.Sprintf(format, arguments...))
	os.Exit(1)
}

// tableRetryDelay paces Pebble, which repeats a failed flush at once and without end.
const tableRetryDelay = 100 * time.Millisecond

var errFenced = errors.New("the store has failed and accepts no more writes")

// fencedFS keeps a failed store from changing the set of files that its last manifest describes.
type fencedFS struct {
	vfs.FS
	onFatal  func(error)
	isFenced atomic.Bool
	// hasFailedTable makes the next table wait for tableRetryDelay.
	hasFailedTable atomic.Bool
}

func (f *fencedFS) failStore(err error) {
	f.isFenced.Store(true)
	f.onFatal(err)
}

func (f *fencedFS) OpenDir(name string) (vfs.File, error) {
	opened, err := f.FS.OpenDir(name)
	if err != nil {
		return nil, err
	}
	return &criticalFile{File: opened, name: name, fs: f}, nil
}

func (f *fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if base := f.PathBase(name); strings.HasPrefix(base, "MANIFEST") || strings.HasPrefix(base, "marker.") {
		return f.createCriticalFile(name, category)
	}
	if strings.HasSuffix(name, ".sst") && f.hasFailedTable.Swap(false) {
		time.Sleep(tableRetryDelay)
	}
	if f.isFenced.Load() {
		return nil, errFenced
	}
	return f.FS.Create(name, category)
}

// createCriticalFile returns a file in memory if the store has failed.
func (f *fencedFS) createCriticalFile(name string, category vfs.DiskWriteCategory) (_ vfs.File, err error) {
	created := &criticalFile{name: name, fs: f}
	created.runUnlessFenced("create", func() error {
		created.File, err = f.FS.Create(name, category)
		return err
	})
	if err != nil || created.File == nil {
		created.File, err = vfs.NewMem().Create(f.PathBase(name), category)
	}
	return created, err
}

func (f *fencedFS) Remove(name string) error {
	if f.isFenced.Load() {
		return errFenced
	}
	return f.FS.Remove(name)
}

func (f *fencedFS) Rename(oldName, newName string) error {
	if f.isFenced.Load() {
		return errFenced
	}
	return f.FS.Rename(oldName, newName)
}

func (f *fencedFS) Unwrap() vfs.FS { return f.FS }

// criticalFile is a manifest, a marker or the directory. Its errors fail the store and are hidden from
// Pebble, which would panic, or else continue with an inconsistent state and panic later.
type criticalFile struct {
	vfs.File
	name string
	fs   *fencedFS
}

func (f *criticalFile) runUnlessFenced(operationName string, operation func() error) {
	if f.fs.isFenced.Load() {
		return
	}
	if err := operation(); err != nil {
		f.fs.failStore(fmt.Errorf("%s %s: %w", operationName, f.name, err))
	}
}

func (f *criticalFile) Write(data []byte) (int, error) {
	f.runUnlessFenced("write", func() error {
		_, err := f.File.Write(data)
		return err
	})
	return len(data), nil
}

func (f *criticalFile) Sync() error {
	f.runUnlessFenced("sync", f.File.Sync)
	return nil
}

func (f *criticalFile) Close() error {
	err := f.File.Close()
	f.runUnlessFenced("close", func() error { return err })
	return nil
}
