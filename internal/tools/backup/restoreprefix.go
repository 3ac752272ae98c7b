package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/palisade-docs/quire"
)

// prefixRestorer restores into a prefix of a running cluster. It needs no marker: its fence keeps other writers
// out, and identifies an unfinished run.
type prefixRestorer struct {
	*restorer
	destination string
}

func restorePrefix(ctx context.Context, base *restorer) (Summary, error) {
	r := prefixRestorer{restorer: base, destination: base.options.getDestination()}
	activeSource, err := r.client.GetRestoreFence(ctx, r.destination)
	if err != nil {
		return Summary{}, err
	}
	if r.options.Version == 0 && r.options.Time.IsZero() {
		// An unfinished restore continues at its version, although the backup may have advanced.
		_, _ = fmt.Sscan(activeSource, &r.options.Version)
	}
	if r.point, err = r.selectPoint(r.options); err != nil {
		return Summary{}, err
	}
	r.fenceSource = fmt.Sprintf("%d %s %x", r.point.version, r.point.base.clusterID, hashKey(r.options.Prefix))
	isResumed := activeSource == r.fenceSource
	holdName := fmt.Sprintf("%s%s.%.8x", formatHoldPrefix(r.point.base.version), r.client.GetClusterID(), hashKey(r.destination))
	r.holdVersion(holdName)
	if err := r.beginRestore(ctx, isResumed); err != nil {
		if activeSource == "" && !errors.Is(err, quire.ErrOutcomeUnknown) {
			r.removeHold(holdName)
		}
		return Summary{}, err
	}
	version, err := r.writePrefix(ctx)
	if err != nil {
		return Summary{}, fmt.Errorf("%w: %w", ErrUnfinished, err)
	}
	r.removeHold(holdName)
	return r.buildRestoreSummary(version), nil
}

// beginRestore verifies the objects, and then sets the fence.
func (r prefixRestorer) beginRestore(ctx context.Context, isResumed bool) error {
	checkDestination := func() error {
		if isResumed || r.options.CanOverwrite {
			return nil
		}
		listing, err := r.client.List(ctx, r.destination, quire.Recursive(), quire.WithLimit(1))
		if err == nil && len(listing.Entries) > 0 {
			return fmt.Errorf("%w: it has key %q", ErrPrefixNotEmpty, listing.Entries[0].Key)
		}
		return err
	}
	if err := checkDestination(); err != nil {
		return err
	}
	if err := r.loadVerifiedState(ctx); err != nil {
		return err
	}
	if r.manifest.objectCount == 0 {
		return fmt.Errorf("%w under prefix %q at version %d", ErrNoObjects, r.options.Prefix, r.point.version)
	}
	if _, err := r.client.BeginRestoreFence(ctx, r.destination, r.fenceSource); err != nil {
		return err
	}
	err := checkDestination()
	if err != nil {
		_, endErr := r.client.EndRestoreFence(ctx, r.destination, r.fenceSource)
		return errors.Join(err, endErr)
	}
	return nil
}

// writePrefix ends the fence, and returns a version that has every object.
func (r prefixRestorer) writePrefix(ctx context.Context) (quire.Version, error) {
	err := r.restoreObjects(ctx)
	if err == nil && r.options.CanOverwrite {
		err = r.deleteExtraKeys(ctx)
	}
	if err == nil {
		err = r.compareListing(ctx)
	}
	if err == nil {
		_, err = r.client.EndRestoreFence(ctx, r.destination, r.fenceSource)
	}
	if err != nil {
		return 0, err
	}
	results, err := r.client.Read(ctx, quire.Reads{})
	if err != nil {
		return 0, err
	}
	return results.Version, nil
}

// deleteExtraKeys deletes the keys of the destination that the backup lacks.
func (r prefixRestorer) deleteExtraKeys(ctx context.Context) error {
	var keys []string
	deletePage := func() error {
		_, err := r.client.Transact(ctx, func(tx *quire.Tx) error {
			_, err := r.statWhileRestoring(ctx, tx, keys)
			for _, key := range keys {
				tx.Delete(key)
			}
			return err
		})
		keys = nil
		return err
	}
	err := r.visitExtraKeys(ctx, func(key string) error {
		if keys = append(keys, key); len(keys) < maxPackObjectCount {
			return nil
		}
		return deletePage()
	})
	if err != nil {
		return err
	}
	return deletePage()
}

// statWhileRestoring returns the object or nil for each of keys. It fails if the restore had ended or was abandoned
// at the snapshot of tx, so tx cannot replace a later write of another client.
func (r *restorer) statWhileRestoring(ctx context.Context, tx *quire.Tx, keys []string) ([]*quire.ObjectInfo, error) {
	if !r.options.isPartial() {
		return r.statWithMarker(ctx, tx, keys)
	}
	results, err := tx.Read(ctx, quire.Reads{Stats: keys})
	if err != nil {
		return nil, err
	}
	if source, err := r.client.GetRestoreFence(ctx, r.options.getDestination()); source != r.fenceSource {
		return nil, cmp.Or(err, errors.New("another client has abandoned or finished this restore"))
	}
	return results.Stats, nil
}
