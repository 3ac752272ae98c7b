package certifier

import (
	"math"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

func newShortSettings() *topologypb.Settings {
	return &topologypb.Settings{ConflictWindowMs: 2000, ReadWindowMs: 4000, OutcomeRetentionMs: 8000, UploadLeaseMs: 5000}
}

func requireCode(t *testing.T, err error, expected errcode.Code) {
	t.Helper()
	if !errcode.Has(err, expected) {
		t.Fatalf("error = %v, expected code %s", err, expected)
	}
}

func TestDelimitedListingDependsOnGapsAndWitnesses(t *testing.T) {
	for key, expected := range map[string]Reason{
		"d/file": ReasonConflict, "d/new/file": ReasonConflict, "d/sub/witness": ReasonConflict, "d/sub0": ReasonConflict,
		"d/sub/other": ReasonNone, "d/sub/deep/file": ReasonNone, "d": ReasonNone, "d0": ReasonNone,
	} {
		voter := newTestVoter(t, nil)
		listing := newGeneratedRecord(voter.GetVersion(), 0)
		listing.ReadKeys = []string{"d/sub/witness"}
		listing.ReadRanges = keyspace.GetListingGaps("d/", keyspace.NewPrefixRange("d/"), listing.ReadKeys)
		voter.commitWrite(key)
		requireEqual(t, "reason after a write of "+key, voter.applyRecord(listing).Reason, expected)
	}
}

func TestAbortIsKeptWhileTheVersionStands(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	voter.commitWrite("a")
	record := newGeneratedRecord(voter.GetVersion(), 0)
	resolve := record
	resolve.IsResolve = true
	requireEqual(t, "resolve", voter.applyRecord(resolve), Outcome{Status: StatusAborted, Reason: ReasonResolved})
	voter.advanceSeconds(200)
	requireEqual(t, "resend while idle", voter.applyRecord(record), Outcome{Status: StatusAborted, Reason: ReasonResolved, IsDuplicate: true})
	voter.commitWrite("a")
	voter.advanceSeconds(8)
	requireEqual(t, "resend within retention", voter.applyRecord(record).Status, StatusAborted)
	voter.advanceSeconds(1)
	requireEqual(t, "resend past retention", voter.applyRecord(record), Outcome{Status: StatusExpired})
}

func TestIDsAreScopedToThePrincipal(t *testing.T) {
	if NewTransactionID("a", "bc") == NewTransactionID("ab", "c") || NewTransactionID("a", "c") == NewTransactionID("b", "c") {
		t.Fatal("two principals share a TransactionID")
	}
}

func TestLogTimeIncrementIsCapped(t *testing.T) {
	voter := newTestVoter(t, nil)
	voter.applyNext(encodeCommand(math.MaxUint64, &certifierpb.Tick{}))
	requireEqual(t, "log time", voter.GetWatermarks().LogTimeMs, maxElapsedMs)
}

func TestSetMapRequiresTheNextEpoch(t *testing.T) {
	voter := newTestVoter(t, nil)
	for _, epoch := range []uint64{0, 1, 3} {
		requireCode(t, voter.applyCommand(&certifierpb.SetMap{Map: &topologypb.ClusterMap{Epoch: epoch}}), errcode.InvalidArgument)
	}
	requireNoError(t, voter.applyCommand(&certifierpb.SetMap{Map: &topologypb.ClusterMap{Epoch: 2}}))
	requireEqual(t, "epoch", voter.GetMap().Epoch, 2)
}

func TestPins(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	setPin := func(id string, version uint64, prefix string) error {
		return voter.applyCommand(&certifierpb.SetPin{Id: id, Version: version, Range: topology.EncodeRange(keyspace.NewPrefixRange(prefix)), TtlMs: 10_000})
	}
	voter.commitWrite("a")
	voter.commitWrite("a")
	requireCode(t, setPin("first", 4, "a/"), errcode.InvalidArgument)
	requireCode(t, setPin("", 2, "a/"), errcode.InvalidArgument)
	requireNoError(t, setPin("first", 2, "a/"))
	published := voter.GetWatermarks()
	voter.advanceSeconds(5)
	requireEqual(t, "read floor", voter.GetWatermarks().ReadFloor, 3)
	requireCode(t, setPin("second", 1, "a/"), errcode.SnapshotTooOld)
	requireCode(t, setPin("second", 2, "b/"), errcode.SnapshotTooOld)
	requireNoError(t, setPin("second", 2, "a/b/"))
	requireNoError(t, setPin("first", 2, "a/"))
	requireNoError(t, voter.applyCommand(&certifierpb.RemovePin{Id: "second"}))
	voter.advanceSeconds(9)
	requireEqual(t, "pin count before expiry", len(voter.GetWatermarks().Pins), 1)
	voter.advanceSeconds(1)
	requireCode(t, setPin("first", 2, "a/"), errcode.SnapshotTooOld)
	requireEqual(t, "pin count in earlier watermarks", len(published.Pins), 1)
}

func TestLeaseHolds(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	voter.advanceSeconds(8)
	requireCode(t, voter.applyCommand(&certifierpb.HoldLease{Epoch: 2, TtlMs: 10_000}), errcode.UploadExpired)
	requireNoError(t, voter.applyCommand(&certifierpb.HoldLease{Epoch: 3, TtlMs: 10_000}))
	requireNoError(t, voter.applyCommand(&certifierpb.HoldLease{Epoch: 3, TtlMs: 1}))
	voter.advanceSeconds(9)
	requireEqual(t, "held lease floor", voter.GetWatermarks().LeaseFloor, 3)
	voter.advanceSeconds(1)
	requireEqual(t, "released lease floor", voter.GetWatermarks().LeaseFloor, 13)
}

func TestFullListOfLeaseHoldsRefusesNoUpload(t *testing.T) {
	for _, epoch := range []uint64{1, 3} {
		voter := newTestVoter(t, newShortSettings())
		for index := range uint64(maxLeaseHoldCount) {
			requireNoError(t, voter.applyCommand(&certifierpb.HoldLease{Epoch: 2 + 2*index, TtlMs: 1000}))
		}
		requireNoError(t, voter.applyCommand(&certifierpb.HoldLease{Epoch: epoch, TtlMs: 30_000}))
		requireEqual(t, "hold count", len(voter.state.LeaseHolds), maxLeaseHoldCount)
		voter.advanceSeconds(29)
		requireEqual(t, "held lease floor", voter.GetWatermarks().LeaseFloor, min(epoch, 2))
		voter.advanceSeconds(1)
		requireEqual(t, "released lease floor", voter.GetWatermarks().LeaseFloor, 25)
	}
}

func TestBundleFloorWaitsForTheFeedFloor(t *testing.T) {
	voter := newTestVoter(t, newShortSettings())
	for range 2 * maxBundleFloorCandidateCount {
		voter.commitWrite("a")
		voter.advanceSeconds(1)
	}
	voter.advanceSeconds(3)
	requireEqual(t, "bundle floor", voter.GetWatermarks().BundleFloor, keyspace.InitialVersion)
	requireNoError(t, voter.applyCommand(&certifierpb.SetFeedFloor{Version: math.MaxUint64}))
	requireEqual(t, "feed floor", voter.GetWatermarks().FeedFloor, voter.GetVersion())
	requireEqual(t, "bundle floor", voter.GetWatermarks().BundleFloor, voter.GetVersion())
}
