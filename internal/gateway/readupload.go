package gateway

import (
	"context"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// readUpload serves ReadBody from an upload handle.
func (g *Gateway) readUpload(ctx context.Context, request *quirev1.ReadBodyRequest, length uint64) (*quirev1.ReadBodyResponse, error) {
	if request.Key != "" || request.Snapshot != 0 {
		return nil, errcode.New(errcode.InvalidArgument, "key and snapshot must be unset with upload_handle")
	}
	handle, err := g.openToken(ctx, "upload_handle", request.UploadHandle)
	if err != nil {
		return nil, err
	}
	var descriptor object.Descriptor
	descriptor.Chunks, descriptor.Size = decodeTokenChunks(handle)
	switch {
	case len(handle.Sha256) == 0:
		return nil, errcode.New(errcode.InvalidArgument, "upload_handle is a part; pass the parts to FinishUpload first")
	case request.Offset > descriptor.Size:
		return nil, errcode.New(errcode.InvalidArgument, "offset %d is past the end of the upload, which has %d bytes", request.Offset, descriptor.Size)
	case descriptor.Size > 0 && topology.IsLeaseExpired(g.config.View.GetState().Watermarks, handle.LeaseEpoch):
		return nil, errcode.New(errcode.UploadExpired, "the upload was not renewed for %d ms; upload the body again", g.getLeaseMs())
	}
	if err := reserveBodyMemory(ctx, "", descriptor.Size, length); err != nil {
		return nil, err
	}
	data, err := g.config.Blobs.ReadBody(ctx, &descriptor, request.Offset, length)
	if err != nil {
		return nil, err
	}
	return &quirev1.ReadBodyResponse{Data: data, Crc32C: codec.ComputeChecksum(data)}, nil
}
