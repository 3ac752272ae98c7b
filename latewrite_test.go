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
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestLateWriteUndoesNoWriteOfAnotherClient(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const slowAddress, key = "slow-client", "to/key"
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		config, other := cluster.GetClientConfig(), cluster.Connect()
		config.Dial = cluster.Network.NewDialer(slowAddress)
		var client *quire.Client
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

func TestKnownIssueLateTransactionWithoutReadsUndoesAWrite(t *testing.T) {
	knownissue.ExpectFailure(t, "body after the late transaction")
	synctest.Test(t, func(t *testing.T) {
		const slowAddress = "slow-client"
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		config, other := cluster.GetClientConfig(), cluster.Connect()
		config.Dial = cluster.Network.NewDialer(slowAddress)
		client, err := quire.Connect(t.Context(), config)
		requireNoError(t, err)
		defer client.Close()
		_, err = client.Put(t.Context(), "key", nil)
		requireNoError(t, err)
		cluster.Network.SetSendDelay(slowAddress, time.Second)
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		_, err = client.Transact(ctx, func(tx *quire.Tx) error {
			tx.Put("key", []byte("late"))
			return nil
		})
		requireEqual(t, "the outcome is unknown", errors.Is(err, quire.ErrOutcomeUnknown), true)
		_, err = other.Put(t.Context(), "key", []byte("newer"))
		requireNoError(t, err)
		time.Sleep(3 * time.Second)
		object, err := other.Get(t.Context(), "key")
		requireNoError(t, err)
		requireEqual(t, "body after the late transaction", string(object.Body), "newer")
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
