package retention

import (
	"reflect"
	"testing"

	"github.com/palisade-docs/quire/internal/base/object"
)

func FuzzRow(f *testing.F) {
	f.Add("a", uint64(7), []byte("\x01\x06\x00\x01\x01b\x01descriptor"))
	f.Add("a\x00", uint64(1<<53), []byte("\x01\x02\x00\x7f\x00"))
	f.Fuzz(func(t *testing.T, key string, version uint64, value []byte) {
		decoded, err := decodeRow(object.Entry{Key: key, Version: version, Descriptor: value})
		if err != nil {
			return
		}
		repeated, err := decodeRow(object.Entry{Key: key, Version: version, Descriptor: decoded.appendValue(nil)})
		if err != nil || !reflect.DeepEqual(repeated, decoded) || len(decoded.getMoveSource(key)) > len(key)+len(value) {
			t.Fatalf("value %q decodes to %+v, and its encoding to %+v (error %v)", value, decoded, repeated, err)
		}
	})
}
