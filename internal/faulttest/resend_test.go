package faulttest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/chaos"
	"github.com/palisade-docs/quire/internal/history"
	"github.com/palisade-docs/quire/internal/keyspace"
	"github.com/palisade-docs/quire/internal/testcluster"
)

// A commit whose reply is lost has one effect, one outcome and one version: after the leader dies,
// after a restart of every node, and until it expires.
func TestResendAfterLostReply(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name          string
		nodeCount     int
		isGeneratedID bool
	}{{"caller_id", 3, false}, {"generated_id", 5, true}} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, test.nodeCount, 7, func(t *testing.T, f *fixture) {
				client, leader := f.connectClient(), f.cluster.FindLeader()
				source, destination := chaos.NewPut(f.generateID(), f.generateBody(2000)), f.generateID()
				request := &chaos.Request{ID: f.generateID(), Snapshot: f.commitPut(client, failoverTimeout, source)}
				if test.isGeneratedID {
					request.ID = keyspace.FormatGeneratedID(request.Snapshot, 1, 2)
				}
				// A blind put has no conflict, so a second execution would commit, with a second version.
				moved := chaos.NewPut(destination, f.generateBody(2000))
				request.Writes = []chaos.Write{moved, {Write: history.Write{Kind: history.WriteDelete, Key: source.Key}}}

				f.sendAndLoseReply(leader, request)
				_ = f.cluster.Kill(leader)
				f.load.RecordEvent(fmt.Sprintf("kill the leader, node %d", leader))
				f.cluster.Network.SetBlocked(f.config.Endpoints[leader], testcluster.ClientAddress, false)
				survivors := f.listNodesExcept(leader)[:2]
				version := f.resendConcurrently(request, survivors)
				f.requireObject(client, failoverTimeout, moved, version)

				f.cluster.CutPower(false, f.listNodesExcept()...)
				f.restartNodes(f.listNodesExcept()...)
				if resentVersion := f.resendConcurrently(request, []int{leader, survivors[0]}); resentVersion != version {
					t.Fatalf("after a restart the resend has version %d, expected %d", resentVersion, version)
				}

				f.load.StopWorkers()
				if err := f.load.ResolveUndecided(t.Context()); err != nil {
					t.Fatal(err)
				}
				f.resendUntilExpired(request, version)
				f.requireObject(client, failoverTimeout, moved, version)
			})
		})
	}
}

func (f *fixture) sendAndLoseReply(gateway int, request *chaos.Request) {
	address := f.config.Endpoints[gateway]
	// This request opens the connection, which a blocked route would prevent.
	f.load.SendRequest(f.t.Context(), address, &chaos.Request{ID: f.generateID()})
	f.cluster.Network.SetBlocked(address, testcluster.ClientAddress, true)
	ctx, cancel := context.WithTimeout(f.t.Context(), 500*time.Millisecond)
	defer cancel()
	if reply := f.load.SendRequest(ctx, address, request); reply.Error != history.ErrorOutcomeUnknown {
		f.t.Fatalf("the send has outcome %v and error %q, expected a lost reply", reply.Outcome, reply.Error)
	}
	read := f.connectClient(f.listNodesExcept(gateway)...).Read(f.t.Context(), history.Query{Key: request.Writes[0].Key})
	if read.Error != "" || len(read.Reads[0].Objects) == 0 {
		f.t.Fatalf("the request whose reply was lost has no visible effect (read error %q)", read.Message)
	}
}

// resendConcurrently sends request through all gateways at once until each reports a commit, and
// returns their common version.
func (f *fixture) resendConcurrently(request *chaos.Request, gateways []int) (version uint64) {
	f.t.Helper()
	f.waitForSuccess(chaos.RecoveryTimeout, func() *history.Operation {
		replies := make([]*history.Operation, len(gateways))
		var sends sync.WaitGroup
		for position, index := range gateways {
			sends.Go(func() { replies[position] = f.load.SendRequest(f.t.Context(), f.config.Endpoints[index], request) })
		}
		sends.Wait()
		for _, reply := range replies {
			if reply.Error != "" {
				return reply
			}
			if !reply.IsCommitted() || *reply.Outcome != *replies[0].Outcome {
				f.t.Fatalf("concurrent resends are %v and %v, expected one commit", replies[0].Outcome, reply.Outcome)
			}
		}
		version = replies[0].Outcome.Version
		return replies[0]
	})
	return version
}

// resendUntilExpired requires the same version from each resend until the first outcome_expired, and
// that error from then on. The history check rejects an early expiry.
func (f *fixture) resendUntilExpired(request *chaos.Request, version uint64) {
	expiredCount := 0
	for index, deadline := 0, time.Now().Add(3*outcomeRetention); expiredCount < len(f.config.Endpoints); index++ {
		switch reply := f.load.SendRequest(f.t.Context(), f.config.Endpoints[index%len(f.config.Endpoints)], request); {
		case reply.Error == history.ErrorOutcomeExpired:
			expiredCount++
		case expiredCount > 0 || !reply.IsCommitted() || reply.Outcome.Version != version:
			f.t.Fatalf("after %d expired replies the resend has outcome %v and error %q, expected version %d and then only outcome_expired",
				expiredCount, reply.Outcome, reply.Message, version)
		case time.Now().After(deadline):
			f.t.Fatalf("the outcome has not expired after %v; the retention is %v", 3*outcomeRetention, outcomeRetention)
		default:
			time.Sleep(10 * time.Second)
		}
	}
}
