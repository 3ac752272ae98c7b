package cli

import (
	"context"
	"errors"
	"strconv"
	"time"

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

// pointFlag is a pflag.Value for a version or a time. The zero value means that the flag is absent.
type pointFlag struct {
	text    string
	version versionFlag
	instant time.Time
}

func (f *pointFlag) String() string { return f.text }

func (f *pointFlag) Type() string { return "version|time" }

func (f *pointFlag) Set(text string) (err error) {
	*f = pointFlag{text: text}
	if f.instant, err = time.Parse(time.RFC3339, text); err != nil && f.version.Set(text) != nil {
		return errors.New("expected a version, which is a positive integer, or an RFC 3339 time such as 2027-01-09T07:30:00Z")
	} else if err == nil && f.instant.IsZero() {
		// The options that take the time treat this one as absent.
		return errors.New("expected a time after 0001-01-01T00:00:00Z, which is the value of an unset time")
	}
	return nil
}

func (f *pointFlag) requireValue(flagName string) error {
	if f.text == "" {
		return newUsageError("missing %s", flagName)
	}
	return nil
}

// timeResolver is ResolveTime or ResolveKeyTime of a quire.Client.
type timeResolver func(ctx context.Context, keyOrPrefix string, instant time.Time) (quire.Version, error)

// resolveVersion returns 0 if the flag is absent.
func (f *pointFlag) resolveVersion(ctx context.Context, resolveTime timeResolver, keyOrPrefix string) (quire.Version, error) {
	if f.text == "" || f.version != 0 {
		return quire.Version(f.version), nil
	}
	return resolveTime(ctx, keyOrPrefix, f.instant)
}

// advanceToRetainedVersion replaces the version of key's current object, which `versions` lists also without a retention,
// with the latest one if it is too old. The caller's own read reports any other refusal.
func (f *pointFlag) advanceToRetainedVersion(ctx context.Context, client *quire.Client, key string) error {
	version, reads := quire.Version(f.version), quire.Reads{Stats: []string{key}}
	if _, err := client.ReadAt(ctx, version, reads); !errors.Is(err, quire.ErrSnapshotTooOld) {
		return nil
	}
	latest, err := client.Read(ctx, reads)
	if err == nil && latest.Stats[0] != nil && latest.Stats[0].Version == version {
		f.version = versionFlag(latest.Version)
	}
	return err
}

func (f *pointFlag) openSnapshot(ctx context.Context, client *quire.Client, resolveTime timeResolver, keyOrPrefix string) (*quire.Snapshot, error) {
	switch version, err := f.resolveVersion(ctx, resolveTime, keyOrPrefix); {
	case err != nil:
		return nil, err
	case version == 0:
		return client.Snapshot(ctx, quire.PinOnlyPrefix(keyOrPrefix))
	default:
		return client.SnapshotAt(ctx, version, quire.PinOnlyPrefix(keyOrPrefix))
	}
}

func registerAtFlag(command *cobra.Command) *pointFlag {
	at := new(pointFlag)
	command.Flags().Var(at, "at", "read at the version, or RFC 3339 time, `T` (default: the latest)")
	return at
}

// openSnapshot returns a snapshot that keeps the keys under prefix readable until it is closed.
func openSnapshot(ctx context.Context, client *quire.Client, at pointFlag, prefix string) (*quire.Snapshot, error) {
	return at.openSnapshot(ctx, client, client.ResolveTime, prefix)
}

// openSnapshotForKey is openSnapshot for a key instead of a prefix.
func openSnapshotForKey(ctx context.Context, client *quire.Client, at pointFlag, key string) (*quire.Snapshot, error) {
	if err := keyspace.ValidateKey(key); err != nil {
		return nil, err
	}
	if err := at.advanceToRetainedVersion(ctx, client, key); err != nil {
		return nil, err
	}
	return at.openSnapshot(ctx, client, client.ResolveKeyTime, key)
}
