package generationstore

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/index/builder/builderpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const directoryNameFormat = "drop%d-partition%d-lineage%d"

var (
	listMethod = transport.NewMethod[builderpb.ListGenerationsRequest, builderpb.ListGenerationsResponse]("index.ListGenerations", transport.LaneRead)
	readMethod = transport.NewMethod[builderpb.ReadFileRequest, builderpb.ReadFileResponse]("index.ReadFile", transport.LaneBulk)
)

// Location identifies a directory of a Store.
type Location struct {
	// DropID is the result of topology.Map.GetIndexDropID when the directory was created.
	DropID      uint64
	PartitionID uint64
	Lineage     uint64
}

// Encode converts l to its message.
func (l Location) Encode() *builderpb.Location {
	return &builderpb.Location{DropId: l.DropID, PartitionId: l.PartitionID, Lineage: l.Lineage}
}

// DecodeLocation converts a message to a Location.
func DecodeLocation(message *builderpb.Location) Location {
	return Location{DropID: message.GetDropId(), PartitionID: message.GetPartitionId(), Lineage: message.GetLineage()}
}

// Source is a persisted generation on some node.
type Source struct {
	Node     topology.NodeID
	Location Location
	Manifest *builderpb.Manifest
	// Fallbacks are those of a handover.
	Fallbacks []*builderpb.Manifest
}

// GetRange returns the keys of the generation.
func (s Source) GetRange() keyspace.Range { return topology.DecodeRange(s.Manifest.GetRange()) }

// Store is the index directory of one node.
type Store struct {
	env  environment.Environment
	path string
}

// NewStore returns the Store at path, which is created on the first write, and serves it to peers.
func NewStore(env environment.Environment, path string) *Store {
	s := &Store{env: env, path: path}
	listMethod.Handle(env.Server, s.handleList)
	readMethod.Handle(env.Server, s.handleRead)
	return s
}

// GetDirectory returns the directory at location, which need not exist.
func (s *Store) GetDirectory(location Location) *Directory {
	name := fmt.Sprintf(directoryNameFormat, location.DropID, location.PartitionID, location.Lineage)
	return &Directory{Location: location, store: s, fs: s.env.FS, path: s.env.FS.PathJoin(s.path, name)}
}

// ListLocations returns the existing directories, in ascending order of lineage. An unreadable
// Store has none.
func (s *Store) ListLocations() []Location {
	names, _ := s.env.FS.List(s.path)
	var locations []Location
	for _, name := range names {
		var location Location
		if _, err := fmt.Sscanf(name, directoryNameFormat, &location.DropID, &location.PartitionID, &location.Lineage); err == nil {
			locations = append(locations, location)
		}
	}
	slices.SortFunc(locations, func(a, b Location) int { return cmp.Compare(a.Lineage, b.Lineage) })
	return locations
}

// RemoveDirectories deletes the selected directories. A failure costs only space, and is logged.
func (s *Store) RemoveDirectories(shouldRemove func(Location) bool) {
	for _, location := range s.ListLocations() {
		if shouldRemove(location) {
			if err := s.env.FS.RemoveAll(s.GetDirectory(location).path); err != nil {
				s.env.Logger.Warn("cannot remove an index directory", "location", location, "error", err)
			}
		}
	}
}

// ProbeWrite writes and deletes a small file.
func (s *Store) ProbeWrite() error {
	if err := s.env.FS.MkdirAll(s.path, 0o700); err != nil {
		return err
	}
	path := s.env.FS.PathJoin(s.path, "probe")
	file, err := s.env.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	_, err = file.Write([]byte(path))
	return errors.Join(err, file.Close(), s.env.FS.Remove(path))
}

// ListLocalSources returns the generations with an intact manifest that overlap keyRange.
func (s *Store) ListLocalSources(dropID uint64, keyRange keyspace.Range) []Source {
	var sources []Source
	for _, location := range s.ListLocations() {
		manifest, err := s.GetDirectory(location).ReadManifest()
		source := Source{Node: s.env.NodeID, Location: location, Manifest: manifest}
		if err == nil && location.DropID == dropID && source.GetRange().Overlaps(keyRange) {
			sources = append(sources, source)
		}
	}
	return sources
}

// ListRemoteSources returns the ListLocalSources of another node.
func (s *Store) ListRemoteSources(ctx context.Context, node topology.NodeID, dropID uint64, keyRange keyspace.Range) ([]Source, error) {
	request := &builderpb.ListGenerationsRequest{DropId: dropID, Range: topology.EncodeRange(keyRange)}
	response, err := listMethod.Call(ctx, s.env.Peers.GetPeer(node), request)
	var sources []Source
	for _, stored := range response.GetGenerations() {
		sources = append(sources, Source{Node: node, Location: DecodeLocation(stored.Location), Manifest: stored.Manifest})
	}
	return sources, err
}

func (s *Store) handleList(_ context.Context, request *builderpb.ListGenerationsRequest) (*builderpb.ListGenerationsResponse, error) {
	response := &builderpb.ListGenerationsResponse{}
	for _, source := range s.ListLocalSources(request.DropId, topology.DecodeRange(request.Range)) {
		response.Generations = append(response.Generations, &builderpb.StoredGeneration{Location: source.Location.Encode(), Manifest: source.Manifest})
	}
	return response, nil
}
