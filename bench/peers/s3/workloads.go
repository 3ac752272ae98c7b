package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"io"
	mathrand "math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"golang.org/x/sync/errgroup"
)

const (
	smallBytes          = 2 << 10
	parallelClientCount = 16
	// The loaded objects are in folderCount folders.
	folderCount, folderObjectCount = 30, 100
	loadedCount                    = folderCount * folderObjectCount
	pageKeyCount                   = 1000
	// These are the defaults of the AWS CLI.
	partBytes, parallelPartCount = 8 << 20, 10
)

// workload is one row of the report.
type workload struct {
	name, unit  string
	measureRate func(ctx context.Context, target *server) (float64, error)
}

// loadedBodies holds the bodies of the loaded objects, one after another.
var loadedBodies = createRandomBody(loadedCount * smallBytes)

func createRandomBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.Read(body)
	return body
}

func getFolderPrefix(folder int) string { return fmt.Sprintf("loaded/folder-%02d/", folder) }

func getLoadedKey(index int) string {
	return fmt.Sprintf("%sdocument-%04d.bin", getFolderPrefix(index/folderObjectCount), index)
}

func getLoadedBody(index int) []byte { return loadedBodies[index*smallBytes:][:smallBytes] }

func buildWorkloads(o options) []workload {
	var workloads []workload
	addRequests := func(name string, send func(*server, context.Context) error) {
		for _, clientCount := range []int{1, parallelClientCount} {
			workloads = append(workloads, workload{fmt.Sprintf("%s x%d", name, clientCount), "op/s", func(ctx context.Context, target *server) (float64, error) {
				return measureRequestRate(ctx, clientCount, o.duration, func(ctx context.Context) error { return send(target, ctx) })
			}})
		}
	}
	addRequests("put 2 KB", (*server).putNewObject)
	addRequests("get 2 KB", (*server).getLoadedObject)
	addRequests("list folder of 100", (*server).listFolder)
	addRequests("list page of 1000", (*server).listPage)

	// Each run writes new bytes, reads them back and deletes them. One of the two transfers is timed.
	addTransfer := func(name string, put func(*server, context.Context, string, []byte) error, isGetTimed bool) {
		workloads = append(workloads, workload{fmt.Sprintf(name, o.largeBytes/1e6), "MB/s", func(ctx context.Context, target *server) (float64, error) {
			key, body := "large/"+rand.Text(), createRandomBody(o.largeBytes)
			putStart := time.Now()
			if err := put(target, ctx, key, body); err != nil {
				return 0, err
			}
			elapsed, getStart := time.Since(putStart), time.Now()
			if err := target.verifyObject(ctx, key, body); err != nil {
				return 0, err
			}
			if isGetTimed {
				elapsed = time.Since(getStart)
			}
			_, err := target.client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key})
			return float64(len(body)) / 1e6 / elapsed.Seconds(), err
		}})
	}
	addTransfer("put %d MB", (*server).putObject, false)
	addTransfer("get %d MB", (*server).putObject, true)
	addTransfer("put %d MB in 8 MiB parts", (*server).putParts, false)
	return workloads
}

func measureRequestRate(ctx context.Context, clientCount int, duration time.Duration, send func(context.Context) error) (float64, error) {
	clients, ctx := errgroup.WithContext(ctx)
	var requestCount atomic.Int64
	startTime := time.Now()
	for range clientCount {
		clients.Go(func() (err error) {
			for ; err == nil && time.Since(startTime) < duration; requestCount.Add(1) {
				err = send(ctx)
			}
			return err
		})
	}
	err := clients.Wait()
	return float64(requestCount.Load()) / time.Since(startTime).Seconds(), err
}

func (s *server) loadObjects(ctx context.Context) error {
	puts, ctx := errgroup.WithContext(ctx)
	puts.SetLimit(parallelClientCount)
	for index := range loadedCount {
		puts.Go(func() error { return s.putObject(ctx, getLoadedKey(index), getLoadedBody(index)) })
	}
	return puts.Wait()
}

