package publicapi

import (
	"connectrpc.com/connect"
	"github.com/klauspost/compress/gzip"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
)

// jsonCodec encodes responses with the field names of the schema.
type jsonCodec struct{ name string }

func (c jsonCodec) Name() string { return c.name }

func (jsonCodec) Marshal(message any) ([]byte, error) {
	return protojson.MarshalOptions{UseProtoNames: true}.Marshal(message.(proto.Message))
}

// Unmarshal gets only the empty message that replaces an rpcBody.
func (jsonCodec) Unmarshal([]byte, any) error { return nil }

func getHandlerOptions() []connect.HandlerOption {
	return []connect.HandlerOption{
		connect.WithCodec(jsonCodec{"json"}),
		connect.WithCodec(jsonCodec{"json; charset=utf-8"}),
		connect.WithInterceptors(connect.UnaryInterceptorFunc(convertCallErrors)),
		connect.WithCompressMinBytes(minCodecBytes),
		connect.WithCompression("gzip", func() connect.Decompressor { return new(gzip.Reader) }, newGzipCompressor),
	}
}

func newGzipCompressor() connect.Compressor {
	compressor, _ := gzip.NewWriterLevel(nil, gzip.BestSpeed) // The level is valid.
	return compressor
}
