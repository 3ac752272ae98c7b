package durable

import (
	"fmt"
	"log/slog"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/vfs"
)

// NewPebbleOptions returns the options that every Pebble store starts from: a fixed format version,
// small caches and no routine logging.
//
// onFatal receives failed syncs and detected corruption. Pebble requires that its fatal log call
// not return, so after a failure of that kind the calling goroutine panics once onFatal returns. A
// store that can repair corruption replaces EventListener.DataCorruption.
func NewPebbleOptions(fs vfs.FS, logger *slog.Logger, onFatal func(error)) *pebble.Options {
	if logger == nil {
		logger = slog.New(slog.DiscardHandler)
	}
	if onFatal == nil {
		onFatal = func(error) {}
	}
	return &pebble.Options{
		FS:                 fs,
		FormatMajorVersion: pebble.FormatValueSeparation,
		CacheSize:          8 << 20,
		MemTableSize:       8 << 20,
		MaxOpenFiles:       256,
		Logger:             pebbleLogger{logger: logger, onFatal: onFatal},
		EventListener: &pebble.EventListener{
			BackgroundError: func(err error) { logger.Warn("pebble background operation failed", "error", err) },
			DataCorruption: func(info pebble.DataCorruptionInfo) {
				onFatal(fmt.Errorf("%s: %w: %w", info.Path, ErrCorrupt, info.Details))
			},
		},
	}
}

type pebbleLogger struct {
	logger  *slog.Logger
	onFatal func(error)
}

func (pebbleLogger) Infof(string, ...any) {}

func (l pebbleLogger) Errorf(format string, arguments ...any) {
	l.logger.Error("pebble: " + fmt.Sprintf(format, arguments...))
}

func (l pebbleLogger) Fatalf(format string, arguments ...any) {
	err := fmt.Errorf("pebble: %s", fmt.Sprintf(format, arguments...))
	l.onFatal(err)
	panic(err)
}
