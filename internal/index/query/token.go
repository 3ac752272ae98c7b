package query

import (
	"bytes"
	"crypto/sha256"
	"hash/crc32"
	"math"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/segment"
)

// A page token is a format version, a querypb.PageToken, and a digest of both and of the query.
// The digest detects damage and reuse with another query. It is not a signature: a token confers
// no access beyond that of its query.
const (
	tokenFormatVersion = 1
	tokenDigestBytes   = 12
	maxTokenBytes      = 16 << 10
)

var termsVersionChecksum = crc32.ChecksumIEEE([]byte(segment.TermsVersion))

func (p *plan) computeTokenDigest(payload []byte) []byte {
	// Only invalid UTF-8 causes an error, and attributes.NewFilter has refused that.
	filter, _ := proto.MarshalOptions{Deterministic: true}.Marshal(p.filter)
	input := codec.AppendBytes(nil, payload)
	for _, field := range []string{p.keyRange.Start, p.keyRange.End, p.glob, p.text, p.order.String(), string(filter)} {
		input = codec.AppendBytes(input, field)
	}
	digest := sha256.Sum256(input)
	return digest[:tokenDigestBytes]
}

func (p *plan) encodeToken(token *querypb.PageToken) ([]byte, error) {
	message, err := token.MarshalVT()
	if err != nil {
		return nil, err
	}
	payload := append([]byte{tokenFormatVersion}, message...)
	return append(payload, p.computeTokenDigest(payload)...), nil
}

func (p *plan) decodeToken(encoded []byte) (*querypb.PageToken, error) {
	token := &querypb.PageToken{}
	end := len(encoded) - tokenDigestBytes
	isValid := end > 0 && len(encoded) <= maxTokenBytes && encoded[0] == tokenFormatVersion &&
		bytes.Equal(encoded[end:], p.computeTokenDigest(encoded[:end])) && token.UnmarshalVT(encoded[1:end]) == nil &&
		token.Version != 0 && token.ReturnedCount < token.Total && (token.Statistics != nil) == (p.textQuery != nil) &&
		token.LastHit != nil && p.keyRange.Contains(token.LastHit.Key) && !math.IsNaN(token.LastHit.Score)
	if !isValid {
		return nil, errcode.New(errcode.InvalidArgument, "page_token is damaged or belongs to another query or scope, or another filter or order")
	}
	if p.textQuery != nil && token.TermsVersionChecksum != termsVersionChecksum {
		return nil, errcode.New(errcode.SnapshotTooOld, "page_token is from a release with another tokenizer or text extractor; start the search again")
	}
	return token, nil
}
