package wal

import "github.com/cockroachdb/pebble/v2/vfs"

// With Options.DeferHeaders, Sync writes the new header to a file that is never synced. There it survives a kill like the
// segment's own header, but adds no page to the next sync. See journal/apply-costs.md.
const (
	syncProofName = "synced-length"
	// maxDeferredHeaderBytes bounds the synced records above the length in the segment's own header.
	maxDeferredHeaderBytes = 256 << 10
)

func (l *Log) getSyncProofPath() string {
	return l.options.FS.PathJoin(l.options.Directory, syncProofName)
}

// deferHeader reports whether the proof file now has the synced length of active, whose header then needs no write.
// The caller has set l.isSyncing.
func (l *Log) deferHeader(active *segment, previousLength, length uint32) bool {
	if l.syncProof == nil || previousLength/maxDeferredHeaderBytes != length/maxDeferredHeaderBytes || l.options.NeedsHeader != nil && l.options.NeedsHeader() {
		return false
	}
	header := active.header
	header.state, header.length = stateActive, length
	_, err := l.syncProof.WriteAt(header.encode(), 0)
	return err == nil
}

// restoreDeferredHeader writes the header that the last process has deferred for the segment in file, if both are readable.
func (l *Log) restoreDeferredHeader(file vfs.File, number uint64) (err error) {
	var proof segmentHeader
	if proofFile, openErr := l.options.FS.Open(l.getSyncProofPath()); openErr == nil {
		defer proofFile.Close()
		// After a power loss the file may have any content.
		proof, _ = readSegmentHeader(proofFile, number)
	}
	if header, readErr := readSegmentHeader(file, number); readErr == nil && header.state == stateActive && header.salt == proof.salt && header.length < proof.length {
		_, err = file.WriteAt(proof.encode(), 0)
	}
	return err
}
