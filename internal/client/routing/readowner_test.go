package routing

import (
	"context"
	"fmt"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/simnet"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// refuseFirstAttempt runs a call whose first attempt, at target, gets overloaded.
func refuseFirstAttempt[Request any](t *testing.T, router *Router, target *Gateway, kind CallKind, request *Request) {
	var attemptCount atomic.Int32
	if _, err := Call(t.Context(), router, &Options{Gateway: target, Kind: kind}, func(context.Context, *transport.Peer, *Request) (*struct{}, error) {
		if attemptCount.Add(1) == 1 {
			return nil, errcode.New(errcode.Overloaded, "the queue is full")
		}
		return &struct{}{}, nil
	}, request); err != nil {
		t.Fatal(err)
	}
}

func TestOnlyRefusedReadsMoveAFolderFromItsOwner(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		pool, tasks := transport.NewPool(transport.PoolConfig{Path: transport.ClientPath, Dial: simnet.New(1).NewDialer("client")}), lifetime.NewGroup()
		defer pool.Close()
		defer tasks.Stop()
		router := NewRouter(pool, tasks, nil, time.Minute)
		var endpoints []*quirev1.Endpoint
		for index := range uint64(4) {
			endpoints = append(endpoints, &quirev1.Endpoint{NodeId: index + 1, Address: fmt.Sprint("node", index, ":7400"), IsCommitGateway: index < 2})
		}
		router.setEndpoints(endpoints)
		owner := router.PickReadGateway("folder/")
		for _, gateway := range router.list.Load().preferred {
			gateway.latencies[KindRead].EndCall(time.Microsecond)
		}
		if refuseFirstAttempt(t, router, owner, KindUnmeasured, &quirev1.SearchRequest{}); router.PickReadGateway("folder/") != owner {
			t.Error("the reads left the owner after a refused search")
		}
		if refuseFirstAttempt(t, router, owner, KindRead, &quirev1.ReadRequest{}); router.PickReadGateway("folder/") == owner {
			t.Error("the reads stay at the owner after a refused read")
		}
	})
}
