package certifier

import (
	"context"
	"encoding/binary"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// Each pass of a precheck covers the commits since the previous one began. It is the last if it needs
	// at most finalPassQueryCount queries.
	maxPrecheckPassCount = 4
	finalPassQueryCount  = 256
	// bulkWaitTimeout bounds the wait for earlier bulk records, so that the refusal reaches the gateway in time.
	bulkWaitTimeout = time.Second
)

// precheck is what the leader found out about the reads of a large record. It is part of the log entry,
// so every voter decides from the same value. The zero value states nothing.
type precheck struct {
	// No commit above the snapshot and at or below cleanVersion wrote what the record read, nor one above its
	// guard version what it writes.
	cleanVersion keyspace.Version
	// conflictNumber is the conflictIndex of an overwritten item plus one, or 0.
	conflictNumber uint32
}

func appendPrecheck(buffer []byte, p precheck) []byte {
	return binary.LittleEndian.AppendUint32(binary.LittleEndian.AppendUint64(buffer, p.cleanVersion), p.conflictNumber)
}

func readPrecheck(reader *codec.Reader) precheck {
	return precheck{cleanVersion: reader.ReadUint64(), conflictNumber: reader.ReadUint32()}
}

// PrecheckBatch checks the reads of the large records in body, from EncodeRuns, beside the serial stage.
// It then calls propose with a body that includes the results. No other bulk record passes until propose
// returns, so only smaller commits can come between the check and the decision. If it does not call
// propose with that body, it returns an *errcode.Error. It may first call propose with a command.
func (m *Machine) PrecheckBatch(ctx context.Context, body []byte, propose func(body []byte) error) error {
	m.enforceHistoryBudget(propose)
	hasLarge, hasBulk := false, false
	// Apply reports a malformed body.
	if len(body) == 0 || body[0] != bodyKindRecords || visitRecords(body[1:], func(_ BundleLocation, record EncodedRecord) {
		hasLarge, hasBulk = hasLarge || record.isLarge(), hasBulk || record.IsBulk()
	}) != nil || !hasLarge {
		return propose(body)
	}
	if hasBulk {
		waitContext, cancel := context.WithTimeout(ctx, bulkWaitTimeout)
		defer cancel()
		if m.bulkSlot.Acquire(waitContext, 1) != nil {
			return errcode.New(errcode.Overloaded, "other bulk transactions occupied the leader for %v", bulkWaitTimeout)
		}
		defer m.bulkSlot.Release(1)
		m.sharedHistory.Load().drainDeferred(ctx)
	}
	checked := slices.Clone(body)
	_ = visitRecords(checked[1:], func(_ BundleLocation, record EncodedRecord) { m.precheckRecord(ctx, record) })
	if ctx.Err() != nil {
		return errcode.New(errcode.Unavailable, "the call ended during the check of a large transaction: %v", ctx.Err())
	}
	return propose(checked)
}

// precheckRecord sets the precheck of a large record in place.
func (m *Machine) precheckRecord(ctx context.Context, encoded EncodedRecord) {
	if !encoded.isLarge() {
		return
	}
	var record decodedRecord
	if record.decode(encoded); !record.isMalformed && record.large != nil {
		copy(encoded[precheckOffset:], appendPrecheck(nil, m.sharedHistory.Load().precheckReads(ctx, record.large, record.snapshot, record.guardVersion)))
	}
}

// precheckReads returns a meaningless result if ctx ends. It can miss writes below the conflict floor,
// but a snapshot below that floor aborts regardless.
func (h *writeHistory) precheckReads(ctx context.Context, record *largeRecord, snapshot, guardVersion keyspace.Version) precheck {
	lock := h.lockInBackground()
	defer lock.release()
	cleanVersion := snapshot
	for range maxPrecheckPassCount {
		passVersion, queryCount := h.version, 0
		index := record.findConflict(cleanVersion, guardVersion, func(start, end []byte, version keyspace.Version) bool {
			lock.yieldIfDue()
			queryCount++
			return ctx.Err() == nil && h.isIndexedRangeWritten(start, end, version)
		})
		if index >= 0 {
			return precheck{conflictNumber: uint32(index) + 1}
		}
		if cleanVersion = max(cleanVersion, passVersion); queryCount <= finalPassQueryCount {
			break
		}
	}
	return precheck{cleanVersion: cleanVersion}
}
