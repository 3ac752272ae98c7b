package s3gateway

import (
	"bytes"
	"cmp"
	"crypto/md5"
	"crypto/sha256"
	"encoding/base64"
	"encoding/hex"
	"encoding/xml"
	"errors"
	"hash"
	"io"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/middlewares"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

const (
	payloadHashHeader = "X-Amz-Content-Sha256"
	// maxSmallBodyBytes is the largest body that travels in its commit.
	maxSmallBodyBytes = 256 << 10
	// maxReadBytes keeps the bytes of one read in the CPU cache while they are hashed.
	maxReadBytes     = 256 << 10
	maxDocumentBytes = 8 << 20
	maxPayloadBytes  = 5 << 30
)

// payload reads a body, and computes its digests.
type payload struct {
	source          io.Reader
	size, readBytes int64
	// isChunked makes size an upper bound.
	isChunked bool
	// md5Input is md5, or a writer that feeds it.
	md5       hash.Hash
	md5Input  io.Writer
	algorithm types.ChecksumAlgorithm
	// The checksum is computed by checksumReader or verified by trailer. At most one is set.
	checksumReader *utils.HashReader
	trailer        middlewares.ChecksumReader
	// These are the digests that the request states, in its encodings. Any may be empty.
	expectedSHA256, expectedMD5, expectedChecksum string
}

// receivedBody is a verified body that a transaction can put.
type receivedBody struct {
	// content is the body unless upload is set.
	content []byte
	upload  *quire.Upload
	digests digests
	sha256  [sha256.Size]byte
}

func newPayload(source io.Reader, size int64) *payload {
	digest := md5.New()
	return &payload{source: source, size: size, md5: digest, md5Input: digest}
}

// openPayload returns the request's body, without its checksum.
func (r *request) openPayload() (*payload, error) {
	body, payloadHash := newPayload(&r.wire, r.wire.remainingBytes), r.getHeader(payloadHashHeader)
	switch {
	case r.decoder != nil:
		var err error
		if body.size, err = utils.ParseDecodedContentLength(r.head); err != nil {
			return nil, err
		}
		body.source = &decodedReader{decoder: r.decoder, framing: &r.framing}
	case strings.HasPrefix(payloadHash, "STREAMING-") || r.getHeader("X-Amz-Trailer") != "" || r.getHeader(decodedLengthHeader) != "":
		// Without this check the chunk framing would be stored as data.
		return nil, newNotImplementedError("a chunked payload with this signature and %s %q", payloadHashHeader, payloadHash)
	case !utils.IsSpecialPayload(payloadHash):
		body.expectedSHA256 = payloadHash
	}
	switch {
	case body.size < 0 && r.decoder == nil:
		body.size, body.isChunked = maxPayloadBytes, true
	case body.size < 0:
		return nil, s3err.GetAPIError(s3err.ErrMissingContentLength)
	case body.size > maxPayloadBytes:
		return nil, s3err.GetEntityTooLargeErr(body.size, maxPayloadBytes)
	}
	hasMD5 := len(r.head.Request().Header.PeekAll("Content-Md5")) > 0
	if body.expectedMD5 = r.getHeader("Content-Md5"); hasMD5 && !utils.IsValidChecksum(body.expectedMD5, types.ChecksumAlgorithmMd5) {
		return nil, s3err.GetInvalidDigestErr(body.expectedMD5)
	}
	return body, nil
}

// openChecksummedPayload returns the request's body with its checksum, whose algorithm must be
// required if that is set.
func (r *request) openChecksummedPayload(required types.ChecksumAlgorithm) (*payload, error) {
	body, err := r.openPayload()
	if err != nil {
		return nil, err
	}
	if requested := types.ChecksumAlgorithm(strings.ToUpper(r.getHeader("X-Amz-Checksum-Algorithm"))); requested != "" {
		if err := utils.IsChecksumAlgorithmValid(requested); err != nil {
			return nil, err
		}
		if required = cmp.Or(required, requested); required != requested {
			return nil, s3err.GetChecksumTypeMismatchErr(required, requested)
		}
	}
	algorithm, values, err := utils.ParseChecksumHeadersAndSdkAlgo(r.head)
	switch {
	case err != nil:
		return nil, err
	case algorithm == "":
		return body, body.computeChecksum(required)
	case required != "" && algorithm != required:
		return nil, s3err.GetChecksumTypeMismatchErr(required, algorithm)
	case len(values) == 0:
		body.algorithm, body.trailer = algorithm, r.decoder
		return body, nil
	}
	body.expectedChecksum = values[algorithm]
	return body, body.computeChecksum(algorithm)
}

// openObjectPayload is openChecksummedPayload for an object or a part. Without Content-Length or chunked
// encoding, the HTTP server ignores the body, so a digest must confirm that the caller has sent an empty one.
func (r *request) openObjectPayload(required types.ChecksumAlgorithm) (*payload, error) {
	body, err := r.openChecksummedPayload(required)
	if err == nil && !r.wire.hasFraming() && cmp.Or(body.expectedSHA256, body.expectedMD5, body.expectedChecksum) == "" {
		return nil, s3err.GetAPIError(s3err.ErrMissingContentLength)
	}
	return body, err
}

// computeChecksum adds a checksum to the digests, unless algorithm is empty.
func (p *payload) computeChecksum(algorithm types.ChecksumAlgorithm) (err error) {
	if algorithm != "" {
		p.checksumReader, err = utils.NewHashReader(p.source, "", getHashType(algorithm))
		p.algorithm, p.source = algorithm, p.checksumReader
	}
	return err
}

func getHashType(algorithm types.ChecksumAlgorithm) utils.HashType {
	return utils.HashType(strings.ToLower(string(algorithm)))
}

// Read returns io.EOF only after exactly p.size bytes, or after the last chunk.
func (p *payload) Read(buffer []byte) (int, error) {
	count, err := p.source.Read(buffer[:min(len(buffer), maxReadBytes)])
	_, _ = p.md5Input.Write(buffer[:count])
	if p.readBytes += int64(count); p.readBytes > p.size && p.isChunked {
		return 0, s3err.GetEntityTooLargeErr(p.readBytes, p.size)
	}
	if p.readBytes > p.size || errors.Is(err, io.EOF) && p.readBytes < p.size && !p.isChunked {
		return 0, errIncompleteBody
	}
	return count, err
}

// verifyDigests returns the digests of a payload that has been read to its end.
func (p *payload) verifyDigests(bodySHA256 [sha256.Size]byte) (digests, error) {
	bodyMD5 := p.md5.Sum(nil)
	result := digests{etag: hex.EncodeToString(bodyMD5), algorithm: p.algorithm}
	if p.checksumReader != nil {
		result.checksum = p.checksumReader.Sum()
	} else if p.trailer != nil {
		result.checksum = p.trailer.Checksum()
	}
	switch {
	case p.expectedSHA256 != "" && !strings.EqualFold(p.expectedSHA256, hex.EncodeToString(bodySHA256[:])):
		return digests{}, s3err.GetContentSHA256MismatchErr(p.expectedSHA256, hex.EncodeToString(bodySHA256[:]))
	case p.expectedMD5 != "" && p.expectedMD5 != base64.StdEncoding.EncodeToString(bodyMD5):
		return digests{}, s3err.GetBadDigestErr(base64.StdEncoding.EncodeToString(bodyMD5), p.expectedMD5)
	case p.algorithm != "" && result.checksum == "":
		return digests{}, s3err.GetAPIError(s3err.ErrMalformedTrailer)
	case p.expectedChecksum != "" && p.expectedChecksum != result.checksum:
		return digests{}, s3err.GetChecksumBadDigestErr(p.algorithm)
	}
	return result, nil
}

// readContent returns the whole verified body in memory.
func (p *payload) readContent() (*receivedBody, error) {
	var buffer bytes.Buffer
	if !p.isChunked {
		buffer.Grow(int(p.size) + bytes.MinRead)
	}
	_, err := buffer.ReadFrom(p)
	if err != nil {
		return nil, err
	}
	body := &receivedBody{content: buffer.Bytes(), sha256: sha256.Sum256(buffer.Bytes())}
	body.digests, err = p.verifyDigests(body.sha256)
	return body, err
}

// receiveBody reads and verifies source. The caller has reserved its buffers, and releases the upload.
func (r *request) receiveBody(source *payload) (*receivedBody, error) {
	source.source = r.trackProgress(source.source)
	if source.size <= maxSmallBodyBytes {
		return source.readContent()
	}
	upload, err := r.uploadPayload(source)
	if err != nil {
		return nil, err
	}
	body := &receivedBody{upload: upload, sha256: upload.SHA256}
	if body.digests, err = source.verifyDigests(upload.SHA256); err != nil {
		upload.Release()
		return nil, err
	}
	return body, nil
}

func (r *request) uploadPayload(source *payload) (*quire.Upload, error) {
	if source.size > hashBufferBytes {
		background := startBackgroundHash(source.md5)
		defer background.finishHashing()
		source.md5Input = background
	}
	if source.isChunked {
		return r.client.Upload(r.ctx, source)
	}
	return r.client.Upload(r.ctx, source, quire.ExpectSize(source.size))
}

// addPut writes the body at key, and adds its digests to stored.metadata.
func (b *receivedBody) addPut(tx *quire.Tx, key string, stored attributes) {
	stored.metadata[digestsName] = b.digests.encodeValue(b.sha256)
	options := []quire.PutOption{quire.WithContentType(stored.contentType), quire.WithMetadata(stored.metadata)}
	if b.upload != nil {
		tx.PutUpload(key, b.upload, options...)
	} else {
		tx.Put(key, b.content, options...)
	}
}

// readDocument decodes an XML body.
func (r *request) readDocument(source *payload, document any) error {
	if source.isChunked {
		source.size = maxDocumentBytes
	} else if source.size > maxDocumentBytes {
		return s3err.GetMaxMessageLengthExceeded(maxDocumentBytes)
	}
	if err := r.resources.reserveBuffers(r.ctx, getDocumentBytes(source.size)); err != nil {
		return err
	}
	source.source = r.trackProgress(source.source)
	body, err := source.readContent()
	if err == nil && (bytes.Count(body.content, []byte("<")) > maxDocumentTagCount || xml.Unmarshal(body.content, document) != nil) {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	return err
}
