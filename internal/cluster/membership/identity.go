package membership

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"math"
	"net"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// The format version of the identity file is the cluster version that the data directory requires. Open raises it to
// release.BaseClusterVersion before any other write, so earlier releases refuse the directory from then on. All
// versions have the same identity.
const oldestDirectoryFormatVersion = 1

// The identity is stored twice, because no peer can restore it. The copies are written in this
// order and the first readable one counts, so a crash between the writes leaves the newer map.
var identityFileNames = []string{"identity", "identity.copy"}

// readIdentity also returns the directory's format version. The identity is nil if the directory has none.
func readIdentity(config Config) (*membershippb.Identity, release.ClusterVersion, error) {
	var failures []error
	for _, name := range identityFileNames {
		path := config.FS.PathJoin(config.Directory, name)
		identity := &membershippb.Identity{}
		payload, version, err := durable.ReadFileSince(config.FS, path, oldestDirectoryFormatVersion, math.MaxUint32)
		if err == nil {
			if err := checkDirectoryVersion(config, release.ClusterVersion(version)); err != nil {
				return nil, 0, err
			}
			err = identity.UnmarshalVT(payload)
		}
		if err == nil {
			return identity, release.ClusterVersion(version), checkResumptions(config, identity)
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, fmt.Errorf("read %s: %w", path, err))
		}
	}
	switch err := errors.Join(failures...); {
	case errors.Is(err, syscall.EIO):
		return nil, 0, fmt.Errorf("%w; check the disk and start the node again", err)
	case err != nil:
		return nil, 0, fmt.Errorf("%w; empty the data directory to let this node join as a new member", err)
	}
	return nil, 0, nil
}

// verifyIdentityCopies returns an error unless both copies are intact, equal and of format version.
func verifyIdentityCopies(fileSystem vfs.FS, directory string, version release.ClusterVersion) error {
	first, firstErr := durable.ReadFile(fileSystem, fileSystem.PathJoin(directory, identityFileNames[0]), uint32(version))
	second, secondErr := durable.ReadFile(fileSystem, fileSystem.PathJoin(directory, identityFileNames[1]), uint32(version))
	if err := errors.Join(firstErr, secondErr); err != nil || bytes.Equal(first, second) {
		return err
	}
	return errors.New("the copies of the identity differ")
}

func writeIdentity(fileSystem vfs.FS, directory string, identity *membershippb.Identity, version release.ClusterVersion) error {
	payload, err := identity.MarshalVT()
	if err != nil {
		return err
	}
	for _, name := range identityFileNames {
		if err := durable.WriteFile(fileSystem, fileSystem.PathJoin(directory, name), uint32(version), payload); err != nil {
			return fmt.Errorf("write the node's identity: %w", err)
		}
	}
	return nil
}

// checkNodeFlags returns an error if config.Node contradicts stored, the node's entry in its map. A flag with its default value does not.
func checkNodeFlags(config Config, stored *topologypb.Node) error {
	given := config.Node
	if stored.Address != given.Address {
		return fmt.Errorf("data directory %s belongs to node %d at %s, but this node advertises %s", config.Directory, stored.Id, stored.Address, given.Address)
	}
	defaultHost, _, _ := net.SplitHostPort(given.Address)
	for _, flag := range []struct{ name, given, stored, defaultValue string }{
		{"--host", given.Host, placement.GetDeclaredHost(stored), defaultHost}, {"--zone", given.Zone, stored.Zone, ""}, {"--role", given.DeclaredRole, stored.DeclaredRole, ""},
	} {
		if flag.given != flag.stored && flag.given != flag.defaultValue {
			return fmt.Errorf("%s is %q, but node %d joined with %q; start it without that flag, and to change it, drain and remove the node and let it join again",
				flag.name, flag.given, stored.Id, flag.stored)
		}
	}
	return nil
}
