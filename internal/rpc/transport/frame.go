package transport

import (
	"encoding/binary"
	"strings"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

// A frame is a header followed by a payload. The header's integers are little-endian:
//
//	offset  bytes  field
//	0       4      payload length
//	4       4      CRC-32C of the payload
//	8       1      kind
//	9       7      call id
//	16      4      method id: CRC-32C of the method name
//	               (errorFlagLasting or 0 in an error; in a pong, the milliseconds spent receiving payloads)
//	20      4      CRC-32C of bytes 0 to 19
//
// The header has its own checksum so that a damaged length is detected before the reader
// allocates or waits for the payload.
const (
	frameHeaderBytes     = 24
	headerChecksumOffset = 20

	// MaxMessageBytes is the largest encoded request or response.
	MaxMessageBytes = 96 << 20

	maxErrorMessageBytes = 16 << 10
	// Either value carries errcode.Error.IsLasting, and the second also IsRecent.
	errorFlagLasting       = 1
	errorFlagLastingRecent = 2
)

type frameKind uint8

// Frames from the dialing side.
const (
	kindRequest frameKind = 1
	kindOneWay  frameKind = 2 // a request without a call id or a response
	kindCancel  frameKind = 3
	kindPing    frameKind = 4
	// kindTracedRequest is kindRequest with a tracing.RequestTrailer behind the message. See tracedcall.go.
	kindTracedRequest frameKind = 10
)

// Frames from the serving side.
const (
	kindResponse frameKind = 5
	kindError    frameKind = 6 // the call failed
	kindRefusal  frameKind = 7 // the call's handler did not run; a retry may succeed
	kindPong     frameKind = 8 // answers a ping, or reports arriving bytes, whose count is its payload
	kindFatal    frameKind = 9 // the server closes the connection for a protocol violation
	// kindTraceReport precedes the reply of a kindTracedRequest that asks for it.
	kindTraceReport frameKind = 11
)

type frameHeader struct {
	kind     frameKind
	callID   uint64
	methodID uint32
}

type frame struct {
	frameHeader
	payload []byte
}

// encoder is the encoding half of Message.
type encoder interface {
	SizeVT() int
	MarshalToSizedBufferVT(buffer []byte) (int, error)
}

// rawPayload is an encoder of bytes that are already encoded.
type rawPayload []byte

func (p rawPayload) SizeVT() int { return len(p) }

func (p rawPayload) MarshalToSizedBufferVT(buffer []byte) (int, error) { return copy(buffer, p), nil }

// encodeFrame fills destination, whose length must be frameHeaderBytes + message.SizeVT().
func encodeFrame(destination []byte, header frameHeader, message encoder, lane Lane) error {
	payload := destination[frameHeaderBytes:]
	if length, err := message.MarshalToSizedBufferVT(payload); err != nil {
		return errcode.New(errcode.Internal, "encode %T: %v", message, err)
	} else if length != len(payload) {
		return errcode.New(errcode.Internal, "%T changed from %d to %d bytes during encoding", message, len(payload), length)
	}
	updateChecksum := codec.UpdateChecksum
	if lane == LaneBulk {
		updateChecksum = codec.UpdateChecksumInSteps
	}
	binary.LittleEndian.PutUint32(destination[0:], uint32(len(payload)))
	binary.LittleEndian.PutUint32(destination[4:], updateChecksum(0, payload))
	binary.LittleEndian.PutUint64(destination[8:], header.callID<<8|uint64(header.kind))
	binary.LittleEndian.PutUint32(destination[16:], header.methodID)
	binary.LittleEndian.PutUint32(destination[headerChecksumOffset:], codec.ComputeChecksum(destination[:headerChecksumOffset]))
	return nil
}

// decodeFrameHeader validates and decodes the first frameHeaderBytes of data.
func decodeFrameHeader(data []byte) (header frameHeader, payloadLength int, payloadChecksum uint32, err error) {
	if codec.ComputeChecksum(data[:headerChecksumOffset]) != binary.LittleEndian.Uint32(data[headerChecksumOffset:]) {
		return header, 0, 0, errcode.New(errcode.ChecksumMismatch, "frame header does not match its checksum")
	}
	length := binary.LittleEndian.Uint32(data[0:])
	if length > MaxMessageBytes {
		return header, 0, 0, newTooLargeError("frame payload", int(length))
	}
	kindAndCallID := binary.LittleEndian.Uint64(data[8:])
	header = frameHeader{
		kind:     frameKind(kindAndCallID),
		callID:   kindAndCallID >> 8,
		methodID: binary.LittleEndian.Uint32(data[16:]),
	}
	return header, int(length), binary.LittleEndian.Uint32(data[4:]), nil
}

// encodeError returns the payload of a kindError, kindRefusal or kindFatal frame.
func encodeError(coded *errcode.Error) rawPayload {
	message := coded.Message
	if len(message) > maxErrorMessageBytes {
		message = strings.ToValidUTF8(message[:maxErrorMessageBytes], "")
	}
	payload := codec.AppendBytes(codec.AppendBytes(nil, coded.Code), message)
	return binary.AppendUvarint(payload, coded.OldestVersion)
}

// decodeError reverses encodeError. A malformed payload decodes as an Internal error.
func decodeError(payload []byte) *errcode.Error {
	reader := codec.NewReader(payload)
	coded := &errcode.Error{
		Code:          errcode.Code(reader.ReadBytes()),
		Message:       string(reader.ReadBytes()),
		OldestVersion: reader.ReadUvarint(),
	}
	if reader.Finish() != nil {
		return errcode.New(errcode.Internal, "malformed error payload of %d bytes", len(payload))
	}
	return coded
}
