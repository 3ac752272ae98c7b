package quire_test

import (
	"context"
	"fmt"
	"path"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// runWithMock runs test in a synctest bubble, with a client of three mock gateways.
func runWithMock(t *testing.T, test func(t *testing.T, mock *mockCluster, client *quire.Client)) {
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, 3)
		test(t, mock, mock.connectClient(t))
	})
}

// folderCount is enough folders to reach every gateway, since the folder selects the gateway.
const folderCount = 12

func getFolderName(number int) string { return fmt.Sprint("acme/inbox", number%folderCount) }

func createFolderStore() modelStore {
	store := modelStore{}
	for number := range folderCount {
		store[getFolderName(number)+".manifest"] = make([]byte, 512)
		for index := range 50 {
			store[fmt.Sprintf("%s/quarterly-report-%02d.txt", getFolderName(number), index)] = []byte("note")
		}
	}
	return store
}

func runFolderTransaction(ctx context.Context, client *quire.Client, number int) (quire.Result, error) {
	folder := getFolderName(number)
	return client.Transact(ctx, func(tx *quire.Tx) error {
		results, err := tx.Read(ctx, quire.Reads{Gets: []string{folder + ".manifest"}, Lists: []string{folder + "/"}})
		if err != nil {
			return err
		}
		for _, entry := range results.Lists[0].Entries[:6] {
			tx.Move(entry.Key, "acme/archive/"+path.Base(entry.Key))
		}
		tx.Put(folder+".manifest", results.Gets[0].Body)
		return nil
	})
}

func TestFolderTransactionTakesTwoCallsToOneGateway(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		mock.setStore(createFolderStore(), 0)
		usedGateways := map[int]bool{}
		for number := range 100 {
			result, err := runFolderTransaction(t.Context(), client, number)
			requireNoError(t, err)
			calls := mock.takeCalls()
			requireEqual(t, "calls", formatMethods(calls), "Read Commit")
			requireEqual(t, "gateway of the commit", calls[1].gatewayIndex, calls[0].gatewayIndex)
			requireEqual(t, "snapshot in the id", keyspace.GetEmbeddedSnapshot(result.ID), mockSnapshot)
			usedGateways[calls[0].gatewayIndex] = true
			// The gateways rotate with the time.
			time.Sleep(time.Millisecond)
		}
		requireEqual(t, "gateways used", len(usedGateways), 3)
	})
}

func TestFailedGatewayIsAvoidedUntilItRecovers(t *testing.T) {
	newFault := func(fault interceptor) func(*mockCluster, bool) {
		return func(mock *mockCluster, isActive bool) {
			mock.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
				if isActive && call.gatewayIndex == 0 {
					return fault(ctx, call, serve)
				}
				return serve()
			})
		}
	}
	for name, setFault := range map[string]func(mock *mockCluster, isActive bool){
		"paused": func(mock *mockCluster, isActive bool) {
			mock.network.SetBlocked(mock.addresses[0], mockClientAddress, isActive)
		},
		"stalled":     newFault(stallCall),
		"unavailable": newFault(refuseWith(errcode.Unavailable)),
	} {
		t.Run(name, func(t *testing.T) {
			runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
				mock.setStore(createFolderStore(), 0)
				setFault(mock, true)
				// The clock is simulated, so it counts only the waits of the client.
				var totalWait time.Duration
				for number := range 300 {
					startTime := time.Now()
					_, err := runFolderTransaction(t.Context(), client, number)
					requireNoError(t, err)
					totalWait += time.Since(startTime)
					time.Sleep(100 * time.Millisecond)
				}
				if totalWait > 250*time.Millisecond {
					t.Fatalf("transactions waited for %v in total, expected one hedge delay", totalWait)
				}

				setFault(mock, false)
				time.Sleep(20 * time.Second)
				mock.takeCalls()
				usedGateways := map[int]bool{}
				for number := range 100 {
					_, err := runFolderTransaction(t.Context(), client, number)
					requireNoError(t, err)
					usedGateways[mock.takeCalls()[0].gatewayIndex] = true
					time.Sleep(time.Millisecond)
				}
				requireEqual(t, "gateways used after the recovery", len(usedGateways), 3)
			})
		})
	}
}

