package transport

import (
	"bytes"
	"encoding/binary"
	"io"
	"slices"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

func buildFrame(header frameHeader, payload []byte) []byte {
	encoded := make([]byte, frameHeaderBytes+len(payload))
	if err := encodeFrame(encoded, header, rawPayload(payload), LaneBulk); err != nil {
		panic(err)
	}
	return encoded
}

func TestFramesSurviveAnySegmentation(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		sizes := rapid.OneOf(rapid.IntRange(0, 30), rapid.IntRange(4000, 4200), rapid.IntRange(0, 150_000))
		var frames []frame
		var stream []byte
		for index, size := range rapid.SliceOfN(sizes, 1, 20).Draw(t, "payloadSizes") {
			header := frameHeader{kind: kindRequest, callID: rapid.Uint64Max(1<<56-1).Draw(t, "callID"), methodID: uint32(index)}
			frames = append(frames, frame{header, bytes.Repeat([]byte{byte(index), 1, 2}, size)[:size]})
			stream = append(stream, buildFrame(header, frames[index].payload)...)
		}
		var segments []io.Reader
		for len(stream) > 0 {
			length := min(1+sizes.Draw(t, "segmentSize"), len(stream))
			segments, stream = append(segments, bytes.NewReader(stream[:length])), stream[length:]
		}
		reader := newFrameReader(io.MultiReader(segments...), func() {})
		for index, expected := range frames {
			actual, err := reader.readFrame()
			if err != nil || actual.frameHeader != expected.frameHeader || !bytes.Equal(actual.payload, expected.payload) {
				t.Fatalf("frame %d differs; error: %v", index, err)
			}
		}
	})
}

func TestEveryBitFlipIsDetected(t *testing.T) {
	valid := buildFrame(frameHeader{kind: kindRequest, callID: 3, methodID: 4}, []byte("payload"))
	for bitIndex := range 8 * len(valid) {
		damaged := slices.Clone(valid)
		damaged[bitIndex/8] ^= 1 << (bitIndex % 8)
		_, err := newFrameReader(bytes.NewReader(damaged), func() {}).readFrame()
		requireError(t, err, errcode.ChecksumMismatch)
	}
}

func TestMalformedInputGetsATypedError(t *testing.T) {
	oversized := buildFrame(frameHeader{kind: kindRequest}, nil)
	binary.LittleEndian.PutUint32(oversized, MaxMessageBytes+1)
	binary.LittleEndian.PutUint32(oversized[headerChecksumOffset:], codec.ComputeChecksum(oversized[:headerChecksumOffset]))
	blockingCall := buildFrame(frameHeader{kind: kindRequest, callID: 1, methodID: customMethod.info.id}, nil)
	cases := []struct {
		input []byte
		kind  frameKind
		code  errcode.Code
	}{
		{bytes.Repeat([]byte("garbage"), 10), kindFatal, errcode.ChecksumMismatch},
		{oversized, kindFatal, errcode.TooLarge},
		{buildFrame(frameHeader{kind: 99}, nil), kindFatal, errcode.InvalidArgument},
		{bytes.Repeat(blockingCall, 2), kindFatal, errcode.InvalidArgument},
		{buildFrame(frameHeader{kind: kindRequest, methodID: echoMethod.info.id}, []byte{0xff}), kindError, errcode.InvalidArgument},
	}
	runWithFixture(t, func(t *testing.T, f *fixture) {
		customMethod.Handle(f.server, blockUntilCanceled)
		unrelatedCall := startCustomCall(t.Context(), f.peer, nil)
		for _, testCase := range cases {
			socket, _, err := f.pool.dialAndUpgrade(t.Context(), f.peer, LaneRead)
			requireNoError(t, err)
			_, err = socket.Write(testCase.input)
			requireNoError(t, err)
			reply, err := newFrameReader(socket, func() {}).readFrame()
			if reply.kind != testCase.kind {
				t.Fatalf("got frame kind %d and error %v, expected kind %d", reply.kind, err, testCase.kind)
			}
			requireError(t, decodeError(reply.payload), testCase.code)
			if reply.kind == kindFatal {
				_, err = io.Copy(io.Discard, socket)
				requireNoError(t, err)
			}
			closeSocket(socket)
		}
		if len(unrelatedCall) > 0 {
			t.Fatalf("a call on another connection ended: %v", <-unrelatedCall)
		}
	})
}

func FuzzReadFrame(f *testing.F) {
	f.Add(buildFrame(frameHeader{kind: kindRequest, callID: 1, methodID: 2}, []byte("payload")))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded, err := newFrameReader(bytes.NewReader(data), func() {}).readFrame()
		if err == nil && !bytes.HasPrefix(data, buildFrame(decoded.frameHeader, decoded.payload)) {
			t.Fatal("the decoded frame does not encode to the input")
		}
	})
}

func FuzzDecodeError(f *testing.F) {
	f.Add([]byte(encodeError(&errcode.Error{Code: errcode.NotFound, Message: "key", OldestVersion: 5})))
	f.Fuzz(func(t *testing.T, data []byte) {
		decoded := decodeError(data)
		if len(decoded.Message) <= maxErrorMessageBytes && *decodeError(encodeError(decoded)) != *decoded {
			t.Fatalf("%+v changes in a round trip", *decoded)
		}
	})
}
