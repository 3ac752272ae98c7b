package backup

import (
	"cmp"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// markerPrefix and a hash form the marker key.
	markerPrefix     = keyspace.RestoreMarkerPrefix
	holdNamePrefix   = "restoring."
	markerBodyFormat = "The restore of a backup of version %d is unfinished.\n"
	// markerTimeFormat follows markerBodyFormat if Options.Time has selected the version.
	markerTimeFormat = "It is the state at Unix time %d ms.\n"
	// wholeStoreSource is the source of the fence of all keys. The marker identifies the backup.
	wholeStoreSource = "whole store"
	// comparedAttribute is the metadata key of a marker whose restore has passed its comparison.
	comparedAttribute = "compared"
	// deletePageCount is the number of keys that one transaction of deleteKeys deletes.
	deletePageCount = 1000
)

// formatMarkerKey depends only on the cluster and the version, because an update at the same version may change the manifest.
func (m *manifest) formatMarkerKey() string {
	if m.clusterID == "" {
		return m.formatLegacyMarkerKey()
	}
	return fmt.Sprintf("%s%x", markerPrefix, sha256.Sum256(fmt.Appendf(nil, "%s %d", m.clusterID, m.version)))
}

// formatLegacyMarkerKey returns the marker that releases through 0.3.0 put.
func (m *manifest) formatLegacyMarkerKey() string {
	return fmt.Sprintf("%s%x", markerPrefix, sha256.Sum256(m.encodeManifest()))
}

// formatMarkerKey needs the packs only for a snapshot without a cluster id, which has no log.
func (p *restorePoint) formatMarkerKey() string {
	m := *p.base
	m.version = p.version
	return m.formatMarkerKey()
}

func (p *restorePoint) matchesMarkerKey(key string) bool {
	return key == p.formatMarkerKey() || len(p.chain) == 0 && key == p.base.formatLegacyMarkerKey()
}

func isMarkerKey(key string) bool {
	return strings.HasPrefix(key, markerPrefix) && keyspace.IsRestoreMarker(key)
}

// findMarkerKey returns the marker of an unfinished restore, or "".
func findMarkerKey(ctx context.Context, reader quire.Reader) (string, error) {
	for item, err := range reader.Scan(ctx, markerPrefix, quire.Recursive()) {
		if err != nil || keyspace.IsRestoreMarker(item.Key) {
			return item.Key, err
		}
	}
	return "", nil
}

// CheckNoRestore returns ErrRestoreInProgress if reader has the marker of an unfinished restore.
func CheckNoRestore(ctx context.Context, reader quire.Reader) error {
	key, err := findMarkerKey(ctx, reader)
	if key != "" {
		return fmt.Errorf("%w: it has the marker key %q", ErrRestoreInProgress, key)
	}
	return err
}

// checkRestoreState is CheckNoRestore, except that a follower may save a cluster that serves clients while its restore
// has only the outcomes left to import. hasMarker reports that state.
func checkRestoreState(ctx context.Context, client *quire.Client, snapshot quire.Reader, options Options) (hasMarker bool, err error) {
	refusal := CheckNoRestore(ctx, snapshot)
	if !options.isFollowing || !errors.Is(refusal, ErrRestoreInProgress) {
		return false, refusal
	}
	for item, err := range snapshot.Scan(ctx, markerPrefix, quire.Recursive()) {
		if err != nil || keyspace.IsRestoreMarker(item.Key) && !isCompared(&item.ObjectInfo) {
			return false, cmp.Or(err, refusal)
		}
	}
	if source, err := client.GetRestoreFence(ctx, ""); err != nil || source != "" {
		return false, cmp.Or(err, refusal)
	}
	return true, nil
}

