package quire

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Right is a class of calls that a token may make.
type Right string

// The rights. All but RightRead and RightWrite concern the whole cluster, so a token with a prefix
// cannot have them. No right allows managing tokens; that requires the root credential.
const (
	// RightRead allows gets, listings, pins, watches and searches.
	RightRead Right = "read"
	// RightWrite allows uploads, commits and outcome calls.
	RightWrite Right = "write"
	// RightStatus allows reading the status of the cluster and of the indexes.
	RightStatus Right = "status"
	// RightMetrics allows reading /metrics.
	RightMetrics Right = "metrics"
	// RightPprof allows reading /debug/pprof/.
	RightPprof Right = "pprof"
	// RightAdmin allows changing the cluster and the indexes, and includes RightStatus.
	RightAdmin Right = "admin"
)

// TokenOptions describes a new token. The zero value reads and writes every key.
type TokenOptions struct {
	// Prefix limits the token to the keys that start with it. It must be empty or end with "/", unless AllowPartialName is set.
	Prefix string
	// AllowPartialName accepts a Prefix such as "acme", which also covers "acme-2/a".
	AllowPartialName bool
	// ReadOnly grants RightRead without RightWrite. NoObjects grants neither.
	ReadOnly, NoObjects bool
	// Rights, unless it is empty, replaces the default of RightRead and RightWrite. RightWrite is refused without RightRead.
	Rights []Right
	// Description tells operators what the token is for. It has at most 128 bytes.
	Description string
	// Replaces is the access key id of a token with the same prefix, whose transaction ids and idempotency
	// keys the new one shares. That token may be revoked, or of the cluster that this one was restored from.
	// It stays valid until it is revoked.
	Replaces string
	// Separate states that the token replaces none. Once a token has used a chosen id or an idempotency key, another
	// one that can write under the same prefix needs Replaces or Separate, and otherwise gets ErrAlreadyExists.
	Separate bool
	// TTL, unless it is 0, makes the token expire that long after its creation.
	TTL time.Duration
}

// Token is a revocable credential. Formatting or logging one omits its Secret.
type Token struct {
	AccessKeyID string `json:"access_key_id"`
	// Secret is empty in the result of ListTokens.
	Secret string `json:"secret,omitempty"`
	Prefix string `json:"prefix"`
	// ReadOnly is set if Rights lacks RightWrite.
	ReadOnly    bool    `json:"read_only"`
	Rights      []Right `json:"rights"`
	Description string  `json:"description"`
	// ExpiresAt and TTL are zero for a token without an expiry.
	ExpiresAt time.Time     `json:"expires_at,omitzero"`
	TTL       time.Duration `json:"-"`
}

// GetCredential returns the value for Config.Token and for the header "Authorization: Bearer".
func (t Token) GetCredential() string { return t.Secret }

func (t Token) String() string {
	return fmt.Sprintf("token %s with prefix %q and rights %v", t.AccessKeyID, t.Prefix, t.Rights)
}

// GoString implements fmt.GoStringer.
func (t Token) GoString() string { return t.String() }

// LogValue implements slog.LogValuer.
func (t Token) LogValue() slog.Value { return slog.StringValue(t.String()) }

func convertToken(message *quirev1.Token) Token {
	token := Token{AccessKeyID: message.GetAccessKeyId(), Secret: message.GetSecret(), Prefix: message.GetPrefix(), Description: message.GetDescription()}
	for _, right := range message.GetRights() {
		token.Rights = append(token.Rights, Right(right))
	}
	if message.GetExpiresAtMs() != 0 {
		token.ExpiresAt, token.TTL = time.UnixMilli(int64(message.ExpiresAtMs)).UTC(), time.Duration(message.TtlMs)*time.Millisecond
	}
	token.ReadOnly = !slices.Contains(token.Rights, RightWrite)
	return token
}

