package certifier

import (
	"encoding/binary"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// verdict is what the conflict history and the outcome store say about a record. Together with the
// record it determines the Outcome, so a replay needs neither of them.
type verdict struct {
	status      Status
	reason      Reason
	isDuplicate bool
	// version and writesDigest are those of the earlier decision, for a duplicate.
	version      uint64
	writesDigest [8]byte
	// conflictIndex is the overwritten item of a new conflict. It counts the record's ranges and
	// then its read keys and write keys, or the items of all sections of a large record.
	conflictIndex uint64
}

// commitVerdict is the verdict of nearly all records, and the only one that is not stored.
var commitVerdict = verdict{status: StatusCommitted}

const (
	verdictFieldBits    = 3
	verdictFieldMask    = 1<<verdictFieldBits - 1
	verdictDuplicateBit = 1 << (2 * verdictFieldBits)
	// verdictStatusShift is the position of the status bit above verdictFieldMask.
	verdictStatusShift = 2*verdictFieldBits + 1
)

// verdictLog holds the verdicts other than commitVerdict of the entries above the checkpoint index.
// Each is the log index, the record index, a byte of flags and the fields that the flags call for.
type verdictLog struct {
	// data only grows at its end, so a checkpoint can share it.
	data []byte
	// discardedBytes is the offset of data[0].
	discardedBytes int
	// replay holds the stored verdicts of the entries that are yet to be replayed.
	replay []byte
}

func (l *verdictLog) getEndOffset() int { return l.discardedBytes + len(l.data) }

func (l *verdictLog) discardBefore(offset int) {
	l.data, l.discardedBytes = l.data[offset-l.discardedBytes:], offset
	if len(l.data) == 0 {
		l.data = nil
	}
}

func (l *verdictLog) add(logIndex uint64, recordIndex int, v verdict) {
	l.data = binary.AppendUvarint(binary.AppendUvarint(l.data, logIndex), uint64(recordIndex))
	flags := byte(v.status)&verdictFieldMask | byte(v.reason)<<verdictFieldBits | byte(v.status)>>verdictFieldBits<<verdictStatusShift
	if v.isDuplicate {
		l.data = append(binary.AppendUvarint(append(l.data, flags|verdictDuplicateBit), v.version), v.writesDigest[:]...)
	} else {
		l.data = binary.AppendUvarint(append(l.data, flags), v.conflictIndex)
	}
}

// takeReplayed returns the stored verdict of a record. Records are asked for in log order.
func (l *verdictLog) takeReplayed(logIndex uint64, recordIndex int) verdict {
	reader := codec.NewReader(l.replay)
	if reader.ReadUvarint() != logIndex || reader.ReadUvarint() != uint64(recordIndex) {
		return commitVerdict
	}
	flags := reader.ReadUint8()
	v := verdict{
		status:      Status(flags&verdictFieldMask | flags>>verdictStatusShift<<verdictFieldBits),
		reason:      Reason(flags >> verdictFieldBits & verdictFieldMask),
		isDuplicate: flags&verdictDuplicateBit != 0,
	}
	if v.isDuplicate {
		v.version = reader.ReadUvarint()
		copy(v.writesDigest[:], reader.ReadFixed(len(v.writesDigest)))
	} else {
		v.conflictIndex = reader.ReadUvarint()
	}
	l.replay = reader.GetRemaining()
	return v
}