// selectRestoredPoint is selectPoint, except that an unfinished restore of an earlier version continues by default, or with its own version or time.
func (r *restorer) selectRestoredPoint(ctx context.Context, markerKey string) (*restorePoint, error) {
	if markerKey == "" {
		return r.selectPoint(r.options)
	}
	marker, err := r.client.Get(ctx, markerKey)
	if err != nil {
		return nil, err
	}
	var timeMs uint64
	options := r.options
	options.Version, options.Time = 0, time.Time{}
	_, _ = fmt.Sscanf(string(marker.Body), markerBodyFormat+markerTimeFormat, &options.Version, &timeMs)
	if options.Version != 0 && cmp.Or(r.options.Version, options.Version) == options.Version && (r.options.Time.IsZero() || encodeTime(r.options.Time) == timeMs) {
		if point, err := r.selectPoint(options); err == nil && point.matchesMarkerKey(markerKey) {
			// The time also selects the outcomes.
			if timeMs != 0 {
				r.options.Time = time.UnixMilli(int64(timeMs))
			}
			return point, nil
		}
	}
	return r.selectPoint(r.options)
}

// statWithMarker returns the object or nil for each of keys. It fails if the marker is absent or compared.
func (r *restorer) statWithMarker(ctx context.Context, tx *quire.Tx, keys []string) ([]*quire.ObjectInfo, error) {
	// The first key selects the gateway, so the marker comes last.
	results, err := tx.Read(ctx, quire.Reads{Stats: append(slices.Clip(keys), r.markerKey)})
	if err != nil {
		return nil, err
	}
	if marker := results.Stats[len(keys)]; marker == nil || isCompared(marker) {
		return nil, fmt.Errorf("another client has deleted the marker key %q, or has finished this restore", r.markerKey)
	}
	return results.Stats[:len(keys)], nil
}

func isCompared(marker *quire.ObjectInfo) bool { return marker.Metadata[comparedAttribute] != "" }

// recordComparison keeps later runs from writing objects. Without the receipts, they would miss other clients' deletes.
func (r *restorer) recordComparison(ctx context.Context) error {
	_, err := r.client.Transact(ctx, func(tx *quire.Tx) error {
		_, err := r.statWithMarker(ctx, tx, nil)
		tx.Put(r.markerKey, r.formatMarkerBody(), quire.WithMetadata(map[string]string{comparedAttribute: "true"}))
		return err
	})
	return err
}

func (r *restorer) formatMarkerBody() []byte {
	return append(fmt.Appendf(nil, markerBodyFormat, r.manifest.version), r.formatMarkerTime()...)
}

func (r *restorer) formatMarkerTime() string {
	if r.options.Time.IsZero() {
		return ""
	}
	return fmt.Sprintf(markerTimeFormat, encodeTime(r.options.Time))
}

// deleteKeys deletes every key under prefix, in transactions that each call checkPrecondition, unless that is nil.
func (r *restorer) deleteKeys(ctx context.Context, prefix string, checkPrecondition func(context.Context, quire.Reader) error) error {
	for start := prefix; start != ""; {
		var nextStart string
		if _, err := r.client.Transact(ctx, func(tx *quire.Tx) error {
			listing, err := tx.List(ctx, prefix, quire.Recursive(), quire.StartingAt(start), quire.WithLimit(deletePageCount))
			if err != nil {
				return err
			}
			for _, entry := range listing.Entries {
				// The cluster's own administrative calls stay in its audit log, beside those of the backup.
				if !strings.HasPrefix(entry.Key, keyspace.ActionPrefix) {
					tx.Delete(entry.Key)
				}
			}
			if nextStart = listing.NextStart; checkPrecondition == nil || len(listing.Entries) == 0 {
				return nil
			}
			return checkPrecondition(ctx, tx)
		}); err != nil {
			return err
		}
		start = nextStart
	}
	return nil
}

// formatHoldPrefix and the id of a cluster name the file that keeps Options.KeepCount from removing version.
func formatHoldPrefix(version quire.Version) string {
	return fmt.Sprintf("%s%d.", holdNamePrefix, version)
}

// findHoldName returns the one of names that holds version, or "".
func findHoldName(names []string, version quire.Version) string {
	prefix := formatHoldPrefix(version)
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }); index >= 0 {
		return names[index]
	}
	return ""
}

