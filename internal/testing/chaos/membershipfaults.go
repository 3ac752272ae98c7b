package chaos

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	// maxImageCount bounds the images of one node. The oldest is always kept.
	maxImageCount = 4
	// maxJoinedCount is the member count above which a schedule adds no node.
	maxJoinedCount     = 7
	statusPollInterval = 200 * time.Millisecond
)

// ImageCluster is a Cluster that supports FaultOldImage, FaultJoin, FaultDrain and FaultReplacement. It
// must expect that a node stops because it is no longer a member.
type ImageCluster interface {
	Cluster
	// SaveImage copies a node's disk. The result crashes the node and gives it that copy. It is
	// nil if the node has not joined yet.
	SaveImage(index int) (restoreImage func())
	// WipeDisk crashes a node and gives it an empty disk.
	WipeDisk(index int)
	// AddNode starts a node with an empty disk, and returns its index.
	AddNode() int
}

// diskImage is an earlier state of a node's disk.
type diskImage struct {
	restore func()
	savedAt time.Time
	// isRetired means that the image has a node id which has since been replaced or removed.
	isRetired bool
}

func isMembershipFault(kind FaultKind) bool {
	return slices.Contains([]FaultKind{FaultOldImage, FaultJoin, FaultDrain, FaultReplacement}, kind)
}

func (s *scheduler) saveImages() {
	if s.images == nil {
		return
	}
	for _, index := range s.memberIndexes {
		restoreImage := s.cluster.(ImageCluster).SaveImage(index)
		if restoreImage == nil {
			continue
		}
		if len(s.images[index]) == maxImageCount {
			dropped := 1 + s.random.IntN(maxImageCount-1)
			s.images[index] = slices.Delete(s.images[index], dropped, dropped+1)
		}
		s.images[index] = append(s.images[index], &diskImage{restore: restoreImage, savedAt: time.Now()})
	}
}

func (s *scheduler) retireImages(index int) {
	for _, image := range s.images[index] {
		image.isRetired = true
	}
}

// drawMembershipFault returns a fault that ends with full redundancy. It adds a node instead of exceeding
// the fault tolerance.
func (s *scheduler) drawMembershipFault(ctx context.Context, kind FaultKind, tolerated []int) fault {
	cluster := s.cluster.(ImageCluster)
	drawn := fault{heal: func() error { return nil }, finish: func() error { return s.waitForRedundancy(ctx) }}
	switch memberCount := len(s.memberIndexes); {
	case kind == FaultDrain && memberCount > 1 || kind == FaultJoin && memberCount >= maxJoinedCount:
		index := tolerated[0]
		drawn.description = fmt.Sprintf("drain and remove node %d", index)
		drawn.inject = func() error {
			return s.retryWithStatus(ctx, func(admin *quire.Client, status *quire.ClusterStatus) error {
				return DrainWithLowerTolerance(ctx, admin, s.findMember(status, index).ID, memberCount-1)
			})
		}
		drawn.finish = func() error { return s.removeDrainedNode(ctx, index) }
	case kind == FaultJoin || s.faultTolerance == 0:
		addedCount := 1 + s.random.IntN(2)
		drawn.description, drawn.inject = fmt.Sprintf("add %d nodes", addedCount), func() error {
			for range addedCount {
				s.memberIndexes = append(s.memberIndexes, cluster.AddNode())
			}
			if memberCount < 3 && memberCount+addedCount >= 3 {
				// A sole voter needs a member among its seeds, and a start takes all nodes as seeds.
				return applyToNodes(s.memberIndexes[:memberCount], s.cluster.Restart)()
			}
			return nil
		}
	case kind == FaultReplacement:
		drawn.description, drawn.inject = fmt.Sprintf("replace nodes %v", tolerated), applyToNodes(tolerated, s.replaceNode)
	default:
		drawn.description, drawn.inject, drawn.heal = s.drawOldImages(tolerated)
	}
	return drawn
}

// DrainWithLowerTolerance drains the node id of a cluster with the default fault tolerance, which leaves
// remainingCount nodes in service. If that lowers the fault tolerance, it states the lower one for the drain.
func DrainWithLowerTolerance(ctx context.Context, admin *quire.Client, id uint64, remainingCount int) error {
	if remainingCount%2 == 1 {
		return admin.DrainNode(ctx, id)
	}
	_, err := admin.ConfigureCluster(ctx, quire.ConfigureOptions{InitOptions: quire.InitOptions{FaultTolerance: new((remainingCount - 1) / 2)}})
	if err == nil {
		err = admin.DrainNode(ctx, id)
	}
	if err == nil {
		_, err = admin.ConfigureCluster(ctx, quire.ConfigureOptions{UseDefaultFaultTolerance: true})
	}
	return err
}

