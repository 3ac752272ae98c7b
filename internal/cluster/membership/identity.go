package membership

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/cluster/membership/membershippb"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// directoryFormatVersion is the format of the identity file and of the data directory's layout. It must
// rise with every release that stores something that its predecessor would misread. Open stores it before
// any other write, so earlier releases refuse the directory from then on. All versions have the same identity.
const (
	oldestDirectoryFormatVersion = 1
	directoryFormatVersion       = 5
)

// The identity is stored twice, because no peer can restore it. The copies are written in this
// order and the first readable one counts, so a crash between the writes leaves the newer map.
var identityFileNames = []string{"identity", "identity.copy"}

// readIdentity returns nil if directory has no identity.
func readIdentity(fileSystem vfs.FS, directory string) (*membershippb.Identity, error) {
	var failures []error
	for _, name := range identityFileNames {
		path := fileSystem.PathJoin(directory, name)
		identity := &membershippb.Identity{}
		payload, _, err := durable.ReadFileSince(fileSystem, path, oldestDirectoryFormatVersion, directoryFormatVersion)
		if errors.Is(err, durable.ErrNewerFormat) {
			return nil, err
		}
		if err == nil {
			err = identity.UnmarshalVT(payload)
		}
		if err == nil {
			return identity, nil
		}
		if !errors.Is(err, fs.ErrNotExist) {
			failures = append(failures, fmt.Errorf("read %s: %w", path, err))
		}
	}
	switch err := errors.Join(failures...); {
	case errors.Is(err, syscall.EIO):
		return nil, fmt.Errorf("%w; check the disk and start the node again", err)
	case err != nil:
		return nil, fmt.Errorf("%w; empty the data directory to let this node join as a new member", err)
	}
	return nil, nil
}

// verifyIdentityCopies returns an error unless both copies are intact, equal and of directoryFormatVersion.
func verifyIdentityCopies(fileSystem vfs.FS, directory string) error {
	first, firstErr := durable.ReadFile(fileSystem, fileSystem.PathJoin(directory, identityFileNames[0]), directoryFormatVersion)
	second, secondErr := durable.ReadFile(fileSystem, fileSystem.PathJoin(directory, identityFileNames[1]), directoryFormatVersion)
	if err := errors.Join(firstErr, secondErr); err != nil || bytes.Equal(first, second) {
		return err
	}
	return errors.New("the copies of the identity differ")
}

func writeIdentity(fileSystem vfs.FS, directory string, identity *membershippb.Identity) error {
	payload, err := identity.MarshalVT()
	if err != nil {
		return err
	}
	for _, name := range identityFileNames {
		if err := durable.WriteFile(fileSystem, fileSystem.PathJoin(directory, name), directoryFormatVersion, payload); err != nil {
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
		{"--host", given.Host, stored.Host, defaultHost}, {"--zone", given.Zone, stored.Zone, ""}, {"--role", given.DeclaredRole, stored.DeclaredRole, ""},
	} {
		if flag.given != flag.stored && flag.given != flag.defaultValue {
			return fmt.Errorf("%s is %q, but node %d joined with %q; start it without that flag, and to change it, drain and remove the node and let it join again",
				flag.name, flag.given, stored.Id, flag.stored)
		}
	}
	return nil
}
