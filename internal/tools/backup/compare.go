package backup

import (
	"context"
	"fmt"
	"iter"
	"maps"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// compareListing checks that one snapshot of the destination has the objects of the backup, and no others but the restore's own.
func (r *restorer) compareListing(ctx context.Context) error {
	return r.visitExtraKeys(ctx, func(key string) error { return newChangedError(key, "is not in the backup") })
}

// visitExtraKeys is compareListing that passes the keys that the backup lacks to visit.
func (r *restorer) visitExtraKeys(ctx context.Context, visit func(key string) error) error {
	r.options.Progress.StartPhase("Comparing", r.manifest.objectCount, r.manifest.byteCount)
	pullItem, stop := iter.Pull2(r.client.Scan(ctx, r.options.getDestination(), quire.Recursive()))
	defer stop()
	// advanceTo returns the first object that is not below key, which has an empty key at the end.
	advanceTo := func(key string) (quire.ListItem, error) {
		for {
			item, err, hasItem := pullItem()
			switch {
			case err != nil || !hasItem:
				return item, err
			case r.markerKey != "" && (item.Key == r.markerKey || strings.HasPrefix(item.Key, r.getReceiptPrefix())):
			case item.Key >= key:
				return item, nil
			default:
				if err := visit(item.Key); err != nil {
					return item, err
				}
			}
		}
	}
	err := r.visitTables(ctx, r.manifest, func(_ digest, objects table) error {
		for index := 0; index < len(objects) && !objects.hasHiddenRecords(); index++ {
			expected := &objects[index]
			switch stored, err := advanceTo(expected.Key); {
			case err != nil:
				return err
			case stored.Key != expected.Key:
				return newChangedError(expected.Key, "is absent")
			case !r.isRestoredObject(&stored.ObjectInfo, expected):
				return newChangedError(stored.Key, "has another object")
			}
			r.options.Progress.AddDone(1, expected.Size)
		}
		return nil
	})
	if err == nil {
		_, err = advanceTo(keyspace.MaxBound)
	}
	return err
}

// isRestoredObject is isSameObject that, in the restore of a prefix, leaves an object with an S3 promotion in place.
func (r *restorer) isRestoredObject(stored, expected *quire.ObjectInfo) bool {
	if r.options.isPartial() {
		stored = new(removePromotion(*stored))
	}
	return isSameObject(stored, expected)
}

// removePromotion returns info without the id of an earlier S3 version. The restore of a prefix writes new versions.
func removePromotion(info quire.ObjectInfo) quire.ObjectInfo {
	if _, isPromoted := info.Metadata[keyspace.S3PromotionName]; isPromoted {
		info.Metadata = maps.Clone(info.Metadata)
		delete(info.Metadata, keyspace.S3PromotionName)
	}
	return info
}

func newChangedError(key, difference string) error {
	return fmt.Errorf("%w: key %q %s", ErrClusterChanged, key, difference)
}
