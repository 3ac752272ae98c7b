package node

import (
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
)

// replicaGate keeps a leader from assigning or reporting versions while its log lacks a commit that the
// node's shard replica has stored. The replica would skip each commit that reused such a version.
type replicaGate struct {
	// recoveredVersion is 0 until the replica is recovered.
	recoveredVersion atomic.Uint64
}

// checkVersion returns Unavailable unless logVersion, the newest version of the voter, covers the replica.
// With other voters, it does not wait for the replica's recovery.
func (g *replicaGate) checkVersion(env environment.Environment, logVersion keyspace.Version) error {
	switch recoveredVersion := g.recoveredVersion.Load(); {
	case recoveredVersion == 0 && !hasOtherVoter(env):
		return errcode.New(errcode.Unavailable, "node %d is recovering its shard replica", env.NodeID)
	case logVersion < recoveredVersion:
		return errcode.New(errcode.Unavailable, "the Raft log of node %d has reached version %d, but its shard replica has stored version %d; "+
			"if this persists, the log has lost commits: restore the whole data directory, or a backup", env.NodeID, logVersion, recoveredVersion)
	}
	return nil
}
