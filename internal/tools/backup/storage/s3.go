package storage

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"net/url"
	"strings"
	"sync"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/aws/retry"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/aws/smithy-go"
	"golang.org/x/sync/semaphore"
)

// s3Storage is a Storage under a prefix of a bucket. It needs a server whose listings include each completed write.
type s3Storage struct {
	ctx context.Context
	// client changes nothing without the lease. leaseClient writes the lease's own objects, and parts that no reader sees.
	client, leaseClient *s3.Client
	bucket              string
	// prefix is empty or ends with "/".
	prefix string
	lease  *s3Lease
	// extraParts is shared by the partWindow of each file.
	extraParts *semaphore.Weighted
	// cache is nil without EnableDownloadCache.
	cache *downloadCache

	removals pendingRemovals
	// announcedRemovals maps the name of each open removal record of this writer to its names.
	announcedRemovals sync.Map
}

func (s *s3Storage) getKey(name string) *string { return new(s.prefix + name) }

func (s *s3Storage) Locate(name string) string {
	return strings.TrimSuffix(s3Scheme+s.bucket+"/"+s.prefix+name, "/")
}

func (s *s3Storage) IsRemote() bool { return true }

func getS3ErrorCode(err error) string {
	if apiErr, isReply := errors.AsType[smithy.APIError](err); isReply {
		return apiErr.ErrorCode()
	}
	return ""
}

// convertError adds the location of name to err, and replaces the code NoSuchKey by fs.ErrNotExist. A status 404 without
// that code may be that of a proxy.
func (s *s3Storage) convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	if getS3ErrorCode(err) == "NoSuchKey" {
		err = fs.ErrNotExist
	} else if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
		// A closed connection would pass for the end of the file, and a missing credential file for an absent object.
		err = errors.New(err.Error())
	}
	return fmt.Errorf("%s: %w", s.Locate(name), err)
}

// errForeignResponse reports a status 200 that lacks a part of every response of S3, as the error page of a proxy does.
var errForeignResponse = errors.New("the response is not that of an S3 server")

// requireETag returns err, or else errForeignResponse if getETag returns none.
func requireETag(err error, getETag func() *string) error {
	if err == nil && getETag() == nil {
		return fmt.Errorf("%w: it has no ETag", errForeignResponse)
	}
	return err
}

func (s *s3Storage) Exists(name string) (bool, error) { return s.checkExistence(s.ctx, name) }

func (s *s3Storage) checkExistence(ctx context.Context, name string) (bool, error) {
	head, err := s.client.HeadObject(ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: s.getKey(name)})
	if err = requireETag(err, func() *string { return head.ETag }); getS3ErrorCode(err) == "NotFound" {
		// The response to HEAD has no error code.
		var output *s3.GetObjectOutput
		if output, err = s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: s.getKey(name)}); err == nil {
			err = requireETag(output.Body.Close(), func() *string { return output.ETag })
		}
	}
	return err == nil, ignoreAbsence(s.convertError(name, err))
}

type s3Entry struct {
	name string
	// modificationTime is by the server's clock, and zero for a subdirectory.
	modificationTime time.Time
}

// scanDirectory skips the names through startAfter, unless that is empty.
func (s *s3Storage) scanDirectory(ctx context.Context, directory, startAfter string) iter.Seq2[s3Entry, error] {
	prefix := s.prefix + strings.TrimPrefix(directory+"/", "/")
	input := &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix, Delimiter: new("/")}
	if startAfter != "" {
		input.StartAfter = new(prefix + startAfter)
	}
	return func(yield func(s3Entry, error) bool) {
		for pages := s3.NewListObjectsV2Paginator(s.client, input); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
			if err == nil && (page.IsTruncated == nil || *page.IsTruncated && !pages.HasMorePages()) {
				err = fmt.Errorf("%w: the listing lacks IsTruncated or NextContinuationToken", errForeignResponse)
			}
			if err != nil {
				yield(s3Entry{}, fmt.Errorf("%s: %w", s.Locate(directory), err))
				return
			}
			var entries []s3Entry
			for _, object := range page.Contents {
				entries = append(entries, s3Entry{aws.ToString(object.Key), aws.ToTime(object.LastModified)})
			}
			for _, child := range page.CommonPrefixes {
				entries = append(entries, s3Entry{name: strings.TrimSuffix(aws.ToString(child.Prefix), "/")})
			}
			for _, entry := range entries {
				// A web console creates a directory as an object with the name of the prefix.
				if entry.name = strings.TrimPrefix(entry.name, prefix); entry.name != "" && !yield(entry, nil) {
					return
				}
			}
		}
	}
}

func (s *s3Storage) List(directory string) ([]string, error) { return s.ListFrom(directory, "") }

func (s *s3Storage) ListFrom(directory, startAfter string) (names []string, err error) {
	for entry, err := range s.scanDirectory(s.ctx, directory, startAfter) {
		if err != nil {
			return nil, err
		}
		names = append(names, entry.name)
	}
	return names, nil
}

func (s *s3Storage) Rename(from, to string) error {
	source := strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(s.bucket + "/" + s.prefix + from))
	output, err := s.client.CopyObject(s.ctx, &s3.CopyObjectInput{Bucket: &s.bucket, Key: s.getKey(to), CopySource: &source})
	if err = requireETag(err, func() *string { return cmp.Or(output.CopyObjectResult, &types.CopyObjectResult{}).ETag }); err != nil {
		return s.convertError(from, err)
	}
	return s.Remove(from)
}

func (s *s3Storage) Remove(name string) error { return s.deleteObject(s.ctx, s.client, name) }

func (s *s3Storage) deleteObject(ctx context.Context, client *s3.Client, name string) error {
	output, err := client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: s.getKey(name)})
	if err != nil {
		s.recordUnansweredRemoval(name)
	} else if attempts, _ := retry.GetAttemptResults(output.ResultMetadata); len(attempts.Results) != 1 {
		s.recordUnansweredRemoval(name)
	}
	return ignoreAbsence(s.convertError(name, err))
}
