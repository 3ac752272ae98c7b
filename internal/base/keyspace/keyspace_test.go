package keyspace

import (
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

var boundGenerator = rapid.StringMatching(`[a-c]{0,2}`)

func drawRanges(t *rapid.T, label string) []Range {
	return rapid.SliceOfN(rapid.Custom(func(t *rapid.T) Range {
		return Range{Start: boundGenerator.Draw(t, "start"), End: boundGenerator.Draw(t, "end")}
	}), 0, 5).Draw(t, label)
}

func containsKey(ranges []Range, key string) bool {
	for _, r := range ranges {
		if r.Contains(key) {
			return true
		}
	}
	return false
}

func TestRangeSetMatchesMembership(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		leftRanges, rightRanges := drawRanges(t, "left"), drawRanges(t, "right")
		left, right := NewRangeSet(leftRanges...), NewRangeSet(rightRanges...)
		key := rapid.StringMatching(`[a-c]{0,3}`).Draw(t, "key")
		isInLeft, isInRight := containsKey(leftRanges, key), containsKey(rightRanges, key)
		if left.Contains(key) != isInLeft ||
			left.Union(right).Contains(key) != (isInLeft || isInRight) ||
			left.Intersect(right).Contains(key) != (isInLeft && isInRight) ||
			left.Subtract(right).Contains(key) != (isInLeft && !isInRight) {
			t.Fatalf("set operations on %v and %v disagree with membership of %q", left, right, key)
		}
		for _, r := range rightRanges {
			single := NewRangeSet(r)
			if left.Covers(r) != (len(single.Subtract(left)) == 0) || left.Overlaps(r) != (len(single.Intersect(left)) > 0) {
				t.Fatalf("Covers or Overlaps of %v is wrong for %v", left, r)
			}
		}
	})
}

func TestPrefixRangeContainsExactlyThePrefixedKeys(t *testing.T) {
	text := rapid.StringOfN(rapid.SampledFrom([]rune{0, 'a', 'b', 0x7f, 'é', '\U0010ffff'}), 0, 3, -1)
	rapid.Check(t, func(t *rapid.T) {
		prefix, key := text.Draw(t, "prefix"), text.Draw(t, "key")
		if NewPrefixRange(prefix).Contains(key) != strings.HasPrefix(key, prefix) {
			t.Fatalf("range of prefix %q is wrong for key %q", prefix, key)
		}
	})
}

func TestListingGapsExcludeOnlyReturnedChildPrefixes(t *testing.T) {
	gaps := GetListingGaps("a/", NewPrefixRange("a/"), []string{"a/b/c/d"})
	for key, isExpected := range map[string]bool{"a/b": true, "a/b0": true, "a/new/x": true, "a/b/": false, "a/b/x": false, "a0": false} {
		if gaps.Contains(key) != isExpected {
			t.Errorf("gaps %v contain %q: expected %v", gaps, key, isExpected)
		}
	}
}

func TestValidateKeyRejectsInvalidKeys(t *testing.T) {
	for _, key := range []string{"", "a\xff", strings.Repeat("k", MaxKeyBytes+1)} {
		if err := ValidateKey(key); !errcode.Has(err, errcode.InvalidArgument) {
			t.Errorf("ValidateKey(%.20q) = %v, expected invalid_argument", key, err)
		}
	}
	if err := ValidateKey(strings.Repeat("é", MaxKeyBytes/2)); err != nil {
		t.Error(err)
	}
}

func FuzzGeneratedID(f *testing.F) {
	f.Add(uint64(42), uint64(7), "request-8f2c")
	f.Fuzz(func(t *testing.T, snapshot, random uint64, other string) {
		if embedded := GetEmbeddedSnapshot(FormatGeneratedID(snapshot, uint32(random), random)); embedded != snapshot {
			t.Fatalf("embedded snapshot is %d, expected %d", embedded, snapshot)
		}
		if GetEmbeddedSnapshot(other) != 0 && !strings.HasPrefix(other, "v") {
			t.Fatalf("id %q does not have the generated form", other)
		}
	})
}
