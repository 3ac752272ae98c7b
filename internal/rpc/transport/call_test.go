package transport

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

func checkConcurrentCalls(t *testing.T, peer *Peer) {
	sizes := []int{0, 1, 4000, 16 << 10, 40 << 10, 600 << 10, 100, 100}
	var callers sync.WaitGroup
	for callerIndex := range 32 {
		callers.Go(func() {
			for callIndex := range 16 {
				pattern := []byte{byte(callerIndex), byte(callIndex), 1}
				if err := callEcho(t.Context(), peer, bytes.Repeat(pattern, sizes[(callerIndex+callIndex)%len(sizes)]/3)); err != nil {
					t.Error(err)
				}
			}
		})
	}
	callers.Wait()
	requireNoError(t, callEcho(t.Context(), peer, bytes.Repeat([]byte("abc"), 3<<20)))
}

func TestConcurrentCallsGetTheirOwnResponses(t *testing.T) {
	t.Run("loopback", func(t *testing.T) { checkConcurrentCalls(t, connectLoopback(t, newEchoServer(t))) })
	t.Run("TLS", func(t *testing.T) { checkConcurrentCalls(t, connectOverTLS(t, newEchoServer(t))) })
	t.Run("simulated", func(t *testing.T) {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			f.network.SetDelay(time.Millisecond, time.Millisecond)
			checkConcurrentCalls(t, f.peer)
			if count := f.dialCount.Load(); count != 1 {
				t.Fatalf("dialed %d times, expected 1", count)
			}
		})
	})
}

func TestRemoteAndLocalCallsReportErrorsAlike(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		localPool := f.newPool(t, PoolConfig{Local: f.server, LocalAddress: serverAddress})
		peers := []*Peer{f.peer, localPool.GetPeer(f.peer.GetTarget())}
		for _, peer := range peers {
			requireError(t, <-startCustomCall(t.Context(), peer, nil), errcode.UnknownEndpoint, ErrNotSent)
		}
		for _, peer := range peers {
			callFailingHandler := func(handlerErr error) error {
				customMethod.Handle(f.server, func(context.Context, *testMessage) (*testMessage, error) { return nil, handlerErr })
				return <-startCustomCall(t.Context(), peer, &testMessage{})
			}
			coded := &errcode.Error{Code: errcode.SnapshotTooOld, Message: "too old", OldestVersion: 9}
			if actual := errcode.From(callFailingHandler(fmt.Errorf("read: %w", coded))); *actual != *coded {
				t.Fatalf("got %+v, expected %+v", *actual, *coded)
			}
			requireError(t, callFailingHandler(errors.New("uncoded")), errcode.Internal)
			requireError(t, callFailingHandler(newNotSentError("nested", Target{}, errNoAddress)), errcode.Unavailable)
			requireNoError(t, callFailingHandler(nil))

			customMethod.Handle(f.server, blockUntilCanceled)
			ctx, cancel := context.WithTimeout(t.Context(), time.Second)
			requireError(t, <-startCustomCall(ctx, peer, nil), errcode.Unavailable, ErrNoReply, context.DeadlineExceeded)
			requireError(t, <-startCustomCall(ctx, peer, nil), errcode.Unavailable, ErrNotSent, context.DeadlineExceeded)
			cancel()
		}
		f.server.Close()
		synctest.Wait()
		for _, peer := range peers {
			requireError(t, callEcho(t.Context(), peer, nil), errcode.Unavailable, ErrNotSent)
		}
	})
}

func TestLocalCallPassesPointers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		pool := f.newPool(t, PoolConfig{Local: f.server, LocalAddress: serverAddress})
		request := &testMessage{}
		response, err := echoMethod.Call(t.Context(), pool.GetPeer(Target{Address: serverAddress}), request)
		if response != request || f.dialCount.Load() != 0 {
			t.Fatalf("got response %p and error %v after %d dials, expected %p", response, err, f.dialCount.Load(), request)
		}
		for _, target := range []Target{{Address: serverAddress, NodeID: 8}, {NodeID: 8}} {
			requireError(t, callEcho(t.Context(), pool.GetPeer(target), nil), errcode.Unavailable, ErrNotSent)
			if pool.GetPeer(target).IsHealthy() {
				t.Fatalf("%v is healthy", target)
			}
		}
	})
}

