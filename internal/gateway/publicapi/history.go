package publicapi

import (
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/controller/controllerpb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry"
	"github.com/palisade-docs/quire/internal/rpc/api"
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
	if err := b.checkPolicyErasure(ctx, response.Snapshot, request.AllowErasure); err != nil {
		return nil, err
	}
	return b.SkipVersions(ctx, &controllerpb.SkipVersionsRequest{
		Id: request.Id, ForeignVersion: request.ForeignVersion, LacksOutcomes: request.LacksOutcomes, AwaitsOutcomes: request.AwaitsOutcomes,
		PrincipalName: getPrincipalName(ctx), EmptyVersion: response.Snapshot,
	})
}

// These cursors follow api.OwnerPageCursor. No cursor of the pages of decisions has their lengths.
const (
	suspensionPageCursor = "suspension"
	// laterOwnersCursorPrefix precedes a cursor of ExportOwners.
	laterOwnersCursorPrefix = "owners-after-principal:"
)

// exportOutcomes returns the pages of decisions, those of the principals that they may belong to, and
// api.SuspensionPage if decisions are missing.
func (b *Backend) exportOutcomes(ctx context.Context, request *quirev1.ExportOutcomesRequest) (*quirev1.ExportOutcomesResponse, error) {
	if cursor, isOwnerCursor := strings.CutPrefix(string(request.Cursor), laterOwnersCursorPrefix); isOwnerCursor {
		return b.exportOwnerPage(ctx, cursor, true)
	}
	switch string(request.Cursor) {
	case api.OwnerPageCursor, api.NoDecisionsCursor:
		return b.exportOwnerPage(ctx, "", string(request.Cursor) == api.NoDecisionsCursor)
	case suspensionPageCursor:
		if state, err := b.GetOutcomeImport(ctx); !state.GetIsSuspended() {
			return &quirev1.ExportOutcomesResponse{}, err
		}
		return &quirev1.ExportOutcomesResponse{Page: []byte(api.SuspensionPage)}, nil
	}
	response, err := b.ExportOutcomes(ctx, request)
	if err == nil && len(response.NextCursor) == 0 {
		if response.NextCursor = []byte(api.OwnerPageCursor); len(request.Cursor) == 0 && len(response.Page) == 0 {
			response.NextCursor = []byte(api.NoDecisionsCursor)
		}
	}
	return response, err
}

func (b *Backend) importOutcomes(ctx context.Context, request *quirev1.ImportOutcomesRequest) (*quirev1.ImportOutcomesResponse, error) {
	principal, _ := auth.GetPrincipal(ctx)
	state, err := b.GetOutcomeImport(ctx)
	switch {
	case err != nil:
	case state.PrincipalName != "" && state.PrincipalName != principal.Name && !principal.IsRoot():
		err = errcode.New(errcode.PermissionDenied, "only root and %s, which began the restore, can import outcomes or end the import", state.PrincipalName)
	case len(request.Page) > 0 || !request.IsLast:
		err = b.importPage(ctx, state, request)
	}
	if err == nil && request.IsLast {
		err = b.FinishOutcomeImport(ctx, false)
	}
	return &quirev1.ImportOutcomesResponse{}, err
}

// importPage refuses a page outside a restore, where it would decide the ids of other principals.
func (b *Backend) importPage(ctx context.Context, state *controllerpb.OutcomeImportResponse, request *quirev1.ImportOutcomesRequest) error {
	isSuspension := string(request.Page) == api.SuspensionPage
	// The suspension page ends the import, and may be resent.
	if isAccepted := state.AcceptsPages || isSuspension && state.PrincipalName != ""; !isAccepted {
		if err := b.checkRestoreByRoot(ctx); err != nil {
			return err
		}
	}
	switch {
	case isSuspension:
		return b.FinishOutcomeImport(ctx, true)
	case tokenregistry.IsOwnerPage(request.Page):
		return b.ImportOwners(ctx, request.Page)
	}
	_, err := b.ImportOutcomes(ctx, request)
	return err
}

// checkRestoreByRoot lets root finish a restore of which only the marker is left, such as one that release 0.3.0
// began. A token could put a marker itself.
func (b *Backend) checkRestoreByRoot(ctx context.Context) error {
	response, err := b.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: keyspace.RestoreMarkerPrefix, Recursive: true, Limit: 1}}})
	switch principal, _ := auth.GetPrincipal(ctx); {
	case err != nil:
		return err
	case len(response.Lists[0].Entries) == 0:
		return errcode.New(errcode.InvalidArgument, "no restore is in progress; outcomes can be imported only between BeginHistory and the last page")
	case !principal.IsRoot():
		return errcode.New(errcode.PermissionDenied, "the cluster has no record of the token that began the restore, so only root can finish it")
	}
	return nil
}

// recordOwner records that the caller's token uses chosen ids, if id is one.
func (b *Backend) recordOwner(ctx context.Context, id string) error {
	if principal, _ := auth.GetPrincipal(ctx); principal.AccessKeyID != "" && id != "" && keyspace.GetEmbeddedSnapshot(id) == 0 {
		return b.RecordChosenID(ctx, principal.AccessKeyID)
	}
	return nil
}

func (b *Backend) commitAndRecordOwner(ctx context.Context, request *quirev1.CommitRequest) (*quirev1.CommitResponse, error) {
	if err := b.recordOwner(ctx, request.Id); err != nil {
		return nil, err
	}
	if err := b.checkControlWrites(ctx, request.Writes); err != nil {
		return nil, err
	}
	return b.commitWithAudit(ctx, request)
}

func (b *Backend) resolveAndRecordOwner(ctx context.Context, request *quirev1.ResolveOutcomeRequest) (*quirev1.ResolveOutcomeResponse, error) {
	if err := b.recordOwner(ctx, request.Id); err != nil {
		return nil, err
	}
	return b.ResolveOutcome(ctx, request)
}

func (b *Backend) exportOwnerPage(ctx context.Context, cursor string, omitsEmptyPage bool) (*quirev1.ExportOutcomesResponse, error) {
	page, nextCursor, err := b.ExportOwners(ctx, cursor)
	if len(page) == 1 && omitsEmptyPage {
		page = nil
	}
	if nextCursor != "" {
		return &quirev1.ExportOutcomesResponse{Page: page, NextCursor: []byte(laterOwnersCursorPrefix + nextCursor)}, err
	}
	return &quirev1.ExportOutcomesResponse{Page: page, NextCursor: []byte(suspensionPageCursor)}, err
}
