package shard

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// collectSamples returns three intervals of 2,000 sampled keys each.
func collectSamples(getKey func(index int) string) (samples []keySample) {
	var sampler keySampler
	for index := range 6000 {
		if sampler.addKey(getKey(index)); index%2000 == 1999 {
			samples = append(samples, sampler.takeSample())
		}
	}
	return samples
}

func TestLoadSplitKeyDividesOnlyAStationaryLoad(t *testing.T) {
	for name, test := range map[string]struct {
		getKey   func(index int) string
		expected keyspace.Range
	}{
		"uniform":     {func(index int) string { return fmt.Sprintf("key%02d", index%100) }, keyspace.Range{Start: "key30", End: "key70"}},
		"two_keys":    {func(index int) string { return fmt.Sprint("key", index%3/2) }, keyspace.Range{Start: "key0\x00", End: "key1"}},
		"one_key":     {func(int) string { return "key" }, keyspace.Range{End: "\x00"}},
		"append_only": {func(index int) string { return fmt.Sprintf("key%06d", index) }, keyspace.Range{End: "\x00"}},
	} {
		samples := collectSamples(test.getKey)
		if key := findLoadSplitKey(samples, keyspace.FullRange); !test.expected.Contains(key) {
			t.Errorf("%s: the split key is %q, expected one in %v", name, key, test.expected)
		}
		if count := samples[0].countOperations(keyspace.FullRange); count != 2000*samplingPeriod {
			t.Errorf("%s: counted %d operations, expected %d", name, count, 2000*samplingPeriod)
		}
	}
}
