package transaction

import (
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const overlayTreeDegree = 16

// Overlay is the effect of a transaction's writes on its snapshot. A nil Overlay has no effect.
//
// It is built by the first read that follows a write, so a transaction that reads before it writes
// never has one. Transfers are resolved against the snapshot when they are applied, so a lookup
// costs O(log n) however long the chain of writes that led to it.
type Overlay[Value any] struct {
	// values holds the objects that the transaction has written. They take precedence over the
	// deletions, and are immutable.
	values      *btreemap.BTreeMap[string, *Value]
	deletedKeys *btreemap.BTreeMap[string, struct{}]
	// deletedPrefixes never holds a prefix of another of its elements.
	deletedPrefixes *btreemap.BTreeMap[string, struct{}]
}

// NewOverlay returns an empty Overlay.
func NewOverlay[Value any]() *Overlay[Value] {
	return &Overlay[Value]{
		values:          btreemap.New[string, *Value](overlayTreeDegree, strings.Compare),
		deletedKeys:     btreemap.New[string, struct{}](overlayTreeDegree, strings.Compare),
		deletedPrefixes: btreemap.New[string, struct{}](overlayTreeDegree, strings.Compare),
	}
}

// CloneOverlay returns a copy-on-write copy in constant time.
func (o *Overlay[Value]) CloneOverlay() *Overlay[Value] {
	if o == nil {
		return nil
	}
	return &Overlay[Value]{values: o.values.Clone(), deletedKeys: o.deletedKeys.Clone(), deletedPrefixes: o.deletedPrefixes.Clone()}
}

// GetValue returns the value of key, which may be absent, if the transaction has determined it.
func (o *Overlay[Value]) GetValue(key string) (own Value, isWritten bool) {
	if o == nil {
		return own, false
	}
	if _, found, isPresent := o.values.Get(key); isPresent {
		return *found, true
	}
	return own, o.IsDeleted(key)
}

// IsDeleted reports whether the transaction has deleted the stored object at key.
func (o *Overlay[Value]) IsDeleted(key string) bool {
	return o != nil && (o.deletedKeys.Has(key) || o.SkipDeletedPrefix(key) != key)
}

// SkipDeletedPrefix returns the end of the deleted prefix that contains start, or else start.
func (o *Overlay[Value]) SkipDeletedPrefix(start string) string {
	if o == nil {
		return start
	}
	for prefix := range o.deletedPrefixes.Descend(btreemap.LE(start), btreemap.Min[string]()) {
		if keyspace.MatchesPrefix(start, prefix) {
			return keyspace.NewPrefixRange(prefix).End
		}
		break
	}
	return start
}

// FindFirstValue returns the transaction's first object under prefix from start, or nil.
func (o *Overlay[Value]) FindFirstValue(prefix, start string) *Value {
	if o == nil {
		return nil
	}
	for key, own := range o.values.Ascend(btreemap.GE(start), btreemap.Max[string]()) {
		if keyspace.MatchesPrefix(key, prefix) {
			return own
		}
		break
	}
	return nil
}

// PutValue retains own.
func (o *Overlay[Value]) PutValue(key string, own *Value) { o.values.ReplaceOrInsert(key, own) }

// DeleteKey removes the stored and the written object at key.
func (o *Overlay[Value]) DeleteKey(key string) {
	o.values.Delete(key)
	o.deletedKeys.ReplaceOrInsert(key, struct{}{})
}

// DeletePrefix is DeleteKey for all keys under prefix.
func (o *Overlay[Value]) DeletePrefix(prefix string) {
	deleteTreePrefix(o.values, prefix)
	if o.SkipDeletedPrefix(prefix) == prefix {
		deleteTreePrefix(o.deletedPrefixes, prefix)
		o.deletedPrefixes.ReplaceOrInsert(prefix, struct{}{})
	}
}

func deleteTreePrefix[Value any](tree *btreemap.BTreeMap[string, Value], prefix string) {
	var keys []string
	for key := range tree.Ascend(btreemap.GE(prefix), btreemap.LT(keyspace.NewPrefixRange(prefix).End)) {
		keys = append(keys, key)
	}
	for _, key := range keys {
		tree.Delete(key)
	}
}