// CreateToken returns a new token, which every node accepts at once. Like the other token calls, it
// requires the root credential. After ErrOutcomeUnknown, ListTokens shows whether the token exists.
func (c *Client) CreateToken(ctx context.Context, options TokenOptions) (Token, error) {
	if options.TTL != 0 && options.TTL < time.Millisecond {
		return Token{}, newError(CodeInvalidArgument, "TTL is %v, expected 0 or at least 1ms", options.TTL)
	}
	request := &quirev1.CreateTokenRequest{
		RequestId: rand.Text(), Prefix: options.Prefix, AllowPartialName: options.AllowPartialName,
		Description: options.Description, Replaces: options.Replaces, Separate: options.Separate, TtlMs: uint64(options.TTL.Milliseconds()),
	}
	if !options.NoObjects {
		if options.ReadOnly {
			request.Rights = []string{string(RightRead)}
		} else if len(options.Rights) == 0 {
			request.Rights = []string{string(RightRead), string(RightWrite)}
		}
	}
	for _, right := range options.Rights {
		if right == RightWrite && options.ReadOnly {
			return Token{}, newError(CodeInvalidArgument, "a read-only token cannot have the right %q", right)
		}
		request.Rights = append(request.Rights, string(right))
	}
	callOptions := routing.Options{HedgeDelay: routing.BulkHedgeDelay, IsDecision: true}
	response, err := sendRequest(ctx, c, &callOptions, api.CreateToken.Call, request)
	if err != nil && callOptions.HasUnknownEffect {
		return Token{}, newUnknownEffectError("the token may have been created", err)
	} else if err != nil {
		return Token{}, err
	}
	return convertToken(response.Token), nil
}

// ListTokens returns every token in order of creation, without secrets.
func (c *Client) ListTokens(ctx context.Context) ([]Token, error) {
	const pageTokenCount = 1999 // With the token that shows a next page, this is one page of the leader.
	tokens := []Token{}
	for cursor := uint64(0); ; {
		response, err := sendRequest(ctx, c, &routing.Options{}, api.ListTokens.Call, &quirev1.ListTokensRequest{Limit: pageTokenCount, Cursor: cursor})
		if err != nil {
			return nil, err
		}
		for _, message := range response.Tokens {
			tokens = append(tokens, convertToken(message))
		}
		if cursor = response.NextCursor; cursor == 0 {
			return tokens, nil
		}
	}
}

// LookupToken returns a token with its secret. It fails with ErrNotFound for an unknown or revoked one.
func (c *Client) LookupToken(ctx context.Context, accessKeyID string) (Token, error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.LookupToken.Call, &quirev1.LookupTokenRequest{AccessKeyId: accessKeyID})
	if err != nil {
		return Token{}, err
	}
	return convertToken(response.Token), nil
}

// RevokeToken deletes a token. Within about 0.5 s its calls fail with ErrUnauthenticated, also on
// open connections. It fails with ErrNotFound for an unknown or revoked token.
func (c *Client) RevokeToken(ctx context.Context, accessKeyID string) error {
	options := routing.Options{HedgeDelay: routing.BulkHedgeDelay, IsDecision: true}
	_, err := sendRequest(ctx, c, &options, api.RevokeToken.Call, &quirev1.RevokeTokenRequest{AccessKeyId: accessKeyID})
	if options.HasUnknownEffect && errors.Is(err, ErrNotFound) {
		return nil // an earlier attempt revoked it
	} else if options.HasUnknownEffect && err != nil {
		return newUnknownEffectError("the token may have been revoked, and the call is safe to repeat", err)
	}
	return err
}

// newUnknownEffectError gives cause the code CodeOutcomeUnknown. It still wraps the error of a context that ended.
func newUnknownEffectError(effect string, cause error) error {
	failure := convertError(cause)
	failure.Code, failure.Message = CodeOutcomeUnknown, effect+": "+failure.Message
	return failure
}

// ConfirmTokens states that ListTokens returns no token whose revocation a forced recovery has dropped. The tokens that
// precede a recovery fail with ErrUnavailable until this call, or until every member has rejoined. So do, until this call,
// the tokens of a cluster key that was replaced by a restart and then put back.
func (c *Client) ConfirmTokens(ctx context.Context) error {
	_, err := invokeChange(ctx, c, api.ConfirmTokens.Call, &quirev1.ConfirmTokensRequest{})
	return err
}
