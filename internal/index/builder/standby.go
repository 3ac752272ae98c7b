package builder

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/index/builder/generationstore"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const standbyPollInterval = 5 * time.Second

var pollMethod = transport.NewMethod[builderpb.PollGenerationRequest, builderpb.PollGenerationResponse]("index.PollGeneration", transport.LaneRead)

// standby keeps a copy of the generation that the builder of a partition persisted last.
type standby struct {
	assignment
	host  *Host
	tasks *lifetime.Group
	// verified holds the files whose checksums this standby has checked since scrubbedAt.
	verified       []*builderpb.File
	scrubbedAt     time.Time
	copiedVersion  uint64
	hasFoundDamage bool
}

func startStandby(host *Host, assigned assignment) *standby {
	s := &standby{assignment: assigned, host: host, tasks: lifetime.NewGroup(), scrubbedAt: time.Now()}
	s.tasks.Start(func(ctx context.Context) {
		for ctx.Err() == nil {
			reportedVersion := s.copiedVersion
			err := s.refreshCopy(ctx)
			if s.hasFoundDamage = errors.Is(err, generationstore.ErrDamaged); err != nil {
				host.config.Logger.Debug("cannot copy the index from its builder", "index_partition", s.id, "error", err)
			}
			if s.copiedVersion == reportedVersion {
				lifetime.SleepUntilTick(ctx, standbyPollInterval)
			}
		}
	})
	return s
}

func (s *standby) stop(bool) { s.tasks.Stop() }

func (s *standby) refreshCopy(ctx context.Context) error {
	pollContext, cancel := context.WithTimeout(ctx, standbyPollInterval)
	defer cancel()
	request := &builderpb.PollGenerationRequest{PartitionId: s.id, CopiedVersion: s.copiedVersion, HasFoundDamage: s.hasFoundDamage}
	response, err := pollMethod.Call(pollContext, s.host.config.Peers.GetPeer(s.builder), request)
	source := decodeSource(s.builder, response)
	if err != nil || source.Manifest == nil || source.Location.DropID != s.dropID {
		return err
	}
	if time.Since(s.scrubbedAt) >= scrubInterval {
		s.verified, s.scrubbedAt = nil, time.Now()
	}
	if err := s.host.store.GetDirectory(source.Location).CopyGeneration(ctx, source, s.verified, false); err != nil {
		return err
	}
	if s.verified == nil || s.verified[0].Name != source.Manifest.Bindings.Name {
		s.host.store.RemoveDirectories(func(location generationstore.Location) bool {
			return location.PartitionID == s.id && location != source.Location
		})
	}
	s.verified, s.copiedVersion = generationstore.ListFiles(source.Manifest), source.Manifest.Through
	return nil
}

func (h *Host) handlePoll(_ context.Context, request *builderpb.PollGenerationRequest) (*builderpb.PollGenerationResponse, error) {
	response := &builderpb.PollGenerationResponse{}
	if current := h.findPartition(request.PartitionId).getCurrent(); current != nil {
		current.partition.standbyVersion.Store(request.CopiedVersion)
		if request.HasFoundDamage {
			current.reportCorruption(generationstore.ErrDamaged)
		}
		response.Generation = current.describeStoredGeneration()
	}
	return response, nil
}

// describeStoredGeneration returns nil if l is nil or has no manifest.
func (l *lineage) describeStoredGeneration() *builderpb.StoredGeneration {
	if l == nil {
		return nil
	}
	manifest := l.getManifest()
	if manifest == nil {
		return nil
	}
	return &builderpb.StoredGeneration{Location: l.directory.Location.Encode(), Manifest: manifest}
}

// decodeSource returns a Source without a manifest if response is nil or has no generation.
func decodeSource(node topology.NodeID, response *builderpb.PollGenerationResponse) generationstore.Source {
	stored := response.GetGeneration()
	return generationstore.Source{
		Node: node, Location: generationstore.DecodeLocation(stored.GetLocation()), Manifest: stored.GetManifest(), Fallbacks: response.GetFallbacks(),
	}
}
