package sequencer_test

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/lease"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

// folderFixture has a voter, and a gateway whose lease 1 on "a/" is granted.
type folderFixture struct {
	*testing.T
	cluster *environmenttest.Cluster
	machine *certifier.Machine
	gateway *sequencer.Client
}

func runWithHolder(t *testing.T, test func(folderFixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := folderFixture{T: t}
		f.cluster, f.machine = startSoleVoter(t)
		f.gateway = sequencer.NewClient(f.cluster.Environments[2])
		t.Cleanup(f.gateway.Close)
		if grant := f.requestFolder(newFolderRequest(1), 0); grant.State != lease.FolderGranted {
			t.Fatalf("the first request got %+v, expected a grant", grant)
		}
		test(f)
	})
}

func newFolderRequest(id uint64) *sequencerpb.FolderRequest {
	return &sequencerpb.FolderRequest{Id: id, Folder: "a/", TermMs: 1000}
}

func (f folderFixture) requestFolder(request *sequencerpb.FolderRequest, timeout time.Duration) sequencer.FolderGrant {
	grant, err := f.gateway.BeginFolderLease(request).WaitForGrant(f.Context())
	if err == nil {
		grant, err = f.gateway.AwaitFolderLease(f.Context(), request, grant, timeout)
	}
	if err != nil {
		f.Errorf("request lease %d: %v", request.Id, err)
	}
	return grant
}

func newWrite(key string, id lease.ID) sequencer.Item {
	record := certifier.Record{Snapshot: 1, WriteKeys: []string{key}}
	copy(record.ID.Hash[:], key)
	item := newItem(&record)
	item.FolderLeaseID = id
	return item
}

func (f folderFixture) expectVersion(decision sequencer.Decision, expected uint64) {
	f.Helper()
	if decision.Err != nil || decision.IsHeld() || decision.Outcomes[0].Version != expected || decision.Outcomes[0].IsDuplicate {
		f.Errorf("the decision is %+v, expected a new commit at version %d", decision, expected)
	}
}

func TestHeldRecordFollowsTheHolderAndDelaysNoOther(t *testing.T) {
	runWithHolder(t, func(f folderFixture) {
		items := []sequencer.Item{newWrite("a/inbound", 0), newWrite("a/child/key", 0)}
		decisions := f.gateway.Certify(f.Context(), items, time.Time{})
		if f.expectVersion(decisions[1], 2); !decisions[0].IsHeld() {
			f.Fatalf("the write into the leased folder got %+v, expected to be held", decisions[0])
		}
		holder := certifyItem(f.T, f.gateway, newWrite("a/own", 1), time.Time{})
		inbound := f.gateway.AwaitHeld(f.Context(), items[0], time.Time{}, decisions[0])
		f.expectVersion(holder, 3)
		if f.expectVersion(inbound, 4); holder.Version != inbound.Version {
			f.Errorf("the entries end at versions %d and %d, expected one entry", holder.Version, inbound.Version)
		}
	})
}

func TestNextHolderLearnsAVersionThatIncludesItsPredecessors(t *testing.T) {
	for _, awaitsWrites := range []bool{false, true} {
		runWithHolder(t, func(f folderFixture) {
			grants, request := make(chan sequencer.FolderGrant), newFolderRequest(2)
			request.AwaitsWrites = awaitsWrites
			go func() { grants <- f.requestFolder(request, time.Second) }()
			time.Sleep(10 * time.Millisecond)
			f.gateway.Certify(f.Context(), []sequencer.Item{newWrite("a/inbound", 0), newWrite("a/own", 1), newWrite("b/later", 0)}, time.Time{})
			expected := sequencer.FolderGrant{State: lease.FolderGranted, Snapshot: 1, ExpectedVersion: 3}
			if awaitsWrites {
				expected.Snapshot, expected.ExpectedVersion = 4, 0
			}
			if grant := <-grants; grant != expected {
				f.Errorf("with awaits_writes %t the grant is %+v, expected %+v", awaitsWrites, grant, expected)
			}
		})
	}
}

func TestHeldRecordPassesAHolderThatStallsOrLeaves(t *testing.T) {
	for _, isReleased := range []bool{false, true} {
		runWithHolder(t, func(f folderFixture) {
			if isReleased {
				time.AfterFunc(50*time.Millisecond, func() { f.gateway.ReleaseFolderLease(1, false) })
			}
			startTime := time.Now()
			f.expectVersion(certifyItem(f.T, f.gateway, newWrite("a/inbound", 0), time.Time{}), 2)
			if elapsed := time.Since(startTime); elapsed < 50*time.Millisecond || elapsed > 2*lease.MaxProtection || elapsed < 100*time.Millisecond != isReleased {
				f.Errorf("with isReleased %t the write took %v", isReleased, elapsed)
			}
		})
	}
}

