//go:build linux || darwin

package spillmemory

import (
	"bytes"
	"os"
	"testing"
)

func TestWriteZerosKeepsEarlierExtents(t *testing.T) {
	file, err := os.CreateTemp(t.TempDir(), "")
	if err != nil {
		t.Fatal(err)
	}
	defer file.Close()
	earlier := bytes.Repeat([]byte{1}, extentAlignment)
	if _, err := file.Write(earlier); err != nil {
		t.Fatal(err)
	}
	if err := writeZeros(file, extentAlignment, 2*extentAlignment); err != nil {
		t.Fatal(err)
	}
	if content, err := os.ReadFile(file.Name()); err != nil || !bytes.Equal(content, append(earlier, make([]byte, 2*extentAlignment)...)) {
		t.Errorf("the file has %d bytes and error %v, expected the earlier extent and two of zeros", len(content), err)
	}
}
