package storage

import (
	"bytes"
	"cmp"
	"context"
	"crypto/md5"
	"encoding/base64"
	"io"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

const cleanupTimeout = 5 * time.Second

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

// uploadParts completes a multipart upload of part and the remainder of content. Several parts are in flight.
func (s *s3Storage) uploadParts(name string, uploadID *string, part *bytes.Buffer, content io.Reader) (err error) {
	ctx, cancel := context.WithCancel(s.ctx)
	defer cancel()
	type partResult struct {
		part types.CompletedPart
		err  error
	}
	var pending []chan partResult
	completed, window := &types.CompletedMultipartUpload{}, partWindow{shared: s.extraParts}
	waitForOldestPart := func() {
		if err != nil {
			cancel()
		}
		result := <-pending[0]
		pending, completed.Parts, err = pending[1:], append(completed.Parts, result.part), cmp.Or(err, result.err)
		window.removePart()
	}
	for number := int32(1); part.Len() > 0 && err == nil; number++ {
		for len(pending) > 0 && len(pending[0]) > 0 {
			waitForOldestPart()
		}
		for !window.addPart() {
			waitForOldestPart()
		}
		data, done := part.Bytes(), make(chan partResult, 1)
		pending = append(pending, done)
		go func() {
			output, err := s.leaseClient.UploadPart(ctx, &s3.UploadPartInput{
				Bucket: &s.bucket, Key: s.getKey(name), UploadId: uploadID, PartNumber: &number,
				Body: bytes.NewReader(data), ContentMD5: computeContentMD5(data),
			})
			done <- partResult{types.CompletedPart{PartNumber: &number, ETag: cmp.Or(output, &s3.UploadPartOutput{}).ETag}, err}
		}()
		// The transport may still read the buffer of an attempt that has failed.
		if part = bytes.NewBuffer(make([]byte, 0, partBytes+bytes.MinRead)); err == nil {
			err = readPart(part, content)
		}
	}
	for len(pending) > 0 {
		waitForOldestPart()
	}
	if err != nil {
		return err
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
