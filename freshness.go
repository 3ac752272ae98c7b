package quire

import (
	"context"
	"errors"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var errStaleSnapshot = newError(CodeUnavailable, "the transaction read a snapshot that may lack acknowledged commits")

// confirmFreshness is called for an attempt that read a replica's snapshot and did not commit,
// so that nothing has validated its reads. It returns nil if the attempt's result or error
// stands, and errStaleSnapshot if the transaction must run again at a fresh snapshot.
func (t *transaction) confirmFreshness(ctx context.Context, tx *Tx, result *Result, commitErr error) error {
	if tx.request != nil {
		// These failures say nothing about the stored objects.
		if tx.hasUnknownEffect || errors.Is(commitErr, ErrUnavailable) || errors.Is(commitErr, ErrOverloaded) {
			return nil
		}
		// The gateway has read more than the client knows of. It may also have logged an abort of the id.
		if t.ids != nil && (tx.decision != nil || commitErr != nil && convertError(commitErr).Outcome != nil) {
			t.ids.number++
		}
		return errStaleSnapshot
	}
	request := &quirev1.ConfirmSnapshotRequest{Snapshot: tx.session.version, Keys: tx.session.readKeys}
	if len(request.Keys) > maxReadOperationCount {
		return errStaleSnapshot
	}
	options := &routing.Options{Gateway: t.client.router.PickCommitGateway(tx.session.gateway)}
	response, err := sendRequest(ctx, t.client, options, api.ConfirmSnapshot.Call, request)
	switch {
	case err != nil:
		return err
	case response.Snapshot == 0:
		return errStaleSnapshot
	}
	result.Version, result.Snapshot = response.Snapshot, response.Snapshot
	return nil
}

// recordStaleRead adds the keys and listing prefixes of request to s.readKeys, up to one request past the limit.
func (s *session) recordStaleRead(request *quirev1.ReadRequest) {
	if !s.mayBeStale || len(s.readKeys) > maxReadOperationCount {
		return
	}
	for _, get := range request.Gets {
		s.readKeys = append(s.readKeys, get.Key)
	}
	for _, list := range request.Lists {
		s.readKeys = append(s.readKeys, list.Prefix)
	}
}
