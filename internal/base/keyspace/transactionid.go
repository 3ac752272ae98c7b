package keyspace

import (
	"encoding/binary"
	"encoding/hex"
	"strconv"
	"strings"
)

// A generated transaction id is "v<snapshot in decimal>.<24 hexadecimal digits>".
const generatedIDRandomBytes = 12

// FormatGeneratedID returns a transaction id that embeds snapshot, from two random numbers.
func FormatGeneratedID(snapshot Version, randomHigh uint32, randomLow uint64) string {
	var random [generatedIDRandomBytes]byte
	binary.BigEndian.PutUint32(random[:], randomHigh)
	binary.BigEndian.PutUint64(random[4:], randomLow)
	id := append(make([]byte, 0, 48), 'v')
	id = append(strconv.AppendUint(id, snapshot, 10), '.')
	return string(hex.AppendEncode(id, random[:]))
}

// GetEmbeddedSnapshot returns the snapshot in an id of the generated form, and 0 for any other id.
func GetEmbeddedSnapshot(id string) Version {
	head, random, _ := strings.Cut(id, ".")
	digits, hasMarker := strings.CutPrefix(head, "v")
	if !hasMarker || len(random) != 2*generatedIDRandomBytes || strings.Trim(random, "0123456789abcdef") != "" {
		return 0
	}
	snapshot, err := strconv.ParseUint(digits, 10, 64)
	if err != nil {
		return 0
	}
	return snapshot
}