func TestCallEndsAtTimeoutCancellationOrClose(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		mock.setInterceptor(refuseWith(errcode.Overloaded))
		startTime := time.Now()
		_, err := client.Stat(t.Context(), "key")
		requireError(t, err, quire.ErrOverloaded)
		requireEqual(t, "duration of the call", time.Since(startTime), 10*time.Second)
		if callCount := len(mock.takeCalls()); callCount > 100 {
			t.Fatalf("%d attempts in 10 s, expected a backoff", callCount)
		}

		mock.setInterceptor(refuseWith(errcode.Unavailable))
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = client.Stat(ctx, "key")
		requireError(t, err, context.DeadlineExceeded)

		time.AfterFunc(time.Second, func() { _ = client.Close() })
		_, err = client.Stat(t.Context(), "key")
		requireEqual(t, "message", extractError(t, err, quire.ErrUnavailable).Message, "the client is closed")
	})
}

func TestConnectNamesTheCauseOfAFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, 1)
		config := mock.getConfig()
		for _, endpoints := range [][]string{nil, {"no-port"}} {
			config.Endpoints = endpoints
			_, err := quire.Connect(t.Context(), config)
			requireError(t, err, quire.ErrInvalidArgument)
		}
		config.Endpoints = []string{"absent:7400"}
		_, err := quire.Connect(t.Context(), config)
		if failure := extractError(t, err, quire.ErrUnavailable); !strings.Contains(failure.Message, "absent:7400") {
			t.Fatalf("message %q does not name the endpoint", failure.Message)
		}

		config.Endpoints = append(config.Endpoints, mock.addresses...)
		client, err := quire.Connect(t.Context(), config)
		requireNoError(t, err)
		requireNoError(t, client.Close())

		config.CACertificate = []byte("not PEM")
		_, err = quire.Connect(t.Context(), config)
		requireError(t, err, quire.ErrInvalidArgument)
	})
}

func TestCanceledConnectMatchesTheContextError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		config := startMockCluster(t, 1).getConfig()
		config.Endpoints = []string{"absent:7400"}
		ctx, cancel := context.WithCancel(t.Context())
		time.AfterFunc(time.Second, cancel)
		_, err := quire.Connect(ctx, config)
		requireError(t, err, context.Canceled)
	})
}

func TestUnknownResultIsNeverClearedByARefusal(t *testing.T) {
	unknown, notFound := refuseWith(errcode.OutcomeUnknown), refuseWith(errcode.NotFound)
	for _, testCase := range []struct {
		name            string
		script          []interceptor
		expectedErr     error
		expectedMethods string
	}{
		{"refusal alone", []interceptor{notFound}, quire.ErrNotFound, "Read Commit"},
		{"lost reply", []interceptor{serveAndLoseReply}, nil, "Read Commit Commit"},
		{"internal error", []interceptor{refuseWith(errcode.Internal), refuseWith(errcode.Unavailable)}, nil, "Read Commit Commit Commit"},
		{"refusal after a commit", []interceptor{serveAndLoseReply, notFound}, nil, "Read Commit Commit ResolveOutcome"},
		{"refusal after no effect", []interceptor{unknown, notFound}, quire.ErrNotFound, "Read Commit Commit ResolveOutcome"},
		{"expiry", []interceptor{unknown, refuseWith(errcode.OutcomeExpired)}, quire.ErrOutcomeExpired, "Read Commit Commit"},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
				mock.scriptReplies("Commit", testCase.script...)
				if _, err := client.Move(t.Context(), "a", "b"); testCase.expectedErr == nil {
					requireNoError(t, err)
				} else {
					requireError(t, err, testCase.expectedErr)
				}
				calls := mock.takeCalls()
				requireEqual(t, "calls", formatMethods(calls), testCase.expectedMethods)
				requests := selectRequests[quirev1.CommitRequest](calls)
				for _, resend := range requests[1:] {
					requireEqual(t, "resent request", resend.String(), requests[0].String())
				}
			})
		})
	}
}

func TestCommitStaysUnknownUntilItLearnsADecision(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		tx := client.Begin()
		tx.Put("key", nil)
		snapshot, err := tx.GetSnapshot(t.Context())
		requireNoError(t, err)
		for _, code := range []errcode.Code{errcode.OutcomeUnknown, errcode.Unavailable, errcode.Overloaded, errcode.PermissionDenied} {
			mock.setInterceptor(refuseWith(code))
			_, err = tx.Commit(t.Context())
			failure := extractError(t, err, quire.ErrOutcomeUnknown)
			requireEqual(t, "id", failure.ID, tx.ID())
			requireEqual(t, "snapshot", failure.Snapshot, snapshot)
		}
		mock.setInterceptor(nil)
		result, err := tx.Commit(t.Context())
		requireNoError(t, err)
		requireEqual(t, "id", result.ID, tx.ID())
	})
}

