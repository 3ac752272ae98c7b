package quire_test

import (
	"context"
	"errors"
	"fmt"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestLateWriteUndoesNoWriteOfAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowAddress, key = "slow-client", "to/key"
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		config, other := cluster.GetClientConfig(), cluster.Connect()
		config.Dial = cluster.Network.NewDialer(slowAddress)
		var client *quire.Client
		putKey := func(tx *quire.Tx) error { tx.Put(key, []byte("late")); return nil }
		for name, write := range map[string]func(context.Context) (quire.Result, error){
			"Put": func(ctx context.Context) (quire.Result, error) { return client.Put(ctx, key, []byte("late")) },
			"PutStream": func(ctx context.Context) (quire.Result, error) {
				return client.PutStream(ctx, key, strings.NewReader("late"))
			},
			"Delete": func(ctx context.Context) (quire.Result, error) { return client.Delete(ctx, key) },
			"Copy": func(ctx context.Context) (quire.Result, error) {
				return client.Copy(ctx, "from/key", key, quire.Overwrite())
			},
			"Move": func(ctx context.Context) (quire.Result, error) {
				return client.Move(ctx, "from/key", key, quire.Overwrite())
			},
			"CopyPrefix": func(ctx context.Context) (quire.Result, error) {
				return client.CopyPrefix(ctx, "from/", "to/", quire.Overwrite())
			},
			"Transact": func(ctx context.Context) (quire.Result, error) { return client.Transact(ctx, putKey) },
			"Transact with a read": func(ctx context.Context) (quire.Result, error) {
				return client.Transact(ctx, func(tx *quire.Tx) error { tx.DependOnKey("other"); return putKey(tx) })
			},
			"Transact with a recursive copy": func(ctx context.Context) (quire.Result, error) {
				return client.Transact(ctx, func(tx *quire.Tx) error { tx.CopyPrefix("from/", "to/", quire.Overwrite()); return nil })
			},
			"bulk Transact": func(ctx context.Context) (quire.Result, error) {
				return client.Transact(ctx, func(tx *quire.Tx) error {
					for index := range 3000 {
						tx.Delete(fmt.Sprint("to/", index))
					}
					return putKey(tx)
				})
			},
			"Commit with an id": func(ctx context.Context) (quire.Result, error) {
				tx := client.Begin(quire.WithID(time.Now().String()))
				tx.Delete(key)
				return tx.Commit(ctx)
			},
		} {
			// The commit request is in flight at the first timeout if it needs no snapshot read, and otherwise at the second.
			unknownCount := 0
			for _, timeout := range []time.Duration{500 * time.Millisecond, 1500 * time.Millisecond} {
				var err error
				cluster.Network.SetSendDelay(slowAddress, 0)
				client, err = quire.Connect(t.Context(), config)
				requireNoError(t, err)
				_, err = client.Put(t.Context(), "from/key", []byte("late"))
				requireNoError(t, err)
				cluster.Network.SetSendDelay(slowAddress, time.Second)
				ctx, cancel := context.WithTimeout(t.Context(), timeout)
				_, err = write(ctx)
				if cancel(); errors.Is(err, quire.ErrOutcomeUnknown) {
					unknownCount++
				}
				_, err = other.Put(t.Context(), key, []byte("newer"))
				requireNoError(t, err)
				time.Sleep(3 * time.Second)
				if object, err := other.Get(t.Context(), key); err != nil || string(object.Body) != "newer" {
					t.Errorf("%s with a timeout of %v undid the newer put; error of Get: %v", name, timeout, err)
				}
				requireNoError(t, client.Close())
			}
			requireEqual(t, name+" had an unknown outcome", unknownCount > 0, true)
		}
	})
}

func TestBlindWritersOfAHotKeyCommitInOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
		clients := []*quire.Client{cluster.Connect(0), cluster.Connect(1), cluster.Connect(2)}
		var commits errgroup.Group
		startTime := time.Now()
		for index := range 150 {
			commits.Go(func() error {
				tx := clients[index%len(clients)].Begin(quire.WithID(fmt.Sprint("id-", index)))
				tx.Put(fmt.Sprint("acme/documents/", index), nil)
				tx.Put("acme/status", nil)
				tx.Put(fmt.Sprint("acme/totals/", index%2), nil)
				_, err := tx.Commit(t.Context())
				return err
			})
		}
		requireNoError(t, commits.Wait())
		// One at a time they would take 2 s.
		if elapsed := time.Since(startTime); elapsed > 600*time.Millisecond {
			t.Errorf("the commits took %v of simulated time, expected them to share a few grants", elapsed)
		}
	})
}

