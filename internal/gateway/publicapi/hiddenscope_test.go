package publicapi

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestNoPrefixCoversTheSharedHiddenRecords(t *testing.T) {
	for _, key := range []string{keyspace.HiddenPrefix + "/dates/", keyspace.DroppedDatesPrefix, keyspace.PrefixTombstonePrefix, keyspace.FolderTombstonePrefix} {
		dependency := &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Range{Range: &quirev1.KeyRange{Start: []byte(key), End: []byte(key + "a")}}}
		for _, prefix := range []scope{"/", scope(key[len(keyspace.HiddenPrefix):])} {
			if !errcode.Has(prefix.checkKey("key", key), errcode.PermissionDenied) || !errcode.Has(prefix.checkDependency(dependency), errcode.PermissionDenied) {
				t.Errorf("the prefix %q covers %q", prefix, key)
			}
			if err := prefix.checkKey("key", string(prefix)+"a"); err != nil {
				t.Error(err)
			}
		}
	}
}
