package node

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/storage/durable"
)

// keyMarkerFileName exists in a data directory that has been served with a cluster key. The file is empty, so it
// needs no data block, has no content to damage, and permits a replacement of the key.
const keyMarkerFileName = "cluster-key-required"

// enforceKeyRequirement refuses a start without config.ClusterKey that would expose protected data, and otherwise
// makes the marker file match the configuration. It must run before the port is served.
func (n *Node) enforceKeyRequirement() error {
	config, markerPath := &n.config, n.getPath(keyMarkerFileName)
	_, err := config.FS.Stat(markerPath)
	hasMarker, hasKey := err == nil, config.ClusterKey != nil
	switch {
	case err != nil && !errors.Is(err, fs.ErrNotExist):
		return fmt.Errorf("check whether the data directory requires a cluster key: %w", err)
	case !hasKey && !isLoopback(config.AdvertiseAddress):
		// Only a node with a key serves such an address, so this also covers the unmarked directories of earlier releases.
		return fmt.Errorf("advertised address %s is not a loopback address, so it needs TLS: pass --cluster-key", config.AdvertiseAddress)
	case hasKey == hasMarker:
		return nil
	case hasKey:
		var marker vfs.File
		if marker, err = config.FS.Create(markerPath, vfs.WriteCategoryUnspecified); err == nil {
			err = errors.Join(marker.Sync(), marker.Close())
		}
	case n.member.IsFirstStart:
		err = config.FS.Remove(markerPath)
	default:
		return fmt.Errorf("data directory %s belongs to a cluster with a key, but neither --cluster-key nor QUIRE_CLUSTER_KEY is set; "+
			"pass the key, or delete %s to give every local process root access", config.DataDirectory, markerPath)
	}
	if err != nil {
		return fmt.Errorf("update %s: %w", markerPath, err)
	}
	return durable.SyncDirectory(config.FS, config.DataDirectory)
}
