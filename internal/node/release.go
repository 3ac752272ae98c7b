package node

import (
	"cmp"
	"net/http"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// mismatchLogInterval spaces the reports of incompatible peers, which redial constantly.
const mismatchLogInterval = time.Minute

func (n *Node) logReleaseMismatch(mismatch error) {
	last := n.mismatchLogTime.Load()
	if (last == nil || time.Since(*last) >= mismatchLogInterval) && n.mismatchLogTime.CompareAndSwap(last, new(time.Now())) {
		n.config.Logger.Error("a peer runs an incompatible release", "error", mismatch)
	}
}

// refuseLegacyPeer returns the answer to a request for the peer path of release.Legacy.
func (n *Node) refuseLegacyPeer(request *http.Request) error {
	mismatch := n.member.GetSupport().CheckPeer("the node at "+cmp.Or(request.Header.Get(CallerHeader), request.RemoteAddr), release.Legacy)
	n.logReleaseMismatch(mismatch)
	return errcode.New(errcode.Unavailable, "%v", mismatch)
}

func (n *Node) fillRelease(report *topologypb.NodeReport) {
	support := n.member.GetSupport()
	report.Release, report.MinClusterVersion, report.MaxClusterVersion = support.Release, uint32(support.Min), uint32(support.Max)
}
