package quire

import (
	"cmp"
	"context"
	"crypto/sha256"
	"time"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/client/transaction"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func (s *session) putOwnValue(key string, own value) {
	own.info.Key, own.info.Version, own.info.ChangeTime = key, 0, time.Time{}
	s.overlay.PutValue(key, &own)
}

// applyWrites adds writes to the overlay in order, and returns how many it added. A transfer that
// the commit will refuse is applied as far as possible: an absent source changes nothing, and an
// occupied destination is replaced.
func (s *session) applyWrites(ctx context.Context, writes []write) (appliedCount int, err error) {
	if s.overlay == nil {
		s.overlay = transaction.NewOverlay[value]()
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
			s.putOwnValue(next.key, next.put.buildValue())
		case next.kind == writeDelete && next.isRecursive:
			s.overlay.DeletePrefix(next.key)
		case next.kind == writeDelete:
			s.overlay.DeleteKey(next.key)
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
			if _, isWritten := s.overlay.GetValue(next.key); !isWritten && !isKnown[next.key] {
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
	source, isWritten := s.overlay.GetValue(transfer.key)
	if !isWritten {
		source = storedSources[transfer.key]
		s.reads.AddKey(transfer.key)
	}
	if !source.isPresent() {
		return
	}
	if transfer.kind == writeMove {
		s.overlay.DeleteKey(transfer.key)
	}
	if attributes := transfer.attributes; attributes != nil {
		source.info.ContentType, source.info.Metadata = cmp.Or(attributes.contentType, source.info.ContentType), attributes.metadata
	}
	s.putOwnValue(transfer.destination, source)
}

// applyPrefixTransfer changes the overlay only after it has read every source.
func (s *session) applyPrefixTransfer(ctx context.Context, transfer *write) error {
	var sources []value
	query := listQuery{prefix: transfer.key, start: transfer.key, isRecursive: true}
	err := s.scanListing(ctx, query, func(item ListItem) bool {
		source, isWritten := s.overlay.GetValue(item.Key)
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
		s.overlay.DeletePrefix(transfer.key)
	}
	for _, source := range sources {
		s.putOwnValue(transfer.destination+source.info.Key[len(transfer.key):], source)
	}
	return nil
}
