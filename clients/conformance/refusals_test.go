package conformance

import (
	"context"
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func newInjectedError(code errcode.Code) error {
	return errcode.New(code, "the interceptor fails the call")
}

// A refusal of a resend says nothing about the first request, which has committed or may still commit.
func testRefusalAfterLostResponse(t *testing.T, s scenario) {
	for _, isDelivered := range []bool{true, false} {
		key := fmt.Sprint(s.prefix, isDelivered)
		var firstRequest atomic.Pointer[quirev1.CommitRequest]
		d, node := s.connectThroughInterceptor(t, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
			commit, isCommit := request.(*quirev1.CommitRequest)
			switch {
			case !isCommit:
				return forward()
			case firstRequest.Load() != nil:
				return nil, newInjectedError(errcode.NoSpace)
			case isDelivered:
				if _, err := forward(); err != nil {
					return nil, err
				}
			}
			firstRequest.Store(proto.CloneOf(commit))
			return nil, newInjectedError(errcode.OutcomeUnknown)
		})
		result := d.tryCommand(newTransaction("put " + key + " body"))
		if isDelivered {
			requireCode(t, result, "")
			requireNoError(t, s.checkBody(t, key, "body"))
			continue
		}
		requireCode(t, result, "no_space")
		waitUntil(t, func() error {
			late, err := api.Commit.Call(t.Context(), node.peer, firstRequest.Load())
			requireEqual(t, "Committed of the late request", late.GetOutcome().GetCommitted(), false)
			return err
		})
	}
}

// Each caller resolves its own earlier commit, and not those of all others.
func testManyUnknownOutcomes(t *testing.T, s scenario) {
	const callerCount = 40
	var isFailing atomic.Bool
	node := s.startInterceptor(t, release.Support{}, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		switch request.(type) {
		case *quirev1.CommitRequest:
			if isFailing.Load() {
				return nil, newInjectedError(errcode.OutcomeUnknown)
			}
		case *quirev1.ResolveOutcomeRequest:
			// The callers overlap.
			time.Sleep(50 * time.Millisecond)
		}
		return forward()
	})
	var d *driver
	request := command{Operation: "concurrent", Prefix: s.prefix, Count: callerCount}
	// On a busy machine, the client's timeout may pass before a caller sends its commit.
	config, unknownCount := s.buildPlaintextConfig(node.address), 0
	for config.TimeoutMs = 2000; unknownCount < callerCount/2; config.TimeoutMs *= 2 {
		var result reply
		if d, result = startDriver(t, s.language, config); result.Code == "" {
			isFailing.Store(true)
			unknownCount = strings.Count(strings.Join(d.runCommand(request).Values, " "), "outcome_unknown")
		}
		if config.TimeoutMs > s.config.TimeoutMs {
			t.Fatalf("only %d of %d outcomes are unknown", unknownCount, callerCount)
		}
	}
	isFailing.Store(false)
	earlierCount, roundCount := node.getCallCount(api.ResolveOutcome.GetName()), 0
	waitUntil(t, func() error {
		if roundCount++; strings.Join(d.runCommand(request).Values, "") != "" {
			return fmt.Errorf("a commit of round %d has failed", roundCount)
		}
		return nil
	})
	if callCount := node.getCallCount(api.ResolveOutcome.GetName()) - earlierCount; callCount < unknownCount || callCount > 4*callerCount*roundCount {
		t.Fatalf("%d rounds made %d calls of ResolveOutcome for %d unknown outcomes", roundCount, callCount, unknownCount)
	}
}

// A node refuses a search at once while the index moves from a dead node.
func testSearchDuringIndexFailover(t *testing.T, s scenario) {
	var searchCount atomic.Int32
	d, _ := s.connectThroughInterceptor(t, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		if _, isSearch := request.(*quirev1.SearchRequest); !isSearch {
			return forward()
		} else if searchCount.Add(1) <= 2 {
			return nil, newInjectedError(errcode.IndexUnavailable)
		}
		return &quirev1.SearchResponse{Hits: []*quirev1.SearchHit{{Key: "hit"}}}, nil
	})
	requireValues(t, d.runCommand(command{Operation: "search", Text: "budget", Version: 1}), "hit")
}

