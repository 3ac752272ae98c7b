package s3gateway

import (
	"bufio"
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

// sharedLink limits the bytes that a gateway sends, which gives a simulated cluster a fixed capacity.
type sharedLink struct {
	net.Conn
	byteDuration time.Duration
	// slot serializes the writes of all connections. A mutex would stop the fake time.
	slot chan struct{}
}

func (l sharedLink) Write(data []byte) (int, error) {
	l.slot <- struct{}{}
	time.Sleep(time.Duration(len(data)) * l.byteDuration)
	<-l.slot
	return l.Conn.Write(data)
}

// sendPut returns the response to one attempt on a new connection, or status 0 after timeout.
func sendPut(listener *pipeListener, token quire.Token, key, body string, timeout time.Duration) (status int, document string) {
	const payloadHash = "UNSIGNED-PAYLOAD"
	put, _ := http.NewRequestWithContext(context.Background(), http.MethodPut, "http://gateway/"+key, strings.NewReader(body))
	put.Header.Set(payloadHashHeader, payloadHash)
	_ = v4.NewSigner().SignHTTP(put.Context(), aws.Credentials{AccessKeyID: token.AccessKeyID, SecretAccessKey: token.Secret}, put, payloadHash, "s3", defaultRegion, time.Now())
	callerEnd, serverEnd := net.Pipe()
	defer callerEnd.Close()
	listener.connections <- serverEnd
	_ = callerEnd.SetDeadline(time.Now().Add(timeout))
	go func() { _ = put.Write(callerEnd) }()
	response, err := http.ReadResponse(bufio.NewReader(callerEnd), put)
	if err != nil {
		return 0, ""
	}
	defer response.Body.Close()
	content, _ := io.ReadAll(response.Body)
	return response.StatusCode, string(content)
}

// Each caller repeats a put at once after its timeout, and together they have several times the work that the link serves in that time.
func TestGoodputSurvivesCallersThatTimeOutAndRetry(t *testing.T) {
	checkOverload(t, overload{callerCount: 400, bodyBytes: 8 << 10, putsPerSecond: 50, timeout: 3 * time.Second})
}

// In an overload, the wait for admission stalls every write, which then commits at its known version.
func TestStalledWriteAwaitsAdmission(t *testing.T) {
	const blockerCount = 2000
	runWithClockFixture(t, func(f *clockFixture) {
		knownVersion := f.recreateObject("acme/key", "old").Version
		f.recreateObject("acme/other", "newer")
		r, released := f.newRequest(), make(chan struct{})
		r.guard = latewrite.NewGuard(nil, time.Second, time.Now().Add(-2*time.Second), knownVersion)
		var (
			tasks        sync.WaitGroup
			attemptCount atomic.Int64
			commitErr    error
		)
		tasks.Go(func() {
			commitErr = r.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
				if attemptCount.Add(1) == 1 {
					for range blockerCount {
						tasks.Go(func() { _, _ = f.client.Transact(ctx, func(*quire.Tx) error { <-released; return nil }) })
					}
					time.Sleep(time.Millisecond)
				}
				_, err := tx.Stat(ctx, "acme/key")
				tx.Put("acme/key", []byte("stalled"))
				return err
			})
		})
		time.Sleep(100 * time.Millisecond)
		countWhileFull := attemptCount.Load()
		close(released)
		tasks.Wait()
		if f.requireSuccess(nil, commitErr); countWhileFull != 1 || attemptCount.Load() != 2 {
			f.Errorf("%d of %d attempts began while the admission was full, expected 1 of 2", countWhileFull, attemptCount.Load())
		}
	})
}

// overload is a closed loop of callers, on a link whose capacity is putsPerSecond.
type overload struct {
	callerCount, bodyBytes, putsPerSecond int
	timeout                               time.Duration
}

func checkOverload(t *testing.T, load overload) {
	const rampDuration, warmup, duration, errorBackoff = 10 * time.Second, 45 * time.Second, 15 * time.Second, time.Second
	t.Parallel()
	runWithClockFixture(t, func(f *clockFixture) {
		f.requireSuccess(f.client.Put(f.Context(), "acme/", nil))
		token, err := f.client.CreateToken(f.Context(), quire.TokenOptions{})
		f.requireSuccess(nil, err)
		config, slot := f.cluster.GetClientConfig(), make(chan struct{}, 1)
		dial := config.Dial
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			if err != nil {
				return nil, err
			}
			return sharedLink{connection, time.Second / time.Duration(load.bodyBytes*load.putsPerSecond), slot}, nil
		}
		server, err := Connect(f.Context(), Config{Cluster: config, BufferBytes: 1 << 30})
		f.requireSuccess(nil, err)
		defer server.Close()
		listener, tasks := &pipeListener{connections: make(chan net.Conn)}, lifetime.NewGroup()
		tasks.Start(func(ctx context.Context) { _ = server.Serve(ctx, listener) })
		defer tasks.Stop()

		var (
			callers                     sync.WaitGroup
			successCount, slowDownCount atomic.Int64
		)
		startTime, body := time.Now(), strings.Repeat("x", load.bodyBytes)
		for index := range load.callerCount {
			callers.Go(func() {
				time.Sleep(min(load.timeout, rampDuration) * time.Duration(index) / time.Duration(load.callerCount))
				for keyNumber := 0; time.Since(startTime) < warmup+duration; {
					switch status, document := sendPut(listener, token, fmt.Sprintf("acme/%d/%d", index, keyNumber), body, load.timeout); status {
					case 0:
					case http.StatusOK:
						if keyNumber++; time.Since(startTime) >= warmup && time.Since(startTime) < warmup+duration {
							successCount.Add(1)
						}
					default:
						if strings.Contains(document, "<Code>SlowDown</Code>") {
							slowDownCount.Add(1)
						}
						time.Sleep(errorBackoff)
					}
				}
			})
		}
		callers.Wait()
		goodput := float64(successCount.Load()) / duration.Seconds()
		f.Logf("goodput: %.1f puts/s, with %d answers of SlowDown", goodput, slowDownCount.Load())
		if goodput < float64(load.putsPerSecond)/2 {
			f.Errorf("expected half of the capacity under %+v", load)
		}
	})
}
