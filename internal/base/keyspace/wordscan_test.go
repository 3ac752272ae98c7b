package keyspace

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
)

func TestCommonPrefixLengthAtEveryOffset(t *testing.T) {
	const base = "abcdefghijklmnopqrstuvwxyz"
	for length := range len(base) + 1 {
		for changedIndex := range len(base) {
			changed := []byte(base)
			changed[changedIndex] ^= 1 << (changedIndex % 8)
			first, second := GetCommonPrefixLength(base[:length], changed), GetCommonPrefixLength(string(changed), base[:length])
			if expected := min(length, changedIndex); first != expected || second != expected {
				t.Fatalf("%q and %q share %d and %d bytes, expected %d", base[:length], changed, first, second, expected)
			}
		}
	}
}

func BenchmarkCommonPrefixLength(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var keys [1 << 13]string
	for index := range keys {
		keys[index] = fmt.Sprint(strings.Repeat("/", 20+random.IntN(60)), random.Uint64())
	}
	for index := 0; b.Loop(); index++ {
		GetCommonPrefixLength(keys[index%len(keys)], keys[(index+1)%len(keys)])
	}
}

func TestGetFolderEndsAtTheLastDelimiter(t *testing.T) {
	const alphabet = "/.0\xaf\x00\x01\xffabcdefgh"
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		key := make([]byte, random.IntN(40))
		for index := range key {
			key[index] = alphabet[random.IntN(len(alphabet))]
		}
		if folder, expected := GetFolder(string(key)), key[:bytes.LastIndexByte(key, Delimiter)+1]; folder != string(expected) {
			t.Fatalf("GetFolder(%q) returned %q, expected %q", key, folder, expected)
		}
	}
}

func BenchmarkGetFolder(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var keys [1 << 13]string
	for index := range keys {
		keys[index] = "tenant/projects/" + strings.Repeat("n", 8+random.IntN(53))
	}
	for index := 0; b.Loop(); index++ {
		GetFolder(keys[index%len(keys)])
	}
}
