// Package conflict remembers which keys were written at which versions, and answers whether a key
// or a range was written after a snapshot.
//
// Invariants:
//   - Answers are exact for every snapshot at or above the floor given to Trim. They depend neither
//     on hash values nor on how the history is divided into generations.
//   - Bulk memory holds no pointers, grows by pages and is freed by whole generations. No step
//     walks, copies or rehashes the whole history.
//   - A key takes a bounded number of bytes besides those that it shares with no other key.
//   - A write enters the ordered tree at most once, and a check moves a bounded number of writes
//     there for each range or group of keys.
//
// A hash table of folders answers nearly every check, and a write only appends its names to a log.
// The ordered tree is filled on demand. Inserting every key into it takes several cache misses per
// key: see journal/conflict-history.md.
package conflict
