package publicapi

import (
	"bytes"
	"cmp"
	"compress/gzip"
	"encoding/binary"
	"errors"
	"io"
	"net/http"
	"strings"
	"time"

	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// A gRPC message follows an envelope: a byte of flags, and its length.
	envelopeBytes  = 5
	compressedFlag = 1

	// A body is read in blocks that double from minBlockBytes, so a caller pays for what it has sent.
	minBlockBytes   = 2 << 10
	maxBlockBytes   = 1 << 20
	gzipReaderBytes = 48 << 10

	// The memory per byte of a response's binary encoding: its messages, its encoding and its compression.
	binaryResponseFactor = 3
	jsonResponseFactor   = 6
)

// rpcBody is the unread body of a gRPC or JSON call. Connect would read, decompress and decode it
// without a context to charge, so it gets an empty message instead, and the handler reads this.
type rpcBody struct {
	request    *http.Request
	controller *http.ResponseController
	// Connect has checked the content type and the name of the compression before the handler runs.
	isJSON, hasEnvelope bool
	receivedBytes       int
	startTime           time.Time
}

func newRPCBody(writer http.ResponseWriter, request *http.Request) *rpcBody {
	contentType := strings.ToLower(request.Header.Get("Content-Type"))
	return &rpcBody{
		request: request, controller: http.NewResponseController(writer), startTime: time.Now(),
		isJSON: strings.Contains(contentType, "json"), hasEnvelope: strings.HasPrefix(contentType, "application/grpc"),
	}
}

// getEmptyMessage returns the body that Connect reads.
func (b *rpcBody) getEmptyMessage() io.ReadCloser {
	if b.hasEnvelope {
		return io.NopCloser(bytes.NewReader(make([]byte, envelopeBytes)))
	}
	return http.NoBody
}

// Read fails if the body stalls, or arrives too slowly on average.
func (b *rpcBody) Read(destination []byte) (int, error) {
	timeout := min(stallTimeout, transport.GetBodyTimeout(b.receivedBytes)-time.Since(b.startTime))
	// Both protocols of the node's server support deadlines.
	_ = b.controller.SetReadDeadline(time.Now().Add(timeout))
	count, err := b.request.Body.Read(destination)
	if b.receivedBytes += count; err == io.EOF {
		_ = b.controller.SetReadDeadline(time.Time{})
	}
	return count, err
}

// decodeMessage reserves memory before each step that allocates it.
func (b *rpcBody) decodeMessage(call *admittedCall, message proto.Message) error {
	data, err := b.readMessage(call)
	switch {
	case err != nil:
	case b.isJSON:
		// Unlike Connect's codec, this refuses unknown fields: a commit with a misspelled "reads" would
		// otherwise skip its conflict check.
		if err = call.reserveDecodedBytes(int64(len(data)) + estimateDecodedJSONBytes(data)); err == nil {
			err = protojson.Unmarshal(data, message)
		}
	default:
		if err = call.AdmitDecoding(data); err == nil {
			err = proto.Unmarshal(data, message)
		}
	}
	if _, isCoded := errors.AsType[*errcode.Error](err); err != nil && !isCoded {
		return errcode.New(errcode.InvalidArgument, "the request is malformed or incomplete after %d bytes: %.1000v", b.receivedBytes, err)
	}
	return err
}

// readMessage returns the decompressed message.
func (b *rpcBody) readMessage(call *admittedCall) ([]byte, error) {
	header := b.request.Header
	size, isCompressed := b.request.ContentLength, header.Get("Content-Encoding") == "gzip"
	if b.hasEnvelope {
		var envelope [envelopeBytes]byte
		if _, err := io.ReadFull(b, envelope[:]); err != nil {
			return nil, err
		}
		size, isCompressed = int64(binary.BigEndian.Uint32(envelope[1:])), envelope[0] == compressedFlag && header.Get("Grpc-Encoding") == "gzip"
		if envelope[0] != 0 && !isCompressed {
			return nil, errcode.New(errcode.InvalidArgument, "the message has the flags %#x; expected 0, or 1 with Grpc-Encoding: gzip", envelope[0])
		}
	}
	if err := call.endpoint.checkRequestSize(size); err != nil {
		return nil, err
	}
	// The limit ends an endless stream of empty compressed blocks.
	source := io.LimitReader(b, int64(call.endpoint.maxRequestBytes)+1)
	if isCompressed && size != 0 {
		if err := call.TryGrow(gzipReaderBytes); err != nil {
			return nil, err
		}
		var err error
		if source, err = gzip.NewReader(source); err != nil {
			return nil, err
		}
	}
	data, err := readWithinReservation(call, source)
	if err == nil && b.hasEnvelope && int64(b.receivedBytes) != envelopeBytes+size {
		return nil, errcode.New(errcode.InvalidArgument, "the body has %d bytes after its envelope; expected one message of %d", b.receivedBytes-envelopeBytes, size)
	}
	return data, err
}

// readWithinReservation is io.ReadAll. It reserves two bytes for each: the blocks and their
// concatenation, and afterwards the concatenation and the decoded strings.
func readWithinReservation(call *admittedCall, source io.Reader) ([]byte, error) {
	var fullBlocks [][]byte
	block, totalBytes := make([]byte, 0, minBlockBytes), 0
	for {
		count, err := source.Read(block[len(block):cap(block)])
		block, totalBytes = block[:len(block)+count], totalBytes+count
		switch err = cmp.Or(call.endpoint.checkRequestSize(int64(totalBytes)), err); {
		case errors.Is(err, io.EOF) && fullBlocks == nil:
			return block, nil
		case errors.Is(err, io.EOF):
			return bytes.Join(append(fullBlocks, block), nil), nil
		case err != nil:
			return nil, err
		case len(block) == cap(block):
			blockBytes := min(2*len(block), maxBlockBytes)
			if err := call.TryGrow(2 * int64(blockBytes)); err != nil {
				return nil, err
			}
			fullBlocks, block = append(fullBlocks, block), make([]byte, 0, blockBytes)
		}
	}
}
