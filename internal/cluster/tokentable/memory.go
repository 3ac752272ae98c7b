package tokentable

import (
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// Estimates of a voter's memory for one row with its index entries. That of a valid token includes the gateway's copy.
const (
	formerRowBytes, formerTextCopyCount = 950, 3
	validRowBytes, validTextCopyCount   = 2000, 4
)

// The table may take this share of the smallest member's memory. Replacements get more, so that a leaked token can
// be replaced at the limit. A restore gets still more, so that a full table fits into a cluster of the same size.
const maxMemoryPercent, maxReplacementMemoryPercent, maxImportMemoryPercent = 40, 45, 50

func estimateRowBytes(token *Token) int64 {
	if IsValid(token) {
		return int64(validRowBytes + validTextCopyCount*len(token.Prefix) + 2*(len(token.Description)+len(token.RequestId)))
	}
	return estimateFormerRowBytes(token)
}

func estimateFormerRowBytes(token *Token) int64 {
	return int64(formerRowBytes + formerTextCopyCount*len(token.Prefix))
}

// CheckMemory returns TooLarge if creation adds a row for which a member lacks the memory. The leader calls it before
// it proposes creation, because limits is no replicated state.
func (t *Table) CheckMemory(creation *topologypb.TokenCreation, limits topology.MemoryLimits) error {
	smallest, percent := getSmallestLimit(limits), int64(maxMemoryPercent)
	if creation.ReplacedId != "" {
		percent = maxReplacementMemoryPercent
	}
	requiredBytes := (t.memoryBytes + estimateRowBytes(creation.Token)) * 100 / percent
	if !smallest.IsBelow(requiredBytes) || t.FindByRequestID(creation.Token.RequestId) != nil {
		return nil
	}
	validCount := t.rowCounts[validByCreation]
	return errcode.New(errcode.TooLarge, "%d valid and %d former tokens take %d%% of the %d MiB of node %d, which is their limit; revoke unused tokens, or give that node more memory",
		validCount, t.rowCounts[byRevision]-validCount, percent, smallest.ByteCount>>20, smallest.NodeID)
}

// CheckImportMemory is CheckMemory for the principals of a backup. One that is already imported adds no row.
func (t *Table) CheckImportMemory(request *topologypb.OwnerImport, limits topology.MemoryLimits) error {
	var addedBytes int64
	for _, principal := range request.GetPrincipals() {
		if t.findNewestRow(importedByAccessKey, principal.AccessKeyId) == nil {
			addedBytes += estimateFormerRowBytes(principal)
		}
	}
	smallest := getSmallestLimit(limits)
	if addedBytes == 0 || !smallest.IsBelow((t.memoryBytes+addedBytes)*100/maxImportMemoryPercent) {
		return nil
	}
	return errcode.New(errcode.TooLarge, "the former tokens of the backup would take over %d%% of the %d MiB of node %d, which is their limit; give that node more memory",
		maxImportMemoryPercent, smallest.ByteCount>>20, smallest.NodeID)
}

func getSmallestLimit(limits topology.MemoryLimits) topology.MemoryLimit {
	if limits.StorageNode.IsBelow(limits.Voter.ByteCount) {
		return limits.StorageNode
	}
	return limits.Voter
}
