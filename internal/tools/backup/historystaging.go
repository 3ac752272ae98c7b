package backup

import (
	"context"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"slices"
	"sync"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// stagingPrefix and a digest name a body that only history has, while the imported rows copy its descriptor. Such a key
// is never replaced, so the collector finds its chunks there until the import has ended.
const stagingPrefix = keyspace.HiddenPrefix + "/restored-bodies/"

func formatStagingKey(name digest) string { return stagingPrefix + hex.EncodeToString(name[:]) }

// bodyStager puts the needed bodies of a historyReplay.
type bodyStager struct {
	*restorer
	// claimMutex gives each body to one worker.
	claimMutex sync.Mutex
}

func (r *restorer) stageBodies(ctx context.Context) error {
	r.options.Progress.StartPhase("Restoring replaced bodies", 0, 0)
	s := &bodyStager{restorer: r}
	return runSteps(ctx, s.stageSmallBodies, s.stageLargeBodies)
}

func (s *bodyStager) stageSmallBodies(ctx context.Context) error {
	packs := s.point.base.history.packs
	if len(s.point.chain) > 0 {
		packs = slices.Concat(packs, s.point.base.packs)
	}
	return s.options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		for index := 0; index < len(packs) && ctx.Err() == nil; index++ {
			submit(func() error {
				_, bodies, err := s.readPackFile(packs[index], true)
				return errors.Join(err, s.putNeededBodies(ctx, bodies))
			})
		}
		for index := 0; index < len(s.history.parts) && ctx.Err() == nil; index++ {
			submit(func() error {
				bodies, err := s.readPart(s.history.parts[index].owner, s.history.parts[index].name)
				return errors.Join(err, s.putNeededBodies(ctx, bodies))
			})
		}
		return ctx.Err()
	})
}

// claimBodies returns those of bodies that are needed, and unmarks them.
func (s *bodyStager) claimBodies(bodies map[digest][]byte) (names []digest, err error) {
	s.claimMutex.Lock()
	defer s.claimMutex.Unlock()
	for name := range bodies {
		_, isNeeded, err := s.history.db.getValue(scratchNeededBody, name)
		if isNeeded {
			names, err = append(names, name), s.history.db.deleteValue(scratchNeededBody, name)
		}
		if err != nil {
			return nil, err
		}
	}
	return names, nil
}

func (s *bodyStager) putNeededBodies(ctx context.Context, bodies map[digest][]byte) error {
	claimed, err := s.claimBodies(bodies)
	for names := range slices.Chunk(claimed, maxPackObjectCount) {
		if err := s.putMissing(ctx, names, func(tx *quire.Tx, name digest) { tx.Put(formatStagingKey(name), bodies[name]) }); err != nil {
			return err
		}
	}
	return err
}

func (s *bodyStager) putMissing(ctx context.Context, names []digest, put func(*quire.Tx, digest)) error {
	keys := make([]string, len(names), len(names)+1)
	for index, name := range names {
		keys[index] = formatStagingKey(name)
	}
	keys = append(keys, keyspace.HistoryImportKey)
	_, err := s.client.Transact(ctx, func(tx *quire.Tx) error {
		stats, err := s.statWithMarker(ctx, tx, keys)
		if err != nil {
			return err
		} else if stats[len(names)] == nil {
			// That run may have deleted the staged bodies already, and nothing would delete further ones.
			return errors.New("another run of this restore has imported the history")
		}
		for index, name := range names {
			if stats[index] == nil {
				put(tx, name)
			}
		}
		return nil
	})
	s.options.Progress.AddDone(int64(len(names)), 0)
	return err
}

// stageLargeBodies expects that no small body is left.
func (s *bodyStager) stageLargeBodies(ctx context.Context) error {
	return s.options.runTransfers(ctx, func(ctx context.Context, submit transferSubmitter) error {
		return s.history.db.scanValues(ctx, scratchNeededBody, func(name, encodedSize []byte) error {
			size, _ := binary.Uvarint(encodedSize)
			info := &quire.ObjectInfo{Key: formatStagingKey(digest(name)), Size: int64(size), SHA256: digest(name)}
			if isPacked(info) {
				return s.newDamageError(manifestName, "and its log lack the replaced body with SHA-256 %x", name)
			}
			submit(estimateStreamMemory(info), func() error {
				if _, err := s.client.Stat(ctx, info.Key); !errors.Is(err, quire.ErrNotFound) {
					return err
				}
				return s.uploadBody(ctx, info, func(upload *quire.Upload) error {
					return s.putMissing(ctx, []digest{info.SHA256}, func(tx *quire.Tx, _ digest) { tx.PutUpload(info.Key, upload) })
				})
			})
			return nil
		})
	})
}
