package placement

import "slices"

// recordActiveKey names a cluster key in a map that has none, as after an upgrade, or one that no running member accepts.
// A node that restarts then selects that key, whatever the order of its key file. It is the key of the valid tokens,
// since a restart with a wrong key file can be undone until a token is created.
func (p *planner) recordActiveKey() {
	var key uint64
	if len(p.TokenKeys) == 1 {
		key = p.TokenKeys[0]
	} else if len(p.TokenKeys) == 0 && p.next.ActiveKey == 0 {
		key = p.Health[p.LeaderID].Report.GetActiveKey()
	}
	isRecorded := func(stored uint64) bool { return stored == p.next.ActiveKey || stored == p.next.PreviousKey }
	if key != 0 && !slices.ContainsFunc(p.members, func(m *member) bool {
		return m.IsUp && (!slices.Contains(m.Report.GetStoredKeys(), key) || slices.ContainsFunc(m.Report.GetStoredKeys(), isRecorded))
	}) {
		p.next.ActiveKey, p.next.PreviousKey = key, 0
	}
}
