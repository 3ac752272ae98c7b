package s3gateway

import (
	"encoding/xml"
	"net/http"
	"slices"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"
	"github.com/versity/versitygw/s3response"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/data/retention"
)

const (
	versionIDHeader         = "x-amz-version-id"
	copySourceVersionHeader = "x-amz-copy-source-version-id"
	deleteMarkerHeader      = "x-amz-delete-marker"
	// nullVersionID names the newest version of a key from a time when versioning was not enabled.
	nullVersionID = "null"
	// pendingChangeVersion marks a change until updateBucketConfig stores it. The record's own version
	// cannot stand for it, since a restore writes the record again.
	pendingChangeVersion = 0
	// maxSuspensionCount bounds the versioningChanges, on all of which the id null depends.
	maxSuspensionCount = 32
)

// versioningChanges has the ascending versions at which versioning was enabled and suspended, in turn.
type versioningChanges []quire.Version

func (c versioningChanges) isConfigured() bool { return len(c) > 0 }

func (c versioningChanges) isEnabled() bool { return len(c)%2 == 1 }

func (c versioningChanges) isSuspended() bool { return c.isConfigured() && !c.isEnabled() }

func (c versioningChanges) isEnabledAt(version quire.Version) bool {
	changeCount, _ := slices.BinarySearch(c, version)
	return c[:changeCount].isEnabled()
}

func (c versioningChanges) isEnabledSince(version quire.Version) bool {
	return c.isEnabled() && c[len(c)-1] < version
}

// applyStatus returns c after a change at pendingChangeVersion. At the limit it refuses a suspension, so versioning stays enabled.
func (c versioningChanges) applyStatus(isEnabled bool) (versioningChanges, error) {
	if !isEnabled && c.isEnabled() && len(c)/2 >= maxSuspensionCount {
		return c, newError(http.StatusConflict, "InvalidBucketState", "The bucket's versioning has been suspended %d times, which is the limit, so it stays enabled. A lifecycle rule expires its noncurrent versions.", len(c)/2)
	}
	for !c.isConfigured() || c.isEnabled() != isEnabled {
		c = append(c, pendingChangeVersion)
	}
	return c, nil
}

// formatLatestID is formatNewestID for a write at version that is no promotion.
func (c versioningChanges) formatLatestID(version quire.Version) string {
	return c.formatNewestID(&objectVersion{number: version})
}

// putVersioningRule writes the retention that keeps the noncurrent versions of a bucket with config.
func putVersioningRule(tx *quire.Tx, bucketPrefix string, config bucketConfig) {
	if config.Versioning.isConfigured() {
		metadata := retention.FormatRuleMetadata(uint64(getNoncurrentDuration(config.Lifecycle).Milliseconds()))
		tx.Put(keyspace.VersioningRulePrefix+bucketPrefix, nil, quire.WithMetadata(metadata))
	}
}

func putBucketVersioning(r *request) error {
	var document struct {
		XMLName         xml.Name `xml:"VersioningConfiguration"`
		Status          types.BucketVersioningStatus
		MfaDelete       types.MFADelete
		UnknownElements unknownElements `xml:",any"`
	}
	switch err := readConfigDocument(r, &document); {
	case err != nil:
		return err
	case len(document.UnknownElements) > 0:
		return document.UnknownElements.refuseElements("a versioning configuration")
	case document.MfaDelete != "" && document.MfaDelete != types.MFADeleteDisabled:
		return newNotImplementedError("MfaDelete; an administrator's retention protects versions instead")
	case !slices.Contains(document.Status.Values(), document.Status):
		return newMalformedXMLError("The Status is %.32q; expected Enabled or Suspended.", document.Status)
	}
	mayBeFirst := false
	err := updateBucketConfig(r, func(config *bucketConfig) (err error) {
		config.Versioning, err = config.Versioning.applyStatus(document.Status == types.BucketVersioningStatusEnabled)
		// The first request may have been a suspension, which makes two changes, or an earlier copy of r.
		mayBeFirst = len(config.Versioning) <= 2
		return err
	})
	// Until its cache expires, another gateway states no version id for an earlier object. Later changes affect no such id.
	if err == nil && mayBeFirst && !lifetime.Sleep(r.ctx, configCacheDuration) {
		return r.ctx.Err()
	}
	return err
}

func getBucketVersioning(r *request) error {
	var document s3response.GetBucketVersioningOutput
	switch config, err := readBucketConfig(r); {
	case err != nil:
		return err
	case config.Versioning.isEnabled():
		document.Status = new(types.BucketVersioningStatusEnabled)
	case config.Versioning.isSuspended():
		document.Status = new(types.BucketVersioningStatusSuspended)
	}
	return r.sendXML(document)
}
