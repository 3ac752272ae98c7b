package node

import (
	"context"
	"errors"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/storage/durable"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

const (
	// certifierDirectory is a subdirectory of voterDirectory.
	certifierDirectory = "state"
	// voterRereadInterval is the time between the attempts of a damaged voter without a leader to read its files.
	voterRereadInterval = 5 * time.Second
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
		n.isCertifierInvalid = !errors.Is(damage, syscall.EIO)
		return n.getCertifierQuarantine().MoveDirectory()
	}
	return nil
}

// openCertifier starts from the initial state if the stored one is damaged. The Raft log then
// replays from its start if it still has that, and otherwise recovers from a snapshot of the leader.
func (n *Node) openCertifier(config certifier.Config) (*certifier.Machine, error) {
	// After damage at run time, the voter first waits for a leader.
	if !n.hasStoppedVoter {
		if err := n.restoreCertifier(); err != nil {
			return nil, err
		}
	}
	machine, err := certifier.Open(config)
	if !errors.Is(err, certifier.ErrCorrupt) {
		return machine, err
	}
	config.Logger.Error("the certifier's state is damaged; rebuilding it from the log or from the leader", "error", err)
	if err := n.getCertifierQuarantine().MoveDirectory(); err != nil {
		return nil, err
	}
	return certifier.Open(config)
}

// getHistoryID returns durable.Quarantine.HistoryID.
func (n *Node) getHistoryID() (historyID uint64) {
	for _, recovery := range n.member.ListRecoveriesWithGaps() {
		historyID += recovery.Id
	}
	return historyID
}

func (n *Node) getCertifierQuarantine() durable.Quarantine {
	return durable.Quarantine{FS: n.config.FS, Directory: n.getPath(voterDirectory, certifierDirectory), HistoryID: n.getHistoryID()}
}

// canRestoreCertifier reports whether the quarantined state is intact, and newer than its replacement.
func (n *Node) canRestoreCertifier() bool {
	quarantine := n.getCertifierQuarantine()
	if n.isCertifierInvalid || !quarantine.HasDirectory() {
		return false
	}
	originalIndex, err := certifier.VerifyDirectory(quarantine.FS, quarantine.GetPath())
	if err != nil {
		return false
	}
	// A running voter owns the replacement.
	if n.voter.Load() != nil {
		return originalIndex > n.voter.Load().machine.GetCheckpointIndex()
	}
	replacementIndex, err := certifier.VerifyDirectory(quarantine.FS, quarantine.Directory)
	return err != nil || originalIndex > replacementIndex
}

// restoreCertifier restores the quarantined state of the stopped voter, if canRestoreCertifier.
func (n *Node) restoreCertifier() error {
	if !n.canRestoreCertifier() {
		return nil
	}
	n.config.Logger.Info("restoring the quarantined state of the certifier, which is readable again")
	return n.getCertifierQuarantine().RestoreDirectory()
}

// shouldReopenVoter reports whether the voter has no leader to repair it, and its damage may have been transient
// or has new patches. It sets n.logPatches.
func (n *Node) shouldReopenVoter(ctx context.Context) bool {
	running := n.voter.Load()
	if running == nil || running.log.GetStatus().LeaderID != 0 {
		return false
	}
	damage := running.log.GetRetainedDamage()
	var hasProgress bool
	n.logPatches, hasProgress = running.log.FetchPatches(ctx)
	return hasProgress || errors.Is(damage, syscall.EIO) || damage != nil && n.canRestoreCertifier()
}

// removeQuarantine deletes the damaged state once the voter follows a leader again.
func (n *Node) removeQuarantine(running *voter) error {
	if !running.hasQuarantine {
		return nil
	}
	if status := running.log.GetStatus(); status.IsRecovering || status.LeaderID == 0 {
		return nil
	}
	running.hasQuarantine, n.isCertifierInvalid = false, false
	return n.getCertifierQuarantine().RemoveDirectories()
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