func (s *server) putObject(ctx context.Context, key string, body []byte) error {
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: &key, Body: bytes.NewReader(body)})
	return err
}

func (s *server) putNewObject(ctx context.Context) error {
	return s.putObject(ctx, fmt.Sprintf("new/%02d/%s", mathrand.N(folderCount), rand.Text()), createRandomBody(smallBytes))
}

func (s *server) putParts(ctx context.Context, key string, body []byte) error {
	upload, err := s.client.CreateMultipartUpload(ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: &key, ChecksumAlgorithm: "CRC32"})
	if err != nil {
		return err
	}
	bodies := slices.Collect(slices.Chunk(body, partBytes))
	parts := make([]types.CompletedPart, len(bodies))
	var puts errgroup.Group
	puts.SetLimit(parallelPartCount)
	for index := range bodies {
		puts.Go(func() error {
			input := &s3.UploadPartInput{Bucket: new(bucket), Key: &key, UploadId: upload.UploadId, PartNumber: new(int32(index + 1)), Body: bytes.NewReader(bodies[index])}
			part, err := s.client.UploadPart(ctx, input)
			if err == nil {
				parts[index] = types.CompletedPart{PartNumber: input.PartNumber, ETag: part.ETag, ChecksumCRC32: part.ChecksumCRC32}
			}
			return err
		})
	}
	if err := puts.Wait(); err != nil {
		return err
	}
	_, err = s.client.CompleteMultipartUpload(ctx, &s3.CompleteMultipartUploadInput{
		Bucket: new(bucket), Key: &key, UploadId: upload.UploadId, MultipartUpload: &types.CompletedMultipartUpload{Parts: parts},
	})
	return err
}

func (s *server) verifyObject(ctx context.Context, key string, expected []byte) error {
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: new(bucket), Key: &key})
	if err != nil {
		return err
	}
	defer output.Body.Close()
	for buffer := make([]byte, min(len(expected)+1, 1<<20)); ; {
		count, err := output.Body.Read(buffer)
		var isEqual bool
		switch expected, isEqual = bytes.CutPrefix(expected, buffer[:count]); {
		case !isEqual || errors.Is(err, io.EOF) && len(expected) > 0:
			return fmt.Errorf("the body of %q differs from the one that was put", key)
		case errors.Is(err, io.EOF):
			return nil
		case err != nil:
			return err
		}
	}
}

// getLoadedObject prefers the first objects: the first tenth gets almost half of the reads.
func (s *server) getLoadedObject(ctx context.Context) error {
	fraction := mathrand.Float64()
	index := int(fraction * fraction * fraction * loadedCount)
	return s.verifyObject(ctx, getLoadedKey(index), getLoadedBody(index))
}

func (s *server) listFolder(ctx context.Context) error {
	folder := mathrand.N(folderCount)
	return s.verifyListing(ctx, &s3.ListObjectsV2Input{Prefix: new(getFolderPrefix(folder)), Delimiter: new("/")}, folder*folderObjectCount, folderObjectCount)
}

func (s *server) listPage(ctx context.Context) error {
	previous := mathrand.N(loadedCount - pageKeyCount)
	return s.verifyListing(ctx, &s3.ListObjectsV2Input{Prefix: new("loaded/"), StartAfter: new(getLoadedKey(previous))}, previous+1, pageKeyCount)
}

func (s *server) verifyListing(ctx context.Context, input *s3.ListObjectsV2Input, firstIndex, expectedCount int) error {
	input.Bucket = new(bucket)
	page, err := s.client.ListObjectsV2(ctx, input)
	if err != nil {
		return err
	}
	if len(page.Contents) != expectedCount {
		return fmt.Errorf("the listing of %q has %d keys, expected %d", *input.Prefix, len(page.Contents), expectedCount)
	}
	for offset, object := range page.Contents {
		if expected := getLoadedKey(firstIndex + offset); *object.Key != expected || *object.Size != smallBytes {
			return fmt.Errorf("the listing has %q with %d bytes, expected %q", *object.Key, *object.Size, expected)
		}
	}
	return nil
}
