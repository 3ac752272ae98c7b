package backup

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

// Prune removes the earlier snapshot options.Version unless that is 0, then those beyond KeepCount or KeepDuration,
// and then the files that no retained version needs. It needs no cluster, and describes the latest snapshot.
func Prune(ctx context.Context, options Options) (Summary, error) {
	files, err := openStore(ctx, options)
	if err == nil {
		// Lock would create a directory at a mistyped path.
		_, err = files.readManifest(options.Warn)
	}
	if err != nil {
		return Summary{}, err
	}
	lock, err := files.Lock()
	if err != nil {
		return Summary{}, err
	}
	defer lock.Close()
	latest, err := files.readManifestFile(manifestName)
	if err != nil {
		return Summary{}, err
	}
	w := &writer{updater: &updater{store: files, options: options, clusterID: latest.clusterID}, manifest: *latest}
	if options.Version != 0 {
		err = w.removeNamedVersion(ctx, options.Version)
	}
	if err == nil && latest.clusterID != "" {
		err = w.removeOldVersions(ctx)
	}
	if err == nil {
		err = w.removeUnnamedFiles(ctx, map[digest]bool{}, map[digest]bool{})
	}
	return latest.buildSummary(), err
}

func (u *updater) removeNamedVersion(ctx context.Context, version quire.Version) error {
	versions, err := u.listVersions()
	names, listErr := u.List("")
	switch index, holdName := slices.Index(versions, version), findHoldName(names, version); {
	case err != nil || listErr != nil:
		return cmp.Or(err, listErr)
	case index < 0:
		return fmt.Errorf("%w %d: %s has the snapshots %v", ErrVersionNotRetained, version, u.Locate(""), versions)
	case index == len(versions)-1:
		return errcode.New(errcode.InvalidArgument, "version %d is the latest snapshot, which is never removed", version)
	case holdName != "":
		return errcode.New(errcode.InvalidArgument, "an unfinished restore needs version %d; if that was abandoned, delete %s", version, u.Locate(holdName))
	default:
		return u.removeVersion(ctx, version, versions[index+1])
	}
}
