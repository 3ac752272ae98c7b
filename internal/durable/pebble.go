package durable

import (
	"errors"
	"fmt"
	"log/slog"
	"strings"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewPebbleOptions returns the options that every Pebble store starts from: a fixed format version,
// small caches and no routine logging.
//
// onFatal receives failed syncs and detected corruption. After a failed write of the manifest the
// store creates, renames and removes no file, and can still be closed. A store that can repair
// corruption replaces EventListener.DataCorruption.
func NewPebbleOptions(fs vfs.FS, logger *slog.Logger, onFatal func(error)) *pebble.Options {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	if onFatal == nil {
		onFatal = func(error) {}
	}
	fenced := &fencedFS{FS: fs}
	return &pebble.Options{
		FS:                 fenced,
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          8 << 20,
		MemTableSize:       8 << 20,
		MaxOpenFiles:       256,
		Logger:             pebbleLogger{logger: logger, onFatal: onFatal, fs: fenced},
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
	logger  *slog.Logger
	onFatal func(error)
	fs      *fencedFS
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble: " + fmt.Sprintf(format, arguments...))
}

// Fatalf returns after a failed write of the manifest, because a panic on one of Pebble's goroutines
// would end the process before the node has stopped. Any other call reports a broken invariant,
// after which Pebble could give wrong answers, and panics.
func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	l.fs.isFenced.Store(true)
	err := fmt.Errorf("pebble: %s", fmt.Sprintf(format, arguments...))
	l.onFatal(err)
	if !strings.Contains(err.Error(), "MANIFEST") || len(arguments) != 1 {
		panic(err)
	}
}

// tableRetryDelay paces Pebble, which repeats a failed flush at once and without end.
const tableRetryDelay = 100 * time.Millisecond

var errFenced = errors.New("the store has failed and accepts no more writes")

// fencedFS keeps a failed store from changing the set of files that its last manifest describes.
type fencedFS struct {
	vfs.FS
	isFenced atomic.Bool
	// hasFailedTable makes the next table wait for tableRetryDelay.
	hasFailedTable atomic.Bool
}

func (f *fencedFS) Create(name string, category vfs.DiskWriteCategory) (vfs.File, error) {
	if strings.HasSuffix(name, ".sst") && f.hasFailedTable.Swap(false) {
		time.Sleep(tableRetryDelay)
	}
	if f.isFenced.Load() {
		return nil, errFenced
	}
	return f.FS.Create(name, category)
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
