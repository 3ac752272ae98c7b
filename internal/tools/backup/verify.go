package backup

import (
	"cmp"
	"context"
	"errors"
)

// Verify reads one whole version of the backup and checks it against its manifest. It needs no cluster and no
// write access.
func Verify(ctx context.Context, options Options) (Summary, error) {
	files := store{options.FS, options.Directory}
	m, err := files.selectManifest(options)
	if err == nil {
		if err = files.verifyFiles(ctx, m, options); errors.Is(err, ErrDamaged) {
			// An update may have removed the version meanwhile.
			options.Version = m.version
			if _, selectionErr := files.selectManifest(options); errors.Is(selectionErr, ErrVersionNotRetained) {
				err = selectionErr
			}
		}
	}
	if err != nil {
		return Summary{}, err
	}
	return m.buildSummary(), nil
}

func (s store) verifyFiles(ctx context.Context, m *manifest, options Options) error {
	counters := options.Progress
	counters.StartPhase("Verifying", m.objectCount, m.byteCount)
	seenBodies := make(map[digest]bool)
	err := options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		return s.visitTables(ctx, m, func(name digest, objects table) error {
			submit(func() error {
				_, _, err := s.readPack(name)
				counters.AddDone(objects.countPacked())
				return err
			})
			for index := range objects {
				switch info := &objects[index]; {
				case isPacked(info):
				case seenBodies[info.SHA256]:
					counters.AddDone(1, info.Size)
				default:
					seenBodies[info.SHA256] = true
					submit(func() error {
						defer counters.AddDone(1, 0)
						return s.verifyBody(s.getFilePath(bodiesName, info.SHA256), info, counters.NewWriter(ctx))
					})
				}
			}
			return nil
		})
	})
	for index := 0; index < len(m.outcomePages) && err == nil; index++ {
		_, err = s.readOutcomePage(m.outcomePages[index])
		err = cmp.Or(err, ctx.Err())
	}
	return err
}

// visitTables visits the tables of m in key order, and checks their order and their totals.
func (s store) visitTables(ctx context.Context, m *manifest, visit func(name digest, objects table) error) error {
	var objectCount, byteCount int64
	var previousKey string
	for _, name := range m.packs {
		if err := ctx.Err(); err != nil {
			return err
		}
		objects, err := s.readTable(name)
		if err != nil {
			return err
		}
		if objects[0].Key <= previousKey {
			return newDamageError(s.getPath(manifestName), "has key %q after key %q", objects[0].Key, previousKey)
		}
		if !objects.hasHiddenRecords() {
			objectCount += int64(len(objects))
		}
		for index := range objects {
			byteCount, previousKey = byteCount+objects[index].Size, objects[index].Key
		}
		if err := visit(name, objects); err != nil {
			return err
		}
	}
	if objectCount != m.objectCount || byteCount != m.byteCount {
		return newDamageError(s.getPath(manifestName), "states %d objects of %d bytes, but its packs have %d of %d", m.objectCount, m.byteCount, objectCount, byteCount)
	}
	return nil
}
