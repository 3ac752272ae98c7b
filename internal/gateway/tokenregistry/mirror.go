package tokenregistry

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
)

// entry is a valid token.
type entry struct {
	token atomic.Pointer[topologypb.AccessToken]
	// validity ends when the node learns of the revocation or the expiry.
	validity context.Context
	revoke   context.CancelCauseFunc
	// isMarkedAsOwner overrides token.HasNoChosenIds until the next fetch.
	isMarkedAsOwner atomic.Bool
	// resetCount is that of the mirror when it last received the token.
	resetCount int
}

// mirror is a node's copy of the valid tokens. One goroutine calls applyPage, while any may call getEntry.
type mirror struct {
	revocations  *RevocationLog
	scopes       tokentable.Scopes
	scrapeTokens scrapeTokens
	// entries maps an access key id to its *entry.
	entries sync.Map

	// next requests the changes that the mirror lacks.
	next *tokenregistrypb.FetchRequest
	// resetCount exceeds finishedResetCount while the leader sends the whole table.
	resetCount, finishedResetCount int
}

func (m *mirror) getEntry(accessKeyID string) *entry {
	value, _ := m.entries.Load(accessKeyID)
	found, _ := value.(*entry)
	return found
}

func (m *mirror) listEntries(yield func(*entry) bool) {
	m.entries.Range(func(_, value any) bool { return yield(value.(*entry)) })
}

// applyPage returns the number of valid tokens in page that none of the keys with fingerprints has derived.
func (m *mirror) applyPage(page *tokenregistrypb.FetchResponse, fingerprints []uint64) (foreignTokenCount int) {
	if m.next = page.Next; page.IsReset {
		m.resetCount++
	}
	for _, token := range page.Tokens {
		m.scopes.AddPrefix(token.Prefix)
		switch {
		case token.State == topologypb.AccessToken_IMPORTED:
		case token.State == topologypb.AccessToken_REVOKED:
			m.revocations.addRevocation(token.AccessKeyId)
			m.removeToken(token.AccessKeyId)
		case !tokentable.IsValid(token):
			m.removeToken(token.AccessKeyId)
		case hasAcceptedKey(token, fingerprints):
			m.putToken(token)
		default:
			m.putToken(token)
			foreignTokenCount++
		}
	}
	if len(page.Tokens) < maxPageTokenCount {
		m.finishReset()
		m.scopes.SetRevision(m.next.AfterRevision)
	}
	return foreignTokenCount
}

func (m *mirror) putToken(token *topologypb.AccessToken) {
	found := m.getEntry(token.AccessKeyId)
	if found == nil {
		found = &entry{}
		found.validity, found.revoke = context.WithCancelCause(context.Background())
	}
	found.resetCount = m.resetCount
	found.token.Store(token)
	m.scrapeTokens.setToken(token.AccessKeyId, token)
	m.entries.Store(token.AccessKeyId, found)
}

func (m *mirror) removeToken(accessKeyID string) {
	if found := m.getEntry(accessKeyID); found != nil {
		m.entries.Delete(accessKeyID)
		m.scrapeTokens.setToken(accessKeyID, nil)
		found.revoke(tokentable.NewRevokedError(accessKeyID))
	}
}

// finishReset removes the tokens that the leader has not sent since the last reset.
func (m *mirror) finishReset() {
	if m.finishedResetCount == m.resetCount {
		return
	}
	m.finishedResetCount = m.resetCount
	for found := range m.listEntries {
		if found.resetCount != m.resetCount {
			m.removeToken(found.token.Load().AccessKeyId)
		}
	}
}
