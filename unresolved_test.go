package quire_test

import (
	"slices"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestPutWithAnUnknownOutcomeIsResolvedBeforeANewerWriteOfItsKey(t *testing.T) {
	for name, test := range map[string]struct {
		write      func(*quire.Tx)
		isResolved bool
	}{
		"put":              {func(tx *quire.Tx) { tx.Put("acme/key", nil) }, true},
		"recursive delete": {func(tx *quire.Tx) { tx.DeletePrefix("acme/") }, true},
		"copy":             {func(tx *quire.Tx) { tx.Copy("source", "acme/key", quire.Overwrite()) }, true},
		"other key":        {func(tx *quire.Tx) { tx.Put("acme/other", nil) }, false},
	} {
		runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
			mock.scriptReplies("Commit", slices.Repeat([]interceptor{refuseWith(errcode.OutcomeUnknown)}, 10_000)...)
			_, err := client.Put(t.Context(), "acme/key", []byte("late"))
			lateID := extractError(t, err, quire.ErrOutcomeUnknown).ID
			commitNewerWrite := func() error {
				tx := client.Begin()
				test.write(tx)
				_, err := tx.Commit(t.Context())
				return err
			}
			if mock.takeCalls(); test.isResolved {
				mock.setInterceptor(refuseWith(errcode.OutcomeUnknown))
				requireError(t, commitNewerWrite(), quire.ErrUnavailable)
				requireEqual(t, name+": commit count", len(selectRequests[quirev1.CommitRequest](mock.takeCalls())), 0)
			}
			mock.setInterceptor(nil)
			requireNoError(t, commitNewerWrite())
			outcome, _ := client.GetOutcome(t.Context(), lateID)
			requireEqual(t, name+": the abort of the late put", outcome.Reason == quire.ReasonResolved, test.isResolved)
		})
	}
}

func TestIdempotentPutWithAnUnknownOutcomeIsResolvedBeforeANewerWriteOfItsKey(t *testing.T) {
	for _, newerKey := range []string{"request-1", "request-2"} {
		runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
			putObject := func(idempotencyKey string) error {
				_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
					tx.Put("acme/key", nil)
					return nil
				}, quire.WithIdempotencyKey(idempotencyKey))
				return err
			}
			mock.scriptReplies("Commit", slices.Repeat([]interceptor{refuseWith(errcode.OutcomeUnknown)}, 10_000)...)
			lateID := extractError(t, putObject("request-1"), quire.ErrOutcomeUnknown).ID
			mock.setInterceptor(nil)
			requireNoError(t, putObject(newerKey))
			outcome, _ := client.GetOutcome(t.Context(), lateID)
			requireEqual(t, "the reason of the late put", outcome.Reason, quire.ReasonResolved)
		})
	}
}

func TestUnknownWriteOfAKeyThatWasReadIsResolvedBeforeANewerWrite(t *testing.T) {
	putReport := func(tx *quire.Tx) { tx.Put("to/report", nil) }
	deleteFolder := func(tx *quire.Tx) { tx.DeletePrefix("to/") }
	for name, test := range map[string]struct {
		readKey               string
		lateWrite, newerWrite func(*quire.Tx)
	}{
		"recursive copy": {"to/", func(tx *quire.Tx) { tx.CopyPrefix("from/", "to/", quire.Overwrite()) }, putReport},
		"create":         {"to/report", putReport, deleteFolder},
		"move":           {"other", func(tx *quire.Tx) { tx.Move("from/report", "to/report") }, deleteFolder},
	} {
		runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
			mock.scriptReplies("Commit", slices.Repeat([]interceptor{refuseWith(errcode.OutcomeUnknown)}, 10_000)...)
			_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
				tx.DependOnKey(test.readKey)
				test.lateWrite(tx)
				return nil
			})
			lateID := extractError(t, err, quire.ErrOutcomeUnknown).ID
			mock.setInterceptor(nil)
			tx := client.Begin()
			test.newerWrite(tx)
			_, err = tx.Commit(t.Context())
			requireNoError(t, err)
			outcome, _ := client.GetOutcome(t.Context(), lateID)
			requireEqual(t, name+": the reason of the late write", outcome.Reason, quire.ReasonResolved)
		})
	}
}
