package wal

import (
	"errors"
	"io/fs"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func TestDeferredSegmentsAreLoadedAtTheirFirstUse(t *testing.T) {
	options := Options{FS: vfs.NewMem(), Directory: "/log"}
	requireSuccess := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	log, err := Open(options, nil)
	requireSuccess(err)
	var positions []Position
	for index := range byte(4) {
		position, err := log.Append([]byte{index})
		requireSuccess(err)
		positions = append(positions, position)
		_, err = log.Rotate()
		requireSuccess(err)
	}
	// Segment 2 is left open, like one whose recovery met EIO.
	openHeader := log.segments[1].header
	requireSuccess(log.Close())
	overwriteHeader := func(number uint64, header []byte) {
		file, err := options.FS.OpenReadWrite(log.getPath(number, segmentSuffix), vfs.WriteCategoryUnspecified)
		requireSuccess(err)
		_, err = file.WriteAt(header, 0)
		requireSuccess(errors.Join(err, file.Close()))
	}
	overwriteHeader(2, openHeader.encode())
	overwriteHeader(3, []byte("damage"))
	options.DeferLoads, options.ReplayFrom = true, 5
	log, err = Open(options, nil)
	requireSuccess(err)
	defer log.Close()

	movedPath := log.getPath(4, segmentSuffix)
	requireSuccess(options.FS.Rename(movedPath, "/moved"))
	for index, expectedErr := range []error{nil, nil, ErrCorrupt, fs.ErrNotExist} {
		if info := log.ListSegments()[index]; !info.IsDamaged || info.Bytes != 0 {
			t.Errorf("the unloaded segment is %+v, expected a damaged one without bytes", info)
		}
		if payload, err := log.Read(positions[index]); !errors.Is(err, expectedErr) || err == nil && payload[0] != byte(index) {
			t.Errorf("the read of segment %d returned %v and error %v, expected error %v", index+1, payload, err, expectedErr)
		}
		if info, _ := log.LoadSegment(positions[index].Segment); info.IsDamaged != (expectedErr != nil) {
			t.Errorf("the loaded segment is %+v after a read with error %v", info, expectedErr)
		}
	}
	if _, err := options.FS.Stat(movedPath); !errors.Is(err, fs.ErrNotExist) {
		t.Errorf("Stat of the missing segment returned error %v, expected that no load has created it", err)
	}
	requireSuccess(options.FS.Rename("/moved", movedPath))
	_, err = log.Read(positions[3])
	requireSuccess(err)
}
