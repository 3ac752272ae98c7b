package workload

import (
	"context"
	"errors"
	"hash/crc32"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

const (
	movesPerTransaction = 6
	otherTenantShare    = 0.05
	// maxSubstituteCount bounds the search for a source that has enough files.
	maxSubstituteCount = 8
)

// errTooFewFiles ends a transaction whose listing has too few files. It is neither a commit nor a failure.
var errTooFewFiles = errors.New("the folder has too few files to move")

// folderMove is one folder transaction, through all of its attempts.
type folderMove struct {
	worker              *worker
	source, destination int
	moveCount           int
	// planDelay slows each attempt between its read and its commit.
	planDelay time.Duration
	request   FolderTransaction

	attemptCount            int
	firstReadAt, lastReadAt time.Duration
	// The remaining fields describe the latest attempt, the only one that can have committed.
	moves                           []Move
	sourceChange, destinationChange folderChange
}

// beginMove registers a transaction in the ledger. The caller passes its outcome to settle.
func (w *worker) beginMove(source, destination, moveCount int) *folderMove {
	m := &folderMove{worker: w, source: source, destination: destination, moveCount: moveCount}
	m.request = FolderTransaction{
		Source: w.layout.folders[source].prefix, Destination: w.layout.folders[destination].prefix, BuildPlan: m.buildPlan,
		IsTraced: w.options.TraceShare > 0 && w.random.Float64() < w.options.TraceShare,
	}
	w.ledger.beginWrite(source)
	w.ledger.beginWrite(destination)
	return m
}

// beginBalancedMove is beginMove with the balancer's destination. The caller passes the outcome to
// settleBalanced.
func (w *worker) beginBalancedMove(drawnFolder int) *folderMove {
	source, destination := w.chooseFolders(drawnFolder)
	return w.beginMove(source, destination, movesPerTransaction)
}

// chooseFolders reserves destination in the balancer.
func (w *worker) chooseFolders(drawnFolder int) (source, destination int) {
	source = w.findSource(drawnFolder)
	return source, w.balancer.reserveDestination(source, w.random.Float64() < otherTenantShare)
}

// findSource returns drawnFolder or, if that is depleted, a folder that is not: preferably one of
// the same tenant, whose move then refills it. Without this, a folder with more than half of its
// tenant's traffic would become empty, since 95% of its refills come from the tenant's other folders.
func (w *worker) findSource(drawnFolder int) int {
	if !w.isDepleted(drawnFolder) {
		return drawnFolder
	}
	siblings := w.balancer.tenants[w.layout.folders[drawnFolder].tenant].folders
	for _, candidates := range [...][]int{siblings, w.activeFolders} {
		for range maxSubstituteCount {
			if candidate := candidates[w.random.IntN(len(candidates))]; !w.isDepleted(candidate) {
				w.substitutedCount.Add(1)
				return candidate
			}
		}
	}
	return drawnFolder
}

// isDepleted reports whether folder has too few files for a transaction, or lacks more than a
// quarter of its target size and more than two transactions' files.
func (r *runner) isDepleted(folder int) bool {
	fileCount, targetSize := r.getFileCount(folder), int(r.layout.folders[folder].targetSize)
	return fileCount < movesPerTransaction || targetSize-fileCount > max(targetSize/4, 2*movesPerTransaction)
}

// commit runs the transaction on the backend.
func (m *folderMove) commit(ctx context.Context) (uint64, error) {
	m.request.EntryBuffer = m.worker.entryBuffer
	version, err := m.worker.backend.TransactFolder(ctx, &m.request)
	m.worker.recycleEntries(m.request.EntryBuffer)
	m.request.EntryBuffer = nil
	if err == nil {
		m.worker.commitCount.Add(1)
		m.worker.offerCommit(version, m.source)
	}
	return version, err
}

// buildPlan picks moveCount files at random. It reorders contents.Entries.
func (m *folderMove) buildPlan(contents FolderContents) (Plan, error) {
	w := m.worker
	m.lastReadAt = w.getElapsed()
	if m.attemptCount++; m.attemptCount == 1 {
		m.firstReadAt = m.lastReadAt
	}
	revision, err := parseRevision(contents.Manifest)
	if err != nil {
		return Plan{}, err
	}
	files := contents.Entries[:0]
	for _, entry := range contents.Entries {
		if isMovable(entry.Key[len(m.request.Source):]) {
			files = append(files, entry)
		}
	}
	if fileCountDelta := w.ledger.correctSize(m.source, len(files)); fileCountDelta != 0 {
		w.balancer.correctSize(m.source, fileCountDelta)
	}
	if len(files) < m.moveCount {
		return Plan{}, errTooFewFiles
	}
	m.moves = make([]Move, m.moveCount)
	m.sourceChange = folderChange{fileCountDelta: -m.moveCount, revision: revision + 1}
	m.destinationChange = folderChange{fileCountDelta: m.moveCount}
	for index := range m.moves {
		picked := index + w.random.IntN(len(files)-index)
		files[index], files[picked] = files[picked], files[index]
		file := files[index]
		movedName := w.layout.getMovedName(file.Key)
		m.moves[index] = Move{From: file.Key, To: m.request.Destination + movedName}
		m.sourceChange.digestDelta -= w.ledger.hashFile(file.Key[len(m.request.Source):], file.Checksum)
		m.destinationChange.digestDelta += w.ledger.hashFile(movedName, file.Checksum)
	}
	content := manifest{revision: revision + 1, fileCount: len(files) - m.moveCount, recentFiles: files[:m.moveCount]}
	body := content.encode(w.layout.manifestBytes, w.layout.vocabulary, distribution.Sequence(w.random.Uint64()))
	m.sourceChange.manifestCRC = crc32.ChecksumIEEE(body)
	time.Sleep(m.planDelay)
	return Plan{Moves: m.moves, Manifest: body}, nil
}

func (m *folderMove) buildResult(err error) result {
	return result{attemptCount: m.attemptCount, firstReadAt: m.firstReadAt, lastReadAt: m.lastReadAt, stages: m.request.Stages, err: err}
}

func (m *folderMove) settle(isCommitted bool, version uint64) {
	m.worker.ledger.finishWrite(m.source, m.sourceChange, isCommitted, version)
	m.worker.ledger.finishWrite(m.destination, m.destinationChange, isCommitted, version)
	if isCommitted {
		for _, move := range m.moves {
			m.worker.setFileLocation(move.To, m.destination)
		}
	}
}

func (m *folderMove) settleBalanced(isCommitted bool, version uint64) {
	m.settle(isCommitted, version)
	m.worker.balancer.finishMove(m.source, m.destination, isCommitted)
}

// runFolderTransaction is the standard folder transaction.
func runFolderTransaction(ctx context.Context, w *worker, folder int) result {
	move := w.beginBalancedMove(folder)
	version, err := move.commit(ctx)
	settle := move.settleBalanced
	if _, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown {
		// The outcome is resolved only after the run. Until then the balancer would let the folders of such commits run empty.
		w.ledger.assumeSizeChange(move.source, -movesPerTransaction)
		w.ledger.assumeSizeChange(move.destination, movesPerTransaction)
		w.balancer.finishMove(move.source, move.destination, true)
		settle = move.settle
	}
	w.ledger.settleOutcome(version, err, settle)
	return move.buildResult(err)
}
