package cli

import (
	"context"
	"errors"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// versionFlag is a pflag.Value for a version. The zero value means that the flag is absent.
type versionFlag quire.Version

func (f *versionFlag) String() string { return strconv.FormatUint(uint64(*f), 10) }

func (f *versionFlag) Type() string { return "version" }

func (f *versionFlag) Set(text string) error {
	version, err := strconv.ParseUint(text, 10, 64)
	if err != nil || version == 0 {
		return errors.New("expected a version, which is a positive integer")
	}
	*f = versionFlag(version)
	return nil
}

func registerAtFlag(command *cobra.Command) *versionFlag {
	at := new(versionFlag)
	command.Flags().Var(at, "at", "read at version `V` (default: the latest)")
	return at
}

// openSnapshot returns a snapshot that keeps the keys under prefix readable until it is closed.
func openSnapshot(ctx context.Context, client *quire.Client, at versionFlag, prefix string) (*quire.Snapshot, error) {
	if at == 0 {
		return client.Snapshot(ctx, quire.PinOnlyPrefix(prefix))
	}
	return client.SnapshotAt(ctx, quire.Version(at), quire.PinOnlyPrefix(prefix))
}

// openSnapshotForKey is openSnapshot with errors that speak of a key instead of a prefix.
func openSnapshotForKey(ctx context.Context, client *quire.Client, at versionFlag, key string) (*quire.Snapshot, error) {
	if err := keyspace.ValidateKey(key); err != nil {
		return nil, err
	}
	return openSnapshot(ctx, client, at, key)
}
