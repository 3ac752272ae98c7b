package consensus

import (
	"encoding/binary"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const (
	// slowTransferTicks spaces the transfers of a slow leader, because each one suspends proposals and may fail.
	slowTransferTicks = int(3 * time.Second / tickInterval)
	// The successor of a slow leader stays for minHandoverSpacingTicks. That doubles while each successor becomes slow too.
	minHandoverSpacingTicks = int(20 * time.Second / tickInterval)
	maxHandoverSpacingTicks = 32 * minHandoverSpacingTicks
)

// handoverBudget keeps leadership from circulating when the leader's work, or a cause that all voters share, makes each
// leader slow. Every voter observes the handovers, but may hear of a mark too late, so the leader also sends its budget to its successor.
type handoverBudget struct {
	leaderID     uint64
	isLeaderSlow bool
	// elapsedTicks is the time since a slow leader was last replaced. spacingTicks is 0 if none was.
	elapsedTicks, spacingTicks int
}

// advanceTick takes the current leader, which is 0 during an election.
func (b *handoverBudget) advanceTick(leaderID uint64, isLeaderSlow bool) {
	if b.elapsedTicks++; leaderID == 0 {
		return
	}
	if leaderID != b.leaderID && b.isLeaderSlow {
		if b.elapsedTicks > 3*b.spacingTicks {
			b.spacingTicks = 0
		}
		b.elapsedTicks, b.spacingTicks = 0, min(max(2*b.spacingTicks, minHandoverSpacingTicks), maxHandoverSpacingTicks)
	}
	b.leaderID, b.isLeaderSlow = leaderID, isLeaderSlow
}

// encodeForSuccessor returns the context of a MsgTimeoutNow, which Raft and release 0.6.0 ignore.
func (b *handoverBudget) encodeForSuccessor() []byte {
	if !b.isLeaderSlow {
		return nil
	}
	return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(b.elapsedTicks)), uint64(b.spacingTicks))
}

// adoptFromLeader takes the result of encodeForSuccessor.
func (b *handoverBudget) adoptFromLeader(encoded []byte) {
	reader := codec.NewReader(encoded)
	if elapsedTicks, spacingTicks := reader.ReadUvarint(), reader.ReadUvarint(); reader.Err() == nil {
		b.isLeaderSlow, b.elapsedTicks, b.spacingTicks = true, int(elapsedTicks), int(spacingTicks)
	}
}

func (b *handoverBudget) allowsHandover() bool { return b.elapsedTicks >= b.spacingTicks }

// transferIfSlow runs at each tick of a leader. If the leader is marked as slow, it transfers leadership to
// an unmarked voter that had every committed entry at the previous tick. One with a full disk, whose log is about to
// stall, does so if that voter has space.
func (n *Node) transferIfSlow() {
	state := n.config.View.GetState()
	if n.leadership.slowTransferDelayTicks > 0 {
		n.leadership.slowTransferDelayTicks--
	} else if isSlow := state.IsSlow(n.config.NodeID); (isSlow || isFull(state, n.config.NodeID)) && n.handovers.allowsHandover() {
		minIndex := n.leadership.previousCommitIndex
		if target := n.findTransferTarget(minIndex); target != 0 && !state.IsSlow(target) && n.isDesiredVoter(target) && (isSlow || !isFull(state, target)) {
			n.leadership.slowTransferDelayTicks = slowTransferTicks
			n.startTransfer(minIndex)
		}
	}
}

func isFull(state *topology.State, id uint64) bool { return state.FullNodes[id] != disk.SpaceAvailable }
