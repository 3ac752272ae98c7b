package consensus

import (
	"encoding/binary"
	"errors"
	"fmt"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
)

const (
	sessionFormatVersion = 1
	// sessionRecordBytes covers the format version, five fields and a checksum.
	sessionRecordBytes = 4 + 5*8 + 4
)

// sessionRecord covers everything that a session has acknowledged. The writer stores it after each sync, and before the responses.
type sessionRecord struct {
	session
	term uint64
	last LogPosition
}

// isInLog reports whether log has all that the record lists. It needs the same last entry, because a more recent one may be from
// before a truncation. The vote is irrelevant, since an admitted node votes only in later terms.
func (r sessionRecord) isInLog(log *logstore.Log) bool {
	return log.State.Term >= r.term && (r.last.Index < log.GetBaseIndex() || log.GetTerm(r.last.Index) == r.last.Term)
}

// sessionFile holds a sessionRecord outside the disk, in the kernel's memory. It is never synced. The nil sessionFile stores nothing.
type sessionFile struct {
	file   vfs.File
	lock   io.Closer
	last   LogPosition
	buffer [sessionRecordBytes]byte
}

// openSession continues the recorded session if mayContinue and the log has its writes. Otherwise it starts a new one.
func (n *Node) openSession(mayContinue bool) {
	n.session = session{id: newSessionID()}
	if n.config.SessionFS == nil {
		return
	}
	file, err := openSessionFile(n.config.SessionFS, n.config.SessionPath)
	if err == nil {
		record := sessionRecord{session: n.session, term: n.log.State.Term, last: n.getOwnPosition()}
		stored, isStored := file.readRecord()
		if isStored && mayContinue && stored.isInLog(n.log) {
			record.session = stored.session
		} else if isStored && mayContinue {
			n.config.Logger.Warn("the Raft log lacks writes of this host's previous process, so the disk may be an old image",
				"last_index", record.last.Index, "term", record.term, "recorded_last_index", stored.last.Index, "recorded_term", stored.term)
		}
		// The log may have entries that were never recorded, and that the node can now acknowledge without a write.
		if err = file.writeRecord(record); err == nil {
			n.session, n.sessionFile = record.session, file
			return
		}
		file.close()
	}
	n.config.Logger.Warn("the voter keeps no session record, so its restart needs a leader or all other voters", "path", n.config.SessionPath, "error", err)
}

// openSessionFile takes a lock, since another process with the same record may run on a copy of the data directory.
func openSessionFile(fileSystem vfs.FS, path string) (*sessionFile, error) {
	lock, err := fileSystem.Lock(path + ".lock")
	if err != nil {
		return nil, err
	}
	file, err := fileSystem.OpenReadWrite(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return nil, errors.Join(err, lock.Close())
	}
	return &sessionFile{file: file, lock: lock}, nil
}

func (f *sessionFile) readRecord() (_ sessionRecord, isValid bool) {
	if count, _ := f.file.ReadAt(f.buffer[:], 0); count < sessionRecordBytes {
		return sessionRecord{}, false
	}
	reader := codec.NewReader(f.buffer[:])
	version := reader.ReadUint32()
	record := sessionRecord{session{reader.ReadUint64(), reader.ReadUint64()}, reader.ReadUint64(), LogPosition{reader.ReadUint64(), reader.ReadUint64()}}
	return record, version == sessionFormatVersion && reader.ReadUint32() == codec.ComputeChecksum(f.buffer[:sessionRecordBytes-4])
}

func (f *sessionFile) writeRecord(record sessionRecord) error {
	encoded := binary.LittleEndian.AppendUint32(f.buffer[:0], sessionFormatVersion)
	for _, field := range [...]uint64{record.id, record.writeCount, record.term, record.last.Term, record.last.Index} {
		encoded = binary.LittleEndian.AppendUint64(encoded, field)
	}
	f.last = record.last
	if _, err := f.file.WriteAt(binary.LittleEndian.AppendUint32(encoded, codec.ComputeChecksum(encoded)), 0); err != nil {
		return fmt.Errorf("write the session record: %w", err)
	}
	return nil
}

// recordBatch stores the state of the log after batch, which is synced.
func (f *sessionFile) recordBatch(current session, batch *logstore.Batch) error {
	if f == nil {
		return nil
	}
	record := sessionRecord{session: current, last: f.last}
	for _, write := range batch.Writes {
		if record.term = write.State.Term; len(write.Entries) > 0 {
			entry := write.Entries[len(write.Entries)-1]
			record.last = LogPosition{entry.GetTerm(), entry.GetIndex()}
		} else if write.Base != nil {
			record.last = LogPosition{write.Base.Term, write.Base.Index}
		}
	}
	return f.writeRecord(record)
}

// close ignores errors, because the file has no buffered data.
func (f *sessionFile) close() {
	if f != nil {
		_ = errors.Join(f.file.Close(), f.lock.Close())
	}
}
