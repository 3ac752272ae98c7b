package quire_test

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/cli/txnrequest"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestLeaseFollowsAConflictThatIsLikelyToRecur(t *testing.T) {
	for name, test := range map[string]struct {
		write                 func(*quire.Tx)
		expectedConflictCount int
	}{
		"small commit":    {func(tx *quire.Tx) { tx.Put("target/0", nil) }, 3},
		"slow function":   {func(tx *quire.Tx) { time.Sleep(time.Second); tx.Put("target/0", nil) }, 1},
		"recursive write": {func(tx *quire.Tx) { tx.CopyPrefix("source/", "target/") }, 1},
	} {
		runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
			conflictCount, hasLease := 0, false
			mock.setInterceptor(func(_ context.Context, call mockCall, serve func() (any, error)) (any, error) {
				request, isTakeTurn := call.request.(*quirev1.TakeTurnRequest)
				switch {
				case isTakeTurn && request.RenewedTicket == 0:
					hasLease = string(request.Lease) == fmt.Sprint(conflictCount)
					return &quirev1.TakeTurnResponse{}, nil
				case call.method != "Commit":
					return serve()
				case hasLease || conflictCount > test.expectedConflictCount:
					return &quirev1.CommitResponse{Outcome: &quirev1.Outcome{Committed: true}}, nil
				}
				conflictCount++
				return &quirev1.CommitResponse{Outcome: &quirev1.Outcome{Reason: quire.ReasonConflict}, Lease: fmt.Append(nil, conflictCount)}, nil
			})
			_, err := client.Transact(api.WithWriteDependency(t.Context()), func(tx *quire.Tx) error { test.write(tx); return nil })
			requireNoError(t, err)
			requireEqual(t, name+": conflicts before the lease", conflictCount, test.expectedConflictCount)
		})
	}
}

func TestWriteDependencyCommitsOverASlowLinkBesideAnotherWriter(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		writer, client := cluster.Connect(), connectOverSlowLink(t, cluster.GetClientConfig(), 100_000)
		tasks := lifetime.NewGroup()
		defer tasks.Stop()
		tasks.StartPeriodic(2*time.Second, func(ctx context.Context) { _, _ = writer.Put(ctx, "status", nil) })
		bodies := slices.Collect(slices.Chunk(createRandomBody(1_200_000), 100_000))
		result, err := client.Transact(api.WithWriteDependency(t.Context()), func(tx *quire.Tx) error {
			for index, body := range bodies {
				tx.Put(fmt.Sprint("documents/", index), body)
			}
			tx.Put("status", nil)
			return nil
		}, quire.LimitRetriesToTimeout())
		requireNoError(t, err)
		requireEqual(t, "the first attempt had a conflict", result.Attempts > 1, true)
	})
}

// One transfer of the bodies takes 18 s, so two of them outlast the conflict window.
func TestTxnWithASnapshotCommitsOverASlowLinkBesideAWriterOfAnUnreadKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		writer, client := cluster.Connect(), connectOverSlowLink(t, cluster.GetClientConfig(), 100_000)
		first, err := writer.Put(t.Context(), "input", nil)
		requireNoError(t, err)
		tasks := lifetime.NewGroup()
		defer tasks.Stop()
		tasks.StartPeriodic(2*time.Second, func(ctx context.Context) { _, _ = writer.Put(ctx, "status", nil) })
		request := txnrequest.Request{
			Snapshot: first.Version, Reads: []txnrequest.Read{{Key: "input"}},
			Writes: []txnrequest.Write{{Operation: txnrequest.OperationPut, Key: "status"}},
		}
		for body := range slices.Chunk(createRandomBody(1_800_000), 100_000) {
			request.Writes = append(request.Writes, txnrequest.Write{Operation: txnrequest.OperationPut, Key: fmt.Sprint("documents/", len(request.Writes)), Text: string(body)})
		}
		_, err = request.Commit(t.Context(), client)
		requireNoError(t, err)
	})
}

func TestResendAfterANewerWriteKeepsTheVersioningDependency(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		mock.scriptReplies("Commit", replyWith(&quirev1.CommitResponse{HasNewerWrite: true, GuardVersion: mockSnapshot + 1}))
		tx := client.Begin()
		tx.Put("acme/a", nil)
		_, err := tx.Commit(api.WithVersioningDependency(t.Context()))
		requireNoError(t, err)
		requests := selectRequests[quirev1.CommitRequest](mock.takeCalls())
		requireEqual(t, "number of commit requests", len(requests), 2)
		requireEqual(t, "DependsOnVersioning of the resend", requests[1].DependsOnVersioning, true)
	})
}
