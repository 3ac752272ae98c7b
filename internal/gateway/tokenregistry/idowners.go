package tokenregistry

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// An id owner is a principal that may have sent a chosen transaction id. A resend under another principal would
// commit again, so a new token for the same prefix must say whether it replaces the owner.

// unknownOwnerID is that of a former token that stands for all id owners, of any prefix, that a restored backup did not name.
const unknownOwnerID = "QKAAAAAAAAAAAAAAAAAA"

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

func isOwner(token *topologypb.AccessToken) bool { return canWrite(token) && !token.HasNoChosenIds }

// mergePrincipals returns one token for each principal among tokens, with the rights of all of them.
func mergePrincipals(tokens []*topologypb.AccessToken) (principals []*topologypb.AccessToken) {
	byName := make(map[string]*topologypb.AccessToken, len(tokens))
	for _, token := range tokens {
		merged := byName[getPrincipalName(token)]
		if merged == nil {
			merged = &topologypb.AccessToken{AccessKeyId: token.AccessKeyId, Prefix: token.Prefix, HasNoChosenIds: true}
			byName[getPrincipalName(token)], principals = merged, append(principals, merged)
		}
		merged.Rights |= token.Rights
		merged.IsSeparate = merged.IsSeparate || token.IsSeparate
		merged.HasNoChosenIds = merged.HasNoChosenIds && !isOwner(token)
	}
	return principals
}

func listPrincipals(clusterMap *topologypb.ClusterMap) []*topologypb.AccessToken {
	return mergePrincipals(slices.Concat(clusterMap.FormerTokens, clusterMap.AccessTokens))
}

func isSeparatePrincipal(clusterMap *topologypb.ClusterMap, name string) bool {
	return slices.ContainsFunc(listPrincipals(clusterMap), func(known *topologypb.AccessToken) bool { return known.IsSeparate && getPrincipalName(known) == name })
}

// addFormerTokens remembers tokens. Beyond MaxTokenCount the map forgets the oldest, and id owners last.
func addFormerTokens(clusterMap *topologypb.ClusterMap, tokens ...*topologypb.AccessToken) {
	former := mergePrincipals(slices.Concat(clusterMap.FormerTokens, tokens))
	for len(former) > MaxTokenCount {
		index := max(0, slices.IndexFunc(former, (*topologypb.AccessToken).GetHasNoChosenIds))
		former = slices.Delete(former, index, index+1)
	}
	clusterMap.FormerTokens = former
}

// checkReplacement refuses another prefix than that of the principal known. A caller cannot look a former
// token up, so its replacement may not gain a right either.
func checkReplacement(clusterMap *topologypb.ClusterMap, known, request *topologypb.AccessToken) error {
	isValid := slices.ContainsFunc(clusterMap.AccessTokens, func(token *topologypb.AccessToken) bool { return token.AccessKeyId == request.AccessKeyId })
	switch knownRights, rights := auth.Rights(known.Rights), auth.Rights(request.Rights); {
	case known.Prefix != request.Prefix:
		return errcode.New(errcode.InvalidArgument, "a replacement of token %s must have its prefix %q, not %q", request.AccessKeyId, known.Prefix, request.Prefix)
	case !isValid && !knownRights.Has(rights):
		return errcode.New(errcode.InvalidArgument, "a replacement of the former token %s can have its rights %v, not %v", request.AccessKeyId, knownRights.GetNames(), rights.GetNames())
	}
	return nil
}

