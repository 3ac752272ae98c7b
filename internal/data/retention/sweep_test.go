package retention

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

func TestOneErasureCoversSeveralRangesAndNoKeyBetweenThem(t *testing.T) {
	expiry := Expiry{Table: &Table{}, TimeMs: 100}
	for _, keys := range [][]string{{"a/1", "a/3"}, {"c/1"}} {
		expiry.BeginRange()
		for _, key := range keys {
			if retained, err := expiry.FilterRows([]object.Entry{{Key: key, Version: 7, Descriptor: (&row{timeMs: 1}).appendValue(nil)}}); len(retained) > 0 || err != nil {
				t.Fatalf("the row of %q is retained, or the error is %v", key, err)
			}
		}
	}
	through, _ := expiry.BuildErasure()
	for key, expected := range map[string]keyspace.Version{"a/1": 7, "a/2": 7, "a/3": 7, "b/1": 0, "c/1": 7} {
		if actual := through.GetMax(GetKeyRange(key)); actual != expected {
			t.Errorf("the rows of %q are erased through version %d, expected %d", key, actual, expected)
		}
	}
}

func TestMergeOfAPurgeRaisesTheTimeOfNoEnclosingRetention(t *testing.T) {
	enclosing := &rule{prefix: "a/", durationMs: 1000, oldest: Horizon{Version: 7, TimeMs: 100}}
	table, purge := &Table{rules: ruleList{enclosing}}, &rule{prefix: "a/unused/", oldest: Horizon{Version: 7, TimeMs: 400}}
	if isMerged := table.mergePurge(purge, 500); isMerged || enclosing.oldest.TimeMs != 100 {
		t.Errorf("isMerged is %v and the retention's horizon is %+v, expected false and the time 100", isMerged, enclosing.oldest)
	}
	if !table.mergePurge(purge, 1400) {
		t.Error("the purge is not merged at the time 1400, when the retention's horizon has reached it")
	}
}
