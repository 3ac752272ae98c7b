package history

import (
	"fmt"
	"slices"
)

// VersionGap is a jump of the cluster's version from LastAssigned to End at a return without a voter. The cluster
// refuses the versions above LastShared and below End.
type VersionGap struct {
	LastShared   uint64 `json:"last_shared"`
	LastAssigned uint64 `json:"last_assigned"`
	End          uint64 `json:"end"`
}

func (c *checker) isForeignVersion(version uint64) bool {
	return slices.ContainsFunc(c.versionGaps, func(gap VersionGap) bool { return gap.LastShared < version && version < gap.End })
}

// isRefusedAsForeign reports whether operation got outcome_expired for a foreign snapshot, before any reply
// had shown a decision of its id.
func (c *checker) isRefusedAsForeign(operation *Operation) bool {
	t, snapshot := c.transactionByID[operation.ID], operation.Snapshot
	if snapshot == 0 && generatedIDPattern.MatchString(operation.ID) {
		// The lookup of a generated id has its snapshot only in the id.
		_, _ = fmt.Sscanf(operation.ID, "v%d.", &snapshot)
	}
	return operation.Error == ErrorOutcomeExpired && c.isForeignVersion(snapshot) && (t.firstReport == nil || t.firstReport.End > operation.Start)
}

// skipVersionGaps returns the last version that follows version without a commit.
func (c *checker) skipVersionGaps(version uint64) uint64 {
	for _, gap := range c.versionGaps {
		if gap.LastAssigned == version {
			version = gap.End
		}
	}
	return version
}
