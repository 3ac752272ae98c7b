// Package blob stores immutable items, which are object chunks and bundle batches, on the members of
// a blob group. A Holder keeps one node's copies, and a Client writes and reads them on any node.
// With erasure coding, the members turn old, large chunks into fragments on nine holders (conversion.go), which
// repair themselves (fragmentrepair.go), and back into replicas (decoding.go).
//
// Invariants:
//   - A write succeeds only when write_quorum members of one group have verified and synced it,
//     among them its required_member, if it has one.
//   - A holder acknowledges a write only if the item is in its inventory while its map still has the
//     writer's group epoch. An inventory taken at a later epoch therefore has every write that the
//     holder acknowledged, or will acknowledge, at an earlier one.
//   - Any len(members)-write_quorum+1 members have every acknowledged item between them, and so has a
//     required member. A joining node copies such inventories at its own epoch before it reports the group.
//   - That holds only for members that have lost nothing. A member is unverified from its start and from
//     any damage, until it has compared with that many verified members, or with all members. It counts
//     as a verified source of a group that is newer than both.
//   - A started holder reads and stores items at once. It confirms no inventory, handoff, audit or erasure, and deletes no
//     chunk, until it has verified its chunk index against its packs.
//   - Every read verifies a checksum. A damaged copy is fetched again and never sent. It is kept until
//     then, because the error may be transient. One holder's "missing" is never final.
//   - An item is deleted only by a sweep, by the bundle floor, or when its holder has left the group
//     and write_quorum members have confirmed that they have it.
//   - A member replaces a replica with a stub (stub.go) only after nine holders have confirmed synced fragments with its
//     header, at the group's current epoch and outside any move. Every rule above then counts the stub as the chunk.
//   - A fragment is deleted only by a sweep, after its handoff to the next holder, or when the map says that its coding has
//     ended or that its group was retired.
//   - Compaction makes a copy and its index entry durable before it removes the original.
//   - Chunks and batches use separate logs, so the sync of a chunk never delays that of a batch. The
//     chunk index is derived from the packs and can always be rebuilt.
package blob
