package backup

import (
	"context"
	"crypto/sha256"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// historyFiles names the retained history of a snapshot. It has only the versions of the objects if the cluster had no retention.
type historyFiles struct {
	// pages names compressed retentionpb.Archive files in the directory of the bodies. The first have the versions of the
	// objects, except in release 0.5.0. The last has the horizons, and the others rows.
	pages []digest
	// packs has each body that only rows need, under its digest in hexadecimal.
	packs []digest
}

func (h historyFiles) encodeNames() []byte {
	return appendDigests(appendDigests(nil, h.pages), h.packs)
}

func decodeHistoryFiles(encoded []byte) (historyFiles, error) {
	reader := codec.NewReader(encoded)
	return historyFiles{pages: readDigests(&reader), packs: readDigests(&reader)}, reader.Finish()
}

func (s store) readHistoryPage(name digest) (*retentionpb.Archive, error) {
	fileName, page := formatFileName(bodiesName, name), new(retentionpb.Archive)
	content, err := s.readHashedFile(fileName, name)
	if err != nil {
		return nil, err
	}
	if content, err = decompressData(content); err == nil {
		err = page.UnmarshalVT(content)
	}
	if err != nil {
		return nil, s.classifyDecodingError(fileName, err)
	}
	return page, nil
}

// saveHistoryPage keeps a remote file, and a local one that is intact.
func (w *writer) saveHistoryPage(page *retentionpb.Archive) error {
	content, err := page.MarshalVT()
	if err == nil {
		content, err = compressData(content)
	}
	if err != nil {
		return err
	}
	name := sha256.Sum256(content)
	fileName := formatFileName(bodiesName, name)
	w.manifest.history.pages, w.largeBodies[name] = append(w.manifest.history.pages, name), true
	if isListed, isUnlisted := w.lookUpRemoteBody(name); isListed {
		return nil
	} else if isUnlisted {
		return w.writeFile(fileName, content)
	}
	if isPresent, err := w.Exists(fileName); err != nil || isPresent && w.IsRemote() {
		return err
	} else if isPresent {
		if _, err := w.readHashedFile(fileName, name); err == nil {
			return nil
		}
	}
	return w.writeVerifiedFile(fileName, content)
}

// verifyHistory skips the large bodies in seenBodies, and adds the others.
func (s store) verifyHistory(ctx context.Context, files historyFiles, options Options, seenBodies map[digest]bool) error {
	return options.runTransfers(ctx, func(ctx context.Context, submit transferSubmitter) error {
		for _, name := range files.pages {
			submit(workerMemoryBytes, func() error {
				_, err := s.readHistoryPage(name)
				return err
			})
		}
		return prefetchInOrder(ctx, files.packs, tablePrefetchCount, s.readTable, func(name digest, objects table) error {
			s.submitPackCheck(submit, name, objects, new(progress.Counters))
			for _, info := range objects {
				if !isPacked(&info) && !seenBodies[info.SHA256] {
					seenBodies[info.SHA256] = true
					s.submitBodyCheck(ctx, submit, &info, new(progress.Counters))
				}
			}
			return nil
		})
	})
}
