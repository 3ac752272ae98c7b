package gateway_test

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// connectWithDelay returns a client with a slow link. Computation takes no simulated time, so sendDelay replaces a large prefix.
func (f *fixture) connectWithDelay(sendDelay time.Duration) *quire.Client {
	const address = "mover"
	f.cluster.Network.SetSendDelay(address, sendDelay)
	config := f.cluster.GetClientConfig()
	config.Dial = f.cluster.Network.NewDialer(address)
	client, err := quire.Connect(f.Context(), config)
	if err != nil {
		f.Fatal(err)
	}
	f.Cleanup(func() { _ = client.Close() })
	return client
}

// startWriter commits addWrites every 20 ms until the result is stopped, and requires that each call succeeds.
func (f *fixture) startWriter(addWrites func(tx *quire.Tx, number int)) *lifetime.Group {
	writer := lifetime.NewGroup()
	writer.Start(func(ctx context.Context) {
		for number := 0; lifetime.Sleep(ctx, 20*time.Millisecond); number++ {
			if _, err := f.client.Transact(f.Context(), func(tx *quire.Tx) error { addWrites(tx, number); return nil }); err != nil {
				f.Errorf("the concurrent writer failed: %v", err)
			}
		}
	})
	time.Sleep(200 * time.Millisecond)
	return writer
}

func putIntoSubfolder(tx *quire.Tx, _ int) { tx.Put("source/logs/current", nil) }

func TestRecursiveMoveCommitsBesideAnyWriter(t *testing.T) {
	for name, addWrites := range map[string]func(*quire.Tx, int){
		"subfolder":      putIntoSubfolder,
		"new subfolders": func(tx *quire.Tx, number int) { tx.Put(fmt.Sprintf("source/%d/a/b", number), nil) },
		"recursive copy": func(tx *quire.Tx, _ int) { tx.CopyPrefix("template/", "source/copy/", quire.Overwrite()) },
		"unregistered folder": func(tx *quire.Tx, _ int) {
			for _, key := range []string{"a/1", "b/1", "c/1", "d/1", "source/1"} {
				tx.Put(key, nil)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				f.commitWrites(newPut("source/a", ""), newPut("template/a", ""))
				mover := f.connectWithDelay(150 * time.Millisecond)
				defer f.startWriter(addWrites).Stop()
				ctx, cancel := context.WithTimeout(f.Context(), 15*time.Second)
				defer cancel()
				if result, err := mover.MovePrefix(ctx, "source/", "archive/"); err != nil || result.Attempts > 2 {
					f.Errorf("MovePrefix returned %v after %d attempts, expected a commit within 2", err, result.Attempts)
				}
			})
		})
	}
}

func TestTransactionsOnSubtreesCommitBesideWriters(t *testing.T) {
	for name, addOperations := range map[string]func(context.Context, *quire.Tx, string) error{
		"delete": func(_ context.Context, tx *quire.Tx, prefix string) error { tx.DeletePrefix(prefix); return nil },
		"copy": func(_ context.Context, tx *quire.Tx, prefix string) error {
			tx.CopyPrefix(prefix, "copy/"+prefix)
			return nil
		},
		"dependency": func(_ context.Context, tx *quire.Tx, prefix string) error { tx.DependOnPrefix(prefix); return nil },
		"recursive listing": func(ctx context.Context, tx *quire.Tx, prefix string) error {
			_, err := tx.List(ctx, prefix, quire.Recursive())
			return err
		},
		"delimited listing": func(ctx context.Context, tx *quire.Tx, prefix string) error {
			_, err := tx.List(ctx, prefix)
			return err
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				client := f.connectWithDelay(100 * time.Millisecond)
				for _, prefix := range []string{"first/", "second/"} {
					defer f.startWriter(func(tx *quire.Tx, number int) { tx.Put(fmt.Sprint(prefix, number, "/a"), nil) }).Stop()
				}
				ctx, cancel := context.WithTimeout(f.Context(), 15*time.Second)
				defer cancel()
				if _, err := client.Transact(ctx, func(tx *quire.Tx) error {
					defer tx.Put("manifest", nil)
					return errors.Join(addOperations(ctx, tx, "first/"), addOperations(ctx, tx, "second/"))
				}); err != nil {
					f.Error(err)
				}
			})
		})
	}
}

