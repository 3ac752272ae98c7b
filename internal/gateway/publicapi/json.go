package publicapi

import (
	"connectrpc.com/connect"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// strictJSON refuses unknown fields, which connect's own codec drops: a commit with a misspelled
// "reads" would otherwise skip its conflict check.
type strictJSON struct{ name string }

func (c strictJSON) Name() string { return c.name }

func (strictJSON) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(message.(proto.Message))
}

func (strictJSON) Unmarshal(data []byte, message any) error {
	return protojson.Unmarshal(data, message.(proto.Message))
}

func getHandlerOptions() []connect.HandlerOption {
	return []connect.HandlerOption{
		connect.WithCodec(strictJSON{"json"}),
		connect.WithCodec(strictJSON{"json; charset=utf-8"}),
		connect.WithReadMaxBytes(transport.MaxMessageBytes),
		connect.WithCompressMinBytes(64 << 10),
	}
}
