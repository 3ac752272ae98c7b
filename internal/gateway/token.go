package gateway

import (
	"context"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/gateway/gatewaypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// A sealed token is its format version, the message, and an HMAC of those and of the principal.
const tokenFormatVersion = 1

func (g *Gateway) appendSignature(ctx context.Context, secret auth.SigningKey, buffer, content []byte) []byte {
	mac := hmac.New(sha256.New, secret)
	mac.Write(codec.AppendBytes(nil, getPrincipalName(ctx)))
	mac.Write(content)
	// A forced recovery may set log time back, which would revive a lease whose chunks were collected.
	if digest := g.config.View.GetState().Map.GetRecoveryDigest(); digest != 0 {
		mac.Write(binary.LittleEndian.AppendUint64(nil, digest))
	}
	return mac.Sum(buffer)
}

func (g *Gateway) sealToken(ctx context.Context, token *gatewaypb.UploadToken) ([]byte, error) {
	message, err := token.MarshalVT()
	return g.signMessage(ctx, tokenFormatVersion, message), err
}

func (g *Gateway) signMessage(ctx context.Context, format byte, message []byte) []byte {
	content := append([]byte{format}, message...)
	return g.appendSignature(ctx, g.config.GetSecrets().Uploads[0], content, content)
}

// verifyMessage is the inverse of signMessage.
func (g *Gateway) verifyMessage(ctx context.Context, format byte, sealed []byte) (message []byte, isSigned bool) {
	contentLength := len(sealed) - sha256.Size
	if contentLength < 1 || sealed[0] != format {
		return nil, false
	}
	return sealed[1:contentLength], slices.ContainsFunc(g.config.GetSecrets().Uploads, func(secret auth.SigningKey) bool {
		return hmac.Equal(sealed[contentLength:], g.appendSignature(ctx, secret, nil, sealed[:contentLength]))
	})
}

// openToken verifies a token that the request carried in the named parameter.
func (g *Gateway) openToken(ctx context.Context, parameter string, sealed []byte) (*gatewaypb.UploadToken, error) {
	token := &gatewaypb.UploadToken{}
	message, isSigned := g.verifyMessage(ctx, tokenFormatVersion, sealed)
	if message != nil && !isSigned {
		// Only a node that reaches the leader is known to have the cluster's recovery digest.
		if _, err := g.config.Sequencer.BeginReadVersion().WaitForVersion(ctx); err != nil {
			return nil, err
		}
		_, isSigned = g.verifyMessage(ctx, tokenFormatVersion, sealed)
	}
	// A recovery changes every signature. Its callers did nothing wrong, and an S3 client repeats no invalid request.
	if message != nil && !isSigned && g.config.View.GetState().Map.GetRecoveryDigest() != 0 {
		return nil, errcode.New(errcode.UploadExpired, "%s predates a recovery of the voters, or was not issued by this cluster to this principal; upload the body again", parameter)
	}
	if !isSigned || token.UnmarshalVT(message) != nil {
		return nil, errcode.New(errcode.InvalidArgument, "%s was not issued by this cluster to this principal, or was altered", parameter)
	}
	return token, g.checkChunksSurvive(parameter, token)
}

// checkChunksSurvive returns errcode.UploadExpired if a forced removal or a replacement may have lost a chunk of token.
func (g *Gateway) checkChunksSurvive(parameter string, token *gatewaypb.UploadToken) error {
	clusterMap := g.config.View.GetState().Map
	chunks, _ := decodeTokenChunks(token)
	for _, chunk := range chunks {
		if clusterMap.MayHaveLostChunks(chunk.GroupID, token.LeaseEpoch) {
			return errcode.New(errcode.UploadExpired, "%s has a chunk in blob group %d that may have been only on removed or replaced nodes; upload the body again", parameter, chunk.GroupID)
		}
	}
	return nil
}

// decodeTokenChunks returns the chunks of a verified token and their total size.
func decodeTokenChunks(token *gatewaypb.UploadToken) (chunks []object.ChunkRef, size uint64) {
	reader := codec.NewReader(token.Chunks)
	for len(reader.GetRemaining()) > 0 {
		chunk := object.ReadChunkRef(&reader)
		chunks = append(chunks, chunk)
		size += uint64(chunk.Size)
	}
	return chunks, size
}
