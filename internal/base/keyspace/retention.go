package keyspace

const (
	retentionPrefix = HiddenPrefix + "/retention/"
	// RetentionRulePrefix followed by a prefix is an empty object whose metadata has that prefix's retention.
	RetentionRulePrefix = retentionPrefix + "rules/"
	// PurgePrefix followed by a prefix is a key that never exists. Its delete purges the history under that prefix.
	PurgePrefix = retentionPrefix + "purge/"
	// MaxRetentionPrefixBytes is the longest prefix of a retention or a purge.
	MaxRetentionPrefixBytes = MaxKeyBytes - max(len(RetentionRulePrefix), len(PurgePrefix))
)

// RetentionRange has the keys whose commits every shard replica receives.
var RetentionRange = NewPrefixRange(retentionPrefix)
