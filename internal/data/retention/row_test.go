package retention

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

func FuzzRow(f *testing.F) {
	f.Add("a", "a\x00", uint64(7), []byte("\x06\x01\x00\x01\x01b\x01descriptor"))
	f.Add("a\x00", "a\xff\x00", uint64(1<<53), []byte("\x02\x01\x00\x7f\x00"))
	f.Fuzz(func(t *testing.T, key, bound string, version uint64, value []byte) {
		if keyspace.ValidateKey(key) != nil || keyspace.IsHidden(key) {
			return
		}
		rowKey := string(appendRowKey(nil, key, version))
		if keyRange := (keyspace.Range{End: bound}); DecodeRowKey(rowKey) != key || GetRowRange(keyRange).Contains(rowKey) != keyRange.Contains(key) {
			t.Fatalf("row key %q loses key %q, or its order to bound %q", rowKey, key, bound)
		}
		if decoded, err := decodeRow(object.Entry{Key: rowKey, Version: version, Descriptor: value}); err == nil && len(decoded.getMoveSource(key)) > len(key)+len(value) {
			t.Fatalf("the move source of value %q is longer than the input", value)
		}
	})
}
