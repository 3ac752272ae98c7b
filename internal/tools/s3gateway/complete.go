package s3gateway

import (
	"context"
	"crypto/md5"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"maps"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/backend"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
)

// completion is one request to complete an upload.
type completion struct {
	*request
	upload *multipartUpload
	target writeTarget
	parts  []completedPart
	// The request may state the size, the checksum and the checksum type of the whole object.
	expectedSize      string
	expectedChecksums utils.ChecksumValues
	expectedType      types.ChecksumType
}

func (r *request) completeUpload() error {
	source, err := r.openPayload()
	if err != nil {
		return err
	}
	var document struct {
		Parts []completedPart `xml:"Part"`
	}
	if err := r.readDocument(source, &document); err != nil {
		return err
	}
	if len(document.Parts) == 0 {
		return s3err.GetAPIError(s3err.ErrMalformedXML)
	}
	for index := 1; index < len(document.Parts); index++ {
		if document.Parts[index].PartNumber <= document.Parts[index-1].PartNumber {
			return s3err.GetAPIError(s3err.ErrInvalidPartOrder)
		}
	}
	c := &completion{
		request: r, upload: r.locateUpload(r.getQuery("uploadId")), parts: document.Parts,
		expectedSize: r.getHeader("X-Amz-Mp-Object-Size"), expectedType: types.ChecksumType(r.getHeader("X-Amz-Checksum-Type")),
	}
	if c.expectedChecksums, err = utils.ParseCompleteMpChecksumHeaders(r.head); err != nil {
		return err
	}
	if c.target, err = r.findTarget(); err != nil {
		return err
	}
	if err := r.resources.reserveBuffers(r.ctx, 2*streamBufferBytes); err != nil {
		return err
	}
	location := r.getBaseURL() + "/" + escapeURLText(c.target.key)
	err = r.sendSlowResult(func() (any, error) {
		written, err := c.assembleObject()
		if err != nil {
			written, err = c.findEarlierResult(err)
		}
		result := newWriteResult("CompleteMultipartUploadResult", written)
		result.Location, result.Bucket, result.Key, result.ChecksumType = location, omitUnlessXMLText(r.bucket), omitUnlessXMLText(r.key), written.getChecksumType()
		return result, err
	})
	if r.response.stream == nil {
		c.target.setVersionHeader(r.committedVersion)
	}
	return err
}

// computeIdentity returns the upload's id with a hash of what the request states about the object.
// Only a resend has the same value.
func (c *completion) computeIdentity() string {
	encoded := fmt.Appendf(nil, "%q %q %q", c.expectedSize, c.expectedType, c.expectedChecksums)
	for _, part := range c.parts {
		encoded = fmt.Appendf(encoded, "%d %q %q", part.PartNumber, strings.Trim(part.ETag, `"`), part.Checksums)
	}
	digest := sha256.Sum256(encoded)
	return fmt.Sprintf("%s %x", c.upload.id, digest[:16])
}

