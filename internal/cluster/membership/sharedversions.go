package membership

import (
	"slices"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
)

// ListRecoveriesWithGaps returns the adopted recoveries that need a version gap. The caller must not modify them.
func (m *Member) ListRecoveriesWithGaps() []*membershippb.Recovery {
	return slices.DeleteFunc(slices.Clone(m.getIdentity().GetRecoveries()), func(recovery *membershippb.Recovery) bool { return !recovery.NeedsVersionGap })
}

// ListDiscardedRecoveryIDs returns the recoveries that were revoked before they forced a voter. The caller must not modify the result.
func (m *Member) ListDiscardedRecoveryIDs() []uint64 {
	return m.getIdentity().GetDiscardedRecoveryIds()
}
