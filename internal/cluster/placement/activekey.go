package placement

import "slices"

// recordActiveKey names in the map the cluster key that all running members use, outside a rotation, after an
// upgrade or a restart with another key. A node that restarts
// then selects that key, whatever the order of its key file.
func (p *planner) recordActiveKey() {
	key := p.Health[p.LeaderID].Report.GetActiveKey()
	if key != 0 && p.next.PreviousKey == 0 && !slices.ContainsFunc(p.members, func(m *member) bool {
		return m.IsUp && (m.Report.GetActiveKey() != key || slices.Contains(m.Report.GetStoredKeys(), p.next.ActiveKey))
	}) {
		p.next.ActiveKey = key
	}
}
