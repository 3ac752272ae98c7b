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

	"golang.org/x/net/http/httpguts"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	"github.com/palisade-docs/quire/internal/rpc/slowlink"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// A gRPC message follows an envelope: a byte of flags, and its length.
	envelopeBytes  = 5
	compressedFlag = 1

	// A body is read in blocks that double from minBlockBytes, so a caller pays for what it has sent.
	minBlockBytes = 2 << 10
	maxBlockBytes = 1 << 20
	// bodyMemoryFactor covers the blocks and their concatenation, and afterwards that and the decoded strings.
	bodyMemoryFactor = 2

	// The memory per byte of a response's binary encoding: its messages, its encoding and its compression.
	binaryResponseFactor = 3
	jsonResponseFactor   = 6

	// progressHeader asks for the status 102 at progressInterval while the body of the request arrives.
	progressHeader   = "Quire-Report-Progress"
	progressInterval = 250 * time.Millisecond
)

// rpcBody is the unread body of a gRPC or JSON call. Connect would read, decompress and decode it
// without a context to charge, so it gets an empty message instead, and the handler reads this.
type rpcBody struct {
	request    *http.Request
	source     io.Reader
	controller *http.ResponseController
	// guard is nil unless the call is a Commit.
	guard *commitGuard
	// Connect has checked the content type and the name of the compression before the handler runs.
	isJSON, hasEnvelope bool
	receivedBytes       int
	startTime           time.Time
	// progressWriter is nil unless the caller has set progressHeader.
	progressWriter http.ResponseWriter
	lastReportTime time.Time
}

func newRPCBody(writer http.ResponseWriter, request *http.Request) *rpcBody {
	contentType := strings.ToLower(request.Header.Get("Content-Type"))
	body := &rpcBody{
		request: request, source: request.Body, controller: http.NewResponseController(writer), startTime: time.Now(),
		isJSON: strings.Contains(contentType, "json"), hasEnvelope: strings.HasPrefix(contentType, "application/grpc"),
	}
	// The header is hop-by-hop, since a proxy such as nginx takes an interim response for the final one.
	if request.Header.Get(progressHeader) == "1" && request.ProtoMajor == 1 && request.ProtoMinor == 1 &&
		httpguts.HeaderValuesContainsToken(request.Header["Connection"], progressHeader) {
		body.progressWriter, body.lastReportTime = writer, body.startTime
	}
	return body
}

// trackProgress reports each read to guard. The change journal cannot be checked until the keys are decoded.
func (b *rpcBody) trackProgress(guard *commitGuard, getVersion func() uint64) {
	b.guard, b.source = guard, &latewrite.Reader{Guard: guard.Guard, Source: b.source, GetVersion: getVersion, CheckJournal: func() {}}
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
	count, err := b.source.Read(destination)
	if b.receivedBytes += count; err == io.EOF {
		_ = b.controller.SetReadDeadline(time.Time{})
	}
	if b.progressWriter != nil && count > 0 && time.Since(b.lastReportTime) >= progressInterval {
		b.reportProgress()
	}
	return count, err
}

// reportProgress sends an interim response. The caller cannot otherwise tell a request in the buffers of a slow link from a silent node.
func (b *rpcBody) reportProgress() {
	_ = b.controller.SetWriteDeadline(time.Now().Add(slowlink.ResponseTimeout))
	b.progressWriter.WriteHeader(http.StatusProcessing)
	_ = b.controller.SetWriteDeadline(time.Now().Add(slowlink.HandlerTimeout))
	b.lastReportTime = time.Now()
}

// decodeMessage reserves memory before each step that allocates it.
func (c *rpcCall) decodeMessage(message proto.Message) error {
	data, isCompressed, err := c.body.readMessage(c.admitted)
	if c.body.guard != nil {
		defer c.body.guard.versionTimer.Stop()
	}
	if err == nil {
		err = c.decodeData(data, isCompressed, message)
	}
	if _, isCoded := errors.AsType[*errcode.Error](err); err != nil && !isCoded {
		return errcode.New(errcode.InvalidArgument, "the request is malformed or incomplete after %d bytes: %.1000v", c.body.receivedBytes, err)
	}
	return err
}

func (c *rpcCall) decodeData(data []byte, isCompressed bool, message proto.Message) (err error) {
	if isCompressed || len(data) >= minCodecBytes {
		if err := c.acquireCodecSlot(); err != nil {
			return err
		}
		defer c.releaseCodecSlot()
	}
	if isCompressed && len(data) > 0 {
		decompressor, err := gzip.NewReader(bytes.NewReader(data))
		if err != nil {
			return err
		}
		if data, err = readWithinReservation(c.admitted, decompressor); err != nil {
			return err
		}
	}
	if !c.body.isJSON {
		if err = c.admitted.AdmitDecoding(data); err == nil {
			err = proto.Unmarshal(data, message)
		}
	} else if err = c.admitted.reserveDecodedBytes(int64(len(data)) + estimateDecodedJSONBytes(data)); err == nil {
		// Unlike Connect's codec, this refuses unknown fields: a commit with a misspelled "reads" would
		// otherwise skip its conflict check.
		err = protojson.Unmarshal(data, message)
	}
	return err
}

func (b *rpcBody) readMessage(call *admittedCall) (data []byte, isCompressed bool, err error) {
	header := b.request.Header
	size, isCompressed := b.request.ContentLength, header.Get("Content-Encoding") == "gzip"
	if b.hasEnvelope {
		var envelope [envelopeBytes]byte
		if _, err := io.ReadFull(b, envelope[:]); err != nil {
			return nil, false, err
		}
		size, isCompressed = int64(binary.BigEndian.Uint32(envelope[1:])), envelope[0] == compressedFlag && header.Get("Grpc-Encoding") == "gzip"
		if envelope[0] != 0 && !isCompressed {
			return nil, false, errcode.New(errcode.InvalidArgument, "the message has the flags %#x; expected 0, or 1 with Grpc-Encoding: gzip", envelope[0])
		}
	}
	if err := cmp.Or(call.endpoint.checkRequestSize(size), call.Queue.CheckCost(bodyMemoryFactor*size)); err != nil {
		return nil, false, err
	}
	if data, err = readWithinReservation(call, b); err == nil && b.hasEnvelope && int64(len(data)) != size {
		err = errcode.New(errcode.InvalidArgument, "the body has %d bytes after its envelope; expected one message of %d", len(data), size)
	}
	return data, isCompressed, err
}

// readWithinReservation is io.ReadAll that reserves memory for each block.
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
			if err := call.Grow(call, bodyMemoryFactor*int64(blockBytes)); err != nil {
				return nil, err
			}
			fullBlocks, block = append(fullBlocks, block), make([]byte, 0, blockBytes)
		}
	}
}