func TestRecursiveWriteWithoutASnapshotCommitsAtItsFirstAttempt(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.cluster.Network.SetDelay(10*time.Millisecond, 0)
		f.commitWrites(newPut("source/a", ""))
		client := f.connectWithDelay(50 * time.Millisecond)
		for range 4 {
			defer f.startWriter(putIntoSubfolder).Stop()
		}
		for index := range 3 {
			transfer := &quirev1.Transfer{From: "source/", To: fmt.Sprint("raw/", index, "/"), Recursive: true}
			if outcome := f.decideRequest(index, newRequest(&quirev1.Write{Operation: &quirev1.Write_Copy{Copy: transfer}})).Outcome; !outcome.Committed {
				f.Errorf("Commit at node %d aborted: %s", index, outcome.Reason)
			}
			tx := client.Begin()
			tx.CopyPrefix("source/", fmt.Sprint("begin/", index, "/"))
			if _, err := tx.Commit(f.Context()); err != nil {
				f.Error(err)
			}
		}
	})
}

func TestAbandonedPrefixLockDelaysOnlyItsWriters(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		if _, err := api.TakeTurn.Call(f.Context(), f.peers[0], &quirev1.TakeTurnRequest{Prefixes: []string{"source/"}, HoldMs: 60_000}); err != nil {
			f.Fatal(err)
		}
		startTime := time.Now()
		for _, key := range []string{"source0", "sourc/a", "source/a/b"} {
			_, err := f.client.Put(f.Context(), key, nil)
			if isDelayed := time.Since(startTime) > lease.MaxTerm/2; err != nil || isDelayed != (key == "source/a/b") {
				f.Errorf("Put(%q) returned %v after %v of simulated time", key, err, time.Since(startTime))
			}
		}
	})
}

func TestPutsCommitBetweenTheLocksOfSlowTransactions(t *testing.T) {
	checkPutsBesideSlowTransactions(t, true, 2)
}

func TestPutsCommitBesideSlowTransactionsWithoutRecursiveWrites(t *testing.T) {
	checkPutsBesideSlowTransactions(t, false, 2)
}

// checkPutsBesideSlowTransactions bounds the latency of puts, and expects at least minCommitCount slow transactions to commit.
func checkPutsBesideSlowTransactions(t *testing.T, hasRecursiveWrite bool, minCommitCount int64) {
	for _, functionDuration := range []time.Duration{3 * time.Second, 6 * time.Second} {
		t.Run(functionDuration.String(), func(t *testing.T) {
			runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
				const workerCount = 8
				var commitCount atomic.Int64
				workers := lifetime.NewGroup()
				defer workers.Stop()
				for range workerCount {
					workers.Start(func(ctx context.Context) {
						for ctx.Err() == nil {
							if _, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
								_, err := tx.List(ctx, "source/", quire.Recursive())
								lifetime.Sleep(ctx, functionDuration)
								tx.Put("source/manifest", nil)
								if hasRecursiveWrite {
									tx.DeletePrefix("source/tmp/")
								}
								return err
							}); err == nil {
								commitCount.Add(1)
							}
						}
					})
					time.Sleep(functionDuration / workerCount)
				}
				for startTime := time.Now(); time.Since(startTime) < 10*functionDuration; time.Sleep(200 * time.Millisecond) {
					putTime := time.Now()
					if _, err := f.client.Put(f.Context(), "source/inbox/a", nil); err != nil || time.Since(putTime) > lease.MaxTerm+time.Second {
						f.Fatalf("Put returned %v after %v of simulated time", err, time.Since(putTime))
					}
				}
				if commitCount.Load() < minCommitCount {
					f.Errorf("%d slow transactions committed, expected at least %d", commitCount.Load(), minCommitCount)
				}
			})
		})
	}
}

func TestMoveCommitsBesideRecursiveDeletesOfAbsentKeys(t *testing.T) {
	for deletedPrefix, expectedAttempts := range map[string]int{"tmp-": 1, "acme/tmp-": 1, "acme/arch": 2, "acme/archive/": 2, "acme/archive/é": 2} {
		t.Run(deletedPrefix, func(t *testing.T) {
			runWithCluster(t, func(f *fixture) {
				f.commitWrites(newPut("acme/project/été", ""))
				mover := f.connectWithDelay(150 * time.Millisecond)
				defer f.startWriter(func(tx *quire.Tx, _ int) { tx.DeletePrefix(deletedPrefix, quire.AllowPartialName()) }).Stop()
				ctx, cancel := context.WithTimeout(f.Context(), 15*time.Second)
				defer cancel()
				result, err := mover.Transact(ctx, func(tx *quire.Tx) error {
					tx.DependOnDestination("acme/archive/été")
					tx.MovePrefix("acme/project/", "acme/archive/")
					return nil
				})
				if err != nil || result.Attempts != expectedAttempts {
					f.Errorf("Transact returned %v after %d attempts, expected a commit after %d", err, result.Attempts, expectedAttempts)
				}
			})
		})
	}
}

