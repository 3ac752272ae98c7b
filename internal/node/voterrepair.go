package node

import (
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// Subdirectories of voterDirectory.
const (
	certifierDirectory = "state"
	// damagedCertifierDirectory keeps a damaged state until the voter has recovered.
	damagedCertifierDirectory = "state.damaged"
)

// hasOtherVoter reports whether a peer can supply the voter's state.
func hasOtherVoter(env environment.Environment) bool {
	return slices.ContainsFunc(env.View.GetState().Map.GetVoterIDs(), func(id topology.NodeID) bool { return id != env.NodeID })
}

// newVoterFailureHandler returns the OnFatal of a voter's components. It sends damage that a peer
// can repair to n.voterDamage, and stops the node after any other failure.
func (n *Node) newVoterFailureHandler(env environment.Environment) func(error) {
	var once sync.Once
	return func(err error) {
		if !errors.Is(err, certifier.ErrCorrupt) && !errors.Is(err, wal.ErrCorrupt) || !hasOtherVoter(env) {
			env.OnFatal(err)
			return
		}
		once.Do(func() { n.voterDamage <- err })
	}
}

// stopDamagedVoter leaves the voter's directory in a state from which startVoter repairs it. The
// Raft log finds its own damage when it is opened.
func (n *Node) stopDamagedVoter(env environment.Environment, damage error) error {
	env.Logger.Error("the voter's files are damaged; restarting it to repair them from other voters", "error", damage)
	if err := n.stopVoter(); err != nil {
		env.Logger.Warn("closing the damaged voter failed", "error", err)
	}
	if errors.Is(damage, certifier.ErrCorrupt) {
		return n.quarantineCertifier()
	}
	return nil
}

// openCertifier starts from the initial state if the stored one is damaged. The Raft log then
// replays from its start if it still has that, and otherwise recovers from a snapshot of the leader.
func (n *Node) openCertifier(config certifier.Config) (*certifier.Machine, error) {
	machine, err := certifier.Open(config)
	if !errors.Is(err, certifier.ErrCorrupt) {
		return machine, err
	}
	config.Logger.Error("the certifier's state is damaged; rebuilding it from the log or from the leader", "error", err)
	if err := n.quarantineCertifier(); err != nil {
		return nil, err
	}
	return certifier.Open(config)
}

func (n *Node) quarantineCertifier() error {
	fs, quarantine := n.config.FS, n.getPath(voterDirectory, damagedCertifierDirectory)
	err := fs.RemoveAll(quarantine)
	if err == nil {
		err = fs.Rename(n.getPath(voterDirectory, certifierDirectory), quarantine)
	}
	if err != nil {
		return fmt.Errorf("move the damaged certifier state to %s: %w", quarantine, err)
	}
	return durable.SyncDirectory(fs, n.getPath(voterDirectory))
}

// removeQuarantine deletes the damaged state once the voter follows a leader again.
func (n *Node) removeQuarantine(running *voter) error {
	if !running.hasQuarantine {
		return nil
	}
	if status := running.log.GetStatus(); status.IsRecovering || status.LeaderID == 0 {
		return nil
	}
	running.hasQuarantine = false
	return n.config.FS.RemoveAll(n.getPath(voterDirectory, damagedCertifierDirectory))
}

// revocableRegisterer lets a restarted voter register its metrics again. It is not safe for
// concurrent use.
type revocableRegisterer struct {
	prometheus.Registerer
	collectors []prometheus.Collector
}

func (r *revocableRegisterer) MustRegister(collectors ...prometheus.Collector) {
	r.Registerer.MustRegister(collectors...)
	r.collectors = append(r.collectors, collectors...)
}

func (r *revocableRegisterer) unregisterAll() error {
	for _, collector := range r.collectors {
		r.Unregister(collector)
	}
	return nil
}
