package gateway

import (
	"cmp"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A commit reserves memory in three steps: for its request, for what the plan loads and derives, and
// for the mutations that result. The last step measures them, so it covers any expansion of the request.
const (
	// commitOperationBytes is the parsed, planned and encoded form of a write. A read takes a quarter.
	commitOperationBytes = 768
	// plannedKeyBytes is what the planner keeps for a key, and mutationBytes what the later stages do, without its text.
	plannedKeyBytes = 256
	mutationBytes   = 256
	// bundleCopyCount covers the copies that this node makes of a bundle as a gateway, a holder, a replica and an index builder.
	bundleCopyCount = 8
	// keyCopyCount covers the copies of the prefix that a key shares with the previous one, which a bundle omits.
	keyCopyCount = 4
	// maxOperandBytes leaves room for a full bundle whose sources are loaded and then given new attributes.
	maxOperandBytes = 2 * keyspace.MaxBundleBytes
	// The mutations of one commit take at most 1/memberMemoryDivisor of the memory of a member that applies them.
	memberMemoryDivisor = 4
)

// estimateCommitBytes is the first step.
func estimateCommitBytes(request *quirev1.CommitRequest, requestBytes int) int {
	bodyBytes, transferCount, pageBytes := 0, 0, 0
	for _, write := range request.Writes {
		bodyBytes += len(write.GetPut().GetBody())
		if write.GetMove() != nil || write.GetCopy() != nil {
			transferCount++
		}
	}
	// The sources of transfers, and the pages of scans, are loaded before they can be counted.
	if sourceBytes := min(transferCount, maxReadOperations) * maxEntryBytes; sourceBytes > maxUncountedResultBytes {
		pageBytes = sourceBytes
	} else if !isSmallCommit(request, requestBytes) {
		pageBytes = 2 * smallPageBytes
	}
	return (ChunkCopyCount-1)*bodyBytes + pageBytes +
		(bundleCopyCount+1)*(requestBytes-bodyBytes) + (len(request.Writes)+len(request.Reads)/4)*commitOperationBytes
}

// estimateStatedMutationBytes returns the part of estimateCommitBytes that covers the mutations of writes.
func estimateStatedMutationBytes(writes []write) int {
	statedBytes := 0
	for _, w := range writes {
		statedBytes += w.messageBytes
	}
	return bundleCopyCount*statedBytes + len(writes)*commitOperationBytes
}

// chargeBytes reserves byteCount for the plan.
func (p *planner) chargeBytes(byteCount int) error {
	return p.convertMemoryError(p.memory.chargeBytes(byteCount))
}

func (p *planner) convertMemoryError(err error) error {
	if err == nil {
		return nil
	}
	return cmp.Or(checkPrepareDeadline(p.memory.ctx), err)
}

// chargeOperand reserves byteCount for keys or descriptors that the plan has just loaded or derived.
func (p *planner) chargeOperand(byteCount int) error {
	if p.operandBytes += byteCount; p.operandBytes > maxOperandBytes {
		return errcode.New(errcode.TooLarge, "the keys and descriptors of the transaction's sources take more than %d bytes", maxOperandBytes)
	}
	return p.convertMemoryError(p.memory.chargeAllocatedBytes(byteCount))
}

// chargeMutations is the last step. written is sorted, and its keys may still share descriptors.
// reservedBytes is the part of the first step that covers mutations.
func (g *Gateway) chargeMutations(p *planner, written []keyState, reservedBytes int) error {
	bundleBytes, suffixBytes, sharedBytes, previous := 0, 0, 0, ""
	for _, state := range written {
		sharedLength := keyspace.GetCommonPrefixLength(previous, state.key)
		bundleBytes += len(state.key) - sharedLength + len(state.getDescriptor())
		suffixBytes += len(state.key) - sharedLength
		sharedBytes, previous = sharedBytes+sharedLength, state.key
	}
	if bundleBytes > keyspace.MaxBundleBytes {
		return newBundleLimitError(bundleBytes)
	}
	byteCount, entryCount := bundleCopyCount*bundleBytes+keyCopyCount*sharedBytes+mutationBytes*len(written), 0
	limits := g.config.View.GetState().MemoryLimits
	// A voter receives the keys without their descriptors.
	voterBytes := byteCount - bundleCopyCount*(bundleBytes-suffixBytes)
	if err := cmp.Or(g.checkMemberMemory(limits.StorageNode, byteCount), g.checkMemberMemory(limits.Voter, voterBytes)); err != nil {
		return err
	}
	for index := 0; bundleBytes > maxUnreservedBytes && index < len(written); index++ {
		entryCount += object.CountMetadataEntries(written[index].getDescriptor())
	}
	// A watch must decode all metadata of the transaction within the limit of one request.
	return p.chargeBytes(max(byteCount, 2*MetadataEntryBytes*entryCount) - reservedBytes)
}

// checkMemberMemory returns TooLarge if member has less memory than this node, and too little for mutations
// of byteCount. A member cannot refuse a commit that is in the log.
func (g *Gateway) checkMemberMemory(member topology.MemoryLimit, byteCount int) error {
	maxBytes := member.ByteCount / memberMemoryDivisor
	if int64(byteCount) <= maxBytes || !member.IsBelow(g.config.GetMemoryBytes()) {
		return nil
	}
	return errcode.New(errcode.TooLarge, "applying the transaction needs %d bytes of memory, and node %d has %d for that, of its %d MiB; split the transaction, or give that node more memory",
		byteCount, member.NodeID, maxBytes, member.ByteCount>>20)
}