func TestRetryUsesNextSnapshotAndThenAFreshOne(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		newAbort := func(reason string, nextSnapshot uint64) interceptor {
			return replyWith(&quirev1.CommitResponse{Outcome: &quirev1.Outcome{Reason: reason}, NextSnapshot: nextSnapshot})
		}
		mock.scriptReplies("Commit", newAbort(quire.ReasonConflict, 101), newAbort(quire.ReasonSnapshotTooOld, 102), newAbort(quire.ReasonConflict, 103))
		result, err := client.Move(t.Context(), "a", "b")
		requireNoError(t, err)
		requireEqual(t, "attempt count", result.Attempts, 4)
		calls := mock.takeCalls()
		requireEqual(t, "calls", formatMethods(calls), "Read Commit Commit Commit Read Commit")
		for index, request := range selectRequests[quirev1.CommitRequest](calls) {
			requireEqual(t, "snapshot", request.Snapshot, []uint64{100, 101, 102, 100}[index])
		}

		mock.scriptReplies("Read", refuseWith(errcode.SnapshotTooOld))
		result, err = client.Transact(t.Context(), func(tx *quire.Tx) error {
			_, err := tx.List(t.Context(), "")
			return err
		})
		requireNoError(t, err)
		requireEqual(t, "result of a read-only retry", result, quire.Result{Version: mockSnapshot, Snapshot: mockSnapshot, Attempts: 2})

		// The transaction did not choose the snapshot of this error, so another attempt cannot help.
		_, err = client.Transact(t.Context(), func(*quire.Tx) error { return &quire.Error{Code: quire.CodeSnapshotTooOld} })
		requireError(t, err, quire.ErrSnapshotTooOld)
	})
}

func TestOnlyBlindWritesReuseARecentVersion(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		checkCalls := func(_ quire.Result, err error) string {
			requireNoError(t, err)
			return formatMethods(mock.takeCalls())
		}
		ctx := t.Context()
		requireEqual(t, "first put", checkCalls(client.Put(ctx, "a", nil)), "Read Commit")
		requireEqual(t, "second put", checkCalls(client.Put(ctx, "a", nil)), "Commit")
		requireEqual(t, "delete", checkCalls(client.Delete(ctx, "a")), "Commit")
		requireEqual(t, "copy", checkCalls(client.Copy(ctx, "a", "b")), "Read Commit")
		requireEqual(t, "recursive delete", checkCalls(client.DeletePrefix(ctx, "a/")), "Read Commit")
		time.Sleep(5 * time.Second)
		requireEqual(t, "put after a pause", checkCalls(client.Put(ctx, "a", nil)), "Read Commit")
	})
}

func TestInvalidInputIsRefusedWithoutACall(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		ctx, largeBody := t.Context(), make([]byte, 1<<20)
		checkWrites := func(expected error, addWrites func(*quire.Tx), options ...quire.TxOption) {
			t.Helper()
			tx := client.Begin(options...)
			tx.Put("large", largeBody)
			addWrites(tx)
			_, err := tx.Commit(ctx)
			requireError(t, err, expected)
		}
		for _, key := range []string{"", "\xff", strings.Repeat("k", quire.MaxKeyBytes+1)} {
			checkWrites(quire.ErrInvalidArgument, func(tx *quire.Tx) { tx.Delete(key) })
			checkWrites(quire.ErrInvalidArgument, func(tx *quire.Tx) { tx.Move("a", key) })
			checkWrites(quire.ErrInvalidArgument, func(tx *quire.Tx) { tx.DependOnKey(key) })
			_, err := client.Get(ctx, key)
			requireError(t, err, quire.ErrInvalidArgument)
			_, err = client.PutStream(ctx, key, strings.NewReader(string(largeBody)))
			requireError(t, err, quire.ErrInvalidArgument)
		}
		checkWrites(quire.ErrInvalidArgument, func(tx *quire.Tx) { tx.Copy("a", "a") })
		checkWrites(quire.ErrInvalidArgument, func(tx *quire.Tx) { tx.PutUpload("a", nil) })
		checkWrites(quire.ErrInvalidArgument, (*quire.Tx).Rollback)
		checkWrites(quire.ErrInvalidArgument, func(*quire.Tx) {}, quire.WithID(strings.Repeat("i", 129)))
		checkWrites(quire.ErrInvalidArgument, func(*quire.Tx) {}, quire.AtSnapshot(0))
		checkWrites(quire.ErrInvalidArgument, func(*quire.Tx) {}, quire.WithID(keyspace.FormatGeneratedID(5, 0, 0)), quire.AtSnapshot(6))
		checkWrites(quire.ErrChecksumMismatch, func(tx *quire.Tx) { tx.Put("a", largeBody, quire.WithSHA256([32]byte{})) })
		checkWrites(quire.ErrTooLarge, func(tx *quire.Tx) {
			tx.Put("a", nil, quire.WithMetadata(map[string]string{"name": strings.Repeat("v", quire.MaxMetadataBytes)}))
		})
		checkWrites(quire.ErrTooLarge, func(tx *quire.Tx) {
			for index := range quire.MaxWriteCount / 2 {
				tx.Move(fmt.Sprint("from", index), fmt.Sprint("to", index))
			}
		})
		_, err := client.List(ctx, "", quire.WithLimit(-1))
		requireError(t, err, quire.ErrInvalidArgument)
		_, err = client.OpenRange(ctx, "a", -1, 1)
		requireError(t, err, quire.ErrInvalidArgument)
		_, err = client.Upload(ctx, strings.NewReader(""), quire.ExpectSize(quire.MaxObjectBytes+1))
		requireError(t, err, quire.ErrTooLarge)
		requireEqual(t, "calls", formatMethods(mock.takeCalls()), "")
	})
}

