package feed

import (
	"context"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

const (
	// repairTimeout bounds each call by which a Tail completes the stream.
	repairTimeout = 2 * time.Second
	// maxFetchedLag is the number of commits from which a reader that has not followed the stream needs its other source.
	maxFetchedLag = 100_000
)

// BundleSource is blob.Client.TryGetBundles.
type BundleSource func(ctx context.Context, refs []object.BundleRef, ranges keyspace.RangeSet, maxBytes int) [][]byte

// Tail reads recent commits from the node's stream, and makes no frame due earlier. Its caller has another source,
// which needs a call to most nodes. So a Tail first asks a voter about a new gap, and the holders for missing bundles.
type Tail struct {
	client *Client
	reader reader
	// The last page ended at through, in the history with historyID.
	through   keyspace.Version
	historyID uint64
}

// NewTail returns a Tail for one goroutine.
func (c *Client) NewTail() *Tail {
	return &Tail{client: c, reader: reader{cursor: cursor{isDeferred: true}}, historyID: c.env.View.GetState().Map.GetIndexDropID()}
}

// ReadPage returns about maxBytes at most of the commits above after that write into ranges. It waits like Client.ReadPage.
func (t *Tail) ReadPage(ctx context.Context, ranges keyspace.RangeSet, after keyspace.Version, maxBytes int) (page Page, isAvailable bool) {
	request, state := Request{Ranges: ranges, After: after}, t.client.env.View.GetState()
	wasReading := after == t.through && time.Since(t.reader.readTime) < subscriptionTimeout
	isRecent := after >= state.Watermarks.ConflictFloor && after+maxFetchedLag >= state.Watermarks.Version
	page, result := t.client.readStream(ctx, &t.reader, request, maxBytes)
	if isAvailable = result == resultPage; !isAvailable && (wasReading || isRecent) {
		page, isAvailable = t.fetchPage(ctx, request, result)
	}
	if !isAvailable {
		return Page{}, false
	}
	t.through, t.historyID = page.Through, state.Map.GetIndexDropID()
	t.fetchMissingBundles(ctx, page.Commits, ranges, maxBytes)
	return page, true
}

func (t *Tail) fetchPage(ctx context.Context, request Request, result streamResult) (page Page, isAvailable bool) {
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	page, err := t.client.fetcher.fetchPage(ctx, request, result == resultFailure)
	// An empty page must follow a wait, as a failure of the stream does.
	isAvailable = err == nil && (page.Through > request.After || result == resultFailure)
	return t.client.finishPage(page, request), isAvailable && t.historyID == t.client.env.View.GetState().Map.GetIndexDropID()
}

func (t *Tail) fetchMissingBundles(ctx context.Context, commits []Commit, ranges keyspace.RangeSet, maxBytes int) {
	var missing []*Commit
	var refs []object.BundleRef
	for index := range commits {
		if commit := &commits[index]; commit.Content == nil {
			missing, refs = append(missing, commit), append(refs, commit.Bundle)
		}
	}
	if len(refs) == 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, repairTimeout)
	defer cancel()
	for index, bundle := range t.client.tryGetBundles(ctx, refs, ranges, maxBytes) {
		missing[index].Content = bundle
	}
}