func TestHandlerContextEndsWithTheCall(t *testing.T) {
	triggers := map[string]func(*fixture, context.CancelFunc){
		"cancel":       func(_ *fixture, cancel context.CancelFunc) { cancel() },
		"reset":        func(f *fixture, _ context.CancelFunc) { f.network.ResetConnections(clientAddress) },
		"close pool":   func(f *fixture, _ context.CancelFunc) { f.pool.Close() },
		"close server": func(f *fixture, _ context.CancelFunc) { f.server.Close() },
	}
	for name, trigger := range triggers {
		t.Run(name, func(t *testing.T) {
			runWithFixture(t, func(t *testing.T, f *fixture) {
				contexts := make(chan context.Context, 1)
				customMethod.Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
					contexts <- ctx
					return blockUntilCanceled(ctx, request)
				})
				ctx, cancel := context.WithCancel(t.Context())
				defer cancel()
				result := startCustomCall(ctx, f.peer, nil)
				handlerContext := <-contexts
				trigger(f, cancel)
				requireError(t, <-result, errcode.Unavailable, ErrNoReply, ctx.Err())
				synctest.Wait()
				if handlerContext.Err() == nil {
					t.Fatal("the handler's context has not ended")
				}
			})
		})
	}
}

// The handler blocks the server's reader, so the socket fills and direct writes become partial.
func TestSendKeepsOrderAndNeverBlocksOnAFullSocket(t *testing.T) {
	t.Run("plaintext", func(t *testing.T) { checkFullSocket(t, connectLoopback) })
	t.Run("TLS", func(t *testing.T) { checkFullSocket(t, connectOverTLS) })
}

func checkFullSocket(t *testing.T, connect func(testing.TB, *Server) *Peer) {
	server := newEchoServer(t)
	peer := connect(t, server)
	resume, received := make(chan struct{}), make(chan uint64, 200)
	customMethod.HandleInOrder(server, func(request *testMessage) {
		<-resume
		received <- request.Snapshot
	})
	requireNoError(t, callEcho(t.Context(), peer, nil))
	data := make([]byte, 300<<10)
	for index := range cap(received) {
		if err := customMethod.Send(peer, &testMessage{Snapshot: uint64(index), Data: data[:index%2*len(data)]}); err != nil {
			t.Error(err)
		}
	}
	close(resume)
	requireNoError(t, callEcho(t.Context(), peer, nil))
	for index := range cap(received) {
		if actual := <-received; actual != uint64(index) {
			t.Fatalf("got request %d, expected %d", actual, index)
		}
	}
}

func TestSendReachesConcurrentAndLocalHandlers(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		localPeer := f.newPool(t, PoolConfig{Local: f.server, LocalAddress: serverAddress}).GetPeer(f.peer.GetTarget())
		received := make(chan *testMessage, 1)
		for _, peer := range []*Peer{f.peer, localPeer} {
			customMethod.HandleInOrder(f.server, func(request *testMessage) { received <- request })
			requireNoError(t, customMethod.Send(peer, &testMessage{}))
			<-received
			customMethod.Handle(f.server, func(ctx context.Context, request *testMessage) (*testMessage, error) {
				received <- request
				return blockUntilCanceled(ctx, request)
			})
			requireNoError(t, customMethod.Send(peer, &testMessage{}))
			<-received
		}
	})
}

func TestBlockedConnectionBoundsItsQueueAndHonorsContexts(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
		f.setPartitioned(true)
		request := &testMessage{Data: make([]byte, 4<<20)}
		ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
		defer cancel()
		startTime := time.Now()
		requireError(t, callEcho(ctx, f.peer, request.Data), errcode.Unavailable, ErrNoReply, context.DeadlineExceeded)
		for range maxQueuedRequestBytes / len(request.Data) {
			requireNoError(t, echoMethod.Send(f.peer, request))
		}
		requireError(t, echoMethod.Send(f.peer, request), errcode.Overloaded, ErrNotSent)
		requireError(t, callEcho(t.Context(), f.peer, nil), errcode.Overloaded, ErrNotSent)
		if elapsed := time.Since(startTime); elapsed != 10*time.Millisecond {
			t.Fatalf("blocked for %v, expected the timeout of 10ms", elapsed)
		}
		f.setPartitioned(false)
		synctest.Wait()
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
	})
}

