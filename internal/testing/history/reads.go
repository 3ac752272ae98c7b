package history

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
)

func (c *checker) checkReads(rule Rule, operation *Operation) {
	for _, read := range operation.Reads {
		if difference := describeDifference(&read, c.model.answerQuery(read.Query, operation.Snapshot)); difference != "" {
			c.addViolation(rule, operation, "%v at version %d %s", read.Query, operation.Snapshot, difference)
		}
	}
}

// describeDifference returns the first difference between read and expected, or "".
func describeDifference(read *Read, expected answer) string {
	if difference := cmp.Or(
		describeSliceDifference("object", read.Objects, expected.objects),
		describeSliceDifference("child prefix", read.Prefixes, expected.prefixes),
	); difference != "" {
		return difference
	}
	if read.WithBody && len(expected.objects) > 0 && read.BodyHash != expected.objects[0].Hash {
		return fmt.Sprintf("returned a body with hash %s, expected %s", read.BodyHash, expected.objects[0].Hash)
	}
	if !isValidNextStart(read, expected) {
		return fmt.Sprintf("returned next_start %q, but the limit was reached at %q and the next key is %q", read.NextStart, expected.lastName, expected.nextKey)
	}
	return ""
}

func describeSliceDifference[Item comparable](noun string, actual, expected []Item) string {
	for index := range max(len(actual), len(expected)) {
		switch {
		case index == len(actual):
			return fmt.Sprintf("lacks %s %v", noun, expected[index])
		case index == len(expected):
			return fmt.Sprintf("returned the extra %s %v", noun, actual[index])
		case actual[index] != expected[index]:
			return fmt.Sprintf("returned %s %v at index %d, expected %v", noun, actual[index], index, expected[index])
		}
	}
	return ""
}

// isValidNextStart reports whether a listing from read.NextStart would neither repeat nor skip an item.
func isValidNextStart(read *Read, expected answer) bool {
	if read.NextStart == "" {
		return expected.nextKey == ""
	}
	isInsideLastPrefix := slices.Contains(expected.prefixes, expected.lastName) && strings.HasPrefix(read.NextStart, expected.lastName)
	return expected.lastName != "" && read.NextStart > expected.lastName && !isInsideLastPrefix &&
		(expected.nextKey == "" || read.NextStart <= expected.nextKey)
}

// checkFinalRead checks the read, and that it covers every key and body.
func (c *checker) checkFinalRead(operation *Operation) {
	c.finalVersion = max(c.finalVersion, operation.Snapshot)
	c.checkReads(RuleFinalState, operation)
	isPerformed := map[Query]bool{}
	for _, read := range operation.Reads {
		isPerformed[read.Query] = true
	}
	required := []Query{{Key: c.header.Prefix, IsListing: true, IsRecursive: true}}
	for _, object := range c.model.answerQuery(required[0], operation.Snapshot).objects {
		required = append(required, Query{Key: object.Key, WithBody: true})
	}
	if index := slices.IndexFunc(required, func(query Query) bool { return !isPerformed[query] }); index >= 0 {
		c.addViolation(RuleFinalState, operation, "the final read lacks the %v", required[index])
	}
}
