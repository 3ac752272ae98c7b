package changejournal

import (
	"bytes"
	"math"
	"math/rand/v2"
	"strconv"
	"testing"
)

func generateText(byteCount int) (text []byte) {
	for random := rand.New(rand.NewPCG(1, 2)); len(text) < byteCount; {
		text = strconv.AppendUint(append(text, "tenant/folder/"...), random.Uint64(), 10)
	}
	return text
}

func TestEachCompressionRoundTrips(t *testing.T) {
	var subject compressor
	for _, test := range []struct {
		byteCount int
		expected  byte
	}{{1, compressionNone}, {1 << 10, compressionS2}, {64 << 10, compressionS2Huffman}, {1 << 20, compressionS2}, {32 << 10, compressionS2Huffman}} {
		plain := generateText(test.byteCount)
		header, rest := subject.compressBody(nil, plain)
		if decoded, err := decompressBody(append(header, rest...), math.MaxInt); err != nil || !bytes.Equal(decoded, plain) || header[0] != test.expected {
			t.Errorf("%d bytes got compression %d, expected %d, and decoded to %d bytes; error: %v", len(plain), header[0], test.expected, len(decoded), err)
		}
	}
}

func FuzzDecompress(f *testing.F) {
	for _, byteCount := range []int{1, 1 << 10, 16 << 10} {
		header, rest := new(compressor).compressBody(nil, generateText(byteCount))
		f.Add(append(header, rest...))
	}
	f.Fuzz(func(_ *testing.T, body []byte) { _, _ = decompressBody(body, math.MaxInt) })
}
