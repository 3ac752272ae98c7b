// Package erasure turns a chunk into nine Reed-Solomon fragments, any six of which restore it.
//
// A fragment is a Header and a payload. The payloads 0 to 5 are the chunk, padded with zeros, and the others are parity.
//
// Invariants:
//   - The fragments of a chunk are a pure function of its bytes, in every release. TestGoldenFragments fixes them.
//   - Encode returns only fragments whose parity has restored the chunk.
//   - Decode returns only bytes that have the chunk's checksum.
package erasure

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"sync"

	"github.com/klauspost/reedsolomon"

	"github.com/palisade-docs/quire/internal/base/codec"
)

// The shape of the code.
const (
	DataCount     = 6
	ParityCount   = 3
	FragmentCount = DataCount + ParityCount
)

const (
	// MinChunkBytes is the size below which a chunk stays replicated.
	MinChunkBytes = 128 << 10
	// HeaderBytes holds formatVersion, the size and the checksum of the chunk, and the checksum of each payload.
	HeaderBytes   = 1 + 4 + 4 + 4*FragmentCount
	formatVersion = 1
)

// Header is equal in all fragments of a chunk. Its checksums are CRC-32C, and its numbers little-endian.
type Header [HeaderBytes]byte

// GetChunkBytes returns the size of the chunk.
func (h *Header) GetChunkBytes() uint32 { return binary.LittleEndian.Uint32(h[1:]) }

// GetChunkChecksum returns the checksum of the chunk.
func (h *Header) GetChunkChecksum() uint32 { return binary.LittleEndian.Uint32(h[5:]) }

func (h *Header) getPayloadBytes() int { return (int(h.GetChunkBytes()) + DataCount - 1) / DataCount }

// Fragments has each fragment of one chunk at its index, or nil.
type Fragments [FragmentCount][]byte

// getEncoder fails if the library's matrix is not that of the stored data. Such an encoder would pass its own check.
var getEncoder = sync.OnceValues(func() (reedsolomon.Encoder, error) {
	encoder, err := reedsolomon.New(DataCount, ParityCount, reedsolomon.WithCauchyMatrix(), reedsolomon.WithMaxGoroutines(1))
	if err != nil {
		return nil, err
	}
	payloads := make([][]byte, FragmentCount)
	for index := range payloads {
		if payloads[index] = make([]byte, DataCount); index < DataCount {
			payloads[index][index] = 1
		}
	}
	err = encoder.Encode(payloads)
	if matrix := fmt.Sprintf("%x", bytes.Join(payloads[DataCount:], nil)); err != nil || matrix != parityMatrix {
		return nil, errors.Join(err, fmt.Errorf("the parity matrix is %s, expected %s", matrix, parityMatrix))
	}
	return encoder, nil
})

// parityMatrix has the rows of the Cauchy matrix 1/(row XOR column) over GF(256) with the polynomial 0x11d, in hexadecimal.
const parityMatrix = "7aba47a78ef4ba7aa747f48ead9ddd983daa"

// Encode returns the fragments of chunk, whose checksum must be chunkChecksum.
func Encode(chunk []byte, chunkChecksum uint32) (header Header, fragments Fragments, err error) {
	encoder, err := getEncoder()
	if err != nil {
		return header, fragments, err
	}
	header[0] = formatVersion
	binary.LittleEndian.PutUint32(header[1:], uint32(len(chunk)))
	binary.LittleEndian.PutUint32(header[5:], chunkChecksum)
	payloadBytes, payloads := header.getPayloadBytes(), make([][]byte, FragmentCount)
	for index := range fragments {
		fragments[index] = make([]byte, HeaderBytes+payloadBytes)
		payloads[index] = fragments[index][HeaderBytes:]
		copy(payloads[index], chunk[min(len(chunk), index*payloadBytes):])
	}
	if err := encoder.Encode(payloads); err != nil {
		return Header{}, Fragments{}, err
	}
	for index, payload := range payloads {
		binary.LittleEndian.PutUint32(header[9+4*index:], codec.UpdateChecksumInSteps(0, payload))
	}
	for _, fragment := range fragments {
		copy(fragment, header[:])
	}
	// The checksums are final, so any later corruption is detected. The last six fragments restore the first three.
	restorable := fragments
	clear(restorable[:ParityCount])
	restored, err := Decode(header, restorable)
	for index := 0; index < ParityCount && err == nil; index++ {
		if !bytes.Equal(restored[:cap(restored)][index*payloadBytes:][:payloadBytes], payloads[index]) {
			err = fmt.Errorf("payload %d differs from the restored one", index)
		}
	}
	if err != nil {
		return Header{}, Fragments{}, fmt.Errorf("verify the fragments of a chunk of %d bytes: %w", len(chunk), err)
	}
	return header, fragments, nil
}

// VerifyFragment returns the header of fragment if its payload is the one that the header states for index.
func VerifyFragment(index int, fragment []byte) (header Header, err error) {
	if copy(header[:], fragment); header[0] != formatVersion || len(fragment) != HeaderBytes+header.getPayloadBytes() {
		return header, fmt.Errorf("a fragment of %d bytes has format version %d and a chunk of %d bytes: %w", len(fragment), header[0], header.GetChunkBytes(), codec.ErrMalformed)
	}
	if checksum, expected := codec.UpdateChecksumInSteps(0, fragment[HeaderBytes:]), binary.LittleEndian.Uint32(header[9+4*index:]); checksum != expected {
		return header, fmt.Errorf("fragment %d has checksum %08x, expected %08x: %w", index, checksum, expected, codec.ErrMalformed)
	}
	return header, nil
}

// Decode returns the chunk of at least DataCount fragments for which VerifyFragment has returned header.
func Decode(header Header, fragments Fragments) ([]byte, error) {
	encoder, err := getEncoder()
	if err != nil {
		return nil, err
	}
	payloadBytes, payloads := header.getPayloadBytes(), make([][]byte, FragmentCount)
	chunk := make([]byte, DataCount*payloadBytes)
	for index, fragment := range fragments {
		if fragment != nil {
			payloads[index] = fragment[HeaderBytes:]
		}
		if index < DataCount {
			// The library restores an empty payload within its capacity.
			payloads[index] = append(chunk[index*payloadBytes:][:0:payloadBytes], payloads[index]...)
		}
	}
	if err := encoder.ReconstructData(payloads); err != nil {
		return nil, err
	}
	chunk = chunk[:header.GetChunkBytes()]
	if checksum := codec.UpdateChecksumInSteps(0, chunk); checksum != header.GetChunkChecksum() {
		return nil, fmt.Errorf("the decoded chunk has checksum %08x, expected %08x: %w", checksum, header.GetChunkChecksum(), codec.ErrMalformed)
	}
	return chunk, nil
}
