package certifier

import (
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/outcomestore"
)

const (
	// Up to decodeAheadCount records are decoded and prefetched together, since cache misses are most
	// of a record's cost. A record that brings the group to decodeAheadBytes ends it.
	decodeAheadCount = 16
	decodeAheadBytes = 64 << 10
)

// applyBatch decides the records in order, and returns their outcomes and the indexes of those that
// committed. decoded has any number of leading records.
func (m *Machine) applyBatch(batch Batch, decoded []decodedRecord, entryFormat byte) ([]Outcome, []uint32, error) {
	outcomes, committed := make([]Outcome, len(batch.Records)), make([]uint32, 0, len(batch.Records))
	for index := 0; index < len(outcomes); {
		if len(decoded) == 0 {
			decoded = decodeRecords(m.decoded[:], batch.Records[index:], decodeAheadBytes)
		}
		records := decoded[:min(len(decoded), decodeAheadCount)]
		decoded = decoded[len(records):]
		m.prefetchRecords(records)
		for position := range records {
			outcome := &outcomes[index]
			if index > 0 && batch.Records[index].isChained() {
				m.linkRecord(&records[position], &outcomes[index-1])
			}
			if err := m.applyRecord(&records[position], entryFormat, index, outcome); err != nil {
				return nil, nil, err
			}
			if outcome.Status == StatusCommitted && !outcome.IsDuplicate {
				committed = append(committed, uint32(index))
			}
			records[position].releaseLargeBuffers()
			index++
		}
	}
	return outcomes, committed, nil
}

// decodeRecords decodes the leading records into buffer, until it is full or their keys reach maxKeyBytes.
func decodeRecords(buffer []decodedRecord, encoded []EncodedRecord, maxKeyBytes int) []decodedRecord {
	count := 0
	for byteCount := 0; count < min(len(encoded), len(buffer)) && byteCount < maxKeyBytes; count++ {
		buffer[count].decode(encoded[count])
		byteCount += len(buffer[count].keyBytes)
	}
	return buffer[:count]
}

func (m *Machine) prefetchRecords(records []decodedRecord) {
	var outcomeKeys [decodeAheadCount]outcomestore.Key
	for index := range records {
		record := &records[index]
		m.history.inline.QueuePrefetch(&record.writeList)
		outcomeKeys[index] = outcomestore.NewKey(record.id.Snapshot, record.id.Hash)
	}
	m.history.inline.Prefetch()
	m.outcomes.Prefetch(outcomeKeys[:len(records)])
}

// applyRecord sets outcome for the record at the given index of the current entry.
func (m *Machine) applyRecord(record *decodedRecord, entryFormat byte, index int, outcome *Outcome) (err error) {
	if record.isMalformed {
		outcome.Status = StatusInvalid
		return record.unknownFieldErr
	}
	logIndex := m.state.Watermarks.LogIndex
	isReplay := logIndex <= m.recovered.index
	var v verdict
	if isReplay {
		v = m.verdicts.takeReplayed(logIndex, index)
	} else if v, err = m.decideRecord(record, entryFormat); err != nil {
		return err
	}
	if v == commitVerdict {
		m.commitRecord(record)
	} else {
		m.verdicts.add(logIndex, index, v)
	}
	if err = m.fillOutcome(outcome, record, v); err == nil && !isReplay {
		m.storeOutcome(record.id, outcome)
		if v == commitVerdict && record.hasRequestHash {
			m.storeOutcome(TransactionID{Hash: record.requestHash}, outcome)
		}
	}
	return err
}

