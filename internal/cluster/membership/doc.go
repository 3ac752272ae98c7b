// Package membership gives a data directory its identity: a cluster and a node id.
//
// Invariants:
//   - Only InitCluster creates a cluster id.
//   - A process that starts on an empty data directory draws a random disk id and keeps it in
//     memory. It accepts only an identity whose map contains that disk id. An emptied directory can
//     therefore never regain its former node id, and the process that stores an identity knows that
//     no earlier process has acted under it.
//   - Nodes exchange calls only if they have adopted the same forced recoveries. A node adopts one
//     only if it retained everything that the node has seen. Otherwise it revokes the recovery, or
//     if that has a leader, restarts without what was dropped. If its own voters may have committed
//     after the recovery, it stops until the operator chooses a history.
//   - Each peer connection shows the caller's lineage. A node refuses a peer with another history, and
//     stops for good if its own history is the one that descends from old disk images. A single node that has
//     changed nothing in it joins as a new member instead.
package membership
