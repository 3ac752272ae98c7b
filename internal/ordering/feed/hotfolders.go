package feed

import (
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	maxHotFolderCount = 16
	// maxHotFrameCount bounds the frames that one demand causes, since the relay does not see whether readers use them.
	maxHotFrameCount = 32
)

// pendingWrite is a write of a pending frame. entryStart is the first version of its log entry.
type pendingWrite struct {
	folder     string
	entryStart keyspace.Version
}

// hotFolders has the folders in which a reader of one subscriber has waited for a commit. The next reader will probably
// wait for the next one, so the relay sends that unasked, and it arrives before that reader. A folder leaves once its
// commits are further apart than the frames. See journal/waiting-readers.md.
type hotFolders []hotFolder

type hotFolder struct {
	folder     string
	frameCount int
	frameTime  time.Time
	// isPending is set if the pending frame writes into folder.
	isPending bool
}

// recordWrite reports whether folder is hot.
func (h hotFolders) recordWrite(folder string) (isHot bool) {
	for index := range h {
		if h[index].folder == folder {
			h[index].isPending = true
			return true
		}
	}
	return false
}

// recordFrame ends a frame with writes, which ascend by version. awaitedVersion is that of the demand that it answers, or 0.
func (h hotFolders) recordFrame(writes []pendingWrite, awaitedVersion keyspace.Version, now time.Time) hotFolders {
	for index := range h {
		if hot := &h[index]; hot.isPending {
			hot.frameCount, hot.frameTime, hot.isPending = hot.frameCount+1, now, false
		}
	}
	h = slices.DeleteFunc(h, func(hot hotFolder) bool {
		return hot.frameCount >= maxHotFrameCount || now.Sub(hot.frameTime) >= progressInterval-timerSlack
	})
	// A reader awaits the last log entry that wrote its folder.
	var awaitedStart keyspace.Version
	for _, write := range slices.Backward(writes) {
		if write.entryStart > awaitedVersion {
			continue
		}
		if awaitedStart = max(awaitedStart, write.entryStart); write.entryStart < awaitedStart || len(h) == maxHotFolderCount {
			break
		}
		if !slices.ContainsFunc(h, func(hot hotFolder) bool { return hot.folder == write.folder }) {
			h = append(h, hotFolder{folder: strings.Clone(write.folder), frameTime: now})
		}
	}
	return h
}
