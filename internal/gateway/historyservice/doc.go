// Package historyservice implements the public HistoryService. It has no state: retentions and purges are commits of
// hidden keys, and the shard replicas have the history. See package retention.
//
// Invariants:
//   - No response names a key outside the prefix of the caller's token, or has a write of such a key.
//   - A time is resolved only after the log has passed it, so no later commit changes its state.
package historyservice
