package sequencer

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
)

func TestCanceledCommandIsAwaitedAndNotRetried(t *testing.T) {
	for _, attemptErr := range []error{nil, errcode.New(errcode.NotLeader, "node 1 is not the leader")} {
		synctest.Test(t, func(t *testing.T) {
			clusterMap := &topologypb.ClusterMap{ClusterId: "test", Epoch: 1, Nodes: []*topologypb.Node{{Id: 1, IsVoter: true}, {Id: 2}}}
			environments := environmenttest.NewCluster(t, clusterMap).Environments
			findLeaderMethod.Handle(environments[1].Server, func(context.Context, *sequencerpb.FindLeaderRequest) (*sequencerpb.FindLeaderResponse, error) {
				return &sequencerpb.FindLeaderResponse{LeaderId: 1, Term: 1}, nil
			})
			ctx, cancel := context.WithCancel(t.Context())
			defer cancel()
			var attemptCount atomic.Int32
			commandMethod.Handle(environments[1].Server, func(context.Context, *sequencerpb.ProposeRequest) (*sequencerpb.ProposeResponse, error) {
				attemptCount.Add(1)
				cancel()
				time.Sleep(callTimeout / 4)
				return &sequencerpb.ProposeResponse{}, attemptErr
			})
			client := NewClient(environments[2])
			defer client.Close()
			if err := client.ApplyCommandUnlessCanceled(ctx, &certifierpb.Command{}); (err == nil) != (attemptErr == nil) || attemptCount.Load() != 1 {
				t.Errorf("%d attempts ended with error %v, expected 1 attempt with error %v", attemptCount.Load(), err, attemptErr)
			}
		})
	}
}