func TestLoadStaysOnCommitGatewaysAfterTheyAllRefused(t *testing.T) {
	const commitGatewayCount = 3
	for _, code := range []errcode.Code{errcode.Unavailable, errcode.Overloaded} {
		synctest.Test(t, func(t *testing.T) {
			mock := startMockCluster(t, 12)
			mock.otherMemberCount = len(mock.addresses) - commitGatewayCount
			mock.setStore(createFolderStore(), 0)
			client := mock.connectClient(t)
			refusal := refuseWith(code)
			mock.scriptReplies("Read", refusal, refusal, refusal, refusal)
			for number := range folderCount {
				_, err := runFolderTransaction(t.Context(), client, number)
				requireNoError(t, err)
				// Only a call that finds every commit gateway unavailable may use another member.
				mayUseOthers := number == 0 && code == errcode.Unavailable
				for _, call := range mock.takeCalls() {
					if call.gatewayIndex >= commitGatewayCount && !mayUseOthers {
						t.Fatalf("after %v, %s of transaction %d went to member %d", code, call.method, number, call.gatewayIndex)
					}
				}
			}
		})
	}
}

func TestOneOtherMemberReplacesCommitGatewaysInAMinority(t *testing.T) {
	const commitGatewayCount, minorityCount, memberCount = 12, 14, 30
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, memberCount)
		mock.otherMemberCount = memberCount - commitGatewayCount
		mock.setStore(createFolderStore(), 0)
		client := mock.connectClient(t)
		mock.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
			if call.gatewayIndex >= minorityCount || call.method == "GetEndpoints" {
				return serve()
			}
			// A node refuses after it has searched for a leader this long.
			lifetime.Sleep(ctx, 2*time.Second)
			return refuseWith(errcode.Unavailable)(ctx, call, serve)
		})
		runTransactions := func(count int) (usedIndexes map[int]bool) {
			mock.takeCalls()
			usedIndexes = map[int]bool{}
			for number := range count {
				_, err := runFolderTransaction(t.Context(), client, number)
				requireNoError(t, err)
			}
			for _, call := range mock.takeCalls() {
				// A probe is a read without operations.
				if request, isRead := call.request.(*quirev1.ReadRequest); !isRead || len(request.Lists) > 0 {
					usedIndexes[call.gatewayIndex] = true
				}
			}
			return usedIndexes
		}
		runTransactions(2 * commitGatewayCount)
		time.Sleep(3 * time.Second)
		startTime := time.Now()
		requireEqual(t, "members used during the partition", len(runTransactions(1000)), 1)
		requireEqual(t, "simulated wait of 1,000 transactions", time.Since(startTime), 0)

		mock.setInterceptor(nil)
		time.Sleep(10 * time.Second)
		for index := range runTransactions(100) {
			if index >= commitGatewayCount {
				t.Fatalf("member %d was used after the partition; expected only commit gateways", index)
			}
		}
	})
}
