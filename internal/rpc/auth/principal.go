package auth

import (
	"context"
	"crypto/subtle"
	"net/http"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// Principal is an authenticated caller. The zero value has no rights.
type Principal struct {
	// Name is "root" or the result of GetPrincipalName. Transaction ids, pin ids and uploads are scoped to it.
	Name string
	// AccessKeyID identifies the caller's token. It is empty for root.
	AccessKeyID string
	// Prefix starts every key that the caller may reach.
	Prefix string
	Rights Rights
	// IsSeparate reports that the token's creator declared it unrelated to all other tokens.
	IsSeparate bool
	// CreationRevision is the first revision of the token table with the token.
	CreationRevision uint64
	// Validity ends when the node learns that the token is revoked, or that the key of root is retired. It is nil without a key.
	Validity context.Context
}

// Root is the holder of the root token, and a caller without a credential on a cluster without a key.
var Root = Principal{Name: "root", Rights: ^Rights(0)}

// IsRoot reports whether p is Root.
func (p Principal) IsRoot() bool { return p.Rights.Has(RightRoot) }

// CheckRights returns Unauthenticated after a revocation, and PermissionDenied unless p has all of required.
func (p Principal) CheckRights(required Rights) error {
	switch {
	case p.Validity != nil && p.Validity.Err() != nil:
		return context.Cause(p.Validity)
	case p.Rights.Has(required):
		return nil
	case required.Has(RightRoot):
		return errcode.New(errcode.PermissionDenied, "this call requires the root credential, and the caller has token %s", p.AccessKeyID)
	default:
		return errcode.New(errcode.PermissionDenied, "this call requires the rights %v, and token %s has %v", required.GetNames(), p.AccessKeyID, p.Rights.GetNames())
	}
}

type principalKey struct{}

// WithPrincipal returns a context that carries principal.
func WithPrincipal(ctx context.Context, principal Principal) context.Context {
	return context.WithValue(ctx, principalKey{}, principal)
}

// GetPrincipal returns the principal that ctx carries, if any.
func GetPrincipal(ctx context.Context) (Principal, bool) {
	principal, ok := ctx.Value(principalKey{}).(Principal)
	return principal, ok
}

// GetBearerCredential returns the credential in header, or "" if it has none in the Bearer scheme.
func GetBearerCredential(header http.Header) string {
	scheme, credential, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return ""
	}
	return strings.TrimSpace(credential)
}

// Authenticate returns Root if header has the root token of an accepted key, and otherwise errcode.Unauthenticated.
func (r *Keyring) Authenticate(header http.Header) (Principal, error) {
	credential := GetBearerCredential(header)
	if credential == "" {
		return Principal{}, errcode.New(errcode.Unauthenticated, "this cluster requires a token in the header \"Authorization: Bearer TOKEN\"")
	}
	state := r.state.Load()
	for index, key := range state.keys {
		for _, token := range strings.SplitN(credential, rootTokenSeparator, maxFileKeyCount) {
			if subtle.ConstantTimeCompare([]byte(token), []byte(key.rootToken)) == 1 {
				principal := Root
				principal.Validity = state.credentials[index].validity
				return principal, nil
			}
		}
	}
	return Principal{}, NewInvalidCredentialError()
}

// NewInvalidCredentialError returns the error for a credential that this cluster did not issue.
func NewInvalidCredentialError() error {
	return errcode.New(errcode.Unauthenticated, `the bearer token is not valid for this cluster; use the root token or a secret from "quire token create"`)
}
