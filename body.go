package quire

import (
	"context"
	"crypto/sha256"
	"errors"
	"hash"
	"io"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// pieceBytes is the size of one ReadBody call. Pieces are aligned with the chunks of an upload.
	pieceBytes = keyspace.MaxChunkBytes
	// prefetchPieceCount keeps a stream under 64 MB, including the pieces that await garbage collection.
	prefetchPieceCount = 2
)

// BodyReader streams a body, or a range of it, from one snapshot. It verifies the CRC-32C of each
// piece, and the SHA-256 of a whole body before it returns the last piece. It is not safe for
// concurrent use; to interrupt a read, cancel the context that opened it.
type BodyReader struct {
	// Info describes the whole object.
	Info ObjectInfo
	// Version is the snapshot that is read.
	Version Version

	session *session
	pin     *pin
	ctx     context.Context
	cancel  context.CancelFunc
	// storedKey has the body at Version. It differs from Info.Key after a transaction's transfer.
	storedKey string
	// uploadHandle has the body instead if storedKey is empty.
	uploadHandle []byte
	// [nextOffset, endOffset) is the range that is not requested yet.
	nextOffset, endOffset int64
	pieces                []*bodyPiece
	progress              *atomic.Uint64
	// digest is nil unless the whole body is fetched.
	digest hash.Hash
	// hashing adds the current piece to digest while the caller reads it.
	hashing sync.WaitGroup
	unread  []byte
	// err is returned after unread. It is io.EOF once the last piece has arrived.
	err error
}

// bodyPiece is one ReadBody call. Closing done publishes data and err.
type bodyPiece struct {
	done chan struct{}
	data []byte
	err  error
}

func (s *session) openBody(ctx context.Context, found *value, offset, length int64) (*BodyReader, error) {
	size := found.info.Size
	offset = min(offset, size)
	if length < 0 || length > size-offset {
		length = size - offset
	}
	reader := &BodyReader{Info: found.info, Version: s.version, session: s, storedKey: found.storedKey, nextOffset: offset, endOffset: offset + length}
	if own, isWritten := s.overlay.GetValue(found.info.Key); isWritten && own.storedKey == "" && !found.hasWholeBody() {
		found = &own
	}
	switch {
	case length == 0:
		reader.err = io.EOF
	case found.hasWholeBody():
		reader.unread, reader.err = found.body[offset:offset+length], io.EOF
	default:
		reader.ctx, reader.cancel = context.WithCancel(ctx)
		reader.uploadHandle, reader.progress = found.uploadHandle, new(atomic.Uint64)
		if found.storedKey != "" {
			reader.pin = s.acquirePin(found.storedKey)
		}
		if length == size {
			reader.digest = sha256.New()
		}
		reader.prefetchPieces()
	}
	return reader, nil
}

// Read implements io.Reader.
func (r *BodyReader) Read(buffer []byte) (int, error) {
	if err := r.fillUnread(); err != nil {
		return 0, err
	}
	count := copy(buffer, r.unread)
	r.unread = r.unread[count:]
	return count, nil
}

// WriteTo implements io.WriterTo, without copying the pieces.
func (r *BodyReader) WriteTo(writer io.Writer) (writtenBytes int64, err error) {
	for {
		if err := r.fillUnread(); errors.Is(err, io.EOF) {
			return writtenBytes, nil
		} else if err != nil {
			return writtenBytes, err
		}
		count, err := writer.Write(r.unread)
		r.unread, writtenBytes = r.unread[count:], writtenBytes+int64(count)
		if err == nil && len(r.unread) > 0 {
			err = io.ErrShortWrite
		}
		if err != nil {
			return writtenBytes, err
		}
	}
}

// Close stops the prefetching and releases the snapshot.
func (r *BodyReader) Close() error {
	r.unread = nil
	r.stopFetching(errBodyReaderClosed)
	return nil
}