// assembleObject streams the parts into one upload, because the SHA-256 of an object cannot be
// derived from those of its parts. One transaction then writes the object and deletes the parts.
func (c *completion) assembleObject() (digests, error) {
	snapshot, err := c.client.Snapshot(c.ctx, quire.PinOnlyPrefix(c.upload.partsPrefix))
	if err != nil {
		return digests{}, err
	}
	defer snapshot.Close()
	if err := c.upload.readRecord(c.ctx, snapshot); err != nil {
		return digests{}, err
	}
	parts, size, err := c.findParts(snapshot)
	if err != nil {
		return digests{}, err
	}
	written, err := c.combineDigests(parts)
	if err != nil {
		return digests{}, err
	}
	if err := c.target.precheckConditions(); err != nil {
		return digests{}, err
	}

	source := &partsReader{ctx: c.ctx, snapshot: snapshot, unopened: parts}
	defer source.closeBodies()
	reader := c.trackProgress(source)
	var checksumReader *utils.HashReader
	if c.getUnderivableAlgorithm(parts) != "" {
		if checksumReader, err = utils.NewHashReader(reader, "", getHashType(written.algorithm)); err != nil {
			return digests{}, err
		}
		reader = checksumReader
	}
	upload, err := c.client.Upload(c.ctx, reader, quire.ExpectSize(size))
	if err != nil {
		return digests{}, unwrapReadError(err)
	}
	defer upload.Release()
	if checksumReader != nil && checksumReader.Sum() != written.checksum {
		return digests{}, s3err.GetChecksumBadDigestErr(written.algorithm)
	}
	stored := attributes{contentType: c.upload.metadata[recordContentTypeName], metadata: maps.Clone(c.upload.metadata)}
	maps.DeleteFunc(stored.metadata, func(name, _ string) bool { return strings.HasPrefix(name, recordNamePrefix) })
	stored.metadata[uploadIDName] = c.computeIdentity()
	body := receivedBody{upload: upload, digests: written, sha256: upload.SHA256}
	return written, c.runTransaction(func(ctx context.Context, tx *quire.Tx) error {
		if err := c.upload.readRecord(ctx, tx); err != nil {
			return err
		}
		// A part may have been replaced during the assembly.
		if _, _, err := c.findParts(tx); err != nil {
			return err
		}
		c.upload.addDeletes(tx)
		if err := c.target.prepareWrite(ctx, tx, stored.metadata); err != nil {
			return err
		}
		body.addPut(tx, c.target.key, stored)
		c.addReceipt(tx, written)
		return nil
	})
}

// findParts returns the stored parts that the request names, and their total size.
func (c *completion) findParts(reader quire.Reader) (parts []quire.ObjectInfo, size int64, err error) {
	listing, err := reader.List(c.ctx, c.upload.partsPrefix)
	if err != nil {
		return nil, 0, err
	}
	for index, named := range c.parts {
		partIndex, isFound := slices.BinarySearchFunc(listing.Entries, c.upload.getPartKey(named.PartNumber), func(part quire.ObjectInfo, key string) int {
			return strings.Compare(part.Key, key)
		})
		if !isFound || !named.matchesDigests(getDigests(&listing.Entries[partIndex])) {
			return nil, 0, s3err.GetInvalidPartErr(c.upload.id, int32(named.PartNumber), named.ETag)
		}
		part := listing.Entries[partIndex]
		if part.Size < backend.MinPartSize && index < len(c.parts)-1 {
			return nil, 0, s3err.GetEntityTooSmallErr(part.Size, backend.MinPartSize)
		}
		parts, size = append(parts, part), size+part.Size
	}
	if c.expectedSize != "" && c.expectedSize != strconv.FormatInt(size, 10) {
		return nil, 0, newError(http.StatusBadRequest, "InvalidRequest",
			"x-amz-mp-object-size is %s, but the parts have %d bytes.", c.expectedSize, size)
	}
	return parts, size, nil
}

func (p completedPart) matchesDigests(stored digests) bool {
	return strings.Trim(p.ETag, `"`) == stored.etag && !slices.ContainsFunc(p.Checksums, func(checksum element) bool {
		algorithm, isChecksum := strings.CutPrefix(checksum.XMLName.Local, "Checksum")
		return isChecksum && checksum.Value != "" && (algorithm != string(stored.algorithm) || checksum.Value != stored.checksum)
	})
}

// computeETag returns the ETag of the object, without quotes, from those of the parts in the request.
func (c *completion) computeETag() string {
	etags := md5.New()
	for _, part := range c.parts {
		partMD5, _ := hex.DecodeString(strings.Trim(part.ETag, `"`))
		etags.Write(partMD5)
	}
	return fmt.Sprintf("%x-%d", etags.Sum(nil), len(c.parts))
}

// getUnderivableAlgorithm returns the algorithm of the request's full-object checksum if neither the upload
// nor all of parts have it, and otherwise "". Only the bytes can verify that checksum.
func (c *completion) getUnderivableAlgorithm(parts []quire.ObjectInfo) types.ChecksumAlgorithm {
	if c.upload.getAlgorithm() != "" || len(c.expectedChecksums) != 1 || c.expectedType != "" && c.expectedType != types.ChecksumTypeFullObject {
		return ""
	}
	for algorithm, expected := range c.expectedChecksums {
		if !strings.Contains(expected, "-") && slices.ContainsFunc(parts, func(part quire.ObjectInfo) bool { return getDigests(&part).algorithm != algorithm }) {
			return algorithm
		}
	}
	return ""
}

