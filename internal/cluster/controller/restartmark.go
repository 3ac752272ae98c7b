package controller

import (
	"cmp"
	"context"
	"math/rand/v2"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/consensus"
)

// RestartGate holds back the commits and reads of a voter that recovered without a leader, until the map has a
// restart mark. If all voters that it knows run on old disk images, that mark exposes the fork to any
// node of the original history: see topology.CompareLineages.
type RestartGate struct {
	log          *consensus.Node
	machine      *certifier.Machine
	markRequests lifetime.Signal
}

// NewRestartGate returns the gate of one voter. A Controller opens it.
func NewRestartGate(log *consensus.Node, machine *certifier.Machine) *RestartGate {
	return &RestartGate{log: log, machine: machine, markRequests: lifetime.NewSignal()}
}

// CheckMarked returns Unavailable while the mark is missing.
func (g *RestartGate) CheckMarked() error {
	if !g.needsMark(g.machine.GetMap()) {
		return nil
	}
	g.markRequests.Send()
	return errcode.New(errcode.Unavailable, "the leader has not yet recorded the restart of the voters in the cluster map")
}

func (g *RestartGate) needsMark(clusterMap *topologypb.ClusterMap) bool {
	restartTerm, marks := g.log.GetStatus().RestartTerm, clusterMap.RestartMarks
	return restartTerm != 0 && (len(marks) == 0 || marks[len(marks)-1].Term <= restartTerm)
}

// serveMarkRequests spares the first commits the wait for the next pass.
func (c *Controller) serveMarkRequests(ctx context.Context) {
	for c.config.RestartGate.markRequests.Wait(ctx) {
		ctx, cancel := context.WithTimeout(ctx, passTimeout)
		// The next refused commit or the next pass retries.
		_, _ = c.changeMap(ctx, func(input placement.Input) (*topologypb.ClusterMap, error) { return input.Map, nil })
		cancel()
	}
}

// markRestart commits the restart mark, if it is missing. The caller holds mapSlot.
func (c *Controller) markRestart(ctx context.Context) error {
	current := c.config.Machine.GetMap()
	if !c.config.RestartGate.needsMark(current) {
		return nil
	}
	err := c.config.CheckLeaderMap(func() (*topologypb.ClusterMap, error) {
		err := c.config.Log.ReadIndex(ctx)
		current = c.config.Machine.GetMap()
		return current, err
	})
	if err != nil || !c.config.RestartGate.needsMark(current) {
		return err
	}
	next := current.CloneVT()
	next.Epoch++
	next.LegacyEndMs = cmp.Or(next.LegacyEndMs, c.config.LegacyEndMs)
	topology.AppendRestartMark(next, rand.Uint64(), c.config.Log.GetStatus().Term, c.config.Machine.GetVersion())
	return c.proposeMap(ctx, current, next)
}
