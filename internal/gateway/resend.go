package gateway

import (
	"context"
	"crypto/sha256"
	"time"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/gateway/commit/pipeline"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/gateway/writedigest"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// transientLookupTimeout bounds the lookup that precedes a refusal after which the caller retries anyway.
const transientLookupTimeout = 200 * time.Millisecond

// identifyRecord sets the id of record, whose WritesDigest must be set. A token that is not declared separate may
// have taken over another token's unanswered requests, so its chosen ids also get a request hash.
func identifyRecord(ctx context.Context, record *certifier.Record, id string, writes []write) {
	principal, _ := auth.GetPrincipal(ctx)
	record.ID = certifier.NewTransactionID(principal.Name, id)
	// Requests without writes have one digest, whatever the prefixes of their tokens.
	if len(writes) == 0 || record.ID.Snapshot != 0 || principal.AccessKeyID == "" || principal.IsSeparate {
		return
	}
	digest := record.WritesDigest
	if sharedPart, isIdempotencyID := keyspace.TrimAttemptNumber(id); isIdempotencyID {
		// A second run of the function may have another attempt number, and derive other bodies from its reads.
		keyHash := sha256.New()
		for _, key := range listWrittenKeys(writes) {
			keyHash.Write(codec.AppendBytes(nil, key))
		}
		id, digest = sharedPart, [8]byte(keyHash.Sum(nil))
	}
	record.RequestHash = certifier.NewRequestHash(id, digest)
}

// listWrittenKeys returns the sorted, distinct keys and prefixes that writes change. The source of a copy is only read.
func listWrittenKeys(writes []write) (keys []string) {
	for index := range writes {
		w := &writes[index]
		if w.kind != writeCopy {
			keys = append(keys, w.key)
		}
		if w.kind >= writeMove {
			keys = append(keys, w.destination)
		}
	}
	return sortDistinct(keys)
}

// replaceRefusal gives attempt the decision of id, which an earlier send may have obtained. Without one it returns refusal.
func (g *Gateway) replaceRefusal(ctx context.Context, id string, attempt *commitAttempt, refusal error) error {
	code := errcode.From(refusal).Code
	isTransient := code == errcode.Unavailable || code == errcode.Overloaded
	// Nearly all commits have generated ids, and their lookups would add to an overload.
	if id == "" || code == errcode.OutcomeUnknown || isTransient && keyspace.GetEmbeddedSnapshot(id) != 0 && !attempt.lease.hasTimedOut {
		return refusal
	}
	if isTransient {
		var cancel context.CancelFunc
		ctx, cancel = context.WithDeadline(ctx, pipeline.SelectEarlierDeadline(attempt.deadline, time.Now().Add(transientLookupTimeout)))
		defer cancel()
	}
	switch outcome, err := g.config.Sequencer.LookupOutcome(ctx, certifier.NewTransactionID(getPrincipalName(ctx), id)); {
	case err != nil && !isTransient:
		return err
	case outcome.Status == certifier.StatusUnknown:
		return refusal
	default:
		if attempt.outcome, attempt.nextSnapshot = outcome, 0; !attempt.lease.hasTimedOut {
			attempt.revert = nil
		}
		return nil
	}
}

// digestWrites returns the digest of messages, whose parsed form is writes.
func digestWrites(messages []*quirev1.Write, writes []write) [8]byte {
	return writedigest.Compute(messages, func(index int) writedigest.Body {
		descriptor := &writes[index].body.descriptor
		return writedigest.Body{Size: descriptor.Size, SHA256: descriptor.SHA256}
	})
}

// isIDReused reports whether the attempt's outcome was decided for other writes than messages, which may be invalid.
func (a *commitAttempt) isIDReused(messages []*quirev1.Write) bool {
	if a.outcome.Reason == certifier.ReasonResolved || a.outcome.WritesDigest == a.record.WritesDigest {
		return false
	}
	return !writedigest.Matches(a.outcome.WritesDigest, messages, func(index int) writedigest.Body { return describeSentBody(messages[index].GetPut()) })
}

// describeSentBody verifies nothing, since a resend may carry the upload handle of another cluster or history.
func describeSentBody(put *quirev1.Put) (body writedigest.Body) {
	if sealed := put.GetUploadHandle(); len(sealed) > 0 {
		return describeUploadedBody(sealed)
	}
	body.LegacyTypes = writedigest.DetectLegacyTypes(put.GetBody())
	if body.Size = put.GetOmittedBodySize(); body.Size > 0 {
		copy(body.SHA256[:], put.ExpectedSha256)
	} else {
		body.Size, body.SHA256 = uint64(len(put.GetBody())), sha256.Sum256(put.GetBody())
	}
	return body
}

// describeUploadedBody returns the zero value, which no body has, for a malformed handle.
func describeUploadedBody(sealed []byte) (body writedigest.Body) {
	var handle gatewaypb.UploadToken
	if len(sealed) <= sha256.Size || handle.UnmarshalVT(sealed[1:len(sealed)-sha256.Size]) != nil {
		return body
	}
	copy(body.SHA256[:], handle.Sha256)
	for reader := codec.NewReader(handle.Chunks); len(reader.GetRemaining()) > 0 && reader.Err() == nil; {
		body.Size += uint64(object.ReadChunkRef(&reader).Size)
	}
	// The handle of an earlier release has only the type that its gateway detected.
	body.LegacyTypes = writedigest.LegacyTypes{handle.DetectedType, handle.DetectedType}
	copy(body.LegacyTypes[:], handle.LegacyTypes)
	return body
}
