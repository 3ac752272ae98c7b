package s3gateway_test

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

func TestRestoreKeepsLastModifiedAndMatchesNoDroppedDate(t *testing.T) {
	f := startFixture(t)
	f.putObject("live/key", []byte("older"))
	input := newGetInput("live/key")
	input.IfModifiedSince = f.headObject("live/key").LastModified
	options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
	_, err := backup.Create(f.ctx, f.native, options)
	f.requireNoError(err)
	waitForNextSecond()
	f.putObject("live/key", []byte("newer"))
	droppedDate := f.headObject("live/key").LastModified
	f.requireNoError(discardResult(f.native.DeletePrefix(f.ctx, "", quire.AllowWholeStore())))
	_, err = backup.Restore(f.ctx, f.native, options)
	f.requireNoError(err)

	f.requireEqual("Last-Modified", f.headObject("live/key").LastModified.Unix(), input.IfModifiedSince.Unix())
	f.requireCode(discardResult(f.client.GetObject(f.ctx, input)), "NotModified")
	f.requireModifiedSince(droppedDate)
}
