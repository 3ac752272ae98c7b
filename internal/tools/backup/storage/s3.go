package storage

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"iter"
	"net/url"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/smithy-go"
)

// s3Storage is a Storage under a prefix of a bucket. It needs a server whose listings include each completed write.
type s3Storage struct {
	ctx    context.Context
	client *s3.Client
	bucket string
	// prefix is empty or ends with "/".
	prefix string
	lease  s3Lease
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

// convertError adds the location of name to err, and replaces the reply for an absent object by fs.ErrNotExist.
func (s *s3Storage) convertError(name string, err error) error {
	if err == nil {
		return nil
	}
	if code := getS3ErrorCode(err); code == "NoSuchKey" || code == "NotFound" {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s: %w", s.Locate(name), err)
}

func (s *s3Storage) Exists(name string) (bool, error) {
	_, err := s.client.HeadObject(s.ctx, &s3.HeadObjectInput{Bucket: &s.bucket, Key: s.getKey(name)})
	return err == nil, ignoreAbsence(s.convertError(name, err))
}

type s3Entry struct {
	name string
	// modificationTime is by the server's clock, and zero for a subdirectory.
	modificationTime time.Time
}

func (s *s3Storage) scanDirectory(ctx context.Context, directory string) iter.Seq2[s3Entry, error] {
	prefix := s.prefix + strings.TrimPrefix(directory+"/", "/")
	return func(yield func(s3Entry, error) bool) {
		for pages := s3.NewListObjectsV2Paginator(s.client, &s3.ListObjectsV2Input{Bucket: &s.bucket, Prefix: &prefix, Delimiter: new("/")}); pages.HasMorePages(); {
			page, err := pages.NextPage(ctx)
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

func (s *s3Storage) List(directory string) (names []string, err error) {
	for entry, err := range s.scanDirectory(s.ctx, directory) {
		if err != nil {
			return nil, err
		}
		names = append(names, entry.name)
	}
	return names, nil
}

func (s *s3Storage) Rename(from, to string) error {
	if err := s.checkLease(); err != nil {
		return err
	}
	source := strings.NewReplacer("+", "%20", "%2F", "/").Replace(url.QueryEscape(s.bucket + "/" + s.prefix + from))
	if _, err := s.client.CopyObject(s.ctx, &s3.CopyObjectInput{Bucket: &s.bucket, Key: s.getKey(to), CopySource: &source}); err != nil {
		return s.convertError(from, err)
	}
	return s.Remove(from)
}

func (s *s3Storage) Remove(name string) error {
	if err := s.checkLease(); err != nil {
		return err
	}
	return s.deleteObject(s.ctx, name)
}

func (s *s3Storage) deleteObject(ctx context.Context, name string) error {
	_, err := s.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: &s.bucket, Key: s.getKey(name)})
	return ignoreAbsence(s.convertError(name, err))
}
