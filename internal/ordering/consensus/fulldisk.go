package consensus

import (
	"context"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// serveStoredState answers the queries of recovering voters while Open waits for disk space. To them this is an
// incarnation that is never admitted and syncs no term, and the completion of Open is a restart. A damaged log gives no answer.
func serveStoredState(server *transport.Server, options logstore.Options) {
	options.FS = disk.NewDryRunFS(options.FS)
	store, err := logstore.Open(options)
	if err != nil || store.Files.Close() != nil || len(store.RepairPeers) > 0 {
		return
	}
	log, startTime := store.Log, time.Now()
	state := &consensuspb.QueryResponse{
		Incarnation: rand.Uint64() | 1, Term: log.State.Term, LastTerm: log.GetTerm(log.GetLastIndex()), LastIndex: log.GetLastIndex(),
		Configurations: log.ListConfigurations(), IsRecovering: true,
	}
	queryMethod.Handle(server, func(_ context.Context, request *consensuspb.QueryRequest) (*consensuspb.QueryResponse, error) {
		if request.TargetId != 0 {
			return nil, errcode.New(errcode.Unavailable, "voter %d forwards no query while it waits for disk space", options.NodeID)
		}
		answer := state.CloneVT()
		answer.UptimeMs = uint64(time.Since(startTime).Milliseconds())
		return answer, nil
	})
}

func (n *Node) replenishReserve(context.Context) {
	if err := n.reserve.Replenish(); err != nil {
		n.config.Logger.Warn("allocating the ballast file of the Raft log failed", "error", err)
	}
}
