package gateway

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding"
	"encoding/binary"
	"errors"
	"hash"
	"time"

	"github.com/palisade-docs/quire/internal/base/contenttype"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/gateway/writedigest"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// An object of the maximum size has 12,800 full parts.
	maxPartCount = 20_000
	// maxChunkCount bounds the size of a descriptor. It leaves room for the chunks that JoinParts adds.
	maxChunkCount = maxPartCount + 7500
)

// resumableHash is SHA-256 with its state exposed. Each part's token carries the state before and
// after its bytes, so parts are hashed in parallel on any gateways, and FinishUpload checks that the
// states form a chain from the initial one.
type resumableHash interface {
	hash.Hash
	encoding.BinaryMarshaler
	encoding.BinaryUnmarshaler
}

func newResumableHash() resumableHash { return sha256.New().(resumableHash) }

func (g *Gateway) getLeaseEpoch(ctx context.Context) (uint64, error) {
	logTime, err := g.config.Sequencer.GetLogTime(ctx)
	return uint64(logTime / time.Second), err
}

func (g *Gateway) getLeaseMs() uint64 {
	return min(g.config.View.GetState().Map.Settings.UploadLeaseMs, certifier.MaxTTLMs)
}

// holdLease renews the lease of the uploads of epoch, and returns its duration.
func (g *Gateway) holdLease(ctx context.Context, epoch uint64) (leaseMs uint64, err error) {
	hold := &certifierpb.HoldLease{Epoch: epoch, TtlMs: g.getLeaseMs(), IsExact: true}
	return hold.TtlMs, g.applyLeaseCommand(ctx, "uploads", &certifierpb.Command{Kind: &certifierpb.Command_HoldLease{HoldLease: hold}})
}

// obtainInheritedLease returns what remains of the lease that began at epoch, and renews it if that is less than half.
func (g *Gateway) obtainInheritedLease(ctx context.Context, epoch uint64) (leaseMs uint64, err error) {
	leaseMs, nowMs := g.getLeaseMs(), g.config.View.GetState().Watermarks.LogTimeMs
	if elapsedMs := nowMs - min(nowMs, epoch*1000); elapsedMs <= leaseMs/2 {
		return leaseMs - elapsedMs, nil
	}
	return g.holdLease(ctx, epoch)
}

// UploadPart stores one chunk of a body.
func (g *Gateway) UploadPart(ctx context.Context, request *quirev1.UploadPartRequest) (*quirev1.UploadPartResponse, error) {
	if len(request.Data) == 0 {
		return nil, errcode.New(errcode.InvalidArgument, "data is empty; an empty body has no parts")
	}
	if len(request.Data) > keyspace.MaxChunkBytes {
		return nil, errcode.New(errcode.TooLarge, "data has %d bytes; a part has at most %d", len(request.Data), keyspace.MaxChunkBytes)
	}
	if err := g.config.Sequencer.CheckNodeMajority(ctx); err != nil {
		return nil, err
	}
	if err := reserveMemory(ctx, "", ChunkCopyCount*len(request.Data)-admission.GetReservedMemory(ctx)); err != nil {
		return nil, err
	}
	part, err := g.beginPart(ctx, request)
	if err != nil {
		return nil, err
	}
	digest := newResumableHash()
	if err := digest.UnmarshalBinary(part.StartState); err != nil {
		return nil, errcode.New(errcode.InvalidArgument, "sha256_state: %v", err)
	}
	ctx, release := g.probe.deriveContext(ctx, g.config.Sequencer)
	defer release()
	err = runTasks(ctx, 2, len(request.Data) > maxInlineBodyBytes, func(ctx context.Context, index int) (err error) {
		if index == 0 {
			processor.HashInSteps(digest, request.Data)
			part.EndState, err = digest.MarshalBinary()
			return err
		}
		g.config.Garbage.NoteUpload(part.LeaseEpoch, len(request.Data))
		chunks, err := g.config.Blobs.PutChunks(ctx, part.LeaseEpoch, [][]byte{request.Data})
		if err == nil {
			part.Chunks = chunks[0].Append(nil)
		}
		return err
	})
	if err != nil && errors.Is(context.Cause(ctx), errQuorumLost) {
		return nil, g.config.Sequencer.DescribeOutage(errcode.New(errcode.Unavailable, "%s", errQuorumLost.Message))
	} else if err != nil {
		return nil, err
	}
	leaseMs := g.getLeaseMs()
	if len(request.PreviousPart) > 0 {
		if leaseMs, err = g.obtainInheritedLease(ctx, part.LeaseEpoch); err != nil {
			return nil, err
		}
	}
	sealed, err := g.sealToken(ctx, part)
	return &quirev1.UploadPartResponse{Part: sealed, LeaseMs: leaseMs}, err
}

