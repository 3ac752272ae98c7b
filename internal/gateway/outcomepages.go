package gateway

import (
	"cmp"
	"context"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// maxPendingImportCount bounds the records of one call that wait for their batches, each on a goroutine.
	maxPendingImportCount = 2048
	pendingImportBytes    = 8 << 10
)

// ExportOutcomes returns a page of the decisions of chosen ids, of all principals.
func (g *Gateway) ExportOutcomes(ctx context.Context, request *quirev1.ExportOutcomesRequest) (*quirev1.ExportOutcomesResponse, error) {
	if request.Version == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "version is 0; expected that of the copied objects")
	}
	if _, err := g.ChooseSnapshot(ctx, request.Version); err != nil {
		return nil, err
	}
	return g.config.Sequencer.ExportOutcomes(ctx, request)
}

// ImportOutcomes repeats the decisions of a page without their writes. A resend has no second effect.
func (g *Gateway) ImportOutcomes(ctx context.Context, request *quirev1.ImportOutcomesRequest) (*quirev1.ImportOutcomesResponse, error) {
	if err := admission.ReserveMemory(ctx, "", maxPendingImportCount*pendingImportBytes); err != nil {
		return nil, err
	}
	records, err := certifier.DecodeOutcomePage(request.Page)
	if err != nil {
		return nil, err
	}
	snapshot, err := g.ChooseSnapshot(ctx, 0)
	if err != nil {
		return nil, err
	}
	imports, importContext := errgroup.WithContext(ctx)
	imports.SetLimit(maxPendingImportCount)
	for index := 0; index < len(records) && importContext.Err() == nil; index++ {
		records[index].Snapshot = cmp.Or(records[index].Snapshot, snapshot)
		imports.Go(func() error { return g.importOutcome(&records[index]) })
	}
	return &quirev1.ImportOutcomesResponse{}, cmp.Or(imports.Wait(), ctx.Err())
}

func (g *Gateway) importOutcome(record *certifier.Record) error {
	item := pipeline.Item{Snapshot: record.Snapshot}
	if !record.IsResolve {
		item.Bundle = object.AppendBundle(nil, nil, nil)
		record.BundleHash = object.HashBundle(item.Bundle)
	}
	item.Record = certifier.AppendRecord(nil, record)
	switch outcome, _, err := g.batcher.SubmitItem(item); {
	case err != nil || outcome.Status == certifier.StatusCommitted || outcome.Status == certifier.StatusAborted && record.IsResolve:
		return err
	case outcome.Status == certifier.StatusExpired && record.Snapshot == certifier.ExpiredImportSnapshot:
		return nil
	case outcome.Status == certifier.StatusAborted:
		return errcode.New(errcode.AlreadyExists, "the transaction id with hash %x is committed in the page and aborted in this cluster", record.ID.Hash)
	default:
		return errcode.New(errcode.Unavailable, "the transaction id with hash %x got no decision: its record is %v", record.ID.Hash, outcome.Status)
	}
}
