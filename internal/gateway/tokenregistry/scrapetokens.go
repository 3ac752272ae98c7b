package tokenregistry

import (
	"maps"
	"slices"
	"sync"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	scrapeFileName      = "scrape-tokens"
	scrapeFormatVersion = 1
)

// scrapeTokens stores the valid tokens with auth.RightMetrics, for a node that restarts during an outage.
type scrapeTokens struct {
	mutex       sync.Mutex
	tokens      map[string]*topologypb.AccessToken
	changeCount int
	// flushedChangeCount belongs to the caller of flushTokens.
	flushedChangeCount int
}

// readScrapeTokens returns nothing for a missing or damaged file, which the next refresh replaces.
func readScrapeTokens(fileSystem vfs.FS, directory string) []*topologypb.AccessToken {
	list := &tokenregistrypb.TokenList{}
	payload, _, err := durable.ReadFileSince(fileSystem, fileSystem.PathJoin(directory, scrapeFileName), scrapeFormatVersion, scrapeFormatVersion)
	if err != nil || list.UnmarshalVT(payload) != nil {
		return nil
	}
	return list.Tokens
}

// setToken removes the token with accessKeyID if token is nil.
func (s *scrapeTokens) setToken(accessKeyID string, token *topologypb.AccessToken) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.tokens == nil {
		s.tokens = map[string]*topologypb.AccessToken{}
	}
	if auth.Rights(token.GetRights()).Has(auth.RightMetrics) {
		s.tokens[accessKeyID] = token
		s.changeCount++
	} else if s.tokens[accessKeyID] != nil {
		delete(s.tokens, accessKeyID)
		s.changeCount++
	}
}

func (s *scrapeTokens) flushTokens(fileSystem vfs.FS, directory string) error {
	s.mutex.Lock()
	changeCount := s.changeCount
	if changeCount == s.flushedChangeCount {
		s.mutex.Unlock()
		return nil
	}
	list := &tokenregistrypb.TokenList{Tokens: slices.Collect(maps.Values(s.tokens))}
	s.mutex.Unlock()
	payload, err := list.MarshalVT()
	if err == nil {
		err = durable.MakeDirectory(fileSystem, directory)
	}
	if err == nil {
		err = durable.WriteFile(fileSystem, fileSystem.PathJoin(directory, scrapeFileName), scrapeFormatVersion, payload)
	}
	if err == nil {
		s.flushedChangeCount = changeCount
	}
	return err
}
