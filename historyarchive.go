package quire

import (
	"context"
	"iter"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// ExportHistory yields the retained history through version, without bodies, as pages in the format of `quire backup`.
// It needs a token that can read every key. After a later purge it fails with ErrSnapshotTooOld, unless ctx is from Snapshot.ShareWith.
func (c *Client) ExportHistory(ctx context.Context, version Version) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for request := (&quirev1.ExportHistoryRequest{Version: version}); ; {
			request.IgnoresRestore, request.ReadTicket = c.ignoresRestores.Load(), api.GetReadTicket(ctx)
			response, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ExportHistory.Call, request)
			if err != nil {
				yield(nil, err)
				return
			}
			if len(response.Page) > 0 && !yield(response.Page, nil) || len(response.NextStart) == 0 {
				return
			}
			request = &quirev1.ExportHistoryRequest{Version: version, Start: response.NextStart, StartVersion: response.NextStartVersion}
		}
	}
}

// ImportHistory commits a page that `quire restore` has prepared. It needs root or, under the fence of its restore,
// the token that called BeginRestore. It is safe to repeat.
func (c *Client) ImportHistory(ctx context.Context, page []byte) error {
	_, err := invokeChange(ctx, c, api.ImportHistory.Call, &quirev1.ImportHistoryRequest{Page: page, ReplaysInheritance: true})
	return err
}
