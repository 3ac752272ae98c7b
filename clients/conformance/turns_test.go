package conformance

import (
	"context"
	"fmt"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const mockTicket = 7

// attemptCounter counts the distinct ids of commit requests, since a client may send one several times.
type attemptCounter struct {
	ids   sync.Map
	count atomic.Int32
}

func (c *attemptCounter) addRequest(request proto.Message) {
	if commit, isCommit := request.(*quirev1.CommitRequest); isCommit {
		if _, isKnown := c.ids.LoadOrStore(strings.Clone(commit.Id), true); !isKnown {
			c.count.Add(1)
		}
	}
}

func testFolderEditors(t *testing.T, s scenario) {
	const editorCount = 30
	var attempts attemptCounter
	d, _ := s.connectThroughInterceptor(t, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		if read, _ := request.(*quirev1.ReadRequest); read.GetTurnHoldMs() != 0 {
			// On a busy machine, the default term may end before the commit.
			read.TurnHoldMs = uint32(lease.MaxFolderTerm.Milliseconds())
		}
		attempts.addRequest(request)
		return forward()
	})
	result := d.runCommand(command{Operation: "concurrent", Prefix: s.prefix, Count: editorCount, Steps: s.newTransaction("list ~/", "increment ~/count").Steps})
	requireValues(t, result, make([]string, editorCount)...)
	requireNoError(t, s.checkBody(t, s.prefix+"count", strconv.Itoa(editorCount)))
	if attemptCount := attempts.count.Load(); attemptCount > editorCount*6/5 {
		t.Fatalf("%d commits took %d attempts", editorCount, attemptCount)
	}
}

// The mock grants a turn only to a repetition with its ticket. Each transaction must pass that to Commit or EndTurn.
func testPendingTurn(t *testing.T, s scenario) {
	var lastEnd atomic.Value
	d, _ := s.connectThroughInterceptor(t, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		switch request := request.(type) {
		case *quirev1.CommitRequest:
			lastEnd.Store(fmt.Sprint("Commit ", request.TurnTicket))
			request.TurnTicket = 0
		case *quirev1.EndTurnRequest:
			lastEnd.Store(fmt.Sprint("EndTurn ", request.Ticket))
			return &quirev1.EndTurnResponse{}, nil
		case *quirev1.ReadRequest:
			if request.TurnHoldMs == 0 {
				break
			} else if request.TurnTicket != mockTicket {
				return &quirev1.ReadResponse{TurnPending: true, TurnTicket: mockTicket}, nil
			}
			request.TurnHoldMs, request.TurnTicket = 0, 0
			response, err := forward()
			if err == nil {
				response.(*quirev1.ReadResponse).TurnTicket = mockTicket
			}
			return response, err
		}
		return forward()
	})
	for _, test := range []struct{ steps, code, expected string }{
		{"list ~/,put ~/a", "", "Commit 7"},
		{"list ~/", "", "EndTurn 7"},
		{"list ~/,put ~/a,fail", "function_error", "EndTurn 7"},
		{"list-r ~/,put ~/a", "", "Commit 0"},
		{"get ~/b,list ~/,put ~/a", "", "Commit 0"},
	} {
		lastEnd.Store("")
		requireCode(t, d.tryCommand(s.newTransaction(strings.Split(test.steps, ",")...)), test.code)
		waitUntil(t, func() error {
			if actual := lastEnd.Load(); actual != test.expected {
				return fmt.Errorf("steps %q ended with %q, expected %q", test.steps, actual, test.expected)
			}
			return nil
		})
	}
}

// A refusal has no listing, which must not pass for an empty one.
func testRefusedTurn(t *testing.T, s scenario) {
	const cause = "the mock refuses the turn"
	node := s.startInterceptor(t, release.Support{}, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		if read, _ := request.(*quirev1.ReadRequest); read.GetTurnHoldMs() != 0 {
			return &quirev1.ReadResponse{TurnRefusal: cause}, nil
		}
		return forward()
	})
	config := s.buildPlaintextConfig(node.address)
	config.TimeoutMs = 1000
	d := waitForDriver(t, s.language, config)
	// On a busy machine, the client's timeout may pass before the mock answers.
	waitUntil(t, func() error {
		if result := d.tryCommand(s.newTransaction("list ~/", "put ~/a")); result.Code != "overloaded" || !strings.Contains(result.Message, cause) {
			return fmt.Errorf("code is %q (%s), expected overloaded", result.Code, result.Message)
		}
		return nil
	})
	requireEqual(t, "number of commits", node.getCallCount(api.Commit.GetName()), 0)
}

// Another writer aborts every attempt that has no range lease.
func testRepeatedConflicts(t *testing.T, s scenario) {
	for _, test := range []struct {
		steps           []string
		maxAttemptCount int32
	}{{[]string{"increment ~/a"}, 4}, {[]string{"list ~/", "increment ~/a"}, 14}} {
		var attempts attemptCounter
		d, _ := s.connectThroughInterceptor(t, func(ctx context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
			if read, isRead := request.(*quirev1.ReadRequest); isRead {
				// A turn would delay the other writer.
				read.TurnHoldMs = 0
			}
			commit, isCommit := request.(*quirev1.CommitRequest)
			if attempts.addRequest(request); isCommit && !lease.ID(commit.TurnTicket).HasRanges() && attempts.count.Load() <= test.maxAttemptCount {
				if _, err := s.rootClient.Put(ctx, s.prefix+"a", []byte("10")); err != nil {
					return nil, err
				}
			}
			return forward()
		})
		d.runCommand(s.newTransaction(test.steps...))
		if attemptCount := attempts.count.Load(); attemptCount < 2 || attemptCount > test.maxAttemptCount {
			t.Fatalf("steps %q took %d attempts, expected 2 to %d", test.steps, attemptCount, test.maxAttemptCount)
		}
	}
}

// After one conflict, a slow function runs under a lease that it renews, and a later writer waits for its commit.
func testSlowFunction(t *testing.T, s scenario) {
	d, node := s.connectThroughInterceptor(t, forwardCall)
	pauseCount, laterWrite := 0, make(chan error, 1)
	d.runCommand(s.newTransaction("increment ~/a", "pause").withPauseHandler(func() {
		if pauseCount++; pauseCount == 1 {
			s.putObject(t, s.prefix+"a", "10")
			time.Sleep(lease.DefaultTerm)
			return
		}
		requireEqual(t, "number of attempts", pauseCount, 2)
		go func() {
			_, err := s.rootClient.Put(t.Context(), s.prefix+"a", []byte("later"))
			laterWrite <- err
		}()
		node.waitForCalls(t, api.TakeTurn.GetName(), 2)
		requireNoError(t, s.checkBody(t, s.prefix+"a", "10"))
	}))
	requireNoError(t, <-laterWrite)
	requireNoError(t, s.checkBody(t, s.prefix+"a", "later"))
}