// checkSuccession refuses a requested token that neither replaces an id owner of its prefix nor is declared
// separate. The id in request, if any, is that of the token to replace.
func checkSuccession(clusterMap *topologypb.ClusterMap, request *topologypb.AccessToken, isSeparate bool) error {
	principals := listPrincipals(clusterMap)
	for _, known := range principals {
		if getPrincipalName(known) == getPrincipalName(request) {
			return checkReplacement(clusterMap, known, request)
		}
	}
	if isSeparate || !canWrite(request) {
		return nil
	}
	for _, owner := range slices.Backward(principals) {
		switch {
		case owner.AccessKeyId == unknownOwnerID && request.AccessKeyId == "":
			return errcode.New(errcode.AlreadyExists, "the restored backup has chosen transaction ids and names none of their tokens, and they would commit again under an unrelated token; "+
				"set replaces to a token of the backup's cluster, or separate for another service")
		case owner.AccessKeyId == unknownOwnerID || !isOwner(owner) || owner.Prefix != request.Prefix:
		case request.AccessKeyId != "":
			return errcode.New(errcode.NotFound, "replaces names token %s, which is unknown; the chosen transaction ids of prefix %q belong to token %s",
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
	return &tokenregistrypb.TokenList{Tokens: listPrincipals(l.GetMap())}, nil
}

// checkImportedOwners is checkSuccession for the valid tokens that were created before the cluster knew the
// principals in imported. It exempts the token that runs the restore.
func checkImportedOwners(clusterMap *topologypb.ClusterMap, imported []*topologypb.AccessToken) error {
	isKnownOwner, isExempt := map[string]bool{}, map[string]bool{clusterMap.OutcomeImport.GetPrincipalName(): true}
	for _, known := range slices.Concat(clusterMap.FormerTokens, clusterMap.AccessTokens) {
		name := getPrincipalName(known)
		isKnownOwner[name], isExempt[name] = isKnownOwner[name] || isOwner(known), isExempt[name] || known.IsSeparate
	}
	ownersByPrefix, hasUnknownOwners := map[string]string{}, false
	for _, token := range imported {
		name := getPrincipalName(token)
		switch isExempt[name] = true; {
		case !isOwner(token) || isKnownOwner[name]:
		case name == unknownOwnerID:
			hasUnknownOwners = true
		default:
			ownersByPrefix[token.Prefix] = "token " + token.AccessKeyId
		}
	}
	for _, token := range clusterMap.AccessTokens {
		owner := ownersByPrefix[token.Prefix]
		if isReplacement := token.AccessKeyId != getPrincipalName(token); owner == "" && hasUnknownOwners && !isReplacement {
			owner = "a token"
		}
		if owner != "" && canWrite(token) && !isExempt[getPrincipalName(token)] {
			return errcode.New(errcode.AlreadyExists, "%s of the backup, with prefix %q, may have used chosen transaction ids, which would commit again under token %s; "+
				"revoke the latter, and create it with replaces to share them, or with separate for another service", owner, token.Prefix, token.AccessKeyId)
		}
	}
	return nil
}

func (l Leader) importOwners(ctx context.Context, request *tokenregistrypb.TokenList) (*tokenregistrypb.TokenList, error) {
	_, err := l.ChangeMap(ctx, func(current *topologypb.ClusterMap) (*topologypb.ClusterMap, error) {
		if err := checkImportedOwners(current, request.Tokens); err != nil {
			return nil, err
		}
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

// IsOwnerPage reports whether page has the format of ExportOwners, or stands for such a page.
func IsOwnerPage(page []byte) bool {
	return len(page) > 0 && page[0] == api.OwnerPageFormat || isUnknownOwnersPage(page)
}

func isUnknownOwnersPage(page []byte) bool {
	return string(page) == api.UnknownOwnersPage || string(page) == api.UnknownFormerOwnersPage
}

func (r *Registry) fetchOwners(ctx context.Context) (*tokenregistrypb.TokenList, error) {
	return sequencer.CallLeader(ctx, r.leader, false, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
		return listOwnersMethod.Call(ctx, peer, &tokenregistrypb.FetchRequest{})
	})
}

// ExportOwners returns a page of all id owners and other principals for a backup.
func (r *Registry) ExportOwners(ctx context.Context) ([]byte, error) {
	owners, err := r.fetchOwners(ctx)
	if err != nil {
		return nil, err
	}
	message, err := owners.MarshalVT()
	return append([]byte{api.OwnerPageFormat}, message...), err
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
	if string(page) == api.UnknownFormerOwnersPage {
		known, err := r.fetchOwners(ctx)
		if err != nil {
			return err
		}
		owners.Tokens = slices.Clone(known.Tokens)
	}
	if isUnknownOwnersPage(page) {
		owners.Tokens = append(owners.Tokens, &topologypb.AccessToken{AccessKeyId: unknownOwnerID, Rights: uint32(auth.RightWrite)})
	}
	_, err := sequencer.CallLeader(ctx, r.leader, true, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
		return importOwnersMethod.Call(ctx, peer, owners)
	})
	return err
}
