package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"maps"
	"slices"
	"strings"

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
	latest, err := files.readLatestManifest()
	if err != nil {
		return Summary{}, err
	}
	u := &updater{store: files, options: options, clusterID: latest.clusterID}
	if options.Version != 0 {
		err = u.removeNamedVersion(ctx, options.Version, latest.version)
	}
	if err == nil {
		err = u.newPruner(latest).pruneFiles(ctx)
	}
	return latest.buildSummary(), err
}

func (u *updater) removeNamedVersion(ctx context.Context, version, latestVersion quire.Version) error {
	versions, err := u.listVersions()
	names, listErr := u.List("")
	switch holdName := findHoldName(names, version); {
	case err != nil || listErr != nil:
		return cmp.Or(err, listErr)
	case slices.Contains(listWithdrawnVersions(names), version) && !slices.Contains(versions, version):
		// The prune that follows completes the removal.
		return nil
	case !slices.Contains(versions, version):
		return fmt.Errorf("%w %d: %s has the snapshots %v", ErrVersionNotRetained, version, u.Locate(""), versions)
	case version == latestVersion:
		return errcode.New(errcode.InvalidArgument, "version %d is the latest snapshot, which is never removed", version)
	case holdName != "":
		return errcode.New(errcode.InvalidArgument, "an unfinished restore needs version %d; if that was abandoned, delete %s", version, u.Locate(holdName))
	}
	slices.Sort(versions)
	_, err = u.removeVersions(ctx, versions, []quire.Version{version})
	return err
}

// pruner removes files only once it has read every manifest and table that stays, and found the files that they name.
type pruner struct {
	*updater
	// latest is nil if no snapshot may be removed.
	latest *manifest
	// isLatestVerified is set if this run has written or checked the files of latest.
	isLatestVerified bool
	// packs and largeBodies are the files that stay. largeBodies has those of every member of packs.
	packs, largeBodies map[digest]bool
}

func (u *updater) newPruner(latest *manifest) *pruner {
	return &pruner{updater: u, latest: latest, packs: map[digest]bool{}, largeBodies: map[digest]bool{}}
}

// removeUnretained prunes after the snapshot of w was published.
func (w *writer) removeUnretained(ctx context.Context) error {
	p := w.newPruner(&w.manifest)
	p.isLatestVerified, p.largeBodies = true, w.largeBodies
	for _, name := range w.manifest.packs {
		p.packs[name] = true
	}
	return p.pruneFiles(ctx)
}

// pruneFiles removes the expired snapshots, and the files that no other one needs. At damage it warns and stops.
func (p *pruner) pruneFiles(ctx context.Context) error {
	err := p.removeUnneededFiles(ctx)
	if errors.Is(err, ErrDamaged) {
		p.options.Warn(err.Error())
		return nil
	}
	return err
}

func (p *pruner) removeUnneededFiles(ctx context.Context) error {
	// This also makes the removals of an interrupted run durable.
	if err := p.Remove(manifestName + temporarySuffix); err != nil {
		return err
	}
	if err := p.recoverManifests(); err != nil {
		return err
	}
	manifests, err := p.readAllManifests()
	if err != nil || manifests == nil {
		return err
	}
	snapshots := listSnapshots(manifests)
	var expired []quire.Version
	if p.latest != nil {
		if expired, err = p.selectExpiredVersions(snapshots, p.latest); err != nil {
			return err
		}
		if expired, err = p.recordDeclines(snapshots, p.latest, expired); err != nil {
			return err
		}
	}
	for _, name := range slices.Sorted(maps.Keys(manifests)) {
		if m := manifests[name]; name != formatEarlierManifestName(m.version) || !slices.Contains(expired, m.version) {
			if err := p.markFiles(ctx, m); err != nil {
				return fmt.Errorf("%w; no file is removed while %s exists", err, p.Locate(name))
			}
		}
	}
	if len(expired) > 0 {
		if err := p.checkRetainedFiles(ctx); err != nil {
			return fmt.Errorf("%w; no file is removed while a retained snapshot needs it", err)
		}
	}
	var versions []quire.Version
	for _, m := range snapshots {
		versions = append(versions, m.version)
	}
	segments, err := p.removeVersions(ctx, versions, expired)
	if errors.Is(err, errNewHold) {
		p.options.Warn(err.Error())
		return nil
	} else if err != nil {
		return err
	}
	return errors.Join(p.removeUnreferenced(ctx, packsName, p.packs), p.removeUnreferencedBodies(ctx, versions, segments, p.largeBodies))
}

// readAllManifests returns the manifests by file name, or nil if the latest one may be lost.
func (s store) readAllManifests() (map[string]*manifest, error) {
	names, err := s.List("")
	if err != nil || !slices.Contains(names, manifestName) && !slices.Contains(names, checkpointName) {
		return nil, err
	}
	manifests := map[string]*manifest{}
	for _, name := range names {
		if name != manifestName && !strings.HasPrefix(name, manifestName+".") || strings.HasSuffix(name, temporarySuffix) {
			continue
		}
		if manifests[name], err = s.readManifestFile(name); err != nil {
			return nil, fmt.Errorf("%w; no file is removed while %s exists", s.classifyReadError(name, err), s.Locate(name))
		}
	}
	return manifests, nil
}

// listSnapshots returns one manifest for each version, in ascending order.
func listSnapshots(manifests map[string]*manifest) []*manifest {
	byVersion := map[quire.Version]*manifest{}
	for name, m := range manifests {
		if byVersion[m.version] == nil || name == formatEarlierManifestName(m.version) {
			byVersion[m.version] = m
		}
	}
	return slices.SortedFunc(maps.Values(byVersion), func(a, b *manifest) int { return cmp.Compare(a.version, b.version) })
}

// markFiles adds the files of m to those that stay.
func (p *pruner) markFiles(ctx context.Context, m *manifest) error {
	for _, name := range slices.Concat(m.outcomePages, m.history.pages) {
		p.largeBodies[name] = true
	}
	unmarked := slices.DeleteFunc(slices.Concat(m.packs, m.history.packs), func(name digest) bool { return p.packs[name] })
	return prefetchInOrder(ctx, unmarked, tablePrefetchCount, p.readTable, func(name digest, objects table) error {
		p.packs[name] = true
		for index := range objects {
			if info := &objects[index]; !isPacked(info) {
				p.largeBodies[info.SHA256] = true
			}
		}
		return nil
	})
}

// checkRetainedFiles keeps a snapshot that cannot be restored from displacing one that can.
func (p *pruner) checkRetainedFiles(ctx context.Context) error {
	stored, err := p.listLargeBodies()
	if err != nil {
		return err
	}
	for name := range p.largeBodies {
		if !stored[name] && name != suspensionPageName {
			return p.newDamageError(formatFileName(bodiesName, name), "is missing")
		}
	}
	if p.isLatestVerified || p.IsRemote() {
		return nil
	}
	return p.verifyFiles(ctx, p.latest, p.options)
}

func (s store) listLargeBodies() (map[digest]bool, error) {
	names, err := s.List(bodiesName)
	stored := make(map[digest]bool, len(names))
	for _, name := range names {
		if parsed, isValid := parseFileName(name); isValid {
			stored[parsed] = true
		}
	}
	spareNames, spareErr := s.List(spareDirectoryPrefix + bodiesName)
	for _, name := range spareNames {
		if parsed, isValid := parseSpareName(name); isValid {
			stored[parsed] = true
		}
	}
	return stored, cmp.Or(err, spareErr)
}
