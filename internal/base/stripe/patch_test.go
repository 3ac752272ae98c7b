package stripe

import (
	"testing"
)

func FuzzPatchSegments(f *testing.F) {
	replaced := buildTable(200).EncodeSegments()
	seed, _ := DiffSegments(replaced, buildTable(210)[5:].EncodeSegments())
	f.Add(seed)
	f.Fuzz(func(t *testing.T, patch []byte) {
		if added, err := PatchSegments(replaced, patch); err == nil && len(added) > len(replaced)+len(patch) {
			t.Errorf("a patch of %d bytes made %d segments from %d", len(patch), len(added), len(replaced))
		}
	})
}
