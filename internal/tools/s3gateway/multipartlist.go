package s3gateway

import (
	"cmp"
	"path"
	"slices"
	"strconv"
	"strings"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3response"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func (r *request) listParts() error {
	limit, err := utils.ParseMaxLimiter(r.getQuery("max-parts"), utils.LimiterTypeMaxParts)
	if err != nil {
		return err
	}
	markerText := cmp.Or(r.getQuery("part-number-marker"), "0")
	marker, err := strconv.Atoi(markerText)
	if err != nil || marker < 0 {
		return newInvalidArgumentError("The part-number-marker %q is not a non-negative integer.", markerText)
	}
	upload, err := r.findUpload()
	if err != nil {
		return err
	}
	start := upload.getPartKey(min(marker, maxPartNumber) + 1)
	listing, err := r.client.List(r.ctx, upload.partsPrefix, quire.StartingAt(start), quire.WithLimit(int(limit)+1))
	if err != nil {
		return err
	}
	result := listPartsResult{
		Bucket: r.bucket, Key: r.key, UploadID: upload.id, StorageClass: storageClass,
		ChecksumAlgorithm: upload.getAlgorithm(), ChecksumType: upload.getChecksumType(),
		PartNumberMarker: marker, MaxParts: int(limit), IsTruncated: limit > 0 && len(listing.Entries) > int(limit),
	}
	for _, part := range listing.Entries[:min(len(listing.Entries), int(limit))] {
		result.NextPartNumberMarker, _ = strconv.Atoi(part.Key[len(upload.partsPrefix):])
		result.Parts = append(result.Parts, listedPart{
			PartNumber: result.NextPartNumberMarker, LastModified: formatXMLTime(part.WriteTime), Size: part.Size,
			digestElements: getDigests(&part).buildElements(),
		})
	}
	return r.sendXML(result)
}

func (r *request) listUploads() error {
	query, err := r.parseListQuery(utils.LimiterTypeMaxUploads, "key-marker")
	if err != nil {
		return err
	}
	if err := r.requireBucket(); err != nil {
		return err
	}
	idMarker := r.getQuery("upload-id-marker")
	items, err := r.selectUploads(&query, idMarker)
	if err != nil {
		return err
	}
	encodeKey := func(key string) string { return key }
	if query.isURLEncoded {
		encodeKey = escapeURLText
	}
	result := s3response.ListMultipartUploadsResult{
		Bucket: r.bucket, Prefix: encodeKey(query.prefix), Delimiter: encodeKey(query.delimiter), KeyMarker: encodeKey(query.marker),
		UploadIDMarker: idMarker, EncodingType: r.getQuery("encoding-type"), MaxUploads: query.limit,
		IsTruncated: query.limit > 0 && len(items) > query.limit,
	}
	for _, item := range items[:min(len(items), query.limit)] {
		if item.Key = encodeKey(item.Key); item.UploadID == "" {
			result.CommonPrefixes = append(result.CommonPrefixes, s3response.CommonPrefix{Prefix: item.Key})
		} else {
			result.Uploads = append(result.Uploads, item)
		}
		result.NextKeyMarker, result.NextUploadIDMarker = item.Key, item.UploadID
	}
	return r.sendXML(result)
}

// scanRecords yields the records of release 0.1.0, and then the hidden ones.
func (r *request) scanRecords(yield func(quire.ListItem, error) bool) {
	prefix := r.getUploadScope() + recordsDirectory
	for _, prefix := range []string{prefix, keyspace.HiddenPrefix + prefix} {
		for record, err := range r.client.Scan(r.ctx, prefix, quire.Recursive()) {
			if !yield(record, err) {
				return
			}
		}
	}
}

// selectUploads returns the first query.limit+1 items after the markers. A common prefix has no
// UploadID. The records are in order of id and not of key, so it reads them all.
func (r *request) selectUploads(query *listQuery, idMarker string) ([]s3response.Upload, error) {
	var items []s3response.Upload
	for record, err := range r.scanRecords {
		if err != nil {
			return nil, err
		}
		item := s3response.Upload{
			Key: record.Metadata[recordKeyName], UploadID: path.Base(record.Key), Initiated: record.WriteTime, StorageClass: storageClass,
			ChecksumAlgorithm: types.ChecksumAlgorithm(record.Metadata[recordAlgorithmName]),
			ChecksumType:      types.ChecksumType(record.Metadata[recordChecksumTypeName]),
		}
		if commonPrefix := query.getCommonPrefix(item.Key); commonPrefix != "" {
			item = s3response.Upload{Key: commonPrefix}
		}
		isAfterMarkers := item.Key > query.marker || item.Key == query.marker && idMarker != "" && item.UploadID > idMarker
		if !isAfterMarkers || !strings.HasPrefix(item.Key, query.prefix) {
			continue
		}
		index, isDuplicate := slices.BinarySearchFunc(items, item, func(a, b s3response.Upload) int {
			return cmp.Or(strings.Compare(a.Key, b.Key), strings.Compare(a.UploadID, b.UploadID))
		})
		if !isDuplicate {
			items = slices.Insert(items, index, item)
			items = items[:min(len(items), query.limit+1)]
		}
	}
	return items, nil
}
