package gateway_test

import (
	"context"
	"encoding/hex"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// checkCommitDelay calls commit, and fails t if key is still absent at keyspace.MaxCommitDelaySeconds after its change time.
func checkCommitDelay(t *testing.T, reader *quire.Client, key string, commit func()) {
	var calls sync.WaitGroup
	calls.Go(commit)
	readTimes := map[quire.Version]time.Time{}
	for range 200 {
		startTime := time.Now()
		if results, err := reader.Read(t.Context(), quire.Reads{}); err == nil {
			readTimes[results.Version] = startTime
		}
		time.Sleep(100 * time.Millisecond)
	}
	calls.Wait()
	time.Sleep(20 * time.Second)
	info, err := reader.Stat(t.Context(), key)
	if err != nil {
		t.Fatal(err)
	}
	if delay := readTimes[info.Version-1].Sub(info.ChangeTime); delay > keyspace.MaxCommitDelaySeconds*time.Second || delay < -time.Second {
		t.Errorf("key %q was committed %v of simulated time after its change time, expected 0 to %d s", key, delay, keyspace.MaxCommitDelaySeconds)
	}
}

// slowConnection writes 5 MiB a second.
type slowConnection struct{ net.Conn }

func (c slowConnection) Write(data []byte) (writtenBytes int, err error) {
	for part := range slices.Chunk(data, 256<<10) {
		time.Sleep(time.Duration(len(part)) * time.Second / (5 << 20))
		partBytes, err := c.Conn.Write(part)
		if writtenBytes += partBytes; err != nil {
			return writtenBytes, err
		}
	}
	return writtenBytes, nil
}

// beginLargeTransaction returns a transaction with a bundle of 30 MB.
func beginLargeTransaction(client *quire.Client) *quire.Tx {
	tx := client.Begin()
	random, value := rand.NewChaCha8([32]byte{}), make([]byte, 4000)
	for index := range 3800 {
		_, _ = random.Read(value)
		tx.Put(fmt.Sprint("acme/", index), nil, quire.WithMetadata(map[string]string{"name": hex.EncodeToString(value)}))
	}
	return tx
}

// stallingConnection delays the first large write, and those concurrent with it, for 1.5 s.
type stallingConnection struct {
	net.Conn
	getStallEndTime func() time.Time
}

func (c stallingConnection) Write(data []byte) (int, error) {
	if len(data) >= 32<<10 {
		time.Sleep(time.Until(c.getStallEndTime()))
	}
	return c.Conn.Write(data)
}

func TestLinkStallDelaysALargeCommitOnlyByItsDuration(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		getStallEndTime := sync.OnceValue(func() time.Time { return time.Now().Add(1500 * time.Millisecond) })
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, ConfigureNode: func(_ int, config *node.Config) {
			dial := config.Dial
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := dial(ctx, address)
				return stallingConnection{connection, getStallEndTime}, err
			}
		}})
		cluster.WaitUntilHealthy(time.Minute)
		client, startTime := cluster.Connect(0), time.Now()
		_, err := beginLargeTransaction(client).Commit(t.Context())
		if duration := time.Since(startTime); err != nil || duration < time.Second || duration > 2*time.Second {
			t.Fatalf("the commit returned %v after %v of simulated time, expected a success after 1s to 2s", err, duration)
		}
		if info, err := client.Stat(t.Context(), "acme/0"); err != nil || info.ChangeTime.After(time.Now()) {
			t.Errorf("the change time is %v with error %v, expected at most %v", info.ChangeTime, err, time.Now())
		}
	})
}

func TestCommitWithASlowBundleHasARecentChangeTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, ConfigureNode: func(_ int, config *node.Config) {
			dial := config.Dial
			config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
				connection, err := dial(ctx, address)
				return slowConnection{connection}, err
			}
		}})
		cluster.WaitUntilHealthy(time.Minute)
		config := cluster.GetClientConfig(0)
		config.Timeout = time.Minute
		writer, err := quire.Connect(t.Context(), config)
		if err != nil {
			t.Fatal(err)
		}
		defer writer.Close()
		checkCommitDelay(t, cluster.Connect(1), "acme/0", func() {
			tx := beginLargeTransaction(writer)
			// Storing the bundle once takes 6 s.
			startTime := time.Now()
			if _, err := tx.Commit(t.Context()); err != nil || time.Since(startTime) > 10*time.Second {
				t.Errorf("the commit returned %v after %v of simulated time, expected a success within 10s", err, time.Since(startTime))
			}
		})
	})
}

func TestOneFastClockMovesNoChangeTimeOfAnotherNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, ConfigureNode: func(index int, config *node.Config) {
			if index == 0 {
				config.Clock = func() time.Time { return time.Now().Add(time.Hour) }
			}
		}})
		time.Sleep(15 * time.Second)
		client := cluster.Connect(1)
		_, putErr := client.Put(t.Context(), "acme/key", nil)
		if info, err := client.Stat(t.Context(), "acme/key"); putErr != nil || err != nil || info.ChangeTime.After(time.Now()) {
			t.Errorf("the change time is %v with errors %v and %v, expected at most %v", info.ChangeTime, putErr, err, time.Now())
		}
	})
}

func TestChangeTimesFollowABackwardStepOfAllClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var offset atomic.Int64
		offset.Store(int64(time.Hour))
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, ConfigureNode: func(_ int, config *node.Config) {
			config.Clock = func() time.Time { return time.Now().Add(time.Duration(offset.Load())) }
		}})
		client := cluster.Connect(1)
		time.Sleep(13 * time.Second)
		offset.Store(0)
		time.Sleep(1500 * time.Millisecond)
		_, putErr := client.Put(t.Context(), "acme/key", nil)
		if info, err := client.Stat(t.Context(), "acme/key"); putErr != nil || err != nil || info.ChangeTime.After(time.Now()) {
			t.Errorf("the change time is %v with errors %v and %v, expected at most %v", info.ChangeTime, putErr, err, time.Now())
		}
	})
}
