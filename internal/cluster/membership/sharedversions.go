package membership

import "github.com/palisade-docs/quire/internal/base/keyspace"

// GetSharedVersions returns, by the id of each adopted recovery that needs a version gap, the newest
// version that its log is known to share with the history that it abandoned.
func (m *Member) GetSharedVersions() map[uint64]keyspace.Version {
	versions := map[uint64]keyspace.Version{}
	for _, recovery := range m.getIdentity().GetRecoveries() {
		if recovery.NeedsVersionGap {
			versions[recovery.Id] = recovery.Retained.GetVersion()
		}
	}
	return versions
}