func TestSlowReadersOfSubfoldersDelayNoWriteThatSpansThem(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		const folderCount, functionDuration = 8, 3 * time.Second
		workers := lifetime.NewGroup()
		defer workers.Stop()
		for index := range folderCount {
			folder := fmt.Sprintf("acme/team-%d/", index)
			workers.StartPeriodic(500*time.Millisecond, func(ctx context.Context) { _, _ = f.client.Put(ctx, folder+"inbox/a", nil) })
			workers.StartPeriodic(time.Millisecond, func(ctx context.Context) {
				_, _ = f.client.Transact(ctx, func(tx *quire.Tx) error {
					_, err := tx.List(ctx, folder, quire.Recursive())
					lifetime.Sleep(ctx, functionDuration)
					tx.Put(folder+"manifest", nil)
					return err
				})
			})
			time.Sleep(4 * functionDuration / folderCount)
		}
		for range 20 {
			startTime := time.Now()
			if _, err := f.client.DeletePrefix(f.Context(), "acme/tmp-", quire.AllowPartialName()); err != nil || time.Since(startTime) > time.Second {
				f.Fatalf("DeletePrefix returned %v after %v of simulated time", err, time.Since(startTime))
			}
			time.Sleep(500 * time.Millisecond)
		}
	})
}

// commitBesideDisjointLocks commits addWrites while the subfolders "acme/team-N/" have staggered locks of 6 s.
func commitBesideDisjointLocks(t *testing.T, addWrites func(tx *quire.Tx)) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		const folderCount = 8
		for index := range folderCount {
			f.commitWrites(newPut(fmt.Sprintf("acme/team-%d/manifest", index), ""))
		}
		workers := lifetime.NewGroup()
		defer workers.Stop()
		workers.Start(func(ctx context.Context) {
			for index := 0; lifetime.Sleep(ctx, time.Second); index++ {
				_, _ = api.TakeTurn.Call(ctx, f.peers[0], &quirev1.TakeTurnRequest{Prefixes: []string{fmt.Sprintf("acme/team-%d/", index%folderCount)}, HoldMs: 6000})
			}
		})
		time.Sleep(5 * time.Second)
		ctx, cancel := context.WithTimeout(f.Context(), 2*lease.MaxTerm)
		defer cancel()
		if _, err := f.client.Transact(ctx, func(tx *quire.Tx) error { addWrites(tx); return nil }); err != nil {
			f.Errorf("the write beside disjoint locks failed: %v", err)
		}
	})
}

func TestPartialNameDeleteCommitsBesideDisjointLocks(t *testing.T) {
	commitBesideDisjointLocks(t, func(tx *quire.Tx) { tx.DeletePrefix("acme/tmp-", quire.AllowPartialName()) })
}

func TestPutsIntoAllFoldersCommitBesideDisjointLocks(t *testing.T) {
	commitBesideDisjointLocks(t, func(tx *quire.Tx) {
		for index := range 8 {
			tx.Put(fmt.Sprintf("acme/team-%d/notice", index), nil)
		}
	})
}

func TestMoveOfTheirParentCommitsBesideDisjointLocks(t *testing.T) {
	commitBesideDisjointLocks(t, func(tx *quire.Tx) { tx.MovePrefix("acme/", "archive/") })
}

// A client drops the answer of the slower of two hedged calls, which may be the one that commits.
func TestResendOfACommittedTransactionIsAnsweredDuringALock(t *testing.T) {
	for _, turnHoldMs := range []uint32{0, 350} {
		runWithCluster(t, func(f *fixture) {
			request := newRequest(newPut("acme/manifest", "body"))
			request.Id, request.TurnHoldMs = keyspace.FormatGeneratedID(f.commitWrites(newPut("other", "")), 1, 1), turnHoldMs
			version := f.decideRequest(0, request).Outcome.GetVersion()
			if _, err := api.TakeTurn.Call(f.Context(), f.peers[0], &quirev1.TakeTurnRequest{Prefixes: []string{"acme/"}, HoldMs: 8000}); err != nil {
				f.Fatal(err)
			}
			if response := f.decideRequest(0, request); version == 0 || response.Outcome.GetVersion() != version {
				f.Errorf("the resend with turn_hold_ms %d got %v, expected the commit at version %d", turnHoldMs, response, version)
			}
		})
	}
}

// startSlowWorkers gives each folder "acme/team-N/" a plain writer and a worker that repeats a slow transaction on its subtree.
func (f *fixture) startSlowWorkers(commitCounts []atomic.Int64, functionDuration time.Duration) *lifetime.Group {
	workers := lifetime.NewGroup()
	for index := range commitCounts {
		folder := fmt.Sprintf("acme/team-%d/", index)
		workers.StartPeriodic(500*time.Millisecond, func(ctx context.Context) {
			if _, err := f.client.Put(ctx, folder+"inbox/a", nil); err != nil && ctx.Err() == nil {
				f.Errorf("Put into %q failed: %v", folder, err)
			}
		})
		workers.StartPeriodic(time.Millisecond, func(ctx context.Context) {
			if f.summarizeSubtree(ctx, folder, functionDuration, index%2 == 0) == nil {
				commitCounts[index].Add(1)
			}
		})
		time.Sleep(4 * functionDuration / time.Duration(len(commitCounts)+1))
	}
	return workers
}

