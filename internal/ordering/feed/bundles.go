package feed

import (
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// maxAttachedBytes bounds the bundles of one page or frame, which shares a connection with bundle writes.
const maxAttachedBytes = 4 << 20

// BundleCache returns, for each of refs, the bundle if it is in memory, and otherwise nil.
type BundleCache func(refs []object.BundleRef) [][]byte

func listBundleRefs(commits []Commit) []object.BundleRef {
	refs := make([]object.BundleRef, len(commits))
	for index := range commits {
		refs[index] = commits[index].Bundle
	}
	return refs
}

// attachBundles attaches none if the voter's budget of responses has no capacity. The replica then fetches them from their holders.
func attachBundles(ctx context.Context, response *feedpb.FetchResponse, findBundles BundleCache) error {
	commits, err := decodeCommits(response.Commits, nil)
	response.Bundles = findBundles(listBundleRefs(commits))
	byteCount := 0
	for index, bundle := range response.Bundles {
		if byteCount+len(bundle) > maxAttachedBytes {
			response.Bundles = response.Bundles[:index]
			break
		}
		byteCount += len(bundle)
	}
	if transport.ReserveResponse(ctx, byteCount) != nil {
		response.Bundles = nil
	}
	return err
}

// verifyContents clears each Content that does not match its hash.
func verifyContents(commits []Commit) {
	for index, commit := range commits {
		commits[index].Content = nil
		if len(commit.Content) > 0 && object.HashBundle(commit.Content) == commit.Bundle.Hash {
			// The copy keeps a retained commit from retaining the whole message.
			commits[index].Content = slices.Clone(commit.Content)
		}
	}
}
