package sequencer

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

// The held record may still be appended after the entry of its proposal is refused.
func TestRefusedEntryLeavesTheOutcomeOfAHeldRecordUnknown(t *testing.T) {
	runWithLeaseTable(t, func(t *testing.T, table *leaseTable) {
		table.requestFolders([]*sequencerpb.FolderRequest{{Id: 1, Folder: "a/", TermMs: 1000}})
		var runs []certifier.Run
		for _, key := range []string{"a/held", "b/admitted"} {
			runs = append(runs, certifier.Run{Records: [][]byte{certifier.AppendRecord(nil, &certifier.Record{Snapshot: 1, WriteKeys: []string{key}})}})
		}
		server := &Server{leases: table}
		own, err := server.validateRecords(t.Context(), runs, &sequencerpb.ProposeRequest{Order: &sequencerpb.Order{FolderLeaseIds: make([]uint64, len(runs))}})
		if err != nil {
			t.Fatal(err)
		}
		closed := table.closeEntry([]*proposal{own}, &sequencerpb.LeaderTime{})
		table.endEntry(closed, nil)
		closed.endProposals(nil, errcode.New(errcode.Overloaded, "the log refused the entry"))
		if _, err := server.awaitResponse(t.Context(), own, 0); !errcode.Has(err, errcode.OutcomeUnknown) {
			t.Errorf("the proposal got error %v, expected outcome_unknown", err)
		}
	})
}
