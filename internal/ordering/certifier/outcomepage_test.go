package certifier

import "testing"

func TestDelayedImportStoresNoAbort(t *testing.T) {
	voter := newTestVoter(t, nil)
	voter.commitWrite("a")
	record := Record{ID: NewTransactionID("root", "id"), Snapshot: voter.GetVersion(), IsImported: true}
	voter.commitWrite("b")
	voter.advanceSeconds(60)
	requireEqual(t, "status of the delayed import", voter.applyRecord(record).Status, StatusExpired)
	record.Snapshot = voter.GetVersion()
	requireEqual(t, "status of the repeated import", voter.applyRecord(record).Status, StatusCommitted)
}

func TestOneRequestCommitsOnceUnderTwoPrincipals(t *testing.T) {
	voter := newTestVoter(t, nil)
	first := Record{ID: NewTransactionID("first", "id"), Snapshot: voter.GetVersion(), WriteKeys: []string{"a"}, RequestHash: NewRequestHash("id", [8]byte{})}
	second := first
	second.ID = NewTransactionID("second", "id")
	outcomes := voter.applyNext(encodeRecords(0, first, second, first)).Outcomes
	for index, expected := range []Status{StatusCommitted, StatusForeignResend, StatusCommitted} {
		requireEqual(t, "status", outcomes[index].Status, expected)
	}
	requireEqual(t, "version", voter.GetVersion(), first.Snapshot+1)
}

func FuzzDecodeOutcomePage(f *testing.F) {
	f.Add([]byte{})
	f.Add(append([]byte{outcomePageFormat}, make([]byte, 2*pagedOutcomeBytes)...))
	f.Add(append([]byte{outcomePageFormat}, make([]byte, pagedOutcomeBytes+1)...))
	f.Fuzz(func(t *testing.T, page []byte) {
		if records, err := DecodeOutcomePage(page); err == nil && 1+len(records)*pagedOutcomeBytes != len(page) {
			t.Errorf("a page of %d bytes has %d records", len(page), len(records))
		}
	})
}
