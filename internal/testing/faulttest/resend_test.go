package faulttest

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// A commit whose reply is lost has one effect, one outcome and one version: after the leader dies,
// after a restart of every node, and past the retention, where only a generated id expires.
func TestResendAfterLostReply(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name          string
		nodeCount     int
		isGeneratedID bool
	}{{"caller_id", 3, false}, {"generated_id", 5, true}} {
		t.Run(test.name, func(t *testing.T) {
			runScenario(t, test.nodeCount, 7, func(t *testing.T, f *fixture) {
				client, leader := f.ConnectClient(), f.Cluster.FindLeader()
				source, destination := chaos.NewPut(f.GenerateID(), f.GenerateBody(2000)), f.GenerateID()
				request := &chaos.Request{ID: f.GenerateID(), Snapshot: f.CommitPut(client, scenario.FailoverTimeout, source)}
				if test.isGeneratedID {
					request.ID = keyspace.FormatGeneratedID(request.Snapshot, 1, 2)
				}
				// A blind put has no conflict, so a second execution would commit, with a second version.
				moved := chaos.NewPut(destination, f.GenerateBody(2000))
				request.Writes = []chaos.Write{moved, {Write: history.Write{Kind: history.WriteDelete, Key: source.Key}}}

				f.sendAndLoseReply(leader, request)
				_ = f.Cluster.Kill(leader)
				f.Load.RecordEvent(fmt.Sprintf("kill the leader, node %d", leader))
				f.Cluster.Network.SetBlocked(f.Config.Endpoints[leader], testcluster.ClientAddress, false)
				survivors := f.ListNodesExcept(leader)[:2]
				version := f.resendConcurrently(request, survivors)
				f.RequireObject(client, scenario.FailoverTimeout, moved, version)

				f.Cluster.CutPower(false, f.ListNodesExcept()...)
				f.RestartNodes(f.ListNodesExcept()...)
				if resentVersion := f.resendConcurrently(request, []int{leader, survivors[0]}); resentVersion != version {
					t.Fatalf("after a restart the resend has version %d, expected %d", resentVersion, version)
				}

				f.Load.StopWorkers()
				if err := f.Load.ResolveUndecided(t.Context()); err != nil {
					t.Fatal(err)
				}
				if test.isGeneratedID {
					f.resendUntilExpired(request, version)
				} else {
					// The expiry of a later generated id shows that the retention has passed.
					later := &chaos.Request{Snapshot: f.CommitPut(client, scenario.FailoverTimeout, chaos.NewPut(f.GenerateID(), f.GenerateBody(16)))}
					later.ID = keyspace.FormatGeneratedID(later.Snapshot, 3, 4)
					laterVersion := f.resendConcurrently(later, survivors)
					f.CommitPut(client, scenario.FailoverTimeout, chaos.NewPut(f.GenerateID(), f.GenerateBody(16)))
					f.resendUntilExpired(later, laterVersion)
					for _, snapshot := range []uint64{request.Snapshot, 0} {
						resent := &chaos.Request{ID: request.ID, Snapshot: snapshot, Writes: request.Writes}
						if resentVersion := f.resendConcurrently(resent, survivors); resentVersion != version {
							t.Fatalf("past the retention the resend at snapshot %d has version %d, expected %d", snapshot, resentVersion, version)
						}
					}
				}
				f.RequireObject(client, scenario.FailoverTimeout, moved, version)
			})
		})
	}
}

func (f *fixture) sendAndLoseReply(gateway int, request *chaos.Request) {
	address := f.Config.Endpoints[gateway]
	// This request opens the connection, which a blocked route would prevent.
	f.Load.SendRequest(f.T.Context(), address, &chaos.Request{ID: f.GenerateID()})
	f.Cluster.Network.SetBlocked(address, testcluster.ClientAddress, true)
	ctx, cancel := context.WithTimeout(f.T.Context(), 500*time.Millisecond)
	defer cancel()
	if reply := f.Load.SendRequest(ctx, address, request); reply.Error != history.ErrorOutcomeUnknown {
		f.T.Fatalf("the send has outcome %v and error %q, expected a lost reply", reply.Outcome, reply.Error)
	}
	read := f.ConnectClient(f.ListNodesExcept(gateway)...).Read(f.T.Context(), history.Query{Key: request.Writes[0].Key})
	if read.Error != "" || len(read.Reads[0].Objects) == 0 {
		f.T.Fatalf("the request whose reply was lost has no visible effect (read error %q)", read.Message)
	}
}

// resendConcurrently sends request through all gateways at once until each reports a commit, and
// returns their common version.
func (f *fixture) resendConcurrently(request *chaos.Request, gateways []int) (version uint64) {
	f.T.Helper()
	f.WaitForSuccess(chaos.RecoveryTimeout, func() *history.Operation {
		replies := make([]*history.Operation, len(gateways))
		var sends sync.WaitGroup
		for position, index := range gateways {
			sends.Go(func() { replies[position] = f.Load.SendRequest(f.T.Context(), f.Config.Endpoints[index], request) })
		}
		sends.Wait()
		for _, reply := range replies {
			if reply.Error != "" {
				return reply
			}
			if !reply.IsCommitted() || *reply.Outcome != *replies[0].Outcome {
				f.T.Fatalf("concurrent resends are %v and %v, expected one commit", replies[0].Outcome, reply.Outcome)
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
	for index, deadline := 0, time.Now().Add(3*scenario.OutcomeRetention); expiredCount < len(f.Config.Endpoints); index++ {
		switch reply := f.Load.SendRequest(f.T.Context(), f.Config.Endpoints[index%len(f.Config.Endpoints)], request); {
		case reply.Error == history.ErrorOutcomeExpired:
			expiredCount++
		case expiredCount > 0 || !reply.IsCommitted() || reply.Outcome.Version != version:
			f.T.Fatalf("after %d expired replies the resend has outcome %v and error %q, expected version %d and then only outcome_expired",
				expiredCount, reply.Outcome, reply.Message, version)
		case time.Now().After(deadline):
			f.T.Fatalf("the outcome has not expired after %v; the retention is %v", 3*scenario.OutcomeRetention, scenario.OutcomeRetention)
		default:
			time.Sleep(10 * time.Second)
		}
	}
}
