package quire_test

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"slices"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const packetBytes = 2 << 10

// rateLimiter is one direction of a link that all connections of a client share.
type rateLimiter struct {
	bytesPerSecond int
	mutex          sync.Mutex
	idleTime       time.Time
}

func (l *rateLimiter) waitForBytes(byteCount int) {
	l.mutex.Lock()
	delay := max(time.Until(l.idleTime), 0) + time.Duration(byteCount)*time.Second/time.Duration(l.bytesPerSecond)
	l.idleTime = time.Now().Add(delay)
	l.mutex.Unlock()
	time.Sleep(delay)
}

type limitedConnection struct {
	net.Conn
	upstream, downstream *rateLimiter
}

func (c limitedConnection) Read(buffer []byte) (int, error) {
	count, err := c.Conn.Read(buffer[:min(len(buffer), packetBytes)])
	c.downstream.waitForBytes(count)
	return count, err
}

func (c limitedConnection) Write(data []byte) (writtenBytes int, err error) {
	for count := 0; writtenBytes < len(data) && err == nil; writtenBytes += count {
		packet := data[writtenBytes:min(len(data), writtenBytes+packetBytes)]
		c.upstream.waitForBytes(len(packet))
		count, err = c.Conn.Write(packet)
	}
	return writtenBytes, err
}

// limitBandwidth returns config with one link of bytesPerSecond to all addresses except unlimitedAddresses.
func limitBandwidth(config quire.Config, bytesPerSecond int, unlimitedAddresses ...string) quire.Config {
	dial, upstream, downstream := config.Dial, &rateLimiter{bytesPerSecond: bytesPerSecond}, &rateLimiter{bytesPerSecond: bytesPerSecond}
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		socket, err := dial(ctx, address)
		if slices.Contains(unlimitedAddresses, address) {
			return socket, err
		}
		return limitedConnection{socket, upstream, downstream}, err
	}
	return config
}

func connectOverSlowLink(t *testing.T, config quire.Config, bytesPerSecond int, unlimitedAddresses ...string) *quire.Client {
	client, err := quire.Connect(t.Context(), limitBandwidth(config, bytesPerSecond, unlimitedAddresses...))
	requireNoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

func TestSlowTransfersCompleteNearTheLinkRate(t *testing.T) {
	const pieceCount = 2
	body := createRandomBody(pieceCount * 4 << 20)
	for _, bytesPerSecond := range []int{8_000, 1_000_000} {
		t.Run(fmt.Sprint(bytesPerSecond), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mock := startMockCluster(t, 3)
				mock.setStore(map[string][]byte{"video": body}, 0)
				client := connectOverSlowLink(t, mock.getConfig(), bytesPerSecond)
				startTime := time.Now()
				_, err := client.Get(t.Context(), "video")
				requireNoError(t, err)
				_, err = client.PutStream(t.Context(), "copy", bytes.NewReader(body))
				requireNoError(t, err)
				minDuration := time.Duration(2*len(body)) * time.Second / time.Duration(bytesPerSecond)
				if elapsed := time.Since(startTime); elapsed > minDuration*11/10 {
					t.Errorf("the transfers took %v of virtual time, expected at most 10%% above %v", elapsed, minDuration)
				}
			})
		})
	}
}

// Each direction takes over three times the timeout.
func TestCallsQueuedOnASlowLinkDoNotTimeOut(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock, body := startMockCluster(t, 1), createRandomBody(1<<20)
		mock.setStore(map[string][]byte{"photo": body}, 0)
		client := connectOverSlowLink(t, mock.getConfig(), 1_000_000)
		for _, transferBody := range []func() error{
			func() error { _, err := client.Get(t.Context(), "photo"); return err },
			func() error { _, err := client.Put(t.Context(), "photo", body); return err },
		} {
			results := make(chan error, 32)
			for range cap(results) {
				go func() { results <- transferBody() }()
			}
			for range cap(results) {
				requireNoError(t, <-results)
			}
		}
	})
}

func TestStalledCallTimesOutBesideFlowingReplies(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, 1)
		mock.setStore(map[string][]byte{"photo": createRandomBody(100_000)}, 0)
		client := connectOverSlowLink(t, mock.getConfig(), 100_000)
		mock.scriptReplies("Read", func(ctx context.Context, _ mockCall, _ func() (any, error)) (any, error) {
			<-ctx.Done()
			return nil, ctx.Err()
		})
		result := make(chan error, 1)
		go func() {
			_, err := client.Stat(t.Context(), "photo")
			result <- err
		}()
		time.Sleep(time.Second)
		for range 25 {
			_, err := client.Get(t.Context(), "photo")
			requireNoError(t, err)
		}
		requireEqual(t, "count of ended calls", len(result), 1)
		requireError(t, <-result, quire.ErrUnavailable)
	})
}