// decideRecord changes no replicated state.
func (m *Machine) decideRecord(record *decodedRecord, entryFormat byte) (verdict, error) {
	earlier, isDecided, err := m.findOutcome(record.id)
	if err != nil || isDecided {
		return verdict{status: earlier.Status, reason: earlier.Reason, isDuplicate: true, version: earlier.Version, writesDigest: earlier.WritesDigest}, err
	}
	marks := m.state.Watermarks
	isSuspended := marks.LogTimeMs < m.state.Map.GetOutcomeImport().GetRefusalEndMs()
	// An import may store a request hash before the decision of its id.
	if record.hasRequestHash && !isSuspended {
		if _, isCommitted, err := m.findOutcome(TransactionID{Hash: record.requestHash}); err != nil || isCommitted {
			return verdict{status: StatusForeignResend}, err
		}
	}
	isForeign := record.snapshot < marks.LastGapEnd && topology.IsForeignVersion(m.state.Map, record.snapshot)
	// A chosen id can return with another snapshot, so only a decision keeps it from running.
	needsDecision := record.id.Snapshot == 0 && !record.isImported && entryFormat > undecidedExpiryFormatVersion
	switch {
	case record.snapshot == 0 || max(record.snapshot, record.id.Snapshot) > marks.Version:
		return verdict{status: StatusInvalid}, nil
	case record.isImported && record.isResolve && record.snapshot == ExpiredImportSnapshot && entryFormat > undecidedExpiryFormatVersion:
		return verdict{status: StatusExpired, reason: reasonExpired}, nil
	case !needsDecision && (isForeign || record.snapshot < marks.OutcomeFloor || isIDExpired(record.id, marks.OutcomeFloor)):
		return verdict{status: StatusExpired}, nil
	case needsDecision && isSuspended:
		return verdict{status: StatusSuspended}, nil
	case needsDecision && (record.snapshot < m.state.ChosenIdFloor || isForeign && mayPrecedeCopy(m.state.Map, record.snapshot)):
		return verdict{status: StatusExpired, reason: reasonExpired}, nil
	case record.isResolve:
		return verdict{status: StatusAborted, reason: ReasonResolved}, nil
	case record.isImported && record.snapshot < marks.ConflictFloor:
		// An abort would contradict the imported commit for good.
		return verdict{status: StatusExpired}, nil
	case isForeign || record.snapshot < marks.ConflictFloor || record.guardGroup != 0 && record.guardVersion < marks.ConflictFloor || m.isFenced(record):
		return verdict{status: StatusAborted, reason: ReasonSnapshotTooOld}, nil
	case record.hasUploads && m.state.isLeaseExpired(record.oldestLeaseEpoch) || slices.ContainsFunc(record.laterLeaseEpochs, m.state.isLeaseExpired):
		return verdict{status: StatusAborted, reason: ReasonUploadExpired}, nil
	case record.hasUploads && max(record.oldestLeaseEpoch, record.checkedLeaseEpoch) < marks.CheckedLeaseEpoch:
		return verdict{status: StatusUncheckedUpload}, nil
	}
	switch index := m.findConflict(record); {
	case index < 0:
		if index = m.history.findWrittenRange(record.guardBounds, max(record.snapshot, record.guardVersion)); index >= 0 {
			return verdict{status: StatusNewerWrite, conflictIndex: uint64(firstGuardRangeIndex + index)}, nil
		}
		return commitVerdict, nil
	case record.isReadItem(index):
		return verdict{status: StatusAborted, reason: ReasonConflict, conflictIndex: uint64(index)}, nil
	default:
		return verdict{status: StatusNewerWrite, conflictIndex: uint64(index)}, nil
	}
}

// mayPrecedeCopy reports whether snapshot lies before the start of a history that began empty. Such a history may
// have a copy of a transaction's writes without its outcome, which one that a forced recovery began cannot.
func mayPrecedeCopy(clusterMap *topologypb.ClusterMap, snapshot keyspace.Version) bool {
	return slices.ContainsFunc(clusterMap.GetVersionGaps(), func(gap *topologypb.VersionGap) bool {
		return gap.LastShared <= keyspace.InitialVersion && snapshot < gap.End
	})
}

func isIDExpired(id TransactionID, outcomeFloor uint64) bool {
	return id.Snapshot != 0 && id.Snapshot < outcomeFloor
}

// findConflict returns a verdict's conflictIndex, or -1.
func (m *Machine) findConflict(record *decodedRecord) int {
	if record.precheck.conflictNumber != 0 {
		return int(record.precheck.conflictNumber) - 1
	}
	if record.large != nil {
		return record.large.findConflict(max(record.snapshot, record.precheck.cleanVersion), record.guardVersion, m.history.isIndexedRangeWritten)
	}
	rangeCount := len(record.rangeBounds) / 2
	for index := range rangeCount {
		if m.history.isRangeWritten(record.rangeBounds[2*index], record.rangeBounds[2*index+1], record.snapshot) {
			return index
		}
	}
	if index := m.history.findWrittenKey(record.readList, record.readKeys, record.snapshot); index >= 0 {
		return rangeCount + index
	}
	if record.guardVersion != 0 {
		if index := m.findNewerWrite(record); index >= 0 {
			return int(record.getReadCount()) + index
		}
	}
	return -1
}

