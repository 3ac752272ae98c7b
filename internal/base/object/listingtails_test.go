package object

import (
	"bytes"
	"slices"
	"testing"
)

func FuzzVisitDescriptors(f *testing.F) {
	f.Add([]byte("short body"), []byte{1})
	f.Add(make([]byte, maxListedTailBytes+1), []byte{0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 0xff, 1})
	f.Fuzz(func(t *testing.T, body, arbitrary []byte) {
		encoded := (&Descriptor{Size: uint64(len(body)), Inline: body}).Append(nil)
		packed := packEntries(t, Entry{Key: "a/1", Version: 2, Descriptor: encoded}, Entry{Key: "a/2", Version: 3, Descriptor: encoded})
		var keys []string
		err := VisitDescriptors(packed, AppendTail(AppendTail(nil, encoded), encoded), func(key, header, tail []byte, hasTail bool) {
			keys = append(keys, string(key))
			if hasTail != (len(body) <= maxListedTailBytes) || hasTail && !bytes.Equal(slices.Concat(header, tail), encoded) {
				t.Errorf("key %q has header %x, tail %x and hasTail %t, expected descriptor %x", key, header, tail, hasTail, encoded)
			}
		})
		if err != nil || !slices.Equal(keys, []string{"a/1", "a/2"}) {
			t.Errorf("visited %q with error %v", keys, err)
		}
		ignoreEntry := func(_, _, _ []byte, _ bool) {}
		if VisitDescriptors(packed, nil, ignoreEntry) == nil {
			t.Error("missing tails were accepted")
		}
		_ = VisitDescriptors(packed, arbitrary, ignoreEntry)
		_ = VisitDescriptors(arbitrary, body, ignoreEntry)
	})
}
