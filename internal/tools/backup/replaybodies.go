package backup

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire"
)

// collectBodies copies the small bodies of the changed keys to the scratch database. A moved body may be in any
// segment or pack, so it searches the log, then likelyPacks, and then the other packs, until none is missing.
func (r *replay) collectBodies(ctx context.Context, likelyPacks []digest) error {
	err := r.visitMissingBodies(ctx, func(info *quire.ObjectInfo, isMarked bool) error {
		if isMarked {
			return nil
		}
		r.missingCount.Add(1)
		return r.scratch.setValue(scratchBody, info.SHA256, nil)
	})
	if err != nil || r.missingCount.Load() == 0 {
		return err
	}
	packs := r.point.base.packs
	if len(likelyPacks) > 0 {
		start := slices.Index(packs, likelyPacks[0])
		packs = slices.Concat(packs[start:], packs[:start])
	}
	err = r.options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		isSearching := func() bool { return ctx.Err() == nil && r.missingCount.Load() > 0 }
		for index := len(r.parts) - 1; index >= 0 && isSearching(); index-- {
			submit(func() error { return r.addBodies(r.files.readPart(r.parts[index].owner, r.parts[index].name)) })
		}
		for index := 0; index < len(packs) && isSearching(); index++ {
			submit(func() error { return r.searchPack(packs[index]) })
		}
		return ctx.Err()
	})
	if err != nil || r.missingCount.Load() == 0 {
		return err
	}
	return r.visitMissingBodies(ctx, func(info *quire.ObjectInfo, _ bool) error {
		return r.files.newDamageError(logName, "and its snapshot lack the body of key %q with SHA-256 %x", info.Key, info.SHA256)
	})
}

// visitMissingBodies visits the changed objects whose small bodies the scratch database lacks.
func (r *replay) visitMissingBodies(ctx context.Context, visit func(info *quire.ObjectInfo, isMarked bool) error) error {
	for change, err := range r.scratch.scanChanges {
		if info := change.Object; err == nil && info != nil && isPacked(info) && info.Size > 0 {
			body, isMarked, getErr := r.scratch.getValue(scratchBody, info.SHA256)
			if err = getErr; err == nil && len(body) == 0 {
				err = visit(info, isMarked)
			}
		}
		if err = cmp.Or(err, ctx.Err()); err != nil {
			return err
		}
	}
	return nil
}

func (r *replay) isBodyMissing(name digest) (bool, error) {
	body, isMarked, err := r.scratch.getValue(scratchBody, name)
	return isMarked && len(body) == 0, err
}

// searchPack reads the bodies of a pack only if its table has a missing one.
func (r *replay) searchPack(name digest) error {
	objects, err := r.files.readTable(name)
	for _, info := range objects.listPackedBodies() {
		if isMissing, err := r.isBodyMissing(info.SHA256); err != nil {
			return err
		} else if isMissing {
			_, bodies, err := r.files.readPack(name)
			return r.addBodies(bodies, err)
		}
	}
	return err
}

// addBodies stores those of bodies that are missing, unless readErr is set.
func (r *replay) addBodies(bodies map[digest][]byte, readErr error) error {
	if readErr != nil {
		return readErr
	}
	for name, body := range bodies {
		r.bodyMutexes[name[0]].Lock()
		isMissing, err := r.isBodyMissing(name)
		if isMissing {
			err = r.scratch.setValue(scratchBody, name, body)
			r.missingCount.Add(-1)
		}
		r.bodyMutexes[name[0]].Unlock()
		if err != nil {
			return err
		}
	}
	return nil
}
