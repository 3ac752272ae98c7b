// Package conflict remembers which keys were written at which versions, and answers whether a key
// or a range was written after a snapshot.
//
// Invariants:
//   - Answers are exact for every snapshot at or above the floor given to Trim. They do not depend
//     on how the history is divided into generations.
//   - Bulk memory holds no pointers, grows by pages and is freed by whole generations. No step
//     walks or copies the whole history.
package conflict
