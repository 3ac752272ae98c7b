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
	tx := r.client.Begin()
	defer tx.Rollback()
	upload, err := r.findUpload(tx)
	if err != nil {
		return err
	}
	start := upload.getPartKey(min(marker, maxPartNumber) + 1)
	listing, err := tx.List(r.ctx, upload.partsPrefix, quire.StartingAt(start), quire.WithLimit(int(limit)+1))
	if err != nil {
		return err
	}
	result := listPartsResult{
		Bucket: omitUnlessXMLText(r.bucket), Key: omitUnlessXMLText(r.key), UploadID: upload.id, StorageClass: storageClass,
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
	isTruncated := query.limit > 0 && len(items) > query.limit
	items = items[:min(len(items), query.limit)]
	const rootName = "ListMultipartUploadsResult"
	writer := &listWriter{isURLEncoded: query.isURLEncoded}
	writer.writeStart(rootName, &query, isTruncated)
	writer.writeText("Bucket", r.bucket)
	writer.writeText("MaxUploads", strconv.Itoa(query.limit))
	writer.writeKey("KeyMarker", query.marker)
	writer.writeText("UploadIdMarker", idMarker)
	if len(items) > 0 {
		writer.writeKey("NextKeyMarker", items[len(items)-1].Key)
		writer.writeText("NextUploadIdMarker", items[len(items)-1].UploadID)
	}
	for _, item := range items {
		if item.UploadID != "" {
			writer.writeUpload(&item)
		}
	}
	for _, item := range items {
		if item.UploadID == "" {
			writer.writeCommonPrefix(item.Key)
		}
	}
	r.sendListWriter(writer, rootName)
	return nil
}

func (w *listWriter) writeUpload(upload *s3response.Upload) {
	w.writeMarkup("<Upload>")
	w.writeKey("Key", upload.Key)
	w.writeText("UploadId", upload.UploadID)
	w.writeText("Initiated", formatXMLTime(upload.Initiated))
	w.writeText("StorageClass", storageClass)
	if upload.ChecksumAlgorithm != "" {
		w.writeText("ChecksumAlgorithm", string(upload.ChecksumAlgorithm))
		w.writeText("ChecksumType", string(upload.ChecksumType))
	}
	w.writeMarkup("<Initiator><ID>"+ownerID+"</ID></Initiator>", ownerElement, "</Upload>")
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
			Key: record.Metadata[recordKeyName], UploadID: path.Base(record.Key), Initiated: record.WriteTime,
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
