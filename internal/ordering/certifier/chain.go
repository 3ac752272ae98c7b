package certifier

// A chained record has the snapshot and the reads of the previous record of its entry, and ignores that
// record's writes. Its mark is flagIsBulk without flagIsLarge, which no other record has.

// MarkChained returns false, and changes nothing, for a large record.
func (r EncodedRecord) MarkChained() bool {
	if len(r) == 0 || r.isLarge() {
		return false
	}
	r[0] |= flagIsBulk
	return true
}

func (r EncodedRecord) isChained() bool {
	return len(r) > 0 && r[0]&(flagIsBulk|flagIsLarge) == flagIsBulk
}

// linkRecord makes a chained record abort unless its predecessor has just committed, which has validated its reads.
func (m *Machine) linkRecord(record *decodedRecord, predecessor *Outcome) {
	if predecessor.Status == StatusCommitted && !predecessor.IsDuplicate {
		record.snapshot = m.state.Watermarks.Version
	} else {
		record.isResolve = true
	}
}
