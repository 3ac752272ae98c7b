package transport

import (
	"io"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/processor"
)

const (
	idleReadBufferBytes  = 4 << 10
	burstReadBufferBytes = 64 << 10
)

// frameReader splits a byte stream into frames. It waits for data with a small buffer of its own,
// and borrows a large one only after a read that filled its buffer, when more data is likely.
type frameReader struct {
	source io.Reader
	// isBulk makes the reader yield its processor within a large payload.
	isBulk bool
	// onReceive runs after each read of source that returned bytes.
	onReceive func()
	// onPayloadRead, if set, follows onReceive if the reader was waiting for the rest of a payload.
	onPayloadRead func(payloadProgress)
	isInPayload   bool
	progress      payloadProgress

	unread      []byte // aliases idleBuffer or burstBuffer
	isBurst     bool
	burstBuffer *buffer
	idleBuffer  []byte
}

// payloadProgress describes the reads of the source since the header of the current frame.
type payloadProgress struct {
	callID                   uint64
	lastBytes, receivedBytes int
	lastWait, totalWait      time.Duration
}

func newFrameReader(source io.Reader, onReceive func()) *frameReader {
	return &frameReader{source: source, onReceive: onReceive, idleBuffer: make([]byte, idleReadBufferBytes)}
}

// readFrame returns the next frame, whose payload is a new allocation. A malformed frame yields an
// *errcode.Error; any other error comes from the source.
func (r *frameReader) readFrame() (frame, error) {
	header, err := r.readHeader()
	if err != nil {
		return frame{}, err
	}
	return r.readBody(header, make([]byte, header.payloadBytes))
}

// receivedHeader describes a payload that has not been read.
type receivedHeader struct {
	frameHeader
	payloadBytes    int
	payloadChecksum uint32
	// trailerBytes is the part of the payload that follows the message.
	trailerBytes int
}

// readHeader must be followed by readBody or discardPayload.
func (r *frameReader) readHeader() (header receivedHeader, err error) {
	r.isInPayload = false
	for len(r.unread) < frameHeaderBytes {
		if err := r.fillBuffer(); err != nil {
			return header, err
		}
	}
	if header.frameHeader, header.payloadBytes, header.payloadChecksum, err = decodeFrameHeader(r.unread); err == nil {
		r.unread = r.unread[frameHeaderBytes:]
		r.isInPayload, r.progress = true, payloadProgress{callID: header.callID}
	}
	return header, err
}

// readBody fills payload, whose length must be header.payloadBytes.
func (r *frameReader) readBody(header receivedHeader, payload []byte) (frame, error) {
	stepBytes, checksum := len(payload), uint32(0)
	if r.isBulk {
		stepBytes = processor.StepBytes
	}
	for offset := 0; offset < len(payload); offset += stepBytes {
		if len(payload) > stepBytes {
			processor.Yield()
		}
		step := payload[offset:min(offset+stepBytes, len(payload))]
		if err := r.readPayload(step); err != nil {
			return frame{}, err
		}
		checksum = codec.UpdateChecksum(checksum, step)
	}
	if checksum != header.payloadChecksum {
		return frame{}, errcode.New(errcode.ChecksumMismatch, "frame payload of %d bytes does not match its checksum", len(payload))
	}
	return frame{frameHeader: header.frameHeader, payload: payload}, nil
}

func (r *frameReader) discardPayload(header receivedHeader) error {
	scratch := acquireBuffer(burstReadBufferBytes)
	defer releaseBuffer(scratch)
	for remainingBytes := header.payloadBytes; remainingBytes > 0; remainingBytes -= burstReadBufferBytes {
		if err := r.readPayload(scratch.data[:min(remainingBytes, burstReadBufferBytes)]); err != nil {
			return err
		}
	}
	return nil
}

// readPayload fills payload. It bypasses the buffer while much of the payload is missing.
func (r *frameReader) readPayload(payload []byte) error {
	for {
		copiedBytes := copy(payload, r.unread)
		payload, r.unread = payload[copiedBytes:], r.unread[copiedBytes:]
		for len(payload) >= burstReadBufferBytes/2 {
			length, err := r.readSource(payload)
			if err != nil {
				return err
			}
			payload, r.isBurst = payload[length:], false
		}
		if len(payload) == 0 {
			return nil
		}
		if err := r.fillBuffer(); err != nil {
			return err
		}
	}
}

// fillBuffer appends one read of the source to r.unread, which must be shorter than a header.
func (r *frameReader) fillBuffer() error {
	destination := r.idleBuffer
	if r.isBurst {
		if r.burstBuffer == nil {
			r.burstBuffer = acquireBuffer(burstReadBufferBytes)
		}
		destination = r.burstBuffer.data[:burstReadBufferBytes]
	}
	keptBytes := copy(destination, r.unread)
	r.unread = destination[:keptBytes]
	if !r.isBurst && r.burstBuffer != nil {
		releaseBuffer(r.burstBuffer)
		r.burstBuffer = nil
	}
	length, err := r.readSource(destination[keptBytes:])
	r.unread = destination[:keptBytes+length]
	r.isBurst = len(r.unread) == len(destination)
	return err
}

// readSource defers an error that accompanies data: the next read returns it again.
func (r *frameReader) readSource(destination []byte) (int, error) {
	var startTime time.Time
	isMeasured := r.isInPayload && r.onPayloadRead != nil
	if isMeasured {
		startTime = time.Now()
	}
	length, err := r.source.Read(destination)
	if length == 0 {
		return 0, err
	}
	if isMeasured {
		r.progress.lastWait = time.Since(startTime)
		r.progress.totalWait += r.progress.lastWait
		r.progress.lastBytes = length
		r.progress.receivedBytes += length
	}
	if r.onReceive(); isMeasured {
		r.onPayloadRead(r.progress)
	}
	return length, nil
}