func (s *scheduler) replaceNode(index int) error {
	s.retireImages(index)
	s.cluster.(ImageCluster).WipeDisk(index)
	return s.cluster.Restart(index)
}

// drawOldImages restarts members, and one removed node if there is any, on images of any age.
func (s *scheduler) drawOldImages(members []int) (description string, inject, heal func() error) {
	indexes := slices.Clone(members)
	if len(s.removedIndexes) > 0 {
		indexes = append(indexes, s.removedIndexes[s.random.IntN(len(s.removedIndexes))])
	}
	images := map[int]*diskImage{}
	var ages []time.Duration
	for _, index := range indexes {
		images[index] = s.images[index][s.random.IntN(len(s.images[index]))]
		ages = append(ages, time.Since(images[index].savedAt).Round(time.Second))
	}
	inject = func() error {
		for _, index := range indexes {
			images[index].restore()
		}
		return applyToNodes(indexes, s.cluster.Restart)()
	}
	heal = applyToNodes(indexes, func(index int) error {
		switch {
		case !slices.Contains(members, index):
			return s.cluster.Kill(index)
		case images[index].isRetired:
			return s.replaceNode(index)
		}
		return nil
	})
	return fmt.Sprintf("restart nodes %v on images of ages %v", indexes, ages), inject, heal
}

func (s *scheduler) removeDrainedNode(ctx context.Context, index int) error {
	err := s.retryWithStatus(ctx, func(admin *quire.Client, status *quire.ClusterStatus) error {
		switch member := s.findMember(status, index); member.State {
		case "":
			return nil
		case "drained":
			return admin.RemoveNode(ctx, member.ID, quire.RemoveOptions{})
		}
		return fmt.Errorf("node %d is not drained: %+v", index, status)
	})
	if err == nil {
		err = s.cluster.Kill(index)
	}
	if err != nil {
		return err
	}
	s.retireImages(index)
	s.memberIndexes = slices.DeleteFunc(s.memberIndexes, func(member int) bool { return member == index })
	s.removedIndexes = append(s.removedIndexes, index)
	return s.waitForRedundancy(ctx)
}

// waitForRedundancy waits until every member serves and the cluster is healthy, and updates faultTolerance.
func (s *scheduler) waitForRedundancy(ctx context.Context) error {
	// The status may still rely on the last heartbeat of a node's previous process.
	for _, index := range s.memberIndexes {
		config := s.cluster.GetClientConfig()
		config.Endpoints, config.DisableDiscovery = config.Endpoints[index:index+1], true
		if err := retryWithStatusFrom(ctx, config, func(*quire.Client, *quire.ClusterStatus) error { return nil }); err != nil {
			return fmt.Errorf("node %d: %w", index, err)
		}
	}
	return s.retryWithStatus(ctx, func(_ *quire.Client, status *quire.ClusterStatus) error {
		isDown := func(index int) bool { return s.findMember(status, index).State != "up" }
		if !status.Healthy || status.Repair.MoveCount > 0 || slices.ContainsFunc(s.memberIndexes, isDown) {
			return fmt.Errorf("the cluster lacks redundancy: %+v", status)
		}
		s.faultTolerance = status.FaultTolerance
		var addresses []string
		for _, index := range s.memberIndexes {
			addresses = append(addresses, s.findMember(status, index).Endpoint)
		}
		return s.load.setEndpoints(ctx, addresses)
	})
}

// findMember returns the status of the member at the address of a node, or the zero value.
func (s *scheduler) findMember(status *quire.ClusterStatus, index int) quire.NodeStatus {
	for _, member := range status.Nodes {
		if member.Endpoint == s.cluster.GetClientConfig().Endpoints[index] {
			return member
		}
	}
	return quire.NodeStatus{}
}

func (s *scheduler) retryWithStatus(ctx context.Context, attempt func(*quire.Client, *quire.ClusterStatus) error) error {
	return retryWithStatusFrom(ctx, s.cluster.GetClientConfig(), attempt)
}

// retryWithStatusFrom calls attempt with a new client and status until it succeeds, for at most RecoveryTimeout.
func retryWithStatusFrom(ctx context.Context, config quire.Config, attempt func(*quire.Client, *quire.ClusterStatus) error) error {
	runAttempt := func() error {
		admin, err := quire.Connect(ctx, config)
		if err != nil {
			return err
		}
		defer admin.Close()
		status, err := admin.GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		return attempt(admin, status)
	}
	for deadline := time.Now().Add(RecoveryTimeout); ; {
		err := runAttempt()
		if err == nil {
			return nil
		}
		if !lifetime.Sleep(ctx, statusPollInterval) || time.Now().After(deadline) {
			return fmt.Errorf("%w within %v: %w", ErrNoProgress, RecoveryTimeout, err)
		}
	}
}
