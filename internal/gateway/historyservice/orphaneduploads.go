package historyservice

import (
	"context"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// sharedHiddenRange holds the records about all tenants, such as the audit log, and no S3 upload.
var sharedHiddenRange = keyspace.NewPrefixRange(keyspace.HiddenPrefix + "/")

// maxUploadConflictCount bounds the retries of deleteOrphanedUploads beside a client that still sends parts.
const maxUploadConflictCount = 3

// deleteOrphanedUploads deletes the unfinished S3 uploads under prefix while it has no object. No listing or
// recursive delete of prefix covers them, so its next owner could complete and read them.
func (s *Service) deleteOrphanedUploads(ctx context.Context, prefix string) error {
	for start, conflictCount := keyspace.HiddenPrefix+prefix, 0; start != ""; {
		request, nextStart, err := s.planUploadDeletion(ctx, prefix, start)
		if err != nil {
			return err
		}
		if len(request.Writes) > 0 {
			if hasObject, err := s.hasObject(ctx, prefix, request.Snapshot); err != nil || hasObject {
				return err
			}
			response, err := s.gateway.Commit(ctx, request)
			if err != nil {
				return err
			} else if !response.Outcome.Committed {
				if conflictCount++; conflictCount > maxUploadConflictCount {
					return errcode.New(errcode.PreconditionFailed, "a client still writes to them; revoke its token")
				}
				continue
			}
		}
		start = nextStart
	}
	return nil
}

// planUploadDeletion covers one page of the hidden keys of prefix from start.
func (s *Service) planUploadDeletion(ctx context.Context, prefix, start string) (request *quirev1.CommitRequest, nextStart string, err error) {
	response, err := s.gateway.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: keyspace.HiddenPrefix + prefix, Recursive: true, Start: []byte(start)}}})
	if err != nil {
		return nil, "", err
	}
	request = &quirev1.CommitRequest{Snapshot: response.Snapshot}
	// A new part conflicts, since it would outlive the record of its upload.
	readPrefixes := map[string]bool{prefix: true}
	for _, entry := range response.Lists[0].Entries {
		// A partial name such as "acme/." also matches the state of the uploads to all of "acme/".
		scope, isUploadState := keyspace.ParseS3UploadScope(entry.Key)
		if isUploadState && strings.HasPrefix(scope, keyspace.HiddenPrefix+prefix) && !sharedHiddenRange.Contains(entry.Key) {
			readPrefixes[scope+keyspace.S3PartsDirectory] = true
			request.Writes = append(request.Writes, newDelete(entry.Key))
		}
	}
	for readPrefix := range readPrefixes {
		request.Reads = append(request.Reads, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Prefix{Prefix: readPrefix}})
	}
	if nextStart = string(response.Lists[0].NextStart); sharedHiddenRange.Contains(nextStart) {
		nextStart = sharedHiddenRange.End
	}
	return request, nextStart, nil
}

// hasObject ignores the empty marker that an S3 delete of a bucket's last object leaves.
func (s *Service) hasObject(ctx context.Context, prefix string, snapshot keyspace.Version) (bool, error) {
	for list := (&quirev1.List{Prefix: prefix, Recursive: true, Limit: 2}); ; {
		response, err := s.gateway.Read(ctx, &quirev1.ReadRequest{Snapshot: snapshot, Lists: []*quirev1.List{list}})
		if err != nil {
			return false, err
		}
		page := response.Lists[0]
		isFound := slices.ContainsFunc(page.Entries, func(entry *quirev1.ObjectInfo) bool { return entry.Key != prefix || entry.Size > 0 })
		if list.Start = page.NextStart; isFound || len(list.Start) == 0 {
			return isFound, nil
		}
	}
}
