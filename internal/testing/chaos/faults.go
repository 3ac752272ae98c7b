package chaos

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire"
)

// Cluster is a set of nodes, numbered from 0, into which faults can be injected.
type Cluster interface {
	// GetClientConfig returns a configuration whose Endpoints are the nodes' advertised addresses, in order.
	GetClientConfig() quire.Config
	// Kill ends the processes of nodes without warning.
	Kill(indexes ...int) error
	// Restart starts a node that is down, on its existing disk.
	Restart(index int) error
	// SetPaused suspends or resumes a node without closing its connections.
	SetPaused(index int, isPaused bool) error
	// SetBlocked stops or resumes the delivery of what one node sends to another.
	SetBlocked(from, to int, isBlocked bool)
}

// PowerCluster is a Cluster that supports FaultPowerLoss.
type PowerCluster interface {
	Cluster
	// CutPower kills nodes at one instant, and drops all or a random part of their unsynced writes.
	CutPower(isPartial bool, indexes ...int)
}

// FaultKind is a class of faults.
type FaultKind string

// The kinds of faults.
const (
	// FaultKill kills up to f nodes at once.
	FaultKill FaultKind = "kill"
	// FaultPause suspends up to f nodes.
	FaultPause FaultKind = "pause"
	// FaultPartition blocks links between two sides in both directions or in one, or a single link.
	FaultPartition FaultKind = "partition"
	// FaultPowerLoss cuts the power of any number of nodes, up to all.
	FaultPowerLoss FaultKind = "power-loss"
	// FaultOutageWithDiskLoss stops all nodes at once, and restarts up to f of them on empty disks.
	FaultOutageWithDiskLoss FaultKind = "outage-with-disk-loss"
	// FaultIndexDrop and FaultIndexRebuild are the operator's commands.
	FaultIndexDrop    FaultKind = "index-drop"
	FaultIndexRebuild FaultKind = "index-rebuild"
	// FaultIndexFileLoss deletes some or all index files of any number of running nodes.
	FaultIndexFileLoss FaultKind = "index-file-loss"
	// FaultOldImage restarts up to f members, and a removed node, on disk images from any earlier step.
	FaultOldImage FaultKind = "old-image"
	// FaultJoin adds nodes, FaultDrain drains and removes one, and FaultReplacement empties the disks of up to f.
	FaultJoin        FaultKind = "join"
	FaultDrain       FaultKind = "drain"
	FaultReplacement FaultKind = "replacement"
)

// fault is a description with the functions that begin and end the fault.
type fault struct {
	description  string
	inject, heal func() error
	// finish, if set, runs once all faults of the step are healed.
	finish func() error
}

// drawFault returns a fault of the given kind. victims holds all nodes, the preferred ones first.
// It draws the same values whatever their order, so that a seed fixes the schedule.
func (s *scheduler) drawFault(ctx context.Context, kind FaultKind, victims []int) fault {
	tolerated := victims[:1+s.random.IntN(max(s.faultTolerance, 1))]
	switch kind {
	case FaultKill:
		return fault{fmt.Sprintf("kill nodes %v", tolerated), func() error { return s.cluster.Kill(tolerated...) }, applyToNodes(tolerated, s.cluster.Restart), nil}
	case FaultPause:
		setPaused := func(isPaused bool) func() error {
			return applyToNodes(tolerated, func(index int) error { return s.cluster.SetPaused(index, isPaused) })
		}
		return fault{fmt.Sprintf("pause nodes %v", tolerated), setPaused(true), setPaused(false), nil}
	case FaultPowerLoss:
		affected := [][]int{tolerated, victims[:1+s.random.IntN(len(victims))], victims}[s.random.IntN(3)]
		isPartial := s.random.IntN(2) == 0
		return fault{fmt.Sprintf("cut the power of nodes %v (some unsynced writes survive: %t)", affected, isPartial), func() error {
			s.cluster.(PowerCluster).CutPower(isPartial, affected...)
			return nil
		}, applyToNodes(affected, s.cluster.Restart), nil}
	case FaultOutageWithDiskLoss:
		return s.drawOutageWithDiskLoss(ctx, tolerated[:min(len(tolerated), s.faultTolerance)])
	case FaultIndexDrop, FaultIndexRebuild, FaultIndexFileLoss:
		return s.drawIndexFault(ctx, kind, victims)
	case FaultOldImage, FaultJoin, FaultDrain, FaultReplacement:
		return s.drawMembershipFault(ctx, kind, tolerated)
	default:
		return s.drawPartition(victims)
	}
}

func (s *scheduler) drawPartition(victims []int) fault {
	sideSize := 1 + s.random.IntN(len(victims)/2)
	sources, destinations, isSymmetric := victims[:sideSize], victims[sideSize:], true
	switch s.random.IntN(5) {
	case 0:
		isSymmetric = false
	case 1:
		sources, destinations, isSymmetric = destinations, sources, false
	case 2:
		sources, destinations, isSymmetric = sources[:1], destinations[:1], s.random.IntN(2) == 0
	}
	setBlocked := func(isBlocked bool) func() error {
		return applyToNodes(sources, func(source int) error {
			for _, destination := range destinations {
				s.cluster.SetBlocked(source, destination, isBlocked)
				if isSymmetric {
					s.cluster.SetBlocked(destination, source, isBlocked)
				}
			}
			return nil
		})
	}
	format := "block traffic from nodes %v to nodes %v"
	if isSymmetric {
		format = "partition nodes %v from nodes %v"
	}
	return fault{fmt.Sprintf(format, sources, slices.Sorted(slices.Values(destinations))), setBlocked(true), setBlocked(false), nil}
}

func applyToNodes(indexes []int, action func(index int) error) func() error {
	return func() (err error) {
		for _, index := range indexes {
			err = errors.Join(err, action(index))
		}
		return err
	}
}
