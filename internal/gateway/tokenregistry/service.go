package tokenregistry

import (
	"cmp"
	"context"
	"crypto/rand"
	"errors"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// maxTextBytes limits a description and a request id.
const maxTextBytes = 128

const (
	// listedTokenBytes is the memory of a token in a response, without its strings.
	listedTokenBytes = 256
	// The caller's reservation for a page covers maxUnchargedTokenCount tokens.
	maxUnchargedTokenCount = 1000
)

// maxTTLMs is 100 years.
const maxTTLMs uint64 = 36525 * 24 * 60 * 60 * 1000

// CreateToken adds a token to the table.
func (r *Registry) CreateToken(ctx context.Context, request *quirev1.CreateTokenRequest) (*quirev1.CreateTokenResponse, error) {
	rights, err := auth.ParseRights(request.Rights, request.Prefix)
	err = cmp.Or(err, keyspace.ValidatePrefix(request.Prefix), validateText("description", request.Description), validateText("request_id", request.RequestId))
	if err != nil {
		return nil, err
	}
	if keyspace.IsHidden(request.Prefix) {
		return nil, errcode.New(errcode.InvalidArgument, "prefix %q is not valid UTF-8", request.Prefix)
	}
	if request.Prefix != "" && !strings.HasSuffix(request.Prefix, "/") && !request.AllowPartialName {
		return nil, errcode.New(errcode.InvalidArgument, `prefix %q does not end with "/", so the token would also cover longer names; `+
			`add the "/", or set allow_partial_name (--allow-partial-name, AllowPartialName in Go)`, request.Prefix)
	}
	if request.Replaces != "" && !auth.IsAccessKeyID(request.Replaces) {
		return nil, newMalformedIDError(errcode.InvalidArgument, "replaces")
	}
	if request.Replaces != "" && request.Separate {
		return nil, errcode.New(errcode.InvalidArgument, "both replaces and separate are set")
	}
	if request.TtlMs > maxTTLMs {
		return nil, errcode.New(errcode.InvalidArgument, "ttl_ms is %d, expected at most %d (100 years)", request.TtlMs, maxTTLMs)
	}
	token := &topologypb.AccessToken{
		IsSeparate: request.Separate, TtlMs: request.TtlMs, KeyFingerprint: r.listFingerprints()[0],
		Prefix: request.Prefix, Rights: uint32(rights), Description: request.Description, RequestId: cmp.Or(request.RequestId, rand.Text()),
	}
	created, err := sequencer.CallLeader(ctx, r.leader, true, func(ctx context.Context, peer *transport.Peer) (*topologypb.AccessToken, error) {
		return createMethod.Call(ctx, peer, &topologypb.TokenCreation{Token: token, ReplacedId: request.Replaces})
	})
	if err != nil {
		return nil, err
	}
	return &quirev1.CreateTokenResponse{Token: r.describeWithSecret(created)}, nil
}

func validateText(parameter, text string) error {
	if len(text) > maxTextBytes || !utf8.ValidString(text) {
		return errcode.New(errcode.InvalidArgument, "%s must be UTF-8 of at most %d bytes", parameter, maxTextBytes)
	}
	return nil
}

// ListTokens returns the valid tokens in order of creation, without secrets.
func (r *Registry) ListTokens(ctx context.Context, request *quirev1.ListTokensRequest) (*quirev1.ListTokensResponse, error) {
	response, fingerprints := &quirev1.ListTokensResponse{}, r.listFingerprints()
	for cursor := request.Cursor; ; {
		page, err := fetchPage(ctx, r.leader, &tokenregistrypb.ListRequest{AfterRevision: cursor})
		if err != nil {
			return nil, err
		}
		if request.Limit == 0 || request.Limit > maxUnchargedTokenCount {
			if err := reserveListedPage(ctx, page); err != nil {
				return nil, err
			}
		}
		for _, token := range page.Tokens {
			if request.Limit > 0 && len(response.Tokens) == int(request.Limit) {
				response.NextCursor = cursor
				return response, nil
			}
			if cursor = token.CreationRevision; hasAcceptedKey(token, fingerprints) {
				response.Tokens = append(response.Tokens, describeToken(token))
			}
		}
		if len(page.Tokens) < maxPageTokenCount {
			return response, nil
		}
	}
}

// reserveListedPage covers the tokens of page in a response, which may have any number of pages.
func reserveListedPage(ctx context.Context, page *tokenregistrypb.TokenList) error {
	byteCount := page.SizeVT()
	err := admission.ReserveAllocatedMemory(ctx, int64(byteCount+admission.EstimateResponseMemory(ctx, byteCount)+len(page.Tokens)*listedTokenBytes))
	if errcode.Has(err, errcode.TooLarge) {
		return errcode.New(errcode.TooLarge, "the tokens do not fit one response with this node's memory; set limit to at most %d, and pass next_cursor as cursor", maxPageTokenCount)
	}
	return err
}

// LookupToken returns one token with its secret.
func (r *Registry) LookupToken(ctx context.Context, request *quirev1.LookupTokenRequest) (*quirev1.LookupTokenResponse, error) {
	if !auth.IsAccessKeyID(request.AccessKeyId) {
		return nil, newNotFoundError(request.AccessKeyId)
	}
	if err := r.waitForRefresh(ctx); err != nil {
		return nil, err
	}
	found := r.findKnownEntry(request.AccessKeyId)
	if found == nil || !hasAcceptedKey(found.token.Load(), r.listFingerprints()) {
		return nil, newNotFoundError(request.AccessKeyId)
	}
	// An S3 gateway takes the response as proof that the token is valid.
	if err := r.confirmation.Load().checkSuspension(found.token.Load()); err != nil {
		return nil, err
	}
	return &quirev1.LookupTokenResponse{Token: r.describeWithSecret(found.token.Load())}, nil
}

// RevokeToken makes a valid token a former one.
func (r *Registry) RevokeToken(ctx context.Context, request *quirev1.RevokeTokenRequest) (*quirev1.RevokeTokenResponse, error) {
	if !auth.IsAccessKeyID(request.AccessKeyId) {
		return nil, newNotFoundError(request.AccessKeyId)
	}
	hasUnknownEffect := false
	_, err := sequencer.CallLeader(ctx, r.leader, true, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
		response, err := changeMethod.Call(ctx, peer, newRevocation(request.AccessKeyId))
		hasUnknownEffect = hasUnknownEffect || errors.Is(err, transport.ErrNoReply) || errcode.Has(err, errcode.OutcomeUnknown)
		return response, err
	})
	if isAbsent := errcode.Has(err, errcode.NotFound); isAbsent && !hasUnknownEffect {
		return nil, newNotFoundError(request.AccessKeyId)
	} else if err != nil && !isAbsent {
		return nil, err
	}
	// This node rejects the token at once. If the fetch fails, it learns like the other nodes.
	_ = r.waitForRefresh(ctx)
	return &quirev1.RevokeTokenResponse{}, nil
}

// newMalformedIDError does not quote the value, which may be a secret passed by mistake.
func newMalformedIDError(code errcode.Code, parameter string) error {
	return errcode.New(code, `%s does not have the form of an access key id: "QK" and 18 or 30 capital letters or digits`, parameter)
}

func newNotFoundError(accessKeyID string) error {
	if !auth.IsAccessKeyID(accessKeyID) {
		return newMalformedIDError(errcode.NotFound, "access_key_id")
	}
	return errcode.New(errcode.NotFound, "token %s does not exist, has expired or has been revoked", accessKeyID)
}

func describeToken(token *topologypb.AccessToken) *quirev1.Token {
	return &quirev1.Token{
		AccessKeyId: token.AccessKeyId, Prefix: token.Prefix, Rights: getEffectiveRights(token).GetNames(), Description: token.Description,
		TtlMs: token.TtlMs, ExpiresAtMs: token.ExpiresAtMs,
	}
}

func (r *Registry) describeWithSecret(token *topologypb.AccessToken) *quirev1.Token {
	described := describeToken(token)
	described.Secret = r.findSigningKey(token).DeriveTokenSecret(token.AccessKeyId)
	return described
}
