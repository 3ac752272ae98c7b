package placement

import (
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// uploadCheckDelayMs lets a map reach the gateways, and their small commits in flight end, before its check is enforced.
const uploadCheckDelayMs = 6000

// addUploadCheck makes gateways confirm each uncommitted chunk that group has by now, before they commit it. The
// certifier enforces that after delayMs of log time. All groups of one map change share a check.
func (p *planner) addUploadCheck(group *topologypb.BlobGroup, delayMs uint64) {
	if lastEpoch := topology.GetLastUploadCheck(p.next); lastEpoch == topology.GetLastUploadCheck(p.Map) {
		nowMs := p.Watermarks.GetLogTimeMs()
		p.next.UploadChecks = filterItems(p.next.UploadChecks, func(check *topologypb.UploadCheck) bool {
			return check.LeaseEpoch > p.Watermarks.GetCheckedLeaseEpoch()
		})
		// The leader's clock may be ahead of the log time that it has applied.
		p.next.UploadChecks = append(p.next.UploadChecks, &topologypb.UploadCheck{LeaseEpoch: max(nowMs/1000+2, lastEpoch+1), StartMs: nowMs + delayMs})
	}
	group.CheckedLeaseEpoch = topology.GetLastUploadCheck(p.next)
}
