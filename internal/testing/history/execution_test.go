package history

import (
	"maps"
	"testing"
)

func TestWriteSemantics(t *testing.T) {
	store := newModel()
	store.applyChanges(2, map[string]*Content{"d/a": {Hash: "A"}, "d/d/a": {Hash: "B"}, "e": {Hash: "E"}, "deleted": nil})
	for _, test := range []struct {
		name    string
		writes  []Write
		refusal string
		// changes maps each written key to its hash, which is empty for a deletion.
		changes map[string]string
	}{
		{"delete of an absent key", []Write{{Kind: WriteDelete, Key: "x"}}, "", map[string]string{"x": ""}},
		{"recursive delete of nothing", []Write{{Kind: WriteDelete, Key: "x/", IsRecursive: true}}, "", map[string]string{}},
		{"recursive delete sees a put", []Write{newPut("d/n", "N"), {Kind: WriteDelete, Key: "d/", IsRecursive: true}}, "",
			map[string]string{"d/a": "", "d/d/a": "", "d/n": ""}},
		{"move sees a put", []Write{newPut("x", "X"), {Kind: WriteMove, Key: "x", Destination: "y"}}, "", map[string]string{"x": "", "y": "X"}},
		{"copy with overwrite", []Write{{Kind: WriteCopy, Key: "d/a", Destination: "e", IsOverwrite: true}}, "", map[string]string{"e": "A"}},
		{"move of a prefix into itself", []Write{{Kind: WriteMove, Key: "d/", Destination: "d/d/", IsRecursive: true}}, "",
			map[string]string{"d/a": "", "d/d/a": "A", "d/d/d/a": "B"}},
		{"copy of a prefix into itself", []Write{{Kind: WriteCopy, Key: "d/", Destination: "d/d/", IsRecursive: true}}, ErrorAlreadyExists, nil},
		{"move sees a delete", []Write{{Kind: WriteDelete, Key: "e"}, {Kind: WriteMove, Key: "e", Destination: "y"}}, ErrorNotFound, nil},
		{"recursive copy of nothing", []Write{{Kind: WriteCopy, Key: "deleted", Destination: "y", IsRecursive: true}}, ErrorNotFound, nil},
		{"same source and destination", []Write{{Kind: WriteMove, Key: "x", Destination: "y"}, {Kind: WriteCopy, Key: "e", Destination: "e"}}, ErrorInvalidArgument, nil},
	} {
		result := store.executeRequest(&Operation{Writes: test.writes}, 2)
		changes := map[string]string{}
		for key, content := range result.changes {
			if changes[key] = ""; content != nil {
				changes[key] = content.Hash
			}
		}
		if result.refusal != test.refusal || test.refusal == "" && !maps.Equal(changes, test.changes) {
			t.Errorf("%s: refusal %q and changes %v, expected %q and %v", test.name, result.refusal, changes, test.refusal, test.changes)
		}
	}
}
