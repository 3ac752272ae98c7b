package backup

import (
	"cmp"
	"context"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// A page of rows ends at one row in meanPageRowCount, chosen by its hash so that snapshots share their unchanged pages.
const meanPageRowCount = 8192

// historyReadsPerWorker hides the round trips of bodies that are slightly too large for a pack.
const historyReadsPerWorker = 4

// historyWriter saves the retained history of one snapshot. It spools the rows to a scratch database, keeps the
// previous snapshot's packs of which they need every body, and reads the other bodies from the cluster. So no
// snapshot refers to a body that was purged before it.
type historyWriter struct {
	*writer
	db *scratch
	// streamBudget has the memory of the large bodies in flight, and submit writes the packs.
	streamBudget *transferBudget
	submit       func(task func() error)
	// horizons and last become the last page.
	horizons retention.Table
	last     retentionpb.Archive

	// page, and objects with their bodies, are unfinished.
	page      retentionpb.Archive
	pageBytes int
	objects   table
	bodies    map[digest][]byte
	packBytes int64
}

// neededBody has the rows that replaced a body.
type neededBody struct {
	info quire.ObjectInfo
	rows []*retentionpb.ArchivedRow
}

func newHistoryWriter(w *writer) *historyWriter {
	return &historyWriter{writer: w, bodies: map[digest][]byte{}, streamBudget: w.options.newTransferBudget()}
}

// saveHistory follows spoolRows, and markSaved for the objects of the snapshot.
func (h *historyWriter) saveHistory(ctx context.Context) error {
	if h.db == nil {
		return nil
	}
	if err := h.keepNeededPacks(ctx); err != nil {
		return err
	}
	if err := h.options.runWorkers(ctx, func(ctx context.Context, submit func(func() error)) error {
		h.submit = submit
		if err := h.db.scanValues(ctx, scratchSpooledPage, func(_, encodedPage []byte) error { return h.saveRows(ctx, encodedPage) }); err != nil {
			return err
		}
		h.finishPack()
		return h.finishPage()
	}); err != nil {
		return err
	}
	horizons := h.horizons.Encode()
	h.last.Rules, h.last.Purges, h.last.TimeJumps = horizons.GetRules(), horizons.GetPurges(), h.horizons.ListRetainedTimeJumps()
	return h.saveHistoryPage(&h.last)
}

// spoolRows opens db, unless the cluster has no retention.
func (h *historyWriter) spoolRows(ctx context.Context) error {
	var rowCount int64
	for encodedPage, err := range h.client.ExportHistory(h.snapshot.ShareWith(ctx), h.manifest.version) {
		if coded, isCoded := errors.AsType[*quire.Error](err); isCoded && coded.Code == quire.CodeUnknownEndpoint && h.db == nil {
			return nil // Releases through 0.4.0 have no history.
		} else if err == nil && h.db == nil {
			h.db, err = openScratch(nil)
		}
		page, needed, decodeErr := decodeExportedPage(encodedPage)
		if err = cmp.Or(err, decodeErr); err != nil {
			return err
		}
		h.horizons.MergeHorizons(page)
		h.last.Versions, h.last.TimeMs = page.Versions, cmp.Or(h.last.TimeMs, page.TimeMs)
		for _, body := range needed {
			err = cmp.Or(err, h.db.setValue(scratchNeededBody, body.info.SHA256, nil))
		}
		if err = cmp.Or(err, h.db.setKey(binary.BigEndian.AppendUint64([]byte(scratchSpooledPage), uint64(rowCount)), encodedPage)); err != nil {
			return err
		}
		rowCount += int64(len(page.Rows))
	}
	return nil
}

func decodeExportedPage(encodedPage []byte) (page *retentionpb.Archive, needed []*neededBody, err error) {
	page, bodies := new(retentionpb.Archive), map[digest]*neededBody{}
	if err := page.UnmarshalVT(encodedPage); err != nil {
		return nil, nil, err
	}
	for _, row := range page.Rows {
		size, name, err := retention.GetArchivedBody(row)
		if err != nil {
			return nil, nil, err
		} else if size == 0 {
			continue
		}
		if bodies[name] == nil {
			bodies[name] = &neededBody{info: quire.ObjectInfo{Key: hex.EncodeToString(name[:]), Size: int64(size), SHA256: name}}
			needed = append(needed, bodies[name])
		}
		bodies[name].rows = append(bodies[name].rows, row)
	}
	return page, needed, nil
}

func (h *historyWriter) markSaved(objects ...quire.ObjectInfo) (err error) {
	for index := 0; index < len(objects) && h.db != nil; index++ {
		err = cmp.Or(err, h.db.deleteValue(scratchNeededBody, objects[index].SHA256))
	}
	return err
}

func (h *historyWriter) keepNeededPacks(ctx context.Context) error {
	previous, err := h.readNewestIntactManifest()
	if err != nil {
		return err
	}
	readIntactTable := func(name digest) (objects table, err error) {
		if objects, err = h.readTable(name); err == nil && !h.IsRemote() {
			err = h.verifyHistory(ctx, historyFiles{packs: []digest{name}}, h.options, map[digest]bool{})
		} else if err == nil {
			err = h.checkLargeBodiesExist(objects)
		}
		if errors.Is(err, ErrDamaged) {
			h.options.Warn(err.Error() + "; reading its bodies again")
			return nil, nil
		}
		return objects, err
	}
	return prefetchInOrder(ctx, previous.history.packs, tablePrefetchCount, readIntactTable, func(name digest, objects table) error {
		for index := range objects {
			if _, isNeeded, err := h.db.getValue(scratchNeededBody, objects[index].SHA256); !isNeeded {
				return err
			}
		}
		if len(objects) > 0 {
			h.manifest.history.packs = append(h.manifest.history.packs, name)
		}
		return h.markSaved(objects...)
	})
}

func (h *historyWriter) checkLargeBodiesExist(objects table) error {
	for index := range objects {
		if isListed, _ := h.lookUpRemoteBody(objects[index].SHA256); isListed || isPacked(&objects[index]) {
			continue
		}
		name := formatFileName(bodiesName, objects[index].SHA256)
		if isPresent, err := h.Exists(name); err != nil {
			return err
		} else if !isPresent {
			return h.newDamageError(name, "is missing")
		}
	}
	return nil
}

// saveRows saves the missing bodies of a spooled page, and then its rows.
func (h *historyWriter) saveRows(ctx context.Context, encodedPage []byte) error {
	page, needed, err := decodeExportedPage(encodedPage)
	needed = slices.DeleteFunc(needed, func(body *neededBody) bool {
		_, isNeeded, getErr := h.db.getValue(scratchNeededBody, body.info.SHA256)
		err = cmp.Or(err, getErr)
		return !isNeeded
	})
	if err != nil {
		return err
	}
	fetchBody := func(body *neededBody) ([]byte, error) { return h.fetchBody(ctx, body) }
	if err := prefetchInOrder(ctx, needed, h.options.getWorkerCount()*historyReadsPerWorker, fetchBody, h.addBody); err != nil {
		return err
	}
	for _, row := range page.Rows {
		h.page.Rows, h.pageBytes = append(h.page.Rows, row), h.pageBytes+row.SizeVT()
		if codec.ComputeChecksum(binary.AppendUvarint([]byte(row.Key), row.Version))%meanPageRowCount == 0 || h.pageBytes >= maxPackBytes {
			err = cmp.Or(err, h.finishPage())
		}
	}
	return err
}

// fetchBody returns a small body, and saves a large one. It removes those of body.rows that have become unreadable since their export.
func (h *historyWriter) fetchBody(ctx context.Context, body *neededBody) ([]byte, error) {
	for ; len(body.rows) > 0; body.rows = body.rows[1:] {
		info := body.info
		info.Key, info.Version = body.rows[0].Key, body.rows[0].Version-1
		if content, isGone, err := h.readRetainedBody(ctx, info); !isGone {
			return content, err
		}
		if err := retention.MarkBodyErased(body.rows[0]); err != nil {
			return nil, err
		}
	}
	return nil, nil
}

// readPastBody applies the erasures and purges through the history snapshot of ctx.
func (h *historyWriter) readPastBody(ctx context.Context, info *quire.ObjectInfo) ([]byte, error) {
	if !isPacked(info) {
		defer h.streamBudget.acquireMemory(estimateStreamMemory(info))()
		snapshot, err := h.client.SnapshotAt(ctx, info.Version, quire.PinOnlyPrefix(info.Key))
		if err != nil {
			return nil, err
		}
		defer snapshot.Close()
		transfer := bodyTransfer{updater: h.updater, info: info, stream: snapshotBodies{snapshot: snapshot}.newStream(info.Key, nil), counters: &progress.Counters{}}
		isListed, isUnlisted := h.lookUpRemoteBody(info.SHA256)
		if transfer.isAbsent = isUnlisted; !isListed {
			err = transfer.saveBody(ctx)
		}
		if err == nil {
			// The open snapshot ignores a purge during the transfer.
			_, err = h.client.ReadAt(ctx, info.Version, quire.Reads{Stats: []string{info.Key}})
		}
		return nil, err
	}
	results, err := h.client.ReadAt(ctx, info.Version, quire.Reads{Gets: []string{info.Key}})
	if err != nil {
		return nil, err
	} else if results.Gets[0] == nil || sha256.Sum256(results.Gets[0].Body) != info.SHA256 {
		return nil, fmt.Errorf("key %q at version %d lacks the body with SHA-256 %x, which its history names", info.Key, info.Version, info.SHA256)
	}
	h.transferredBytes.Add(info.Size)
	return results.Gets[0].Body, nil
}

func (h *historyWriter) addBody(body *neededBody, content []byte) error {
	if len(body.rows) == 0 {
		return nil
	}
	itemBytes := getPackedBytes(&body.info)
	if len(h.objects) == maxPackObjectCount || h.packBytes+itemBytes > maxPackBytes {
		h.finishPack()
	}
	h.objects, h.bodies[body.info.SHA256], h.packBytes = append(h.objects, body.info), content, h.packBytes+itemBytes
	return h.markSaved(body.info)
}

func (h *historyWriter) finishPack() {
	objects, bodies := h.objects, h.bodies
	if h.objects, h.bodies, h.packBytes = nil, map[digest][]byte{}, 0; len(objects) == 0 {
		return
	}
	slices.SortFunc(objects, func(a, b quire.ObjectInfo) int { return cmp.Compare(a.Key, b.Key) })
	encodedTable := objects.encodeTable()
	h.manifest.history.packs = append(h.manifest.history.packs, sha256.Sum256(encodedTable))
	h.submit(func() error { return h.writePack(objects, encodedTable, bodies) })
}

func (h *historyWriter) finishPage() (err error) {
	if len(h.page.Rows) > 0 {
		err = h.saveHistoryPage(&h.page)
	}
	h.page.Rows, h.pageBytes = nil, 0
	return err
}
