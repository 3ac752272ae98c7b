package historyservice

import (
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// deleteReplacedReceipts deletes those receipts under listedPrefix whose completion wrote a key under prefix, and whose
// object is no longer current. A receipt has the key and the digests of that purged object.
func (s *Service) deleteReplacedReceipts(ctx context.Context, prefix, listedPrefix string) error {
	for start := listedPrefix; start != ""; {
		listing, err := s.gateway.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: listedPrefix, Recursive: true, Start: []byte(start)}}})
		if err != nil {
			return err
		}
		request, err := s.planReceiptDeletion(ctx, prefix, listing.Lists[0].Entries)
		if err != nil {
			return err
		}
		if len(request.Writes) > 0 {
			if response, err := s.gateway.Commit(ctx, request); err != nil {
				return err
			} else if !response.Outcome.Committed {
				return errcode.New(errcode.PreconditionFailed, "the deletion of the receipts of completed uploads has conflicted")
			}
		}
		if start = string(listing.Lists[0].NextStart); sharedHiddenRange.Contains(start) {
			start = sharedHiddenRange.End
		}
	}
	return nil
}

// planReceiptDeletion depends on no object, since a completion writes its object only once.
func (s *Service) planReceiptDeletion(ctx context.Context, prefix string, entries []*quirev1.ObjectInfo) (*quirev1.CommitRequest, error) {
	var receipts []*quirev1.ObjectInfo
	read, request := &quirev1.ReadRequest{}, &quirev1.CommitRequest{}
	for _, entry := range entries {
		scope, isUploadState := keyspace.ParseS3UploadScope(entry.Key)
		isReceipt := isUploadState && !sharedHiddenRange.Contains(entry.Key) && strings.HasPrefix(entry.Key[len(scope):], keyspace.S3ReceiptsDirectory)
		if key := getUploadedKey(entry); isReceipt && isUploadTo(entry, prefix) && keyspace.ValidateKey(key) == nil {
			receipts, read.Gets = append(receipts, entry), append(read.Gets, &quirev1.Get{Key: key})
		}
	}
	if len(receipts) == 0 {
		return request, nil
	}
	response, err := s.gateway.Read(ctx, read)
	for index, current := range response.GetGets() {
		if current.Object == nil || current.Object.Metadata[keyspace.S3UploadIDName] != receipts[index].Metadata[keyspace.S3UploadIDName] {
			request.Writes = append(request.Writes, newDelete(receipts[index].Key))
		}
	}
	return request, err
}