func (f *fixture) summarizeSubtree(ctx context.Context, folder string, functionDuration time.Duration, hasRecursiveWrite bool) error {
	_, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
		_, err := tx.List(ctx, folder, quire.Recursive())
		lifetime.Sleep(ctx, functionDuration)
		tx.Put(folder+"manifest", nil)
		if hasRecursiveWrite {
			tx.DeletePrefix(folder + "tmp/")
		}
		return err
	})
	return err
}

func TestSpanningWritesAndSlowTransactionsAllCommit(t *testing.T) {
	const folderCount, functionDuration = 4, 6 * time.Second
	putIntoFolders := func(ctx context.Context, f *fixture, indexes ...int) error {
		_, err := f.client.Transact(ctx, func(tx *quire.Tx) error {
			for _, index := range indexes {
				tx.Put(fmt.Sprintf("acme/team-%d/notices/a", index%folderCount), nil)
			}
			return nil
		}, quire.LimitRetriesToTimeout())
		return err
	}
	moveParent := func(tx *quire.Tx, number int) {
		tx.MovePrefix("acme/", fmt.Sprint("archive/", number, "/"))
		tx.Put("acme/a", nil)
	}
	for name, sendWrite := range map[string]func(ctx context.Context, f *fixture, number int) error{
		"all folders": func(ctx context.Context, f *fixture, _ int) error { return putIntoFolders(ctx, f, 0, 1, 2, 3) },
		"two folders": func(ctx context.Context, f *fixture, number int) error { return putIntoFolders(ctx, f, 0, number) },
		"move": func(ctx context.Context, f *fixture, number int) error {
			_, err := f.client.Transact(ctx, func(tx *quire.Tx) error { moveParent(tx, number); return nil })
			return err
		},
		"move from Begin": func(ctx context.Context, f *fixture, number int) error {
			// A longer lock that begins during an attempt has priority.
			for {
				tx := f.client.Begin()
				moveParent(tx, number)
				if _, err := tx.Commit(ctx); !errors.Is(err, quire.ErrConflict) {
					return err
				}
			}
		},
		"slow parent": func(ctx context.Context, f *fixture, _ int) error {
			return f.summarizeSubtree(ctx, "acme/", functionDuration, false)
		},
	} {
		t.Run(name, func(t *testing.T) {
			if testing.Short() && name != "move" {
				t.Skip("each case simulates over a minute")
			}
			runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
				commitCounts := make([]atomic.Int64, folderCount)
				defer f.startSlowWorkers(commitCounts, functionDuration).Stop()
				for index := range commitCounts {
					commitCounts[index].Store(0)
				}
				ctx, cancel := context.WithTimeout(f.Context(), 50*functionDuration)
				defer cancel()
				for number, folderIndex := 0, 0; folderIndex < folderCount; number++ {
					if err := sendWrite(ctx, f, number); err != nil {
						f.Fatalf("write %d failed while folder %d had %d slow commits: %v", number, folderIndex, commitCounts[folderIndex].Load(), err)
					}
					if commitCounts[folderIndex].Load() >= 2 {
						folderIndex++
					}
					time.Sleep(300 * time.Millisecond)
				}
			})
		})
	}
}

func TestRecursiveMoveCommitsBesideAWriterThatItsGatewayCannotReach(t *testing.T) {
	runWithOptions(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		leaderIndex := f.cluster.FindLeader()
		writerIndex := (leaderIndex + 1) % 3
		f.cluster.Partition([]int{writerIndex}, []int{(leaderIndex + 2) % 3})
		mover := f.connectWithDelay(150 * time.Millisecond)
		writer := lifetime.NewGroup()
		defer writer.Stop()
		writer.StartPeriodic(50*time.Millisecond, func(ctx context.Context) {
			_, _ = api.Commit.Call(ctx, f.peers[writerIndex], newRequest(newPut(fmt.Sprint("source/", time.Now().UnixNano(), "/a"), "")))
		})
		for number := range 12 {
			time.Sleep(time.Second + time.Duration(number)*time.Millisecond)
			ctx, cancel := context.WithTimeout(f.Context(), time.Minute)
			_, err := mover.MovePrefix(ctx, "source/", fmt.Sprint("archive/", number, "/"))
			if cancel(); err != nil {
				f.Fatalf("move %d failed: %v", number, err)
			}
		}
	})
}
