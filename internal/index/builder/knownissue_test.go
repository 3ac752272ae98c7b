package builder_test

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestKnownIssueTextSearchAfterARestartWaitsForAFailingBody(t *testing.T) {
	knownissue.ExpectFailure(t, "expected an answer without the failing body")
	runClusterTest(t, testcluster.Options{ConfigureNode: newExtractorRemover(t)}, func(f *fixture) {
		f.client = f.Connect(1, 2)
		f.expectBudgetCount("acme/", f.commit(func(tx *quire.Tx) { tx.Put("acme/note", []byte("budget")) }), 1)
		f.commit(func(tx *quire.Tx) { tx.Put("acme/page", []byte("<html>forecast")) })
		time.Sleep(journalRetention) // The builder persists a generation that lacks the page.
		f.Restart(0)
		if lines, _, err := f.searchAll(quire.MatchText("budget"), quire.InScope("acme/"), quire.WithMaxWait(waitTimeout)); err != nil || len(lines) != 1 {
			f.t.Errorf("%d hits and error %v, expected an answer without the failing body", len(lines), err)
		}
	})
}
