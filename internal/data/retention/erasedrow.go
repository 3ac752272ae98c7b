package retention

import (
	"bytes"
	"cmp"
	"crypto/sha256"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// The ids of a key's S3 versions depend on which of its erased writes were versions too. An erased descriptor has metadata
// with these names, and the object's keyspace.S3PromotionName. One of release 0.5.0 has none.
const (
	// objectMarkName states that the promotion is known.
	objectMarkName = "o"
	// markerMarkName states that the row with the descriptor was a delete marker.
	markerMarkName = "m"
)

// isErasedDescriptor reports whether encoded is what remains of a descriptor after its erasure. Even an empty body has a digest.
func isErasedDescriptor(encoded []byte) bool {
	var header object.Descriptor
	return header.DecodeHeader(encoded) == nil && header.Size == 0 && header.SHA256 == [sha256.Size]byte{}
}

// hasKnownPromotion reports whether encoded, the descriptor of an erased object, shows if that was a promotion.
func hasKnownPromotion(encoded []byte) bool {
	return !isErasedDescriptor(encoded) || object.FindMetadata(encoded, objectMarkName) != ""
}

// isErasedMarker reports whether r is known to be a delete that a later commit has erased. A delete that erases
// itself also erases the object that it deletes.
func (r *row) isErasedMarker() bool {
	switch {
	case r.flags&(flagDelete|flagErased) != flagDelete|flagErased:
		return false
	case r.erasureVersion != 0:
		return r.erasureVersion > r.version
	}
	return r.flags&flagPreviousErased == 0 || r.previousErasureVersion > r.version ||
		isErasedDescriptor(r.previous.Descriptor) && object.FindMetadata(r.previous.Descriptor, markerMarkName) != ""
}

// buildErasedDescriptor returns what remains of r.previous after its erasure.
func (r *row) buildErasedDescriptor() []byte {
	remainder := object.Descriptor{Metadata: map[string]string{}}
	if promotion := object.FindMetadata(r.previous.Descriptor, keyspace.S3PromotionName); promotion != "" {
		remainder.Metadata[keyspace.S3PromotionName] = promotion
	}
	if hasKnownPromotion(r.previous.Descriptor) {
		remainder.Metadata[objectMarkName] = "1"
	}
	if r.isErasedMarker() {
		remainder.Metadata[markerMarkName] = "1"
	}
	return remainder.Append(nil)
}

// markErasures adds the pending erasures to decoded, a row of key. Of two erasures of one write, the earlier one counts.
func (t *Table) markErasures(key string, decoded *row) {
	if state, isPending := t.erasures.findErasure(key, decoded.version); isPending && decoded.flags&flagErased == 0 {
		decoded.flags, decoded.erasureVersion = decoded.flags|flagErased, state.commit.Version
	}
	if state, isPending := t.erasures.findErasure(key, decoded.previous.Version); isPending && decoded.previous.Exists() && decoded.flags&flagPreviousErased == 0 {
		decoded.flags, decoded.previousErasureVersion = decoded.flags|flagPreviousErased, state.commit.Version
	}
}

// hideErasuresAbove makes r as it was at snapshot, unless a sweep has removed its descriptor. A sweep removes none that
// the read window or a pin needs.
func (r *row) hideErasuresAbove(snapshot keyspace.Version) {
	if r.erasureVersion > snapshot {
		r.flags &^= flagErased
	}
	if r.previousErasureVersion > snapshot && !isErasedDescriptor(r.previous.Descriptor) {
		r.flags &^= flagPreviousErased
	}
}

// ErasureOptions selects how ApplyErasures changes a row.
type ErasureOptions struct {
	// StoresVersions keeps the version of each erasure with its flag. It requires release.ClusterVersion6.
	StoresVersions bool
	// The descriptors of the objects that were erased before TimeMs are removed.
	TimeMs uint64
	// GetReadFloor, if set, preserves each descriptor whose erasure is above its result for the key.
	GetReadFloor func(keyspace.Range) keyspace.Version
}

// ApplyErasures adds the flags of all erasures to the elements of rows. It returns the rows that it has changed.
func (t *Table) ApplyErasures(rows []object.Entry, options ErasureOptions) (changedRows []object.Entry, err error) {
	for index, entry := range rows {
		decoded, err := decodeRow(entry)
		if err != nil {
			return nil, err
		}
		storedFlags, descriptor := decoded.flags, decoded.previous.Descriptor
		if t.markErasures(entry.Key, &decoded); decoded.flags&flagPreviousErased != 0 {
			state, _ := t.erasures.findErasure(entry.Key, decoded.previous.Version)
			if state.commit.TimeMs < options.TimeMs && (options.GetReadFloor == nil || decoded.previousErasureVersion <= options.GetReadFloor(GetKeyRange(entry.Key))) {
				descriptor = decoded.buildErasedDescriptor()
			}
		}
		if decoded.flags == storedFlags && bytes.Equal(descriptor, decoded.previous.Descriptor) {
			continue
		}
		if decoded.previous.Descriptor = descriptor; options.StoresVersions {
			decoded.flags |= flagErasureVersions
		}
		rows[index].Descriptor = decoded.appendValue(nil)
		changedRows = append(changedRows, rows[index])
	}
	return changedRows, nil
}

// checkNotErased returns SnapshotTooOld if r.previous, a value of key, is erased.
func (r *row) checkNotErased(key string) error {
	if r.flags&flagPreviousErased == 0 {
		return nil
	}
	return newErasedError(key, r.previous.Version, r.version)
}

func newErasedError(key string, writeVersion, oldestVersion keyspace.Version) error {
	err := errcode.New(errcode.SnapshotTooOld, "the object that key %q got at version %d was erased", key, writeVersion)
	err.OldestVersion = oldestVersion
	return err
}

// IsErasureOf reports whether err refuses a read because the object that key got at writeVersion was erased.
// Only the message tells that from other refusals, also of a replica of release 0.5.0.
func IsErasureOf(err error, key string, writeVersion keyspace.Version) bool {
	return errcode.Has(err, errcode.SnapshotTooOld) && errcode.From(err).Message == errcode.From(newErasedError(key, writeVersion, 0)).Message
}

// CheckLiveEntry returns SnapshotTooOld if a commit through snapshot has erased entry, which the live keys have at
// an earlier version. Such an erasure is still pending, since it is above the read floor of the key.
func (t *Table) CheckLiveEntry(entry object.Entry, snapshot keyspace.Version) error {
	if !entry.Exists() || snapshot == 0 || t.GetErasureBytes() == 0 {
		return nil
	}
	if state, isPending := t.erasures.findErasure(entry.Key, entry.GetOriginalVersion()); isPending && state.commit.Version <= snapshot {
		return newErasedError(entry.Key, entry.GetOriginalVersion(), cmp.Or(state.commit.Version, entry.Version+1))
	}
	return nil
}
