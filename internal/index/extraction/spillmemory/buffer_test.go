package spillmemory

import (
	"bytes"
	"math/rand/v2"
	"os"
	"path/filepath"
	"testing"
)

func TestGrowthKeepsTheDataAndAddsZeros(t *testing.T) {
	directory := t.TempDir()
	for _, policy := range []Policy{{}, {directory, 0, 1}, {directory, 2 << 20, 0}, {filepath.Join(directory, "absent"), 0, 0}} {
		buffer, err := ReserveBuffer(WithPolicy(t.Context(), policy), 6<<20+1)
		if err != nil {
			t.Fatal(err)
		}
		var expected []byte
		random := rand.NewChaCha8([32]byte{})
		for _, byteCount := range []int{0, 1, 1 << 20, 1<<20 + 1, 5 << 20, 6<<20 + 1} {
			data, err := buffer.GrowTo(byteCount)
			if err != nil {
				t.Fatal(err)
			}
			if !bytes.Equal(data, append(expected, make([]byte, byteCount-len(expected))...)) {
				t.Fatalf("with %+v, the growth to %d bytes changed the data or added nonzero bytes", policy, byteCount)
			}
			_, _ = random.Read(data)
			expected = bytes.Clone(data)
		}
		if entries, err := os.ReadDir(directory); err != nil || len(entries) > 0 {
			t.Errorf("the directory has the entries %v and error %v, expected neither", entries, err)
		}
		buffer.Close()
	}
}
