package backup

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

const (
	// markerPrefix and a hash of the manifest form the marker key, which the backup cannot contain.
	markerPrefix = ".quire-restore-"
	// receiptPageCount is the number of receipts that one transaction deletes.
	receiptPageCount = 1000
)

func (m *manifest) formatMarkerKey() string {
	return fmt.Sprintf("%s%x", markerPrefix, sha256.Sum256(m.encodeManifest()))
}

// findMarkerKey returns the marker of an unfinished restore, or "".
func findMarkerKey(ctx context.Context, reader quire.Reader) (string, error) {
	for item, err := range reader.Scan(ctx, markerPrefix, quire.Recursive()) {
		if _, isHash := parseFileName(strings.TrimPrefix(item.Key, markerPrefix)); err != nil || isHash {
			return item.Key, err
		}
	}
	return "", nil
}

// checkNoRestore keeps a partial copy from becoming a complete version.
func checkNoRestore(ctx context.Context, reader quire.Reader) error {
	key, err := findMarkerKey(ctx, reader)
	if key != "" {
		return fmt.Errorf("%w: it has the marker key %q", ErrRestoreInProgress, key)
	}
	return err
}

// selectRestoredManifest is selectManifest, except that an unfinished restore of an earlier version continues by default.
func (r *restorer) selectRestoredManifest(ctx context.Context) (*manifest, error) {
	if r.options.Version == 0 {
		markerKey, err := findMarkerKey(ctx, r.client)
		if err != nil {
			return nil, err
		}
		// selectManifest reports an unreadable directory.
		versions, _ := r.listEarlierVersions(0)
		for index := 0; markerKey != "" && index < len(versions); index++ {
			if m, err := r.readManifestFile(formatEarlierManifestName(versions[index])); err == nil && m.formatMarkerKey() == markerKey {
				r.options.Warn(fmt.Sprintf("resuming the restore of version %d, which is not the latest of the backup", m.version))
				return m, nil
			}
		}
	}
	return r.selectManifest(r.options)
}

// getReceiptPrefix starts the receipts. A receipt is an empty object that is committed with restored objects,
// so it tells one that another client has deleted from one that is yet to be restored.
func (r *restorer) getReceiptPrefix() string { return r.markerKey + "/" }

func (r *restorer) formatReceiptKey(objects []*quire.ObjectInfo) string {
	return fmt.Sprintf("%s%x-%d", r.getReceiptPrefix(), sha256.Sum256([]byte(objects[0].Key)), len(objects))
}

func (r *restorer) deleteReceipts(ctx context.Context) (err error) {
	for deletedCount := receiptPageCount; deletedCount == receiptPageCount && err == nil; {
		_, err = r.client.Transact(ctx, func(tx *quire.Tx) error {
			listing, err := tx.List(ctx, r.getReceiptPrefix(), quire.Recursive(), quire.WithLimit(receiptPageCount))
			if err != nil {
				return err
			}
			for _, entry := range listing.Entries {
				tx.Delete(entry.Key)
			}
			deletedCount = len(listing.Entries)
			return nil
		})
	}
	return err
}

// formatHoldPrefix and the id of a cluster name the file that keeps Options.KeepCount from removing version.
func formatHoldPrefix(version quire.Version) string { return fmt.Sprintf("restoring.%d.", version) }

// findHoldName returns the one of names that holds version, or "".
func findHoldName(names []string, version quire.Version) string {
	prefix := formatHoldPrefix(version)
	if index := slices.IndexFunc(names, func(name string) bool { return strings.HasPrefix(name, prefix) }); index >= 0 {
		return names[index]
	}
	return ""
}

func (r *restorer) getHoldPath() string {
	return r.getPath(formatHoldPrefix(r.manifest.version) + r.client.GetClusterID())
}

// holdVersion cannot fail the restore, because a backup may be read-only.
func (r *restorer) holdVersion() {
	err := r.writeFile(r.getHoldPath(), nil)
	if err == nil {
		err = durable.SyncDirectory(r.fs, r.directory)
	}
	if err != nil {
		r.options.Warn(fmt.Sprintf("`backup --keep` could remove version %d during this restore: %v", r.manifest.version, err))
	}
}

func (r *restorer) releaseVersion() {
	if !r.hasFile(r.getHoldPath()) {
		return
	}
	if err := r.fs.Remove(r.getHoldPath()); err != nil && !errors.Is(err, fs.ErrNotExist) {
		r.options.Warn(err.Error())
	}
}
