package membership

import (
	"cmp"
	"errors"
	"fmt"
	"io/fs"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// An old image of a one-node cluster may have led a second history in which nothing happened. The operator then has
// nothing to choose, so the node moves its files aside and joins the original history as a new member.

const (
	// rejoinSeedFileName holds the address of a node of the original history, which the image's --join lacks.
	rejoinSeedFileName      = "rejoin-seed"
	rejoinSeedFormatVersion = 1
)

// isIdleFork reports whether this is the only node of its history, and has only restarted since that diverged from the lineage original.
func (m *Member) isIdleFork(original *topologypb.ClusterMap) bool {
	// The log is read first, so that no concurrently applied entry is missed.
	if unapplied, err := m.config.ReadUnappliedLog(); err != nil || !unapplied.hasOnlyRestartMarks() {
		return false
	}
	own, version := m.config.GetAppliedMap(), m.config.GetAppliedVersion()
	index := slices.IndexFunc(own.GetRestartMarks(), func(mark *topologypb.RestartMark) bool {
		return !slices.ContainsFunc(original.RestartMarks, func(other *topologypb.RestartMark) bool { return other.Id == mark.Id })
	})
	if index < 0 || len(own.Nodes) != 1 || version == 0 {
		return false
	}
	marks := own.RestartMarks[index:]
	return own.Epoch-marks[0].Epoch == uint64(len(marks)-1) && topology.CountCommits(own, marks[0].Version, version) == 0
}

// requestRejoin stores Identity.RejoinAddress and restarts the node.
func (m *Member) requestRejoin(peer *membershippb.Lineage) error {
	cause := errcode.New(errcode.Unavailable, "node %s runs on a disk image from before the growth of the cluster of node %s", m.config.Node.Address, peer.Address)
	if m.getIdentity().RejoinAddress == "" && m.hasDiverged.CompareAndSwap(false, true) {
		err := m.updateIdentity(func(next *membershippb.Identity) { next.RejoinAddress = peer.Address })
		m.config.OnFatal(fmt.Errorf("%w; %w", cause, cmp.Or(err, ErrRestartRequired)))
	}
	return cause
}

// RemoveIdentity makes the next start join through Identity.RejoinAddress, if set. The caller has durably removed all stored data.
func (m *Member) RemoveIdentity() (err error) {
	fileSystem, directory := m.config.FS, m.config.Directory
	if address := m.getIdentity().RejoinAddress; address != "" {
		if err := durable.WriteFile(fileSystem, fileSystem.PathJoin(directory, rejoinSeedFileName), rejoinSeedFormatVersion, []byte(address)); err != nil {
			return err
		}
	}
	for _, name := range identityFileNames {
		err = errors.Join(err, fileSystem.Remove(fileSystem.PathJoin(directory, name)))
	}
	return errors.Join(err, durable.SyncDirectory(fileSystem, directory))
}

// listJoinSeeds returns Config.Seeds, and the address that RemoveIdentity has stored, if any.
func (m *Member) listJoinSeeds() ([]string, error) {
	address, err := durable.ReadFile(m.config.FS, m.config.FS.PathJoin(m.config.Directory, rejoinSeedFileName), rejoinSeedFormatVersion)
	if errors.Is(err, fs.ErrNotExist) {
		return m.config.Seeds, nil
	}
	return append([]string{string(address)}, m.config.Seeds...), err
}
