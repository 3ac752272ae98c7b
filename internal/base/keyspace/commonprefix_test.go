package keyspace

import (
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