// beginPart returns the token of a part with its lease epoch and start state.
func (g *Gateway) beginPart(ctx context.Context, request *quirev1.UploadPartRequest) (*gatewaypb.UploadToken, error) {
	if len(request.PreviousPart) == 0 {
		epoch, err := g.getLeaseEpoch(ctx)
		initialState, _ := newResumableHash().MarshalBinary()
		part := &gatewaypb.UploadToken{LeaseEpoch: epoch, StartState: initialState}
		if setDetectedTypes(part, request.Data); len(request.Data) < contenttype.HeadBytes {
			part.Head = request.Data
		}
		return part, err
	}
	previous, err := g.openToken(ctx, "previous_part", request.PreviousPart)
	if err != nil {
		return nil, err
	}
	if topology.IsLeaseExpired(g.config.View.GetState().Watermarks, previous.LeaseEpoch) {
		return nil, errcode.New(errcode.UploadExpired, "the upload was not renewed for %d ms; upload the body again", g.getLeaseMs())
	}
	part := &gatewaypb.UploadToken{LeaseEpoch: previous.LeaseEpoch, StartState: previous.EndState, ExtraChunkCount: previous.ExtraChunkCount}
	if len(request.Sha256State) > 0 {
		part.StartState = request.Sha256State
	}
	if offset := getHashedByteCount(part.StartState); offset < contenttype.HeadBytes {
		part.Head = request.Data[:min(len(request.Data), contenttype.HeadBytes-int(offset))]
	}
	return part, nil
}

// getHashedByteCount returns the input length with which a marshaled SHA-256 state ends, or 0 if state is too short.
func getHashedByteCount(state []byte) uint64 {
	const lengthBytes = 8
	if len(state) < lengthBytes {
		return 0
	}
	return binary.BigEndian.Uint64(state[len(state)-lengthBytes:])
}

func setDetectedTypes(token *gatewaypb.UploadToken, head []byte) {
	legacyTypes := writedigest.DetectLegacyTypes(head)
	token.DetectedType, token.LegacyTypes = contenttype.DetectType(head), legacyTypes[:]
}

// FinishUpload verifies that parts form one body, and returns its handle.
func (g *Gateway) FinishUpload(ctx context.Context, request *quirev1.FinishUploadRequest) (*quirev1.FinishUploadResponse, error) {
	if len(request.Parts) > maxPartCount {
		return nil, errcode.New(errcode.TooLarge, "the upload has %d parts; the limit is %d", len(request.Parts), maxPartCount)
	}
	digest := newResumableHash()
	state, _ := digest.MarshalBinary()
	handle := &gatewaypb.UploadToken{DetectedType: contenttype.DetectType(nil)}
	var head []byte
	for index, sealed := range request.Parts {
		part, err := g.openToken(ctx, "a part", sealed)
		if err != nil {
			return nil, err
		}
		if index == 0 {
			handle.LeaseEpoch, handle.DetectedType, handle.LegacyTypes = part.LeaseEpoch, part.DetectedType, part.LegacyTypes
		}
		if !bytes.Equal(part.StartState, state) || part.LeaseEpoch != handle.LeaseEpoch {
			return nil, errcode.New(errcode.ChecksumMismatch, "part %d does not continue the parts before it: one is missing, out of order or altered", index)
		}
		state = part.EndState
		handle.Chunks = append(handle.Chunks, part.Chunks...)
		head = append(head, part.Head...)
	}
	if len(head) > 0 {
		setDetectedTypes(handle, head)
	}
	if err := digest.UnmarshalBinary(state); err != nil {
		return nil, err
	}
	handle.Sha256 = digest.Sum(nil)
	chunks, size := decodeTokenChunks(handle)
	if len(chunks) > maxChunkCount {
		return nil, errcode.New(errcode.TooLarge, "the parts are stored in %d chunks; the limit is %d", len(chunks), maxChunkCount)
	}
	if size > keyspace.MaxObjectBytes {
		return nil, errcode.New(errcode.TooLarge, "the body has %d bytes; the limit is %d", size, uint64(keyspace.MaxObjectBytes))
	}
	if request.ExpectedSize != nil && *request.ExpectedSize != size {
		return nil, errcode.New(errcode.ChecksumMismatch, "the body has %d bytes, but expected_size is %d", size, *request.ExpectedSize)
	}
	if err := checkExpectedHash(request.ExpectedSha256, handle.Sha256); err != nil {
		return nil, err
	}
	sealed, err := g.sealToken(ctx, handle)
	return &quirev1.FinishUploadResponse{Handle: sealed, Size: size, Sha256: handle.Sha256}, err
}

func checkExpectedHash(expected, actual []byte) error {
	if len(expected) > 0 && !bytes.Equal(expected, actual) {
		return errcode.New(errcode.ChecksumMismatch, "the body has SHA-256 %x, but expected_sha256 is %.64x", actual, expected)
	}
	return nil
}

// RenewUpload holds the upload's epoch for another lease period.
func (g *Gateway) RenewUpload(ctx context.Context, request *quirev1.RenewUploadRequest) (*quirev1.RenewUploadResponse, error) {
	token, err := g.openToken(ctx, "handle_or_part", request.HandleOrPart)
	if err != nil {
		return nil, err
	}
	leaseMs := g.getLeaseMs()
	if len(token.Chunks) > 0 {
		leaseMs, err = g.holdLease(ctx, token.LeaseEpoch)
	}
	return &quirev1.RenewUploadResponse{LeaseMs: leaseMs}, err
}
