package retention

import (
	"slices"
	"sort"
	"strings"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// A forced recovery may drop commits that a replica has applied. The replica then rewinds its rows, and must also
// undo the changes of its table: a dropped purge or shortening would erase history that the recovered cluster retains.

// EnableUndoLog makes t record what RewindToVersion needs. The caller must then call TrimUndoLog regularly.
func (t *Table) EnableUndoLog() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.isUndoLogEnabled = true
}

// TrimUndoLog drops the records that no rewind to floor or a later version needs.
func (t *Table) TrimUndoLog(floor keyspace.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.undoLog = slices.DeleteFunc(t.undoLog, func(record *retentionpb.UndoRecord) bool { return record.Version <= floor })
}

// beginUndoRecord precedes the mutation of key at version, and may return nil. An erasure needs no record, since it has the version of its commit.
func (t *Table) beginUndoRecord(key string, version keyspace.Version) *retentionpb.UndoRecord {
	record := &retentionpb.UndoRecord{Version: version, IsImportStep: key == keyspace.HistoryImportKey || key == keyspace.HistoryHorizonsKey}
	if prefix, isPurge := strings.CutPrefix(key, keyspace.PurgePrefix); isPurge {
		record.Prefix = strings.Clone(prefix)
	} else if prefix, isRequired := strings.CutPrefix(key, keyspace.RetentionRulePrefix); isRequired {
		record.Prefix = strings.Clone(prefix)
	} else if prefix, isVersioning := keyspace.ParseVersioningRuleKey(key); isVersioning {
		record.Prefix = strings.Clone(prefix)
	} else if start, isStart := keyspace.ParseVersioningTimeKey(key); isStart {
		record.Prefix = strings.Clone(start.BucketPrefix)
	} else if !record.IsImportStep {
		return nil
	}
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	if !t.isUndoLogEnabled {
		return nil
	}
	ruleStart, ruleEnd, purgeStart, purgeEnd := t.findUndoBounds(record)
	record.Rules, record.Purges = t.rules[ruleStart:ruleEnd].encodeRules(), t.purges[purgeStart:purgeEnd].encodeRules()
	if record.IsImportStep {
		record.Purges = t.purges.encodePurges()
	}
	record.LastPurgeTimeMs, record.Import = t.GetLastPurgeTimeMs(), t.GetImport()
	return record
}

// finishUndoRecord follows that mutation. It omits the former durations that the rule still has, since the encoded
// log would otherwise grow with the square of the changes.
func (t *Table) finishUndoRecord(record *retentionpb.UndoRecord) {
	if record == nil {
		return
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, previous := range record.Rules {
		count, current := len(previous.FormerDurations), t.rules.findRule(previous.Prefix)
		if count > 0 && current != nil && len(current.formerDurations) >= count && current.formerDurations[count-1] == previous.FormerDurations[count-1] {
			previous.FormerDurations = nil
		}
	}
	t.undoLog = append(t.undoLog, record)
}

// decodeUndoneRules returns the rules of record with the former durations that finishUndoRecord has omitted. It needs mutex.
func (t *Table) decodeUndoneRules(record *retentionpb.UndoRecord) ruleList {
	rules := decodeRules(record.Rules)
	for _, restored := range rules {
		if current := t.rules.findRule(restored.prefix); current != nil && len(restored.formerDurations) == 0 {
			count := sort.Search(len(current.formerDurations), func(index int) bool { return current.formerDurations[index].EndTimeMs > restored.updateTimeMs })
			restored.formerDurations = current.formerDurations[:count:count]
		}
	}
	return rules
}

// decodeUndonePurges returns the purges of record with their former commits, which only an import's record has. It needs mutex.
func (t *Table) decodeUndonePurges(record *retentionpb.UndoRecord) ruleList {
	purges := decodeRules(record.Purges)
	for _, restored := range purges {
		if current := t.purges.findRule(restored.prefix); current != nil && !record.IsImportStep {
			restored.hasAllPurges = current.hasAllPurges
			restored.formerPurges = slices.DeleteFunc(current.formerPurges, func(commit Horizon) bool {
				return commit.Version >= restored.oldest.Version && commit.TimeMs >= restored.updateTimeMs
			})
		}
	}
	return purges
}

// findUndoBounds returns the indexes of the rules and of the purges that record covers. It needs mutex.
func (t *Table) findUndoBounds(record *retentionpb.UndoRecord) (ruleStart, ruleEnd, purgeStart, purgeEnd int) {
	if record.IsImportStep {
		return 0, len(t.rules), 0, len(t.purges)
	}
	return t.rules.countRulesBelow(record.Prefix), t.rules.countRulesBelow(keyspace.NewPrefixRange(record.Prefix).End),
		t.purges.countRulesBelow(record.Prefix), t.purges.countRulesBelow(record.Prefix + "\x00")
}

// RewindToVersion undoes the commits above version, which is at least every floor of TrimUndoLog.
func (t *Table) RewindToVersion(version keyspace.Version) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	// A sweep may have erased rows after a record was made, and an import drops all.
	sweptHorizons := map[string]Horizon{}
	for _, current := range t.rules {
		if t.GetImport().GetStartVersion() > version {
			sweptHorizons[current.prefix] = Horizon{Version: version}
		} else if current.oldest.Version <= version {
			sweptHorizons[current.prefix] = current.oldest
		}
	}
	for count := len(t.undoLog); count > 0 && t.undoLog[count-1].Version > version; count-- {
		record := t.undoLog[count-1]
		ruleStart, ruleEnd, purgeStart, purgeEnd := t.findUndoBounds(record)
		t.rules = slices.Replace(t.rules, ruleStart, ruleEnd, t.decodeUndoneRules(record)...)
		t.purges = slices.Replace(t.purges, purgeStart, purgeEnd, t.decodeUndonePurges(record)...)
		t.lastPurgeTimeMs.Store(record.LastPurgeTimeMs)
		t.lastImport.Store(record.Import)
		t.undoLog = t.undoLog[:count-1]
	}
	for _, restored := range t.rules {
		restored.oldest.raiseTo(sweptHorizons[restored.prefix])
	}
	t.erasures.removeErasures(func(_ keyspace.Erasure, state erasureState) bool { return state.commit.Version > version })
	t.hasRules.Store(len(t.rules) > 0)
}

// UndoRowErasures clears, in place, the flags of rows that erasures above version have set. A copy from a peer has them while they are pending.
func UndoRowErasures(rows []object.Entry, version keyspace.Version) error {
	for index, entry := range rows {
		decoded, err := decodeRow(entry)
		if err != nil {
			return err
		}
		storedFlags := decoded.flags
		if decoded.hideErasuresAbove(version); decoded.flags == storedFlags {
			continue
		}
		if decoded.flags&flagErased == 0 {
			decoded.erasureVersion = 0
		}
		if decoded.flags&flagPreviousErased == 0 {
			decoded.previousErasureVersion = 0
		}
		rows[index].Descriptor = decoded.appendValue(nil)
	}
	return nil
}