// combineDigests returns the digests of the object, after comparing those that derive from parts with those of the request.
func (c *completion) combineDigests(parts []quire.ObjectInfo) (combined digests, err error) {
	if algorithm := c.getUnderivableAlgorithm(parts); algorithm != "" {
		return digests{etag: c.computeETag(), algorithm: algorithm, checksum: c.expectedChecksums[algorithm]}, nil
	}
	combined = digests{etag: c.computeETag(), algorithm: c.upload.getAlgorithm()}
	checksumType := c.upload.getChecksumType()
	if combined.algorithm == "" && len(c.expectedChecksums) > 0 {
		// The upload was created without an algorithm, but its parts may all have this one.
		combined.algorithm, checksumType = getDigests(&parts[0]).algorithm, types.ChecksumTypeComposite
		if utils.IsChecksumComposable(combined.algorithm) && !strings.Contains(c.expectedChecksums[combined.algorithm], "-") {
			checksumType = types.ChecksumTypeFullObject
		}
	}
	if combined.algorithm != "" {
		if c.expectedType != "" && c.expectedType != checksumType {
			return digests{}, s3err.GetChecksumTypeMismatchOnMpErr(checksumType)
		}
		if combined.checksum, err = combineChecksums(combined.algorithm, checksumType, parts); err != nil {
			return digests{}, err
		}
	} else if c.expectedType != "" && c.expectedType != types.ChecksumTypeFullObject {
		return digests{}, s3err.GetChecksumTypeMismatchOnMpErr(types.ChecksumTypeFullObject)
	}
	withoutCount, _, _ := strings.Cut(combined.checksum, "-")
	for algorithm, expected := range c.expectedChecksums {
		if algorithm != combined.algorithm || expected != combined.checksum && expected != withoutCount {
			return digests{}, s3err.GetChecksumBadDigestErr(algorithm)
		}
	}
	return combined, nil
}

func combineChecksums(algorithm types.ChecksumAlgorithm, checksumType types.ChecksumType, parts []quire.ObjectInfo) (string, error) {
	checksums := make([]string, len(parts))
	for index := range parts {
		part := getDigests(&parts[index])
		if checksums[index] = part.checksum; part.algorithm != algorithm {
			return "", s3err.GetChecksumTypeMismatchErr(algorithm, part.algorithm)
		}
	}
	if checksumType == types.ChecksumTypeFullObject {
		combined, err := checksums[0], error(nil)
		for index := 1; index < len(parts) && err == nil; index++ {
			combined, err = utils.AddCRCChecksum(algorithm, combined, checksums[index], parts[index].Size)
		}
		return combined, err
	}
	composite, err := utils.NewCompositeChecksumReader(getHashType(algorithm))
	for index := 0; index < len(parts) && err == nil; index++ {
		err = composite.Process(checksums[index])
	}
	if err != nil {
		return "", err
	}
	return fmt.Sprintf("%s-%d", composite.Sum(), len(parts)), nil
}

// partsReader concatenates parts. It opens the next one early, so that its first bytes are prefetched.
type partsReader struct {
	ctx      context.Context
	snapshot *quire.Snapshot
	bodies   []*quire.BodyReader
	unopened []quire.ObjectInfo
}

func (p *partsReader) Read(buffer []byte) (int, error) {
	for {
		for len(p.bodies) < 2 && len(p.unopened) > 0 {
			body, err := p.snapshot.Open(p.ctx, p.unopened[0].Key)
			if err != nil {
				return 0, err
			}
			p.bodies, p.unopened = append(p.bodies, body), p.unopened[1:]
		}
		if len(p.bodies) == 0 {
			return 0, io.EOF
		}
		if count, err := p.bodies[0].Read(buffer); !errors.Is(err, io.EOF) {
			return count, err
		}
		_ = p.bodies[0].Close()
		p.bodies = slices.Delete(p.bodies, 0, 1)
	}
}

func (p *partsReader) closeBodies() {
	for _, body := range p.bodies {
		_ = body.Close()
	}
}