func TestSlowTransactionRunsOnceBesideAWriterOfAnUnreadKey(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		config, writer := cluster.GetClientConfig(), cluster.Connect()
		config.Dial = cluster.Network.NewDialer("slow-client")
		client, err := quire.Connect(t.Context(), config)
		requireNoError(t, err)
		defer client.Close()
		cluster.Network.SetSendDelay("slow-client", 300*time.Millisecond)
		tasks := lifetime.NewGroup()
		defer tasks.Stop()
		tasks.StartPeriodic(50*time.Millisecond, func(ctx context.Context) { _, _ = writer.Put(ctx, "acme/status", nil) })
		result, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
			_, err := tx.List(t.Context(), "acme/inbox/")
			time.Sleep(10 * time.Second)
			tx.Put("acme/status", nil)
			return err
		})
		requireNoError(t, err)
		requireEqual(t, "attempts", result.Attempts, 1)
	})
}

func TestContendedTransactionsWithASharedBlindKeyAllCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
		clients := []*quire.Client{cluster.Connect(0), cluster.Connect(1), cluster.Connect(2)}
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		tasks := lifetime.NewGroup()
		defer tasks.Stop()
		tasks.StartPeriodic(time.Millisecond, func(ctx context.Context) { _, _ = clients[0].Put(ctx, "acme/status", nil) })
		var commits errgroup.Group
		for index := range 24 {
			commits.Go(func() error {
				_, err := clients[index%len(clients)].Transact(ctx, func(tx *quire.Tx) error {
					folder := fmt.Sprintf("acme/folder-%d/", index%4)
					_, err := tx.List(ctx, folder)
					tx.Put(fmt.Sprint(folder, index), nil)
					tx.Put("acme/status", nil)
					return err
				})
				return err
			})
		}
		requireNoError(t, commits.Wait())
	})
}

func TestRepeatedPutsOfOneKeyTakeOneAttempt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		for index := range 5 {
			result, err := client.Put(t.Context(), "key", nil)
			requireNoError(t, err)
			requireEqual(t, fmt.Sprint("attempts of put ", index), result.Attempts, 1)
		}
	})
}

func TestConcurrentPutsOfOneKeyAllCommit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		clients := []*quire.Client{cluster.Connect(0), cluster.Connect(1), cluster.Connect(2)}
		var puts errgroup.Group
		for index := range 200 {
			puts.Go(func() error {
				_, err := clients[index%len(clients)].Put(t.Context(), "acme/key", nil)
				return err
			})
		}
		requireNoError(t, puts.Wait())
	})
}

func TestConcurrentPutsOfOneKeyByOneClientHaveNoConflict(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Options{NodeCount: 3}).Connect()
		results := make([]quire.Result, 300)
		var puts errgroup.Group
		for index := range results {
			puts.Go(func() (err error) {
				results[index], err = client.Put(t.Context(), "acme/key", fmt.Append(nil, index))
				return err
			})
		}
		requireNoError(t, puts.Wait())
		lastIndex := 0
		for index, result := range results {
			requireEqual(t, "attempts", result.Attempts, 1)
			if result.Version > results[lastIndex].Version {
				lastIndex = index
			}
		}
		object, err := client.Get(t.Context(), "acme/key")
		requireNoError(t, err)
		requireEqual(t, "body", string(object.Body), fmt.Sprint(lastIndex))
	})
}

func TestQueuedPutsFailConcurrentlyWithoutALeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		client := cluster.Connect()
		_, err := client.Put(t.Context(), "key", nil)
		requireNoError(t, err)
		cluster.Kill(0)
		cluster.Kill(1)
		// Only the first round begins with a recent version.
		for round := range 2 {
			var puts sync.WaitGroup
			getFirstFailureTime := sync.OnceValue(time.Now)
			for range 30 {
				puts.Go(func() {
					_, err := client.Put(t.Context(), fmt.Sprint("key-", round), nil)
					// The queue may time out only while its first put is still running.
					isAfterFirstFailure := getFirstFailureTime().Before(time.Now())
					if err == nil || isAfterFirstFailure && strings.Contains(err.Error(), "the earlier writes") {
						t.Errorf("a put of round %d returned %v, expected the error of the outage and no timeout of the queue", round, err)
					}
				})
				synctest.Wait()
			}
			puts.Wait()
		}
	})
}
