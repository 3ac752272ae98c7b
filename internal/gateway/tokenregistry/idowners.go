package tokenregistry

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// An id owner is a principal that may have sent a chosen transaction id. A resend under another principal would
// commit again, so a new token for the same prefix must say whether it replaces the owner.

// ownerPageFormat is the first byte of a page of id owners. It differs from that of a page of decisions.
const ownerPageFormat = 2

// maxOwnerPageBytes is above the size of MaxTokenCount valid and as many former tokens with the longest prefixes.
const maxOwnerPageBytes = 2 * MaxTokenCount * (keyspace.MaxKeyBytes + 64)

var (
	markOwnerMethod    = transport.NewMethod[topologypb.AccessToken, tokenregistrypb.TokenList]("tokenregistry.MarkOwner", transport.LaneRead)
	importOwnersMethod = transport.NewMethod[tokenregistrypb.TokenList, tokenregistrypb.TokenList]("tokenregistry.ImportOwners", transport.LaneBulk)
	listOwnersMethod   = transport.NewMethod[tokenregistrypb.FetchRequest, tokenregistrypb.TokenList]("tokenregistry.ListOwners", transport.LaneBulk)
)

func canWrite(token *topologypb.AccessToken) bool {
	return auth.Rights(token.Rights).Has(auth.RightWrite)
}

func getPrincipalName(token *topologypb.AccessToken) string {
	return auth.GetPrincipalName(token.AccessKeyId)
}

// appendOwners adds the id owners among tokens, once for each principal.
func appendOwners(owners []*topologypb.AccessToken, tokens ...*topologypb.AccessToken) []*topologypb.AccessToken {
	isListed := make(map[string]bool, len(owners))
	for _, owner := range owners {
		isListed[getPrincipalName(owner)] = true
	}
	for _, token := range tokens {
		if name := getPrincipalName(token); canWrite(token) && !token.HasNoChosenIds && !isListed[name] {
			isListed[name] = true
			owners = append(owners, &topologypb.AccessToken{AccessKeyId: token.AccessKeyId, Prefix: token.Prefix, Rights: token.Rights})
		}
	}
	return owners
}

func listOwners(clusterMap *topologypb.ClusterMap) []*topologypb.AccessToken {
	return appendOwners(slices.Clone(clusterMap.FormerTokens), clusterMap.AccessTokens...)
}

// addFormerTokens remembers the id owners among tokens. The map keeps the latest MaxTokenCount.
func addFormerTokens(clusterMap *topologypb.ClusterMap, tokens ...*topologypb.AccessToken) {
	owners := appendOwners(clusterMap.FormerTokens, tokens...)
	clusterMap.FormerTokens = owners[max(0, len(owners)-MaxTokenCount):]
}

// checkSuccession refuses a requested token that neither replaces an id owner of its prefix nor is declared
// separate. The id in request, if any, is that of the token to replace.
func checkSuccession(clusterMap *topologypb.ClusterMap, request *topologypb.AccessToken, isSeparate bool) error {
	for _, known := range slices.Concat(clusterMap.AccessTokens, clusterMap.FormerTokens) {
		if getPrincipalName(known) != getPrincipalName(request) {
			continue
		}
		if known.Prefix != request.Prefix {
			return errcode.New(errcode.InvalidArgument, "a replacement of token %s must have its prefix %q, not %q", known.AccessKeyId, known.Prefix, request.Prefix)
		}
		return nil
	}
	if isSeparate || !canWrite(request) {
		return nil
	}
	for _, owner := range slices.Backward(listOwners(clusterMap)) {
		switch {
		case owner.Prefix != request.Prefix:
		case request.AccessKeyId != "":
			return errcode.New(errcode.NotFound, "replaces names token %s, which has no chosen transaction ids here; those of prefix %q belong to token %s",
				request.AccessKeyId, owner.Prefix, owner.AccessKeyId)
		default:
			return errcode.New(errcode.AlreadyExists, "token %s with prefix %q may have used chosen transaction ids, which would commit again under an unrelated token; "+
				"set replaces to share them, or separate for another service", owner.AccessKeyId, owner.Prefix)
		}
	}
	return nil
}

func (l Leader) markOwner(ctx context.Context, request *topologypb.AccessToken) (*tokenregistrypb.TokenList, error) {
	_, err := l.ChangeMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		index := findToken(current, request.AccessKeyId)
		if index < 0 {
			return nil, newRevokedError(request.AccessKeyId)
		} else if !current.AccessTokens[index].HasNoChosenIds {
			return current, nil
		}
		next := current.CloneVT()
		next.Epoch++
		next.AccessTokens[index].HasNoChosenIds = false
		return next, nil
	})
	return &tokenregistrypb.TokenList{}, err
}

func (l Leader) listOwners(ctx context.Context, _ *tokenregistrypb.FetchRequest) (*tokenregistrypb.TokenList, error) {
	if err := l.ReadIndex(ctx); err != nil {
		return nil, err
	}
	return &tokenregistrypb.TokenList{Tokens: listOwners(l.GetMap())}, nil
}

func (l Leader) importOwners(ctx context.Context, request *tokenregistrypb.TokenList) (*tokenregistrypb.TokenList, error) {
	_, err := l.ChangeMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		next := current.CloneVT()
		next.Epoch++
		addFormerTokens(next, request.Tokens...)
		return next, nil
	})
	return &tokenregistrypb.TokenList{}, err
}

// RecordChosenID must succeed before a commit with a chosen id is sent under the token. Only the first call at
// each node reaches the leader.
func (r *Registry) RecordChosenID(ctx context.Context, accessKeyID string) error {
	found, err := r.findEntry(ctx, accessKeyID)
	if err != nil || !found.token.HasNoChosenIds || found.isMarkedAsOwner.Load() {
		return err
	}
	_, err = sequencer.CallLeader(ctx, r.leader, false, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
		return markOwnerMethod.Call(ctx, peer, &topologypb.AccessToken{AccessKeyId: accessKeyID})
	})
	if err == nil {
		found.isMarkedAsOwner.Store(true)
	}
	return err
}

// IsOwnerPage reports whether page has the format of ExportOwners.
func IsOwnerPage(page []byte) bool { return len(page) > 0 && page[0] == ownerPageFormat }

// ExportOwners returns a page of all id owners for a backup, or nil if there is none.
func (r *Registry) ExportOwners(ctx context.Context) ([]byte, error) {
	owners, err := sequencer.CallLeader(ctx, r.leader, false, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
		return listOwnersMethod.Call(ctx, peer, &tokenregistrypb.FetchRequest{})
	})
	if len(owners.GetTokens()) == 0 {
		return nil, err
	}
	message, err := owners.MarshalVT()
	return append([]byte{ownerPageFormat}, message...), err
}

// ImportOwners adopts a page for which IsOwnerPage is true. None of its tokens becomes valid.
func (r *Registry) ImportOwners(ctx context.Context, page []byte) error {
	owners := &tokenregistrypb.TokenList{}
	isInvalid := func(owner *topologypb.AccessToken) bool {
		return !auth.IsAccessKeyID(owner.AccessKeyId) || keyspace.ValidatePrefix(owner.Prefix) != nil
	}
	if len(page) > maxOwnerPageBytes || owners.UnmarshalVT(page[1:]) != nil || slices.ContainsFunc(owners.Tokens, isInvalid) {
		return errcode.New(errcode.InvalidArgument, "page has %d bytes, and is not an outcome page of format version %d", len(page), ownerPageFormat)
	}
	_, err := sequencer.CallLeader(ctx, r.leader, true, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
		return importOwnersMethod.Call(ctx, peer, owners)
	})
	return err
}
