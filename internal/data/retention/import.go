package retention

import (
	"cmp"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
)

// A restore imports history in commits, so that it is replicated and replayed like any other. See journal/history-backup.md.
//
//  1. A put of keyspace.HistoryImportKey drops all rows, and suspends their expiry.
//  2. Each commit with rows in object.TagArchive rewrites their keys, which routes it to their replicas. It also
//     gives each current object its original version.
//  3. Each commit of keyspace.HistoryHorizonsKey adds purges and time jumps and lowers horizons, which makes the rows readable.
//  4. The delete of keyspace.HistoryImportKey ends the import.

// GetImport describes the last import, and is nil before the first. The result is immutable.
func (t *Table) GetImport() *retentionpb.Import { return t.lastImport.Load() }

// isReplacedByImport reports whether version is a state of this cluster before the last import, which the rows do not describe.
func (t *Table) isReplacedByImport(version keyspace.Version) bool {
	last := t.GetImport()
	return version < last.GetStartVersion() && !ContainsVersion(last.Versions, version)
}

// applyImportStep applies a mutation of commit if it is one of the steps 1, 3 and 4.
func (t *Table) applyImportStep(commit *object.Commit, mutation object.Mutation) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	next := t.GetImport().CloneVT()
	switch {
	case mutation.Key == keyspace.HistoryImportKey && !mutation.IsDelete():
		next, t.purges = &retentionpb.Import{StartVersion: commit.Version, IsInProgress: true}, nil
		t.erasures.replaceErasures(nil)
		for _, changed := range t.rules {
			changed.oldest = Horizon{Version: commit.Version, TimeMs: commit.TimeMs}
		}
	case !next.GetIsInProgress():
		return
	case mutation.Key == keyspace.HistoryImportKey:
		next.IsInProgress = false
		for _, changed := range slices.Concat(t.rules, t.purges) {
			changed.updateTimeMs, changed.startTimeMs = commit.TimeMs, commit.TimeMs
		}
	case mutation.Key == keyspace.HistoryHorizonsKey:
		page := decodeArchiveField(commit)
		next.Versions, next.TimeJumps = page.Versions, topology.TimeJumps(page.AcceptedTimeJumps).ClipToInterval(0, commit.TimeMs)
		t.lowerHorizons(page)
	default:
		return
	}
	next.LastStepVersion = commit.Version
	t.lastImport.Store(next)
}

func (t *Table) lowerHorizons(page *retentionpb.Archive) {
	for _, imported := range decodeRules(page.Purges) {
		t.purges.findOrAddRule(imported.prefix).oldest.raiseTo(imported.oldest)
	}
	for _, imported := range decodeRules(page.Rules) {
		if imported.inheritedDurationMs > 0 {
			t.importInheritance(imported.prefix)
		}
		if own := t.rules.findRule(imported.prefix); own != nil && own.durationMs > 0 && imported.durationMs > 0 {
			own.versioningStartTimeMs = imported.versioningStartTimeMs
			if own.oldest, own.formerDurations = imported.oldest, imported.formerDurations; imported.versioningDurationMs > 0 {
				own.versioningStartVersion = imported.versioningStartVersion
			}
		}
	}
}

// decodeArchiveField returns an empty page for a commit without the field. A gateway has encoded that, so it is well-formed.
func decodeArchiveField(commit *object.Commit) *retentionpb.Archive {
	page := new(retentionpb.Archive)
	if encoded, _ := commit.Fields.Find(object.TagArchive); page.UnmarshalVT(encoded) != nil {
		page.Reset()
	}
	return page
}

// ListImportedRows returns the rows that commits carry for the keys of their mutations. t has applied commits.
func (t *Table) ListImportedRows(commits []object.Commit) (rows []object.Entry) {
	last := t.GetImport()
	for index := range commits {
		commit := &commits[index]
		if commit.Version < last.GetStartVersion() || !last.GetIsInProgress() && commit.Version > last.GetLastStepVersion() {
			continue
		}
		for _, archived := range decodeArchiveField(commit).Rows {
			if hasMutation(commit, archived.Key) {
				rows = append(rows, object.Entry{Key: archived.Key, Version: archived.Version, Descriptor: archived.Value})
			}
		}
	}
	return rows
}

// isConsistent reports whether an export can have written r.
func (r *row) isConsistent() bool {
	if r.flags&flagErasureVersions != 0 {
		return false
	} else if r.flags&flagPrevious == 0 {
		return r.flags&flagPreviousErased == 0
	}
	return r.previous.Version < r.version
}

// AttachBody completes the header in archived with the body of source, the entry of its SourceKey.
func AttachBody(archived *retentionpb.ArchivedRow, source object.Entry) error {
	var restored, body object.Descriptor
	decoded, err := decodeArchivedRow(archived)
	switch {
	case IsCurrentVersion(archived):
		return nil
	case err == nil && !decoded.isConsistent():
		return errcode.New(errcode.InvalidArgument, "the row of key %q at version %d has the flags %#x and replaces version %d; expected an earlier version, and a replaced object for each flag of one",
			archived.Key, archived.Version, decoded.flags, decoded.previous.Version)
	case err == nil && !decoded.previous.Exists():
		return nil
	}
	if err = cmp.Or(err, restored.DecodeHeader(decoded.previous.Descriptor)); err != nil {
		return errcode.New(errcode.InvalidArgument, "the row of key %q at version %d is malformed", archived.Key, archived.Version)
	}
	if restored.Size > 0 {
		if body.Decode(source.Descriptor) != nil || body.Size != restored.Size || body.SHA256 != restored.SHA256 {
			return errcode.New(errcode.PreconditionFailed, "source key %q lacks the body with SHA-256 %x", archived.SourceKey, restored.SHA256)
		}
		restored.Inline, restored.Chunks, restored.Fields = body.Inline, body.Chunks, body.Fields.Without(object.TagOriginalVersion)
		restored.IsText, restored.IsDocument, restored.IsBinary = body.IsText, body.IsDocument, body.IsBinary
	}
	decoded.previous.Descriptor = restored.Append(nil)
	archived.Value, archived.SourceKey = decoded.appendValue(nil), ""
	return nil
}
