package bindings

import (
	"fmt"
	"slices"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestWithoutMemoryOnlyASCIINamesWithoutLiteralsAreOmitted(t *testing.T) {
	nameIndexBytes.Add(getNameIndexByteLimit())
	defer nameIndexBytes.Add(-getNameIndexByteLimit())
	const keyCount = 20 * maxPackedCount
	loader := NewLoader(nil, 1)
	for index := range keyCount {
		name, isSpecial := map[int]string{100: "Q3 FOREcast", 1000: "Förecast"}[index]
		if !isSpecial {
			name = "note"
		}
		loader.Add(Binding{Key: fmt.Sprintf("%04d/%s", index, name), Version: 1})
	}
	// The first put repacks its page, and the second is appended after the filter was built.
	set := loader.Finish().Apply([]Change{{Binding: Binding{Key: "1500/a", Version: 2}}, {Binding: Binding{Key: "1500/forecast", Version: 2}}}, 2)
	var names []string
	query := NameQuery{Clauses: []NameClause{{Terms: []string{"forecast"}}}, Literals: [][]byte{[]byte("forecast")}, FindClauses: func(name []byte) uint64 {
		names = append(names, string(name))
		return 0
	}}
	_, err := set.GetView(2, keyspace.FullRange).FindNames(t.Context(), query)
	if err != nil || len(names) > keyCount/4 || !slices.Contains(names, "note") {
		t.Errorf("%d of %d names were verified, with error %v; expected a few whole pages", len(names), keyCount, err)
	}
	for _, expected := range []string{"Q3 FOREcast", "Förecast", "forecast"} {
		if !slices.Contains(names, expected) {
			t.Errorf("the name %q was not verified", expected)
		}
	}
}

func TestOnlyNamesThatAReplayAddsAreVerified(t *testing.T) {
	const roundCount, putsPerRound = 20, 50
	verifiedCount := 0
	query := NameQuery{Clauses: []NameClause{{Terms: []string{"o7"}}}, FindClauses: func([]byte) uint64 {
		verifiedCount++
		return 0
	}}
	set := NewLoader(nil, 1).Finish()
	checkVersion := func(version uint64, expectedCount, expectedVerifiedCount int) {
		t.Helper()
		matches, err := set.GetView(version, keyspace.FullRange).FindNames(t.Context(), query)
		if err != nil || len(matches) != expectedCount || verifiedCount != expectedVerifiedCount {
			t.Fatalf("%d names matched and %d were verified, with error %v; expected %d and %d", len(matches), verifiedCount, err, expectedCount, expectedVerifiedCount)
		}
	}
	for round := range roundCount {
		var changes []Change
		version := uint64(round + 2)
		for index := range putsPerRound {
			changes = append(changes, Change{Binding: Binding{Key: fmt.Sprintf("%02d/%02d-ö%d", index, roundCount-round, (index+round)%10), Version: version}})
		}
		set = set.Apply(changes, version)
		checkVersion(version, (round+1)*putsPerRound/10, 0)
	}
	set = set.Apply([]Change{{Binding: Binding{Key: "25/a", Version: 100}}, {Binding: Binding{Key: "25/o7", Version: 101}}}, 101)
	checkVersion(101, roundCount*putsPerRound/10+1, 0)
	checkVersion(100, roundCount*putsPerRound/10, 1)
}