// The commit request takes longer than the conflict window, and other commits keep superseding its snapshot.
func TestTransactionOutlastingTheConflictWindowInTransitCommits(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, other *quire.Client) {
		client, body := connectOverSlowLink(t, cluster.GetClientConfig(), 20_000), createRandomBody(200_000)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		result := make(chan error, 1)
		go func() {
			_, err := client.Transact(ctx, func(tx *quire.Tx) error {
				for index := range 5 {
					tx.Put(fmt.Sprint("photo", index), body[index:])
				}
				return nil
			})
			result <- err
		}()
		for ; len(result) == 0; time.Sleep(5 * time.Second) {
			putText(t, other, "other", "text")
		}
		requireNoError(t, <-result)
	})
}

func TestTransfersFailOverFromAGatewayWithASlowLink(t *testing.T) {
	body := createRandomBody(2 << 20)
	for name, transferBody := range map[string]func(context.Context, *quire.Client) error{
		"get": func(ctx context.Context, client *quire.Client) error { _, err := client.Get(ctx, "video"); return err },
		"put": func(ctx context.Context, client *quire.Client) error {
			_, err := client.Put(ctx, "video", body)
			return err
		},
	} {
		for _, workerCount := range []int{1, 8} {
			t.Run(fmt.Sprint(name, workerCount), func(t *testing.T) {
				synctest.Test(t, func(t *testing.T) {
					// One body takes 17 s on the slow link.
					const bytesPerSecond, maxDuration = 125_000, 3 * time.Second
					mock := startMockCluster(t, 3)
					mock.setStore(map[string][]byte{"video": body}, 0)
					client := connectOverSlowLink(t, mock.getConfig(), bytesPerSecond, mock.addresses[0], mock.addresses[2])
					var workers sync.WaitGroup
					for range workerCount {
						workers.Go(func() {
							for range 32 / workerCount {
								time.Sleep(2 * time.Millisecond)
								startTime := time.Now()
								if err := transferBody(t.Context(), client); err != nil || time.Since(startTime) > maxDuration {
									t.Errorf("the transfer returned %v after %v of virtual time, expected nil within %v", err, time.Since(startTime), maxDuration)
									return
								}
							}
						})
					}
					workers.Wait()
				})
			})
		}
	}
}

// Bodies this small stay in the commit request, which takes longer than the conflict window.
func TestTransactionThatAlwaysExpiresInTransitFails(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, other *quire.Client) {
		client, body := connectOverSlowLink(t, cluster.GetClientConfig(), 20_000), createRandomBody(200)
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Minute)
		defer cancel()
		result, attemptCount := make(chan error, 1), 0
		go func() {
			_, err := client.Transact(ctx, func(tx *quire.Tx) error {
				attemptCount++
				for index := range 5000 {
					tx.Put(fmt.Sprint("note", index), body)
				}
				return nil
			})
			result <- err
		}()
		for ; len(result) == 0; time.Sleep(5 * time.Second) {
			putText(t, other, "other", "text")
		}
		requireError(t, <-result, quire.ErrSnapshotTooOld)
		requireEqual(t, "attempt count", attemptCount, 3)
	})
}

func TestGetFailsOverToAFasterLimitedLink(t *testing.T) {
	checkFailoverToLimitedLinks(t, func(ctx context.Context, client *quire.Client) error { _, err := client.Get(ctx, "video"); return err })
}

func TestPutFailsOverToAFasterLimitedLink(t *testing.T) {
	body := createRandomBody(4 << 20)
	checkFailoverToLimitedLinks(t, func(ctx context.Context, client *quire.Client) error {
		_, err := client.Put(ctx, "video", body)
		return err
	})
}

func checkFailoverToLimitedLinks(t *testing.T, transferBody func(context.Context, *quire.Client) error) {
	synctest.Test(t, func(t *testing.T) {
		// One body takes 38 s on the slow link, and 5.2 s on each of the others.
		const slowBytesPerSecond, fastBytesPerSecond, maxDuration = 110_000, 800_000, 15 * time.Second
		mock := startMockCluster(t, 3)
		mock.setStore(map[string][]byte{"video": createRandomBody(4 << 20)}, 0)
		config := mock.getConfig()
		for index, bytesPerSecond := range []int{fastBytesPerSecond, slowBytesPerSecond, fastBytesPerSecond} {
			config = limitBandwidth(config, bytesPerSecond, slices.Concat(mock.addresses[:index], mock.addresses[index+1:])...)
		}
		client, err := quire.Connect(t.Context(), config)
		requireNoError(t, err)
		defer client.Close()
		for range 32 {
			startTime := time.Now()
			requireNoError(t, transferBody(t.Context(), client))
			if elapsed := time.Since(startTime); elapsed > maxDuration {
				t.Fatalf("the transfer took %v of virtual time, expected a failover within %v", elapsed, maxDuration)
			}
		}
	})
}