func TestServerStopsReadingWhileResponsesAreUnread(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		response, handledCount := &testMessage{Data: make([]byte, 4<<20)}, 0
		customMethod.Handle(f.server, func(context.Context, *testMessage) (*testMessage, error) {
			handledCount++
			return response, nil
		})
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
		f.network.SetBlocked(serverAddress, clientAddress, true)
		var results []<-chan error
		for range 12 {
			results = append(results, startCustomCall(t.Context(), f.peer, nil))
			synctest.Wait()
		}
		if limit := maxQueuedResponseBytes/len(response.Data) + 1; handledCount > limit {
			t.Fatalf("handled %d calls, expected at most %d", handledCount, limit)
		}
		customMethod.Handle(f.server, handleEcho)
		f.network.SetBlocked(serverAddress, clientAddress, false)
		for _, result := range results {
			requireNoError(t, <-result)
		}
	})
}

func TestCallLimitAffectsOneConnection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		customMethod.Handle(f.server, blockUntilCanceled)
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
		connection := f.peer.connections[LaneRead].Load()
		for range maxCallsPerConnection {
			_, err := connection.startCall(customMethod.info, rawPayload(nil), 0)
			requireNoError(t, err)
		}
		requireError(t, callEcho(t.Context(), f.peer, nil), errcode.Overloaded, ErrNotSent)
		_, err := bulkEchoMethod.Call(t.Context(), f.peer, nil)
		requireNoError(t, err)
	})
}

func TestWorkerPoolBoundsAndTrimsWorkers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var workers workerPool
		defer workers.close()
		resume := make(chan struct{})
		halfOfLimit := task{requestBytes: maxRequestBytesPerLane / 2, run: func() { <-resume }}
		requireNoError(t, workers.submit(halfOfLimit))
		requireNoError(t, workers.submit(halfOfLimit))
		requireError(t, workers.submit(halfOfLimit), errcode.Overloaded)
		close(resume)
		// Worker 1 serves a task in every interval, and worker 2 none.
		for _, expectedCount := range []int{2, 1, 1} {
			synctest.Wait()
			requireNoError(t, workers.submit(halfOfLimit))
			time.Sleep(workerTrimInterval)
			synctest.Wait()
			workers.mutex.Lock()
			idleCount := len(workers.idleWorkers)
			workers.mutex.Unlock()
			if idleCount != expectedCount {
				t.Fatalf("got %d idle workers, expected %d", idleCount, expectedCount)
			}
		}
	})
}

func TestOversizedMessagesAreTooLarge(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		oversized := &testMessage{Data: make([]byte, MaxMessageBytes)}
		customMethod.Handle(f.server, func(context.Context, *testMessage) (*testMessage, error) { return oversized, nil })
		requireError(t, callEcho(t.Context(), f.peer, oversized.Data), errcode.TooLarge)
		requireError(t, echoMethod.Send(f.peer, oversized), errcode.TooLarge)
		requireError(t, <-startCustomCall(t.Context(), f.peer, nil), errcode.TooLarge)
		requireNoError(t, callEcho(t.Context(), f.peer, nil))
	})
}

func TestHandlerPanicTerminatesTheProcess(t *testing.T) {
	const variable = "QUIRE_TEST_HANDLER_PANIC"
	if os.Getenv(variable) != "" {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			customMethod.HandleInOrder(f.server, func(*testMessage) { panic("handler defect") })
			t.Log(<-startCustomCall(t.Context(), f.peer, nil))
		})
		return
	}
	command := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
	command.Env = append(os.Environ(), variable+"=1")
	if output, err := command.CombinedOutput(); err == nil || !strings.Contains(string(output), "panic: handler defect") {
		t.Fatalf("child process exited with %v and output %q, expected a panic", err, output)
	}
}

func TestOwnerLeavesHandlersToOtherOwners(t *testing.T) {
	workers, resume := workerPool{maxHandlerCount: 90}, make(chan struct{})
	for index, expectedCount := range []int{80, 9, 1} {
		blocked := task{owner: []string{"acme", "beta", "gamma"}[index], run: func() { <-resume }}
		for range expectedCount {
			requireNoError(t, workers.submit(blocked))
		}
		requireError(t, workers.submit(blocked), errcode.Overloaded)
	}
	close(resume)
	if workers.close(); len(workers.countByOwner) > 0 {
		t.Errorf("countByOwner is %v after all tasks have ended", workers.countByOwner)
	}
}
