package erasure

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"math/bits"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/codec"
)

func generateChunk(byteCount int) []byte {
	chunk := make([]byte, byteCount)
	for index := range chunk {
		chunk[index] = byte(index*index>>3 ^ index)
	}
	return chunk
}

func encodeChunk(t testing.TB, chunk []byte) (Header, Fragments) {
	t.Helper()
	header, fragments, err := Encode(chunk, codec.ComputeChecksum(chunk))
	if err != nil {
		t.Fatal(err)
	}
	return header, fragments
}

// The expected bytes come from a separate implementation without the library.
func TestGoldenFragments(t *testing.T) {
	const expectedHeader = "011400000023c15a3eb5657524f8df7b4e99f4307d0a5db537bbc92005c74b67484eb515fadd882a0448085d47"
	_, fragments := encodeChunk(t, []byte("Quire stores bodies."))
	for index, payload := range []string{"51756972", "65207374", "6f726573", "20626f64", "6965732e", "00000000", "44245f5a", "2c2cf3d1", "f4a554dd"} {
		if encoded := fmt.Sprintf("%x", fragments[index]); encoded != expectedHeader+payload {
			t.Errorf("fragment %d is %s, expected %s", index, encoded, expectedHeader+payload)
		}
	}
	// A large chunk uses the vector instructions.
	const expectedDigest = "d49eeadb527f71f78b97feb89ed4744d30603e68997ead06e09f81e45a431dd9"
	_, fragments = encodeChunk(t, generateChunk(MinChunkBytes+1))
	if digest := fmt.Sprintf("%x", sha256.Sum256(slices.Concat(fragments[:]...))); digest != expectedDigest {
		t.Errorf("the fragments have the digest %s, expected %s", digest, expectedDigest)
	}
}

func TestExactlyTheSetsOfSixFragmentsRestoreAChunk(t *testing.T) {
	for _, byteCount := range []int{1, 7, 6000, MinChunkBytes + 5} {
		chunk := generateChunk(byteCount)
		header, all := encodeChunk(t, chunk)
		for mask := range uint(1) << FragmentCount {
			var fragments Fragments
			for index := range fragments {
				if mask>>index&1 == 1 {
					fragments[index] = all[index]
				}
			}
			if decoded, err := Decode(header, fragments); (err == nil) != (bits.OnesCount(mask) >= DataCount) || err == nil && !bytes.Equal(decoded, chunk) {
				t.Fatalf("the fragments %09b of %d bytes give %d bytes and error %v", mask, byteCount, len(decoded), err)
			}
		}
	}
}

func TestWrongBytesAreRefused(t *testing.T) {
	chunk := generateChunk(6000)
	if _, _, err := Encode(chunk, codec.ComputeChecksum(chunk)+1); err == nil {
		t.Error("a chunk with another checksum was encoded")
	}
	header, fragments := encodeChunk(t, chunk)
	if verified, err := VerifyFragment(7, fragments[7]); err != nil || verified != header {
		t.Errorf("an intact fragment has error %v", err)
	}
	fragments[7][100]++
	for name, fragment := range map[string][]byte{"another index": fragments[8], "changed": fragments[7], "short": fragments[7][:500], "empty": nil} {
		if _, err := VerifyFragment(7, fragment); err == nil {
			t.Errorf("the fragment %q was accepted", name)
		}
	}
	clear(fragments[:ParityCount])
	if _, err := Decode(header, fragments); err == nil {
		t.Error("wrong parity was decoded")
	}
}

func BenchmarkCode(b *testing.B) {
	chunk := generateChunk(4 << 20)
	header, fragments := encodeChunk(b, chunk)
	b.Run("encode", func(b *testing.B) {
		for b.SetBytes(int64(len(chunk))); b.Loop(); {
			_, _, _ = Encode(chunk, header.GetChunkChecksum())
		}
	})
	for _, missingCount := range []int{0, ParityCount} {
		clear(fragments[:missingCount])
		b.Run(fmt.Sprint("decode_without_", missingCount), func(b *testing.B) {
			for b.SetBytes(int64(len(chunk))); b.Loop(); {
				_, _ = Decode(header, fragments)
			}
		})
	}
}
