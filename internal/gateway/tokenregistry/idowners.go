package tokenregistry

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// maxOwnerPageBytes is above the size of a full page of principals with the longest prefixes.
const maxOwnerPageBytes = maxPageTokenCount * (keyspace.MaxKeyBytes + 64)

// RecordChosenID must succeed before a commit with a chosen id is sent under the token. Only the first call at
// each node reaches the leader.
func (r *Registry) RecordChosenID(ctx context.Context, accessKeyID string) error {
	found, err := r.findEntry(ctx, accessKeyID)
	if err != nil || !found.token.Load().HasNoChosenIds || found.isMarkedAsOwner.Load() {
		return err
	}
	err = sendChange(ctx, r.leader, false, &topologypb.TokenChange{Kind: &topologypb.TokenChange_NewOwnerId{NewOwnerId: accessKeyID}})
	if err == nil {
		found.isMarkedAsOwner.Store(true)
	}
	return err
}

// IsOwnerPage reports whether page has the format of ExportOwners, or stands for such a page.
func IsOwnerPage(page []byte) bool {
	return len(page) > 0 && page[0] == api.OwnerPageFormat || isUnknownOwnersPage(page)
}

func isUnknownOwnersPage(page []byte) bool {
	return string(page) == api.UnknownOwnersPage || string(page) == api.UnknownFormerOwnersPage
}

// ExportOwners returns a page of the id owners and other principals for a backup. cursor is "" for the first page,
// and nextCursor for the last.
func (r *Registry) ExportOwners(ctx context.Context, cursor string) (page []byte, nextCursor string, err error) {
	owners, err := fetchPage(ctx, r.leader, &tokenregistrypb.ListRequest{PrincipalCursor: append([]byte{}, cursor...)})
	if err != nil {
		return nil, "", err
	}
	if len(owners.Tokens) == maxPageTokenCount {
		nextCursor = tokentable.FormatPrincipalCursor(owners.Tokens[maxPageTokenCount-1])
	}
	message, err := owners.MarshalVT()
	return append([]byte{api.OwnerPageFormat}, message...), nextCursor, err
}

// ImportOwners adopts a page for which IsOwnerPage is true. None of its tokens becomes valid.
func (r *Registry) ImportOwners(ctx context.Context, page []byte) error {
	owners := &tokenregistrypb.TokenList{}
	isInvalid := func(owner *topologypb.AccessToken) bool {
		return !auth.IsAccessKeyID(owner.AccessKeyId) || keyspace.ValidatePrefix(owner.Prefix) != nil
	}
	if len(page) > maxOwnerPageBytes || owners.UnmarshalVT(page[1:]) != nil || slices.ContainsFunc(owners.Tokens, isInvalid) {
		return errcode.New(errcode.InvalidArgument, "page has %d bytes, and is not an outcome page of format version %d", len(page), api.OwnerPageFormat)
	}
	if isUnknownOwnersPage(page) {
		owners.Tokens = append(owners.Tokens, &topologypb.AccessToken{AccessKeyId: tokentable.UnknownOwnerID, Rights: uint32(auth.RightWrite)})
	}
	request := &topologypb.OwnerImport{Principals: owners.Tokens, IsOwnBackup: string(page) == api.UnknownFormerOwnersPage}
	return sendChange(ctx, r.leader, true, &topologypb.TokenChange{Kind: &topologypb.TokenChange_OwnerImport{OwnerImport: request}})
}
