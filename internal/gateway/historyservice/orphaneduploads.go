package historyservice

import (
	"context"
	"path"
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

// maxEnclosedUploadCount keeps the parts that one commit deletes, up to 10,000 for each upload, within its limits.
const maxEnclosedUploadCount = 3

// deleteOrphanedUploads deletes the unfinished S3 uploads under prefix while it has no object. No listing or
// recursive delete of prefix covers them, so its next owner could complete and read them. It also deletes the receipts of replaced objects.
func (s *Service) deleteOrphanedUploads(ctx context.Context, prefix string) error {
	directories, err := s.listEnclosingDirectories(ctx, prefix)
	if err != nil {
		return err
	}
	for _, listedPrefix := range append(directories, keyspace.HiddenPrefix+prefix) {
		if err := s.deleteListedUploads(ctx, prefix, listedPrefix); err != nil {
			return err
		} else if err := s.deleteReplacedReceipts(ctx, prefix, listedPrefix); err != nil {
			return err
		}
	}
	return nil
}

// listEnclosingDirectories returns the hidden prefixes with the records and receipts of the tokens whose prefix encloses prefix.
func (s *Service) listEnclosingDirectories(ctx context.Context, prefix string) (directories []string, err error) {
	bucketEnd := strings.Index(prefix, "/")
	for _, name := range [...]string{keyspace.S3UploadsDirectory, keyspace.S3ReceiptsDirectory} {
		request := &quirev1.ReadRequest{}
		for end := range prefix {
			if directory := keyspace.HiddenPrefix + prefix[:end] + name; bucketEnd > 0 && end > bucketEnd && len(directory) < keyspace.MaxKeyBytes {
				request.Lists = append(request.Lists, &quirev1.List{Prefix: directory, Recursive: true, Limit: 1})
			}
		}
		response, err := s.gateway.Read(ctx, request)
		if err != nil {
			return nil, err
		}
		for index, page := range response.Lists {
			if len(page.Entries)+len(page.NextStart) > 0 {
				directories = append(directories, request.Lists[index].Prefix)
			}
		}
	}
	return directories, nil
}

// deleteListedUploads is deleteOrphanedUploads for the hidden keys under listedPrefix.
func (s *Service) deleteListedUploads(ctx context.Context, prefix, listedPrefix string) error {
	for start, conflictCount := listedPrefix, 0; start != ""; {
		request, nextStart, err := s.planUploadDeletion(ctx, prefix, listedPrefix, start)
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

// planUploadDeletion covers one page of listedPrefix from start.
func (s *Service) planUploadDeletion(ctx context.Context, prefix, listedPrefix, start string) (request *quirev1.CommitRequest, nextStart string, err error) {
	response, err := s.gateway.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: listedPrefix, Recursive: true, Start: []byte(start)}}})
	if err != nil {
		return nil, "", err
	}
	request = &quirev1.CommitRequest{Snapshot: response.Snapshot}
	// A new part conflicts, since it would outlive the record of its upload.
	readPrefixes, enclosedCount := map[string]bool{prefix: true}, 0
	for _, entry := range response.Lists[0].Entries {
		// A partial name such as "acme/." also matches the state of the uploads to all of "acme/".
		scope, isUploadState := keyspace.ParseS3UploadScope(entry.Key)
		switch {
		case !isUploadState || sharedHiddenRange.Contains(entry.Key):
		case strings.HasPrefix(scope, keyspace.HiddenPrefix+prefix):
			readPrefixes[scope+keyspace.S3PartsDirectory] = true
			request.Writes = append(request.Writes, newDelete(entry.Key))
		case !isUploadTo(entry, prefix):
		case strings.HasPrefix(entry.Key[len(scope):], keyspace.S3ReceiptsDirectory):
			request.Writes = append(request.Writes, newDelete(entry.Key))
		default:
			id := path.Base(entry.Key)
			partsPrefix := scope + keyspace.S3PartsDirectory + id + "/"
			readPrefixes[partsPrefix], enclosedCount = true, enclosedCount+1
			request.Writes = append(request.Writes, newDelete(entry.Key), newDelete(scope+keyspace.S3StampsDirectory+id),
				&quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: partsPrefix, Recursive: true}}})
		}
		if enclosedCount == maxEnclosedUploadCount {
			response.Lists[0].NextStart = []byte(keyspace.GetSuccessor(entry.Key))
			break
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

// isUploadTo reports whether entry is the record or receipt of an upload to a key under prefix.
func isUploadTo(entry *quirev1.ObjectInfo, prefix string) bool {
	key := getUploadedKey(entry)
	return key != "" && strings.HasPrefix(key, prefix)
}

// getUploadedKey returns the key of the object of a record or receipt, or "".
func getUploadedKey(entry *quirev1.ObjectInfo) string {
	bucket, _, _ := strings.Cut(entry.Key[len(keyspace.HiddenPrefix):], "/")
	if key := entry.Metadata[keyspace.S3UploadKeyName]; bucket != "" && key != "" {
		return bucket + "/" + key
	}
	return ""
}

// isBucketMarker reports whether entry is empty, and has the key of a bucket.
func isBucketMarker(entry *quirev1.ObjectInfo) bool {
	return entry.Size == 0 && strings.Index(entry.Key, "/") == len(entry.Key)-1
}

// hasObject ignores the empty marker that an S3 delete of a bucket's last object leaves.
func (s *Service) hasObject(ctx context.Context, prefix string, snapshot keyspace.Version) (bool, error) {
	for list := (&quirev1.List{Prefix: prefix, Recursive: true, Limit: 2}); ; {
		response, err := s.gateway.Read(ctx, &quirev1.ReadRequest{Snapshot: snapshot, Lists: []*quirev1.List{list}})
		if err != nil {
			return false, err
		}
		page := response.Lists[0]
		isFound := slices.ContainsFunc(page.Entries, func(entry *quirev1.ObjectInfo) bool {
			return (entry.Key != prefix || entry.Size > 0) && !isBucketMarker(entry)
		})
		if list.Start = page.NextStart; isFound || len(list.Start) == 0 {
			return isFound, nil
		}
	}
}
