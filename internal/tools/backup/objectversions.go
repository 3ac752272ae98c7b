package backup

import (
	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// A retention that begins in the log identifies the objects of the snapshot by their versions, which packs lack so that
// snapshots can share them. The first pages of the history therefore have the version of each object, in key order.

const (
	// A page ends at one object in meanPageVersionCount, chosen by its key so that snapshots share their unchanged pages.
	meanPageVersionCount = 1 << 16
	maxPageVersionCount  = 8 * meanPageVersionCount
)

type versionWriter struct {
	writer          *writer
	deltas          []int64
	previousVersion quire.Version
}

func (v *versionWriter) addObject(info *quire.ObjectInfo) error {
	v.deltas, v.previousVersion = append(v.deltas, int64(info.Version-v.previousVersion)), info.Version
	if codec.ComputeChecksum([]byte(info.Key))%meanPageVersionCount == 0 || len(v.deltas) == maxPageVersionCount {
		return v.finishPage()
	}
	return nil
}

func (v *versionWriter) finishPage() (err error) {
	if len(v.deltas) > 0 {
		err = v.writer.saveHistoryPage(&retentionpb.Archive{ObjectVersionDeltas: v.deltas})
	}
	v.deltas, v.previousVersion = v.deltas[:0], 0
	return err
}

type versionReader struct {
	files store
	// pages are the unread pages of the history.
	pages           []digest
	deltas          []int64
	previousVersion quire.Version
	isAbsent        bool
}

// readVersion returns the version of the next object, or 0 if the snapshot has no versions.
func (v *versionReader) readVersion() (quire.Version, error) {
	if len(v.deltas) == 0 && len(v.pages) > 0 && !v.isAbsent {
		page, err := v.files.readHistoryPage(v.pages[0])
		if err != nil {
			return 0, err
		}
		if v.deltas, v.previousVersion, v.isAbsent = page.ObjectVersionDeltas, 0, len(page.ObjectVersionDeltas) == 0; !v.isAbsent {
			v.pages = v.pages[1:]
		}
	}
	if len(v.deltas) == 0 {
		return 0, nil
	}
	v.deltas, v.previousVersion = v.deltas[1:], v.previousVersion+quire.Version(v.deltas[0])
	return v.previousVersion, nil
}
