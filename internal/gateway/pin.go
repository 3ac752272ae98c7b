package gateway

import (
	"context"
	"encoding/hex"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	pinLeaseMs = 60_000
	// maxPinPrefixBytes bounds the memory of a pin. A longer prefix is truncated, which pins more keys.
	maxPinPrefixBytes = 128
)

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
	if _, err := g.ChooseSnapshot(ctx, request.Snapshot); err != nil {
		return nil, err
	}
	keyRange := keyspace.NewPrefixRange(request.Prefix[:min(len(request.Prefix), maxPinPrefixBytes)])
	pin := &certifierpb.SetPin{
		Id: id, Owner: getPrincipalName(ctx), Version: request.Snapshot, Range: topology.EncodeRange(keyRange), TtlMs: pinLeaseMs,
	}
	err = g.config.Sequencer.ApplyCommand(ctx, &certifierpb.Command{Kind: &certifierpb.Command_SetPin{SetPin: pin}})
	return &quirev1.PinSnapshotResponse{LeaseMs: pinLeaseMs}, err
}

// UnpinSnapshot removes a pin if it exists.
func (g *Gateway) UnpinSnapshot(ctx context.Context, request *quirev1.UnpinSnapshotRequest) (*quirev1.UnpinSnapshotResponse, error) {
	id, err := scopePinID(ctx, request.PinId)
	if err != nil {
		return nil, err
	}
	removal := &certifierpb.Command_RemovePin{RemovePin: &certifierpb.RemovePin{Id: id}}
	return &quirev1.UnpinSnapshotResponse{}, g.config.Sequencer.ApplyCommand(ctx, &certifierpb.Command{Kind: removal})
}
