package gateway

import (
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	pinLeaseMs = 60_000
	// revertPinLeaseMs exceeds the time from a revert's first read to its log entry, and from there to the pin of a concurrent collection.
	revertPinLeaseMs = 150_000
	// maxPinPrefixBytes bounds the memory of a pin. A longer prefix is truncated, which pins more keys.
	maxPinPrefixBytes = 128
)

type downloadKey struct{}

// MarkDownload exempts the pins that are set under the result from the caller's limit. A response in
// progress cannot carry a refusal, and the node's memory already bounds the number of downloads.
func MarkDownload(ctx context.Context) context.Context {
	return context.WithValue(ctx, downloadKey{}, true)
}

// applyLeaseCommand appends command to the log, within the caller's share for class.
func (g *Gateway) applyLeaseCommand(ctx context.Context, class string, command *certifierpb.Command) error {
	ticket, err := g.leaseSlots.WaitForAdmission(ctx, admission.NewClassFlow(getPrincipalName(ctx), class), 1)
	if err != nil {
		return err
	}
	defer g.leaseSlots.Release(ticket)
	// The entry of a canceled call would stay in flight without a slot. The sequencer has its own timeout.
	if command.GetSetPin() != nil {
		// A retry after the cancellation could follow the pin's removal, and the pin would then last for pinLeaseMs.
		return g.config.Sequencer.ApplyCommandUnlessCanceled(ctx, command)
	}
	return g.config.Sequencer.ApplyCommand(context.WithoutCancel(ctx), command)
}

// scopePinID returns the id under which the log stores a principal's pin.
func scopePinID(ctx context.Context, pinID string) (string, error) {
	if err := validateID("pin_id", pinID); err != nil {
		return "", err
	}
	scoped := certifier.NewTransactionID(getPrincipalName(ctx), pinID)
	return hex.EncodeToString(scoped.Hash[:]), nil
}

// PinSnapshot creates or renews a pin.
func (g *Gateway) PinSnapshot(ctx context.Context, request *quirev1.PinSnapshotRequest) (*quirev1.PinSnapshotResponse, error) {
	id, err := scopePinID(ctx, request.PinId)
	if err != nil {
		return nil, err
	}
	if request.Snapshot == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "snapshot is required")
	}
	if err := keyspace.ValidatePrefix(request.Prefix); err != nil {
		return nil, err
	}
	pin := &certifierpb.SetPin{
		Id: id, Owner: getPrincipalName(ctx), Version: request.Snapshot, Range: encodePinRange(request.Prefix), TtlMs: pinLeaseMs,
	}
	class := "pins"
	if ctx.Value(downloadKey{}) != nil {
		pin.Owner, class = "", "downloads"
	}
	pinErr, err := g.setPin(ctx, class, pin)
	if err != nil {
		return nil, err
	}
	err = g.shards.ignoreIfRetained(ctx, pinErr, request.Prefix, pin.Version)
	if pinErr != nil && request.HistorySnapshot > request.Snapshot && request.HistorySnapshot != api.FreshHistorySnapshot {
		if retainedErr := g.shards.ignoreIfPurgedLater(ctx, err, request.Prefix, pin.Version, request.HistorySnapshot); retainedErr != nil {
			return nil, retainedErr
		}
		// If this pin is too late, the retention decides with all purges.
		pin.Version = request.HistorySnapshot
		if pinErr, versionErr := g.setPin(ctx, class, pin); !errcode.Has(cmp.Or(versionErr, pinErr), errcode.SnapshotTooOld) {
			err = cmp.Or(versionErr, pinErr)
		}
	}
	return &quirev1.PinSnapshotResponse{LeaseMs: pinLeaseMs}, err
}

// setPin returns versionErr for a version that no retention can make readable. An imported one cannot be pinned.
// It replaces an alias in pin.
func (g *Gateway) setPin(ctx context.Context, class string, pin *certifierpb.SetPin) (pinErr, versionErr error) {
	version, isImported, err := g.CheckPastVersion(ctx, pin.Version)
	if err != nil {
		return nil, err
	}
	if pin.Version = version; isImported {
		return errcode.New(errcode.SnapshotTooOld, "version %d precedes the restore of this cluster, and no retention keeps it", pin.Version), nil
	}
	return g.applyLeaseCommand(ctx, class, &certifierpb.Command{Kind: &certifierpb.Command_SetPin{SetPin: pin}}), nil
}

func encodePinRange(prefix string) *topologypb.KeyRange {
	return topology.EncodeRange(keyspace.NewPrefixRange(prefix[:min(len(prefix), maxPinPrefixBytes)]))
}

// sourcePinner is Gateway.pinRevertSource.
type sourcePinner func(context.Context, shardReader, string, keyspace.Version) (shardReader, error)

// pinRevertSource validates version, and keeps the chunks under prefix at that version until a revert has committed their descriptors.
// It returns a reader of that version. If the log refuses the pin, only a retention keeps the chunks, so that reader uses only history.
func (g *Gateway) pinRevertSource(ctx context.Context, shards shardReader, prefix string, version keyspace.Version) (shardReader, error) {
	pin := &certifierpb.SetPin{Owner: getPrincipalName(ctx), Version: version, Range: encodePinRange(prefix), TtlMs: revertPinLeaseMs}
	pin.Id = fmt.Sprintf("%s%x", certifier.RevertPinPrefix, certifier.NewTransactionID(pin.Owner, fmt.Sprint(version, " ", prefix)).Hash)
	pinErr, versionErr := g.setPin(ctx, "pins", pin)
	if shards.isHistoryOnly = errcode.Has(pinErr, errcode.SnapshotTooOld); shards.isHistoryOnly {
		if rule, listErr := g.shards.findRetention(ctx, prefix, pin.Version); listErr != nil || rule != nil && strings.HasPrefix(prefix, rule.Prefix) {
			return shards, listErr
		}
		return shards, g.shards.ignoreIfOldestWrite(ctx, pinErr, prefix, pin.Version)
	}
	return shards, cmp.Or(versionErr, pinErr)
}

// UnpinSnapshot removes a pin if it exists.
func (g *Gateway) UnpinSnapshot(ctx context.Context, request *quirev1.UnpinSnapshotRequest) (*quirev1.UnpinSnapshotResponse, error) {
	id, err := scopePinID(ctx, request.PinId)
	if err != nil {
		return nil, err
	}
	removal := &certifierpb.Command_RemovePin{RemovePin: &certifierpb.RemovePin{Id: id}}
	return &quirev1.UnpinSnapshotResponse{}, g.applyLeaseCommand(ctx, "pins", &certifierpb.Command{Kind: removal})
}
