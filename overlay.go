package quire

import (
	"cmp"
	"context"
	"crypto/sha256"
	"strings"
	"time"

	"github.com/RaduBerinde/btreemap"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const overlayTreeDegree = 16

// overlay is the effect of a transaction's writes on its snapshot. A nil overlay has no effect.
//
// It is built by the first read that follows a write, so a transaction that reads before it writes
// never has one. Transfers are resolved against the snapshot when they are applied, so a lookup
// costs O(log n) however long the chain of writes that led to it.
type overlay struct {
	// values holds the objects that the transaction has written. They take precedence over the
	// deletions, and are immutable.
	values      *btreemap.BTreeMap[string, *value]
	deletedKeys *btreemap.BTreeMap[string, struct{}]
	// deletedPrefixes never holds a prefix of another of its elements.
	deletedPrefixes *btreemap.BTreeMap[string, struct{}]
}

func newOverlay() *overlay {
	return &overlay{
		values:          btreemap.New[string, *value](overlayTreeDegree, strings.Compare),
		deletedKeys:     btreemap.New[string, struct{}](overlayTreeDegree, strings.Compare),
		deletedPrefixes: btreemap.New[string, struct{}](overlayTreeDegree, strings.Compare),
	}
}

// cloneOverlay returns a copy-on-write copy in constant time.
func (o *overlay) cloneOverlay() *overlay {
	if o == nil {
		return nil
	}
	return &overlay{values: o.values.Clone(), deletedKeys: o.deletedKeys.Clone(), deletedPrefixes: o.deletedPrefixes.Clone()}
}

// getValue returns the value of key, which may be absent, if the transaction has determined it.
func (o *overlay) getValue(key string) (own value, isWritten bool) {
	if o == nil {
		return value{}, false
	}
	if _, found, isPresent := o.values.Get(key); isPresent {
		return *found, true
	}
	return value{}, o.isDeleted(key)
}

// isDeleted reports whether the transaction has deleted the stored object at key.
func (o *overlay) isDeleted(key string) bool {
	return o != nil && (o.deletedKeys.Has(key) || o.skipDeletedPrefix(key) != key)
}

// skipDeletedPrefix returns the end of the deleted prefix that contains start, or else start.
func (o *overlay) skipDeletedPrefix(start string) string {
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

// findFirstValue returns the transaction's first object under prefix from start, or nil.
func (o *overlay) findFirstValue(prefix, start string) *value {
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

func (o *overlay) putValue(key string, own value) {
	own.info.Key, own.info.Version, own.info.ChangeTime = key, 0, time.Time{}
	o.values.ReplaceOrInsert(key, &own)
}

func (o *overlay) deleteKey(key string) {
	o.values.Delete(key)
	o.deletedKeys.ReplaceOrInsert(key, struct{}{})
}

func (o *overlay) deletePrefix(prefix string) {
	deleteTreePrefix(o.values, prefix)
	if o.skipDeletedPrefix(prefix) == prefix {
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

// applyWrites adds writes to the overlay in order, and returns how many it added. A transfer that
// the commit will refuse is applied as far as possible: an absent source changes nothing, and an
// occupied destination is replaced.
func (s *session) applyWrites(ctx context.Context, writes []write) (appliedCount int, err error) {
	if s.overlay == nil {
		s.overlay = newOverlay()
	}
	sources, err := s.fetchTransferSources(ctx, writes)
	if err != nil {
		return 0, err
	}
	for index := range writes {
		switch next := &writes[index]; {
		case next.version != 0 && next.kind == writeDelete:
		case next.version != 0:
			return index, newError(CodeInvalidArgument, "the transaction cannot read after its CopyVersion of key %q", next.key)
		case next.kind == writePut:
			s.overlay.putValue(next.key, next.put.buildValue())
		case next.kind == writeDelete && next.isRecursive:
			s.overlay.deletePrefix(next.key)
		case next.kind == writeDelete:
			s.overlay.deleteKey(next.key)
		case next.isRecursive:
			if err := s.applyPrefixTransfer(ctx, next); err != nil {
				return index, err
			}
		default:
			s.applyTransfer(next, sources)
		}
	}
	return len(writes), nil
}

func (p *putWrite) buildValue() value {
	var own value
	if upload := p.upload; upload != nil {
		own = value{info: ObjectInfo{Size: upload.Size, SHA256: upload.SHA256, ContentType: upload.detectedType}, body: upload.body}
		own.uploadHandle = upload.handle
	} else {
		own = value{info: ObjectInfo{Size: int64(len(p.body)), SHA256: sha256.Sum256(p.body), ContentType: contenttype.DetectType(p.body)}, body: p.body}
	}
	own.info.ContentType, own.info.Metadata = cmp.Or(p.contentType, own.info.ContentType), p.metadata
	own.info.WriteTime = p.writeTime
	return own
}

// fetchTransferSources reads, in one batch, the stored values that the single-key transfers among
// writes may need.
func (s *session) fetchTransferSources(ctx context.Context, writes []write) (map[string]value, error) {
	var gets []*quirev1.Get
	isKnown := map[string]bool{}
	for _, next := range writes {
		// An erasure or a copy of an old version does not give its key a value in the overlay.
		if next.isRecursive || next.version != 0 {
			continue
		}
		if next.kind == writeMove || next.kind == writeCopy {
			if _, isWritten := s.overlay.getValue(next.key); !isWritten && !isKnown[next.key] {
				gets = append(gets, &quirev1.Get{Key: next.key})
			}
		}
		isKnown[next.key] = true
	}
	response, err := s.sendReads(ctx, gets, nil)
	if err != nil {
		return nil, err
	}
	sources := make(map[string]value, len(gets))
	for index, get := range gets {
		sources[get.Key] = response.gets[index]
	}
	return sources, nil
}

func (s *session) applyTransfer(transfer *write, storedSources map[string]value) {
	source, isWritten := s.overlay.getValue(transfer.key)
	if !isWritten {
		source = storedSources[transfer.key]
		s.reads.addKey(transfer.key)
	}
	if !source.isPresent() {
		return
	}
	if transfer.kind == writeMove {
		s.overlay.deleteKey(transfer.key)
	}
	if attributes := transfer.attributes; attributes != nil {
		source.info.ContentType, source.info.Metadata = cmp.Or(attributes.contentType, source.info.ContentType), attributes.metadata
	}
	s.overlay.putValue(transfer.destination, source)
}

// applyPrefixTransfer changes the overlay only after it has read every source.
func (s *session) applyPrefixTransfer(ctx context.Context, transfer *write) error {
	var sources []value
	query := listQuery{prefix: transfer.key, start: transfer.key, isRecursive: true}
	err := s.scanListing(ctx, query, func(item ListItem) bool {
		source, isWritten := s.overlay.getValue(item.Key)
		if !isWritten {
			source = value{info: item.ObjectInfo, storedKey: item.Key}
		}
		sources = append(sources, source)
		return len(sources) <= MaxWriteCount
	})
	if err != nil {
		return err
	}
	if len(sources) > MaxWriteCount {
		return newError(CodeTooLarge, "prefix %q has more than %d keys, the limit of one transaction", transfer.key, MaxWriteCount)
	}
	if transfer.kind == writeMove {
		s.overlay.deletePrefix(transfer.key)
	}
	for _, source := range sources {
		s.overlay.putValue(transfer.destination+source.info.Key[len(transfer.key):], source)
	}
	return nil
}