func TestHeldRecordIsNotAppendedAfterItsDeadline(t *testing.T) {
	runWithHolder(t, func(f folderFixture) {
		decision := certifyItem(f.T, f.gateway, newWrite("a/inbound", 0), time.Now().Add(100*time.Millisecond))
		if time.Sleep(time.Second); !errors.Is(decision.Err, sequencer.ErrResendRefused) || f.machine.GetVersion() != 1 {
			f.Errorf("the write got %+v and the version is %d, expected no commit", decision, f.machine.GetVersion())
		}
	})
}

func TestUnreachableHeldRecordHasAnUnknownOutcome(t *testing.T) {
	runWithHolder(t, func(f folderFixture) {
		item := newWrite("a/inbound", 0)
		held := f.gateway.Certify(f.Context(), []sequencer.Item{item}, time.Time{})[0]
		// A call that is never sent would otherwise be a refusal.
		f.gateway.Close()
		ctx, cancel := context.WithCancel(f.Context())
		cancel()
		decision := f.gateway.AwaitHeld(ctx, item, time.Time{}, held)
		if time.Sleep(time.Second); !errcode.Has(decision.Err, errcode.OutcomeUnknown) || f.machine.GetVersion() != 2 {
			f.Errorf("the write got %+v and the version is %d, expected outcome_unknown for a commit", decision, f.machine.GetVersion())
		}
	})
}

func TestResendWithAnUnconfirmedAbsenceHasAnUnknownOutcome(t *testing.T) {
	runWithHolder(t, func(f folderFixture) {
		item := newWrite("a/inbound", 0)
		item.AbsentKeyMask, item.AbsenceVersion = 1, 1
		held := f.gateway.Certify(f.Context(), []sequencer.Item{item}, time.Time{})[0]
		// The leader commits the record, and forgets it. The resend then finds its own write.
		time.Sleep(5 * time.Second)
		if decision := f.gateway.AwaitHeld(f.Context(), item, time.Time{}, held); !errcode.Has(decision.Err, errcode.OutcomeUnknown) || f.machine.GetVersion() != 2 {
			f.Errorf("the resend got %+v and the version is %d, expected outcome_unknown for a commit", decision, f.machine.GetVersion())
		}
	})
}

func TestAbsenceChecksApplyToTheirOwnRecordsBehindAChain(t *testing.T) {
	runWithHolder(t, func(f folderFixture) {
		f.gateway.Certify(f.Context(), []sequencer.Item{newWrite("b/first", 0), newWrite("b/second", 0)}, time.Time{})
		chain, follower := newWrite("c/chain", 0), newWrite("c/follower", 0).Run.Records[0]
		certifier.EncodedRecord(follower).MarkChained()
		chain.Run.Records = append(chain.Run.Records, follower)
		items := []sequencer.Item{chain}
		for index, key := range []string{"b/first", "b/absent", "b/second"} {
			record := certifier.Record{Snapshot: 3, WriteKeys: []string{key}}
			record.ID.Hash[0] = byte(index)
			item := newItem(&record)
			item.AbsentKeyMask, item.AbsenceVersion = 1, 1
			items = append(items, item)
		}
		expected := []certifier.Status{certifier.StatusCommitted, certifier.StatusUnconfirmedAbsence, certifier.StatusCommitted, certifier.StatusUnconfirmedAbsence}
		for index, decision := range f.gateway.Certify(f.Context(), items, time.Time{}) {
			if decision.Err != nil || decision.Outcomes[0].Status != expected[index] {
				f.Errorf("item %d got %+v, expected status %v", index, decision, expected[index])
			}
		}
	})
}

func TestHeldRecordObeysARangeLeaseThatBeganMeanwhile(t *testing.T) {
	runWithHolder(t, func(f folderFixture) {
		item := newWrite("a/inbound", 0)
		held := f.gateway.Certify(f.Context(), []sequencer.Item{item}, time.Time{})[0]
		protected := topology.EncodeRangeSet(keyspace.RangeSet{keyspace.NewPrefixRange("a/")})
		if _, err := f.gateway.RequestLease(f.Context(), &sequencerpb.LeaseRequest{Id: 2, Kind: uint32(lease.KindShort), TermMs: 1000, Protected: protected}, time.Second); err != nil {
			f.Fatal(err)
		}
		decision := f.gateway.AwaitHeld(f.Context(), item, time.Time{}, held)
		// The gateway may refuse a blocked record, so no copy of it may be appended later.
		if time.Sleep(5 * time.Second); decision.Err != nil || decision.Outcomes[0].Status != certifier.StatusBlocked || f.machine.GetVersion() != 1 {
			f.Errorf("the write got %+v and the version is %d, expected a blocked record and no commit", decision, f.machine.GetVersion())
		}
	})
}
