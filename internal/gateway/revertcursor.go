package gateway

import (
	"context"
	"strings"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// revertPass is one scan of a batched revert, in key order. A revert in place that exceeds one batch makes the creatingPass,
// the overwritingPass and the finalPass, so that a moved object regains its old key before it loses its new one.
type revertPass byte

const (
	firstPass revertPass = iota
	// shrinkingPass writes only the keys whose usage falls.
	shrinkingPass
	finalPass
	// pairingPass replaces those two without a retention. Each batch also deletes later keys with the bodies that it writes.
	pairingPass
	// creatingPass writes only the absent keys.
	creatingPass
	// overwritingPass deletes no key.
	overwritingPass
	// deduplicatingPass follows a refusal in the pairingPass. It deletes the duplicates that the earlier passes have left.
	deduplicatingPass
	// finalPairingPass then resumes the pairingPass. Its refusal ends the revert.
	finalPairingPass
)

func (p revertPass) isPairing() bool { return p == pairingPass || p == finalPairingPass }

// countsObjects is true for exactly one of the passes that cover a key.
func (p revertPass) countsObjects() bool { return p == firstPass || p == finalPass || p.isPairing() }

// skipsKey reports whether p leaves the replacement of current by old to a later pass.
func (p revertPass) skipsKey(old, current []byte) bool {
	switch p {
	case shrinkingPass:
		return old != nil && object.GetUsage(old).Bytes >= object.GetUsage(current).Bytes
	case creatingPass:
		return current != nil
	}
	return p == overwritingPass && old == nil
}

// cursorMarker starts no key. Release 0.5.0 takes it for the end of the keys, so it requires release.ClusterVersion6.
const cursorMarker = 0xff

// revertCursor is a PastSource.Start. Its positions are keys without the prefix of the revert.
type revertCursor struct {
	pass     revertPass
	position string
	// finalStart, in the shrinkingPass, is the position at which the firstPass stopped. In the deduplicatingPass, it is that of the pairingPass.
	finalStart string
}

// parseRevertCursor takes bytes without cursorMarker for a position of the firstPass.
func parseRevertCursor(start []byte) (cursor revertCursor, err error) {
	if len(start) == 0 || start[0] != cursorMarker {
		return revertCursor{position: string(start)}, nil
	}
	reader := codec.NewReader(start[1:])
	cursor = revertCursor{pass: revertPass(reader.ReadUint8()), finalStart: string(reader.ReadBytes()), position: string(reader.GetRemaining())}
	if reader.Err() != nil || cursor.pass > finalPairingPass || len(cursor.finalStart) > keyspace.MaxKeyBytes+1 {
		return cursor, errcode.New(errcode.InvalidArgument, "past.start is malformed; expected the next_start of the previous batch")
	}
	return cursor, nil
}

func (c revertCursor) encodeWithMarker() []byte {
	return append(codec.AppendBytes([]byte{cursorMarker, byte(c.pass)}, c.finalStart), c.position...)
}

// encodeNextStart returns the start of the batch at position, which is keyspace.MaxBound at the end of the pass.
func (c revertCursor) encodeNextStart(position string) []byte {
	switch c.position = position; {
	case position == keyspace.MaxBound && c.pass == shrinkingPass:
		return revertCursor{pass: finalPass, position: c.finalStart}.encodeWithMarker()
	case position == keyspace.MaxBound && c.pass == creatingPass:
		return revertCursor{pass: overwritingPass}.encodeWithMarker()
	case position == keyspace.MaxBound && c.pass == overwritingPass:
		return revertCursor{pass: finalPass}.encodeWithMarker()
	case position == keyspace.MaxBound && c.pass == deduplicatingPass:
		return revertCursor{pass: finalPairingPass, position: c.finalStart}.encodeWithMarker()
	case position == keyspace.MaxBound:
		return nil
	case c.pass == firstPass:
		return []byte(position)
	}
	return c.encodeWithMarker()
}

func (g *Gateway) hasRevertPasses() bool {
	return topology.GetClusterVersion(g.config.View.GetState().Map.ClusterMap) >= release.ClusterVersion6
}

// beginShrinkingPass replaces a batch that reserveQuotas has refused with quotaErr by an empty one, after which the revert
// frees space before it takes more. Without a retention it begins the pairingPass, since a failure of the finalPass could then
// leave an object under neither of the keys of its move. A refusal in the pairingPass begins the deduplicatingPass.
func (g *Gateway) beginShrinkingPass(ctx context.Context, attempt *commitAttempt, w write, quotaErr error) error {
	cursor, err := parseRevertCursor(w.past.Start)
	if cursor.pass == creatingPass || cursor.pass == overwritingPass {
		cursor = revertCursor{} // Those passes have skipped keys before their position.
	}
	if err != nil || !errcode.Has(quotaErr, errcode.QuotaExceeded) || !w.past.Batched || w.key != w.destination || !g.hasRevertPasses() {
		return quotaErr
	}
	if cursor.pass == pairingPass {
		attempt.revert = &quirev1.RevertResult{NextStart: revertCursor{pass: deduplicatingPass, finalStart: cursor.position}.encodeWithMarker()}
		return nil
	} else if cursor.pass != firstPass {
		return quotaErr
	}
	next := revertCursor{pass: shrinkingPass, position: cursor.position, finalStart: cursor.position}
	if rule, err := g.shards.findRetention(ctx, w.key, g.shards.resolveAlias(w.past.Version)); err != nil {
		return err
	} else if rule == nil || !strings.HasPrefix(w.key, rule.Prefix) {
		next = revertCursor{pass: pairingPass, position: cursor.position}
	}
	attempt.revert = &quirev1.RevertResult{NextStart: next.encodeWithMarker()}
	return nil
}

// correctResentRevert follows the decision of attempt, which admitAndCertify may have refused with planErr. If another request has decided
// the id, its plan may have had another end, so the caller must repeat the batch.
func (g *Gateway) correctResentRevert(attempt *commitAttempt, request *quirev1.CommitRequest, planErr error) {
	if len(request.Writes) != 1 || !attempt.outcome.IsDuplicate && planErr == nil {
		return
	}
	past := request.Writes[0].GetCopy().GetPast()
	switch cursor, _ := parseRevertCursor(past.GetStart()); {
	case past.GetBatched() && (cursor.pass != firstPass || g.hasRevertPasses()):
		// A later pass proves release.ClusterVersion6, even if the map of this node is stale.
		attempt.revert = &quirev1.RevertResult{NextStart: cursor.encodeWithMarker()}
	case past.GetBatched():
		// The result must not be empty, and every plan has covered its first position.
		attempt.revert = &quirev1.RevertResult{NextStart: []byte(keyspace.GetSuccessor(cursor.position))}
	case planErr != nil && !attempt.lease.hasTimedOut || attempt.record.ID.Snapshot == 0:
		// The counts are those of another snapshot.
		attempt.revert = nil
	}
}
