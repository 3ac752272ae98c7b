package storage

import (
	"bytes"
	"context"
	"crypto/md5"
	"encoding/base64"
	"fmt"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const (
	// partBytes allows a file of 78 GiB in 10,000 parts.
	partBytes = 8 << 20
	// firstRangeBytes covers the table of a usual pack, which many readers need without its bodies.
	firstRangeBytes = 256 << 10
	cleanupTimeout  = 5 * time.Second
)

func (s *s3Storage) Open(name string) (io.ReadCloser, error) {
	reader := &s3Reader{storage: s, name: name}
	switch err := reader.requestRange(fmt.Sprintf("bytes=0-%d", firstRangeBytes-1)); {
	case getS3ErrorCode(err) == "InvalidRange":
		return io.NopCloser(bytes.NewReader(nil)), nil
	case err != nil:
		return nil, err
	}
	return reader, nil
}

// s3Reader continues a download at its offset after the end of a range or a broken connection.
type s3Reader struct {
	storage      *s3Storage
	name         string
	etag         *string
	body         io.ReadCloser
	offset, size int64
}

func (r *s3Reader) requestRange(byteRange string) error {
	s := r.storage
	output, err := s.client.GetObject(s.ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: s.getKey(r.name), Range: &byteRange, IfMatch: r.etag})
	if err != nil {
		return s.convertError(r.name, err)
	}
	var firstOffset, lastOffset int64
	if r.size = aws.ToInt64(output.ContentLength); r.size > 0 && output.ContentRange != nil {
		_, err = fmt.Sscanf(*output.ContentRange, "bytes %d-%d/%d", &firstOffset, &lastOffset, &r.size)
	}
	if err != nil || firstOffset != r.offset || output.ContentLength == nil || output.ETag == nil {
		_ = output.Body.Close()
		return fmt.Errorf("%s: the server answered Range %q with Content-Range %q, or without Content-Length or ETag", s.Locate(r.name), byteRange, aws.ToString(output.ContentRange))
	}
	r.body, r.etag = output.Body, output.ETag
	return nil
}

func (r *s3Reader) Read(buffer []byte) (int, error) {
	for attemptCount := 1; r.offset < r.size; attemptCount++ {
		count, err := r.body.Read(buffer)
		if r.offset += int64(count); count > 0 || err == nil {
			return count, nil
		}
		if attemptCount > maxAttemptCount {
			// io.EOF is not wrapped, because it would pass for the end of the file.
			return 0, fmt.Errorf("%s: the download stopped at byte %d of %d: %s", r.storage.Locate(r.name), r.offset, r.size, err.Error())
		}
		_ = r.body.Close()
		if err := r.requestRange(fmt.Sprintf("bytes=%d-", r.offset)); err != nil {
			return 0, err
		}
	}
	return 0, io.EOF
}

func (r *s3Reader) Close() error { return r.body.Close() }

func computeContentMD5(data []byte) *string {
	sum := md5.Sum(data)
	return new(base64.StdEncoding.EncodeToString(sum[:]))
}

// readPart replaces the content of part by the next partBytes of content, or fewer at its end.
func readPart(part *bytes.Buffer, content io.Reader) error {
	part.Reset()
	if sized, hasLength := content.(*bytes.Reader); hasLength {
		part.Grow(min(sized.Len(), partBytes) + bytes.MinRead)
	}
	_, err := part.ReadFrom(io.LimitReader(content, partBytes))
	return err
}

func (s *s3Storage) putObject(ctx context.Context, client *s3.Client, name string, content []byte) error {
	output, err := client.PutObject(ctx, &s3.PutObjectInput{Bucket: &s.bucket, Key: s.getKey(name), Body: bytes.NewReader(content), ContentMD5: computeContentMD5(content)})
	return s.convertError(name, requireETag(err, func() *string { return output.ETag }))
}

func (s *s3Storage) Write(name string, content io.Reader) error {
	var part bytes.Buffer
	if err := readPart(&part, content); err != nil {
		return err
	}
	if part.Len() < partBytes {
		return s.putObject(s.ctx, s.client, name, part.Bytes())
	}
	upload, err := s.client.CreateMultipartUpload(s.ctx, &s3.CreateMultipartUploadInput{Bucket: &s.bucket, Key: s.getKey(name)})
	if err != nil {
		return s.convertError(name, err)
	}
	if err = s.uploadParts(name, upload.UploadId, &part, content); err != nil {
		s.abortUpload(s.getKey(name), upload.UploadId)
	}
	return s.convertError(name, err)
}

// uploadParts completes a multipart upload of part and the remainder of content.
func (s *s3Storage) uploadParts(name string, uploadID *string, part *bytes.Buffer, content io.Reader) error {
	completed := &types.CompletedMultipartUpload{}
	for number := int32(1); part.Len() > 0; number++ {
		output, err := s.leaseClient.UploadPart(s.ctx, &s3.UploadPartInput{
			Bucket: &s.bucket, Key: s.getKey(name), UploadId: uploadID, PartNumber: &number,
			Body: bytes.NewReader(part.Bytes()), ContentMD5: computeContentMD5(part.Bytes()),
		})
		if err != nil {
			return err
		}
		completed.Parts = append(completed.Parts, types.CompletedPart{PartNumber: &number, ETag: output.ETag})
		// The transport may still read the buffer of an attempt that has failed.
		part = bytes.NewBuffer(make([]byte, 0, partBytes+bytes.MinRead))
		if err := readPart(part, content); err != nil {
			return err
		}
	}
	output, err := s.client.CompleteMultipartUpload(s.ctx, &s3.CompleteMultipartUploadInput{Bucket: &s.bucket, Key: s.getKey(name), UploadId: uploadID, MultipartUpload: completed})
	return requireETag(err, func() *string { return output.ETag })
}

// abortUpload ignores a failure, which only leaves parts for the bucket's lifecycle rule.
func (s *s3Storage) abortUpload(key, uploadID *string) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(s.ctx), cleanupTimeout)
	defer cancel()
	_, _ = s.leaseClient.AbortMultipartUpload(ctx, &s3.AbortMultipartUploadInput{Bucket: &s.bucket, Key: key, UploadId: uploadID})
}
