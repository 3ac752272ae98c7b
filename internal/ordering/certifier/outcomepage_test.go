package certifier

import "testing"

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