func (m *Machine) commitRecord(record *decodedRecord) {
	m.state.Watermarks.Version++
	if record.writesQuota() {
		m.state.Watermarks.QuotaVersion = m.state.Watermarks.Version
	}
	m.state.WrittenKeyCount += uint64(len(record.writeKeys))
	m.history.addRecord(record, m.state.Watermarks.Version)
	if record.isGroupMember() {
		m.addGroupWrites(record)
	}
	if record.large != nil {
		m.state.WrittenKeyCount += uint64(record.large.getWriteCount())
		m.deferredSignal.Send()
	}
}

// fillOutcome is called after commitRecord, if v commits.
func (m *Machine) fillOutcome(outcome *Outcome, record *decodedRecord, v verdict) error {
	outcome.Status, outcome.Reason, outcome.IsDuplicate = v.status, v.reason, v.isDuplicate
	switch {
	case v.isDuplicate:
		outcome.Version, outcome.WritesDigest = v.version, v.writesDigest
		outcome.reviseRetainedCommit(m.state.Map)
	case v.status == StatusCommitted:
		outcome.Version, outcome.WritesDigest = m.state.Watermarks.Version, record.writesDigest
	case v.status == StatusAborted:
		outcome.WritesDigest = record.writesDigest
	}
	if !v.isDuplicate && (v.reason == ReasonConflict || v.status == StatusNewerWrite) && !record.describeConflict(outcome, v.conflictIndex) {
		return fmt.Errorf("stored verdict names read item %d, which the record lacks: %w", v.conflictIndex, ErrCorrupt)
	}
	return nil
}

// storeOutcome remembers outcome if it is a new decision.
func (m *Machine) storeOutcome(id TransactionID, outcome *Outcome) {
	if !outcome.IsDuplicate && (outcome.Status == StatusCommitted || outcome.Reason != ReasonNone) {
		m.outcomes.Put(outcomestore.NewKey(id.Snapshot, id.Hash),
			outcomestore.Value{Version: m.state.Watermarks.Version, WritesDigest: outcome.WritesDigest, Reason: uint8(outcome.Reason)})
	}
}

func (m *Machine) findOutcome(id TransactionID) (outcome Outcome, isDecided bool, err error) {
	value, isDecided, err := m.outcomes.Get(outcomestore.NewKey(id.Snapshot, id.Hash))
	switch {
	case !isDecided:
		return Outcome{}, false, err
	case Reason(value.Reason) == ReasonNone:
		return Outcome{Status: StatusCommitted, Version: value.Version, WritesDigest: value.WritesDigest, IsDuplicate: true}, true, nil
	case Reason(value.Reason) == reasonExpired:
		return Outcome{Status: StatusExpired, Reason: reasonExpired, IsDuplicate: true}, true, nil
	default:
		return Outcome{Status: StatusAborted, Reason: Reason(value.Reason), WritesDigest: value.WritesDigest, IsDuplicate: true}, true, nil
	}
}

// LookupOutcome returns the decision for id, with IsDuplicate set. Without one, the status is
// StatusExpired for a generated id whose snapshot is foreign or below the outcome floor,
// StatusSuspended for a chosen id while those are refused, else StatusUnknown.
// During the replay after a restart it answers as of the last entry that the checkpoint covers.
func (m *Machine) LookupOutcome(id TransactionID) (Outcome, error) {
	// This precedes the lookup, during which an import may store the outcome and end.
	isSuspended := id.Snapshot == 0 && m.GetWatermarks().GetLogTimeMs() < m.GetMap().GetOutcomeImport().GetRefusalEndMs()
	outcome, isDecided, err := m.findOutcome(id)
	if err != nil {
		return Outcome{}, m.reportCorruption(err)
	}
	if !isDecided && (isIDExpired(id, m.outcomes.GetFloors().Generated) || topology.IsForeignVersion(m.GetMap(), id.Snapshot)) {
		outcome.Status = StatusExpired
	} else if !isDecided && isSuspended {
		outcome.Status = StatusSuspended
	}
	outcome.reviseRetainedCommit(m.GetMap())
	return outcome, nil
}
