package s3gateway

import (
	"context"
	"strconv"
	"strings"

	"github.com/versity/versitygw/s3api/utils"
	"github.com/versity/versitygw/s3err"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// versionListing is one page of ListObjectVersions.
type versionListing struct {
	index        versionIndex
	bucketPrefix string
	query        listQuery
	// idMarker, if set, is the version of the key query.marker after which the page starts.
	idMarker string

	versions       []*objectVersion
	commonPrefixes []string
	// lastID is empty if lastKey is a common prefix. It has the number of a null version, which a later write could replace.
	lastKey, lastID string
	isTruncated     bool
}

func listObjectVersions(r *request) error {
	query, err := r.parseListQuery(utils.LimiterTypeMaxKeys, "key-marker")
	listing := &versionListing{bucketPrefix: r.getBucketPrefix(), query: query, idMarker: r.getQuery("version-id-marker")}
	if err != nil {
		return err
	} else if listing.idMarker != "" && (query.marker == "" || validateVersionID("", listing.idMarker) != nil) {
		return newInvalidArgumentError("The version-id-marker is %q; expected a version id, together with a key-marker.", listing.idMarker)
	}
	witness, err := r.findBucketWitness()
	if err != nil {
		return err
	}
	if listing.index = (versionIndex{client: r.client, changes: witness.config.Versioning, snapshot: witness.snapshot}); listing.index.changes.isConfigured() {
		err = listing.readVersions(r.ctx)
	} else {
		err = listing.readCurrentObjects(r)
	}
	if err == nil {
		listing.sendPage(r)
	}
	return err
}

// readCurrentObjects fills the page of a bucket whose versioning was never configured.
func (l *versionListing) readCurrentObjects(r *request) error {
	if l.idMarker != "" && l.idMarker != nullVersionID {
		return newInvalidArgumentError("The version-id-marker is %q; without versioning, the only version is %s.", l.idMarker, nullVersionID)
	}
	result, err := r.listKeys(l.query)
	if err != nil {
		return err
	}
	for _, info := range result.objects {
		info.Key = l.bucketPrefix + info.Key
		l.versions = append(l.versions, &objectVersion{ObjectVersion: quire.ObjectVersion{ObjectInfo: *info}, lastModified: info.ChangeTime, isLatest: true, isNull: true})
	}
	l.commonPrefixes, l.lastKey, l.lastID, l.isTruncated = result.commonPrefixes, result.lastKey, nullVersionID, result.isTruncated
	return nil
}

// planScan also returns the number from which the versions of the key scan.Start were on earlier pages, or 0.
func (l *versionListing) planScan(ctx context.Context) (scan quire.VersionScan, markerNumber quire.Version, err error) {
	query, markerKey := &l.query, l.bucketPrefix+l.query.marker
	// An empty marker excludes the empty key, which is that of the bucket's marker.
	bound := l.bucketPrefix + query.getBoundAfter(query.marker)
	scan = quire.VersionScan{
		Prefix: l.bucketPrefix + query.prefix, Delimiter: query.delimiter, Start: bound[:min(len(bound), quire.MaxKeyBytes+1)],
		ExpectedCount: query.limit + keyPageLimit,
	}
	if l.idMarker == "" || query.getCommonPrefix(query.marker) != "" || keyspace.ValidateKey(markerKey) != nil || !strings.HasPrefix(markerKey, scan.Prefix) {
		return scan, 0, nil
	}
	scan.Start, markerNumber = markerKey, parseVersionNumber(l.idMarker)
	if l.idMarker == nullVersionID {
		// If that version has expired, so have all older ones.
		markerNumber, err = l.index.findNullNumber(ctx, markerKey)
		markerNumber = max(markerNumber, keyspace.InitialVersion)
	} else if l.index.changes.isEnabledSince(markerNumber) {
		// No skipped version can be the null version.
		scan.StartVersion = markerNumber - 1
	}
	return scan, markerNumber, err
}

func (l *versionListing) readVersions(ctx context.Context) error {
	scan, markerNumber, err := l.planScan(ctx)
	if err != nil || l.query.limit == 0 || len(scan.Prefix) > quire.MaxKeyBytes {
		return err
	}
	for version, err := range l.index.scanVersions(ctx, scan) {
		if err != nil {
			return err
		}
		key, isMarkerKey := version.Key[len(l.bucketPrefix):], markerNumber != 0 && version.Key == scan.Start
		commonPrefix := l.query.getCommonPrefix(key)
		switch {
		case isMarkerKey && version.number >= markerNumber, commonPrefix != "" && commonPrefix == l.lastKey, commonPrefix == "" && isUploadState(&version.ObjectInfo):
		case len(l.versions)+len(l.commonPrefixes) == l.query.limit:
			l.isTruncated = true
			return nil
		case commonPrefix != "":
			l.commonPrefixes, l.lastKey, l.lastID = append(l.commonPrefixes, commonPrefix), commonPrefix, ""
		default:
			if version.isLatest && isMarkerKey && scan.StartVersion != 0 {
				// The versions of the earlier pages may have been deleted.
				latest, err := l.index.findVersion(ctx, version.Key, "")
				if err != nil {
					return err
				}
				version.isLatest = latest != nil && latest.number == version.number
			}
			l.versions, l.lastKey, l.lastID = append(l.versions, version), key, strconv.FormatUint(version.number, 10)
		}
	}
	return nil
}

func (l *versionListing) sendPage(r *request) {
	const rootName = "ListVersionsResult"
	var currentObjects []*quire.ObjectInfo
	for _, version := range l.versions {
		if version.isLatest && !version.IsDeleted {
			currentObjects = append(currentObjects, &version.ObjectInfo)
		}
	}
	r.recordOpenDates("", currentObjects...)
	writer := &listWriter{isURLEncoded: l.query.isURLEncoded, buffer: make([]byte, 0, (len(l.versions)+2)*(2*listedObjectBytes+len(l.lastKey)))}
	writer.writeStart(rootName, &l.query, l.isTruncated)
	writer.writeText("Name", r.bucket)
	writer.writeText("MaxKeys", strconv.Itoa(l.query.limit))
	writer.writeKey("KeyMarker", l.query.marker)
	writer.writeText("VersionIdMarker", l.idMarker)
	if l.isTruncated {
		if writer.writeKey("NextKeyMarker", l.lastKey); l.lastID != "" {
			writer.writeText("NextVersionIdMarker", l.lastID)
		}
	}
	for _, version := range l.versions {
		writer.writeVersion(version.Key[len(l.bucketPrefix):], version)
	}
	for _, prefix := range l.commonPrefixes {
		writer.writeCommonPrefix(prefix)
	}
	r.sendListWriter(writer, rootName)
}

// writeVersion states the time in milliseconds, by which clients order the versions and delete markers of a key.
func (w *listWriter) writeVersion(key string, version *objectVersion) {
	name, lastModified := "Version", version.lastModified
	if version.IsDeleted {
		name = "DeleteMarker"
	} else if version.ChangeTime.Before(lastModified) {
		lastModified = version.ChangeTime // recordOpenDates has backdated it.
	}
	w.writeMarkup("<", name, ">")
	w.writeKey("Key", key)
	w.writeMarkup("<VersionId>", version.formatID(), "</VersionId><IsLatest>", strconv.FormatBool(version.isLatest), "</IsLatest>")
	w.writeMarkup("<LastModified>", lastModified.UTC().Format(xmlTimeLayout), "</LastModified>")
	if !version.IsDeleted {
		w.writeMarkup(`<ETag>"`, getDigests(&version.ObjectInfo).etag, `"</ETag><Size>`, strconv.FormatInt(version.Size, 10), "</Size><StorageClass>"+storageClass+"</StorageClass>")
	}
	w.writeMarkup(ownerElement, "</", name, ">")
}

// endVersioning removes the retention of a bucket that tx deletes, or returns BucketNotEmpty if it has a version.
func endVersioning(ctx context.Context, r *request, tx *quire.Tx, witness bucketWitness) error {
	index, prefix := versionIndex{client: r.client, snapshot: witness.snapshot}, r.getBucketPrefix()
	if !witness.config.Versioning.isConfigured() {
		return nil
	}
	for version, err := range index.scanWrites(ctx, quire.VersionScan{Prefix: prefix, Start: keyspace.GetSuccessor(prefix), ExpectedCount: keyPageLimit}) {
		if err != nil {
			return err
		} else if !version.IsErased && !isUploadState(&version.ObjectInfo) {
			return s3err.GetBucketErr(s3err.ErrVersionedBucketNotEmpty, r.bucket)
		}
	}
	tx.Delete(keyspace.VersioningRulePrefix + prefix)
	return nil
}
