package publicapi

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// beginHistory refuses a store with objects, whose clients would lose their snapshots and watch positions.
func (b *Backend) beginHistory(ctx context.Context, request *quirev1.BeginHistoryRequest) (*quirev1.BeginHistoryResponse, error) {
	if request.Id == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "id is 0; expected a random number")
	}
	response, err := b.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{{Recursive: true, Limit: 1}}})
	if err != nil {
		return nil, err
	}
	if entries := response.Lists[0].Entries; len(entries) > 0 {
		return nil, errcode.New(errcode.AlreadyExists, "a history can begin only in an empty store, and this one has key %q", entries[0].Key)
	}
	return b.SkipVersions(ctx, &controllerpb.SkipVersionsRequest{
		Id: request.Id, ForeignVersion: request.ForeignVersion, LacksOutcomes: request.LacksOutcomes, AwaitsOutcomes: request.AwaitsOutcomes,
		PrincipalName: getPrincipalName(ctx), EmptyVersion: response.Snapshot,
	})
}

// ownerPageCursor follows the last page of decisions. No cursor of those pages has its length.
const ownerPageCursor = "owners"

// exportOutcomes returns the pages of decisions, and then one of the principals that they may belong to.
func (b *Backend) exportOutcomes(ctx context.Context, request *quirev1.ExportOutcomesRequest) (*quirev1.ExportOutcomesResponse, error) {
	if string(request.Cursor) == ownerPageCursor {
		page, err := b.ExportOwners(ctx)
		return &quirev1.ExportOutcomesResponse{Page: page}, err
	}
	response, err := b.ExportOutcomes(ctx, request)
	if err == nil && len(response.NextCursor) == 0 {
		response.NextCursor = []byte(ownerPageCursor)
	}
	return response, err
}

func (b *Backend) importOutcomes(ctx context.Context, request *quirev1.ImportOutcomesRequest) (*quirev1.ImportOutcomesResponse, error) {
	var err error
	if len(request.Page) > 0 || !request.IsLast {
		err = b.importPage(ctx, request)
	}
	if err == nil && request.IsLast {
		err = b.FinishOutcomeImport(ctx)
	}
	return &quirev1.ImportOutcomesResponse{}, err
}

// importPage refuses a page outside a restore, where it would decide the ids of other principals.
func (b *Backend) importPage(ctx context.Context, request *quirev1.ImportOutcomesRequest) error {
	principal, _ := auth.GetPrincipal(ctx)
	switch importerName, err := b.GetOutcomeImporter(ctx); {
	case err != nil:
		return err
	case importerName == "":
		return errcode.New(errcode.InvalidArgument, "no restore is in progress; outcomes can be imported only between BeginHistory and the last page")
	case importerName != principal.Name && !principal.IsRoot():
		return errcode.New(errcode.PermissionDenied, "only root and %s, which began the restore, can import outcomes", importerName)
	case tokenregistry.IsOwnerPage(request.Page):
		return b.ImportOwners(ctx, request.Page)
	}
	_, err := b.ImportOutcomes(ctx, request)
	return err
}

// commitAndRecordOwner is Commit. It first records that the caller's token uses chosen ids.
func (b *Backend) commitAndRecordOwner(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	if principal, _ := auth.GetPrincipal(ctx); principal.AccessKeyID != "" && request.Id != "" && keyspace.GetEmbeddedSnapshot(request.Id) == 0 {
		if err := b.RecordChosenID(ctx, principal.AccessKeyID); err != nil {
			return nil, err
		}
	}
	return b.Commit(ctx, request)
}
