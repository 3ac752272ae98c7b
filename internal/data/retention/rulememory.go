package retention

import (
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

const (
	// ruleOverheadBytes is the memory of a rule without its prefix.
	ruleOverheadBytes = 200
	// Above maxRuleBytes, no further bucket gets a versioning rule. A token for several buckets can create any number.
	maxRuleBytes = 64 << 20
)

// CountRuleBytes returns the memory of the rules, including the removed ones that a sweep has yet to forget.
func (t *Table) CountRuleBytes() (byteCount uint64) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, next := range t.rules {
		byteCount += ruleOverheadBytes + uint64(len(next.prefix))
	}
	return byteCount
}

// RuleBudget admits the versioning rules that one commit writes.
type RuleBudget struct {
	// usedBytes includes the rules that the commit has added so far.
	usedBytes uint64
}

// NeedsRuleBytes reports whether the next request must have CountsRuleBytes.
func (b *RuleBudget) NeedsRuleBytes() bool { return b.usedBytes == 0 }

// AdmitRule returns TooLarge if the rule of prefix is new and exceeds maxRuleBytes. table answers NewEnclosingRulesRequest.
// A restore is exempt, since its backup must open whole.
func (b *RuleBudget) AdmitRule(table *retentionpb.Table, prefix string) error {
	b.usedBytes = max(b.usedBytes, table.RuleBytes)
	if table.Import.GetIsInProgress() || slices.ContainsFunc(table.Rules, func(existing *retentionpb.Rule) bool { return existing.Prefix == prefix }) {
		return nil
	}
	if b.usedBytes += ruleOverheadBytes + uint64(len(prefix)); b.usedBytes > maxRuleBytes {
		return errcode.New(errcode.TooLarge, "with the versioning of %.100q, the cluster's retentions would take %d bytes of each node's memory; the limit is %d", prefix, b.usedBytes, maxRuleBytes)
	}
	return nil
}
