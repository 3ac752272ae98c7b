// Package collector deletes the chunks that no readable version references.
//
// The leader runs one cycle at a time (cycle.go), when hints from the gateways say that there is enough
// garbage (hints.go, schedule.go). Every reachable replica of each shard marks the chunks that it references
// (marks.go, markset.go). Then each blob group's marks are gathered on one node, which sweeps the group's holders
// (sweep.go). The leader handles no chunk id, and stores nothing. After a purge, each node also rewrites its files that have
// garbage (erasure.go), finally once the leader has found that purge released everywhere (barrier.go). The scans also show replicas whose keys differ (compare.go).
//
// Invariants:
//   - A cycle takes its version S and the expired lease epochs from one log position. After that position, a
//     chunk of such an epoch can enter a commit only as a copy of a descriptor that exists at S, or that a retention or a revert's pin keeps.
//   - Every range is scanned through S, whenever it is scanned, in all versions that its replica
//     retains. A replica's floors never pass those of the log, so that includes every pinned version.
//   - A scan fails if a floor passes S. The cycle pins S so that it can finish, and so that no revert's pin expires meanwhile.
//     It sweeps only if confirmed log times show that this pin never lapsed (pin.go).
//   - A group is swept only with the complete marks of ranges that cover the key space.
//   - A chunk stays if any replica marks it. Unless a shard has one replica, at least two have scanned each of its keys,
//     so a replica that wrongly lacks a descriptor deletes nothing.
//   - No sweep deletes a chunk of a version that a backup holds (hold.go).
//   - Hints and their estimates decide when a cycle runs, never what it deletes.
package collector
