package keyspace

// QuotaPrefix followed by a prefix is an empty object whose metadata has that prefix's quota.
const QuotaPrefix = HiddenPrefix + "/quotas/"

// QuotaRange has the keys of all quotas.
var QuotaRange = NewPrefixRange(QuotaPrefix)
