package publicapi

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// beginHistory refuses a store with objects, whose clients would lose their snapshots and watch positions.
func (b *Backend) beginHistory(ctx context.Context, request *quirev1.BeginHistoryRequest) (*quirev1.BeginHistoryResponse, error) {
	if request.Id == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "id is 0; expected a random number")
	}
	response, err := b.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{{Recursive: true, Limit: 1}}})
	if err != nil {
		return nil, err
	}
	if entries := response.Lists[0].Entries; len(entries) > 0 {
		return nil, errcode.New(errcode.AlreadyExists, "a history can begin only in an empty store, and this one has key %q", entries[0].Key)
	}
	return b.SkipVersions(ctx, request)
}