// checkNoStartingRestore returns ErrRestoreInProgress if the snapshot is empty and a restore into its cluster
// holds a version. That restore has not put its marker yet, so its next run would select the empty version.
func (w *writer) checkNoStartingRestore(ctx context.Context) error {
	names, err := w.List("")
	index := slices.IndexFunc(names, func(name string) bool {
		return strings.HasPrefix(name, holdNamePrefix) && strings.HasSuffix(name, "."+w.clusterID)
	})
	if index < 0 {
		return err
	}
	listing, err := w.snapshot.List(ctx, "", quire.Recursive(), quire.WithLimit(1))
	if err != nil || len(listing.Entries) > 0 {
		return err
	}
	return fmt.Errorf("%w, which has written no object yet; if it was abandoned, delete %s", ErrRestoreInProgress, w.Locate(names[index]))
}

// generateHoldName gives each run that has no marker yet a file of its own, which it can remove beside another run.
func (r *restorer) generateHoldName(isResumed bool) string {
	name := formatHoldPrefix(r.point.base.version)
	if !isResumed {
		name += rand.Text() + "."
	}
	return name + r.client.GetClusterID()
}

// getFinalHoldName returns the hold that shows that a restore has done every step but the delete of its marker.
func (r *restorer) getFinalHoldName() string {
	return formatHoldPrefix(r.point.base.version) + "final." + r.client.GetClusterID()
}

// writeHold names the restored version, through which readHeldVersion retains the log. Runs may share name, so it
// never lowers that version.
func (r *restorer) writeHold(name string) error {
	content, _ := r.readFile(name)
	heldVersion, _ := strconv.ParseUint(string(content), 10, 64)
	return r.writeFile(name, fmt.Appendf(nil, "%d", max(heldVersion, r.point.version)))
}

// holdVersion cannot fail the restore, because a backup may be read-only.
func (r *restorer) holdVersion(name string) {
	if err := r.writeHold(name); err != nil {
		r.options.Warn(fmt.Sprintf("`backup --keep` could remove version %d during this restore: %v", r.point.base.version, err))
	}
}

func (r *restorer) removeHold(name string) {
	if isPresent, _ := r.Exists(name); !isPresent {
		return
	}
	if err := r.Remove(name); err != nil {
		r.options.Warn(err.Error())
	}
}

// releaseVersion removes the holds of all runs of a finished restore.
func (r *restorer) releaseVersion() {
	names, err := r.List("")
	if err != nil {
		r.options.Warn(err.Error())
	}
	for _, name := range names {
		if strings.HasPrefix(name, formatHoldPrefix(r.point.base.version)) && strings.HasSuffix(name, "."+r.client.GetClusterID()) {
			r.removeHold(name)
		}
	}
}

// AbandonRestore makes the keys of an unfinished restore into prefix available as they are, and reports whether there was one.
func AbandonRestore(ctx context.Context, client *quire.Client, prefix string) (wasUnfinished bool, err error) {
	if prefix != "" {
		return abandonPrefixRestore(ctx, client, prefix)
	}
	hadMarker, err := stopWholeRestore(ctx, client)
	if err == nil {
		wasUnfinished, err = client.EndRestoreFence(ctx, "", "")
	}
	if err == nil && wasUnfinished && !hadMarker {
		// A run may have put its marker and checked the fence in between.
		_, err = stopWholeRestore(ctx, client)
	}
	return wasUnfinished || hadMarker, err
}

// stopWholeRestore deletes the marker and ends the import of the history.
func stopWholeRestore(ctx context.Context, client *quire.Client) (hadMarker bool, err error) {
	markerKey, err := findMarkerKey(ctx, client)
	if markerKey != "" {
		// Without the marker, a restore that still runs writes nothing more.
		err = (&restorer{client: client}).deleteKeys(ctx, markerKey, nil)
	}
	if err == nil {
		client.IgnoreRestoreFences()
		err = (&restorer{client: client}).abandonHistoryImport(ctx)
	}
	return markerKey != "", err
}