var errBodyReaderClosed = newError(CodeInvalidArgument, "the body reader is closed")

// fillUnread waits until r.unread has a byte, or returns the error that ends the stream.
func (r *BodyReader) fillUnread() error {
	for len(r.unread) == 0 {
		if r.err != nil {
			return r.err
		}
		data, err := r.takePiece()
		switch r.unread = data; {
		case err != nil:
			r.stopFetching(r.session.noteReadError(err))
		case len(r.pieces) == 0:
			r.stopFetching(io.EOF)
		}
	}
	return nil
}

func (r *BodyReader) takePiece() ([]byte, error) {
	if err := r.pin.checkRefusal(); err != nil {
		return nil, err
	}
	piece := r.pieces[0]
	<-piece.done
	if piece.err != nil {
		return nil, piece.err
	}
	r.pieces[0], r.pieces = nil, r.pieces[1:]
	r.prefetchPieces()
	switch r.hashing.Wait(); {
	case r.digest == nil:
	case len(r.pieces) > 0:
		r.hashing.Go(func() { processor.HashInSteps(r.digest, piece.data) })
	default:
		processor.HashInSteps(r.digest, piece.data)
		if err := verifyBodyDigest(&r.Info, [sha256.Size]byte(r.digest.Sum(nil))); err != nil {
			return nil, err
		}
	}
	return piece.data, nil
}

func (r *BodyReader) stopFetching(err error) {
	if r.cancel != nil {
		r.cancel()
	}
	for _, piece := range r.pieces {
		<-piece.done
	}
	r.hashing.Wait()
	r.pin.releaseReference()
	r.pieces, r.pin, r.err = nil, nil, err
}

func (r *BodyReader) prefetchPieces() {
	ctx, client := r.ctx, r.session.client
	for len(r.pieces) < prefetchPieceCount && r.nextOffset < r.endOffset {
		length := min(pieceBytes-r.nextOffset%pieceBytes, r.endOffset-r.nextOffset)
		request := &quirev1.ReadBodyRequest{Snapshot: r.Version, Key: r.storedKey, Offset: uint64(r.nextOffset), Length: uint64(length)}
		request.IgnoresRestore, request.HistorySnapshot = r.session.client.ignoresRestores.Load() || api.IsRestoreIgnored(ctx), r.session.historySnapshot
		if request.ReadTicket = r.session.readTicket; r.storedKey == "" {
			request.Snapshot, request.UploadHandle = 0, r.uploadHandle
		}
		options := &routing.Options{Gateway: r.session.gateway, HedgeDelay: routing.TransferHedgeDelay, Progress: r.progress}
		piece := &bodyPiece{done: make(chan struct{})}
		r.pieces, r.nextOffset = append(r.pieces, piece), r.nextOffset+length
		isStarted := client.tasks.Start(func(context.Context) {
			defer close(piece.done)
			response, err := sendRequest(ctx, client, options, fetchVerifiedPiece, request)
			piece.data, piece.err = response.GetData(), err
		})
		if !isStarted {
			piece.err = newClientClosedError()
			close(piece.done)
		}
	}
}

// fetchVerifiedPiece reports a damaged piece as unavailable, so that another gateway is asked.
func fetchVerifiedPiece(ctx context.Context, peer *transport.Peer, request *quirev1.ReadBodyRequest) (*quirev1.ReadBodyResponse, error) {
	response, err := api.ReadBody.Call(ctx, peer, request)
	if err != nil {
		return nil, err
	}
	checksum := codec.ComputeChecksum(response.Data)
	if uint64(len(response.Data)) != request.Length || checksum != response.Crc32C {
		return nil, errcode.New(errcode.Unavailable, "the piece of key %q at offset %d has %d bytes and CRC-32C %08x, expected %d bytes and %08x",
			request.Key, request.Offset, len(response.Data), checksum, request.Length, response.Crc32C)
	}
	return response, nil
}
