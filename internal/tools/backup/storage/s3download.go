package storage

import (
	"context"
	"fmt"
	"io"
	"sync"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
)

// firstRangeBytes covers the first block of an encrypted file, and so the table of a usual pack.
const firstRangeBytes = 65 << 10

func (s *s3Storage) Open(name string) (io.ReadCloser, error) {
	return s.OpenWithHints(name, ReadHints{})
}

func (s *s3Storage) OpenWithHints(name string, hints ReadHints) (io.ReadCloser, error) {
	reader := &s3Reader{storage: s, name: name, hints: hints, cached: s.cache.findFile(name, hints.MayRepeat), window: partWindow{shared: s.extraParts}}
	reader.ctx, reader.cancel = context.WithCancel(s.ctx)
	first := reader.readRange(reader.cached.getObject(), 0, reader.getBlockEnd(0))
	if first.err != nil {
		reader.cancel()
		return nil, first.err
	}
	reader.object, reader.unread, reader.nextOffset = first.object, first.data, int64(len(first.data))
	reader.startReads()
	return reader, nil
}

// s3Object identifies one content of a file. It is zero before the first response.
type s3Object struct {
	etag *string
	size int64
}

// s3Block is the result of a read of one range.
type s3Block struct {
	object s3Object
	data   []byte
	err    error
}

// s3Reader downloads a file in ranges. Several are in flight, since the window of one connection limits its rate over a long distance.
type s3Reader struct {
	storage *s3Storage
	name    string
	hints   ReadHints
	// cached may be nil.
	cached *cachedFile
	ctx    context.Context
	cancel context.CancelFunc

	object s3Object
	unread []byte
	err    error
	// pending has the reads in flight, which end at nextOffset.
	pending    []chan s3Block
	nextOffset int64
	window     partWindow
	reads      sync.WaitGroup
}

// getBlockEnd ignores the end of the file. The blocks of a partial read double in length, and those of any other end at multiples of partBytes.
func (r *s3Reader) getBlockEnd(offset int64) int64 {
	end := (offset/partBytes + 1) * partBytes
	if cachedLength := r.cached.getBlockLength(offset); cachedLength > 0 {
		return offset + cachedLength
	} else if r.hints.IsPartial {
		return min(end, max(firstRangeBytes, 2*offset))
	}
	return end
}

func (r *s3Reader) startRead() {
	offset, end, done := r.nextOffset, min(r.getBlockEnd(r.nextOffset), r.object.size), make(chan s3Block, 1)
	r.pending, r.nextOffset = append(r.pending, done), end
	r.reads.Go(func() { done <- r.readRange(r.object, offset, end) })
}

func (r *s3Reader) startReads() {
	for !r.hints.IsPartial && r.nextOffset < r.object.size && r.window.addPart() {
		r.startRead()
	}
}

func (r *s3Reader) Read(buffer []byte) (int, error) {
	if len(r.unread) == 0 && r.err == nil {
		if r.hints.IsPartial && r.nextOffset < r.object.size && r.window.addPart() {
			r.startRead()
		}
		if len(r.pending) == 0 {
			return 0, io.EOF
		}
		block := <-r.pending[0]
		r.window.removePart()
		if r.pending, r.unread, r.err = r.pending[1:], block.data, block.err; r.err == nil {
			r.startReads()
		}
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, r.err
}

func (r *s3Reader) Close() error {
	r.cancel()
	for r.reads.Wait(); len(r.pending) > 0; r.pending = r.pending[1:] {
		r.window.removePart()
	}
	r.unread, r.err = nil, io.ErrClosedPipe
	return nil
}

// readRange returns the bytes in [offset, end) that object has.
func (r *s3Reader) readRange(object s3Object, offset, end int64) s3Block {
	if offset < partBytes {
		// A concurrent reader of the same pack may be adding this block to the cache.
		defer r.cached.lockFirstPart()()
	}
	if block := r.cached.readBlock(offset, end); block.data != nil {
		return block
	}
	block := r.storage.downloadRange(r.ctx, r.name, object, offset, end)
	if block.err == nil && r.hints.MayRepeat {
		r.cached.addBlock(block, offset)
	}
	return block
}

// downloadRange continues at its offset after a broken connection.
func (s *s3Storage) downloadRange(ctx context.Context, name string, object s3Object, offset, end int64) s3Block {
	var data []byte
	for failureCount := 0; ; {
		position := offset + int64(len(data))
		body, err := s.requestRange(ctx, name, &object, position, end)
		if getS3ErrorCode(err) == "InvalidRange" && position == 0 {
			return s3Block{} // The file is empty.
		} else if err != nil {
			return s3Block{err: err}
		}
		if end = min(end, object.size); data == nil {
			data = make([]byte, 0, max(0, end-offset))
		}
		count, err := io.ReadFull(body, data[len(data):cap(data)])
		_ = body.Close()
		if data = data[:len(data)+count]; err == nil {
			return s3Block{object: object, data: data}
		}
		if failureCount++; count > 0 {
			failureCount = 0
		} else if failureCount > maxAttemptCount {
			// io.EOF is not wrapped, because it would pass for the end of the file.
			return s3Block{err: fmt.Errorf("%s: the download stopped at byte %d of %d: %s", s.Locate(name), position, object.size, err.Error())}
		}
	}
}

// requestRange sets object, or fails unless the file still has that content.
func (s *s3Storage) requestRange(ctx context.Context, name string, object *s3Object, offset, end int64) (io.ReadCloser, error) {
	byteRange := fmt.Sprintf("bytes=%d-%d", offset, end-1)
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: &s.bucket, Key: s.getKey(name), Range: &byteRange, IfMatch: object.etag})
	if err != nil {
		return nil, s.convertError(name, err)
	}
	var firstOffset, lastOffset int64
	size := aws.ToInt64(output.ContentLength)
	if size > 0 && output.ContentRange != nil {
		_, err = fmt.Sscanf(*output.ContentRange, "bytes %d-%d/%d", &firstOffset, &lastOffset, &size)
	}
	if err != nil || firstOffset != offset || output.ContentLength == nil || output.ETag == nil || object.etag != nil && size != object.size {
		_ = output.Body.Close()
		return nil, fmt.Errorf("%s: the server answered Range %q with Content-Range %q, or without Content-Length or ETag", s.Locate(name), byteRange, aws.ToString(output.ContentRange))
	}
	*object = s3Object{output.ETag, size}
	return output.Body, nil
}
