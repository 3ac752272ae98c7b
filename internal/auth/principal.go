package auth

import (
	"context"
	"crypto/subtle"
	"net/http"
	"strings"

	"github.com/palisade-docs/quire/internal/errcode"
)

// Principal is an authenticated caller. Transaction ids are scoped to its Name.
type Principal struct{ Name string }

// Root is the holder of the root token, and every caller of a cluster that has no key.
var Root = Principal{Name: "root"}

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

// Authenticate returns the principal of the bearer token in header, or errcode.Unauthenticated.
func (k *ClusterKey) Authenticate(header http.Header) (Principal, error) {
	scheme, token, _ := strings.Cut(header.Get("Authorization"), " ")
	if !strings.EqualFold(scheme, "Bearer") {
		return Principal{}, errcode.New(errcode.Unauthenticated, "this cluster requires a token in the header \"Authorization: Bearer TOKEN\"")
	}
	if subtle.ConstantTimeCompare([]byte(strings.TrimSpace(token)), []byte(k.rootToken)) != 1 {
		return Principal{}, errcode.New(errcode.Unauthenticated, "the bearer token is not valid for this cluster")
	}
	return Root, nil
}
