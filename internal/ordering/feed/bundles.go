package feed

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// maxAttachedBytes bounds the bundles of one page or frame, which shares a connection with bundle writes.
const maxAttachedBytes = 4 << 20

// BundleCache returns, for each of refs, the slices of the bundle that are in memory, or nil.
type BundleCache func(refs []object.BundleRef) [][]byte

func listBundleRefs(commits []Commit) []object.BundleRef {
	refs := make([]object.BundleRef, len(commits))
	for index := range commits {
		refs[index] = commits[index].Bundle
	}
	return refs
}

// attachBundles attaches none if the voter's budget of responses has no capacity. The replica then fetches them from their holders.
func attachBundles(ctx context.Context, response *feedpb.FetchResponse, ranges keyspace.RangeSet, findBundles BundleCache) error {
	commits, err := decodeCommits(response.Commits, nil)
	response.Bundles = findBundles(listBundleRefs(commits))
	byteCount := 0
	for index, bundle := range response.Bundles {
		if bundle = object.RestrictBundle(bundle, ranges); byteCount+len(bundle) > maxAttachedBytes {
			response.Bundles = response.Bundles[:index]
			break
		}
		response.Bundles[index], byteCount = bundle, byteCount+len(bundle)
	}
	if transport.ReserveResponse(ctx, byteCount) != nil {
		response.Bundles = nil
	}
	return err
}

// openContents replaces each Content with the result of object.OpenBundle, or with nil if it is not valid.
func openContents(commits []Commit, ranges keyspace.RangeSet) {
	for index, commit := range commits {
		commits[index].Content = object.OpenBundleCopy(commit.Content, commit.Bundle.Hash, ranges)
	}
}