// A node with little memory refuses a page of many decoded entries.
func testPageAboveNodeMemory(t *testing.T, s scenario) {
	const maxItemCount = 2
	d, _ := s.connectThroughInterceptor(t, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		read, _ := request.(*quirev1.ReadRequest)
		for _, list := range read.GetLists() {
			if !list.Packed && (list.Limit == 0 || list.Limit > maxItemCount) {
				return nil, newInjectedError(errcode.TooLarge)
			}
		}
		return forward()
	})
	d.runCommand(s.newTransaction("put ~/a", "put ~/b", "put ~/c"))
	requireValues(t, d.runCommand(s.newTransaction("list ~/")), s.expandKeys("~/a", "~/b", "~/c")...)
}

// The interceptor answers as release 0.5.0 does, which returns a purged object for the read window.
func testNodeOfPreviousRelease(t *testing.T, s scenario) {
	support := release.Support{Release: "v0.5.0", Min: release.BaseClusterVersion, Max: release.BaseClusterVersion}
	opened, err := s.rootClient.Snapshot(t.Context())
	requireNoError(t, err)
	defer opened.Close()
	node := s.startInterceptor(t, support, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		if read, isRead := request.(*quirev1.ReadRequest); isRead {
			read.HistorySnapshot, read.ReadTicket = 0, api.GetReadTicket(opened.ShareWith(t.Context()))
		}
		response, err := forward()
		if read, isRead := response.(*quirev1.ReadResponse); isRead && err == nil {
			read.HistorySnapshot, read.ReadTicket = 0, nil
		}
		return response, err
	})
	config, version := s.buildPlaintextConfig(node.address), s.putObject(t, s.prefix+"a", "old")
	if s.language == "go" {
		// Its handshake names the release, so it refuses the node altogether.
		s.putObject(t, s.prefix+"a", "new")
	} else {
		requireValues(t, connectDriver(t, s.language, config).runCommand(s.newTransaction("get ~/a", "list ~/", "put ~/a new")), "old", s.prefix+"a")
	}
	s.purgePrefix(t)
	read := s.newSnapshotReads(version, "get ~/a")
	requireCode(t, connectDriver(t, s.language, s.buildPlaintextConfig(node.address, s.startInterceptor(t, release.Support{}, forwardCall).address)).tryCommand(read), "snapshot_too_old")

	// On a busy machine, the client's timeout may pass before the node answers.
	for config.TimeoutMs = 500; config.TimeoutMs < s.config.TimeoutMs; config.TimeoutMs *= 2 {
		d, result := startDriver(t, s.language, config)
		if result.Code == "" {
			result = d.tryCommand(read)
		}
		if requireCode(t, result, "unavailable"); strings.Contains(result.Message, "0.5.0, which ignores") {
			return
		}
	}
	t.Fatal("no error names the release of the node")
}

func forwardCall(_ context.Context, _ proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
	return forward()
}

// A request that cannot be encoded is no failure of a node. Python's message refuses the value itself.
func testUnencodableRequest(t *testing.T, s scenario) {
	requireCode(t, connectDriver(t, s.language, s.config).tryCommand(command{Operation: "search", Text: "budget", Count: -1}), "invalid_argument")
}

func testSeedsOfTwoClusters(t *testing.T, s scenario) {
	config := s.config
	config.Endpoints = []string{s.config.Endpoints[0], s.foreignCluster.config.Endpoints[0]}
	// A client disregards a seed that answers late.
	waitUntil(t, func() error {
		if _, result := startDriver(t, s.language, config); result.Code != "invalid_argument" {
			return fmt.Errorf("code is %q (%s), expected invalid_argument", result.Code, result.Message)
		}
		return nil
	})
}
