package s3gateway

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
)

const maxParallelKeyScans = 16

// errObjectPromoted is the successful result of a delete that has made a version current. Its transaction cannot read any more.
var errObjectPromoted = errors.New("the delete has promoted a version")

func ignorePromotion(err error) error {
	if errors.Is(err, errObjectPromoted) {
		return nil
	}
	return err
}

// keyDeletion plans the permanent deletes of some versions of one key.
type keyDeletion struct {
	key string
	// versionsByID has an entry for each named id, which is nil if there is no such version.
	versionsByID map[string]*objectVersion
	// candidates are the named versions and the newest other one, newest first.
	candidates []*objectVersion
	// retention is an administrator's retention of key, if its Duration is not 0.
	retention quire.Retention
	isDeleted map[*objectVersion]bool
	// isReplaced is set if the transaction also gives key a new version or delete marker.
	isReplaced bool
}

func newKeyDeletion(key string) *keyDeletion {
	return &keyDeletion{key: key, versionsByID: map[string]*objectVersion{}, isDeleted: map[*objectVersion]bool{}}
}

// loadVersions resolves the keys of versionsByID.
func (d *keyDeletion) loadVersions(ctx context.Context, index versionIndex) error {
	// minNumber is 0 if the null version is named, whose position is unknown.
	minNumber, maxNumber := quire.Version(math.MaxUint64), quire.Version(0)
	for id := range d.versionsByID {
		minNumber, maxNumber = min(minNumber, parseVersionNumber(id)), max(maxNumber, parseVersionNumber(id))
	}
	versions := index.scanKey(ctx, d.key)
	if minNumber != 0 {
		versions = index.scanKeyFrom(ctx, d.key, maxNumber)
	}
	missingCount, hasOtherVersion, hasObject := len(d.versionsByID), false, false
	for version, err := range versions {
		if err != nil {
			return err
		}
		isNamed := false
		for _, id := range [...]string{version.formatID(), strconv.FormatUint(version.number, 10)} {
			if found, isPresent := d.versionsByID[id]; isPresent && found == nil {
				d.versionsByID[id], isNamed, hasObject = version, true, hasObject || !version.IsDeleted
				missingCount--
			}
		}
		if isNamed || !hasOtherVersion {
			d.candidates, hasOtherVersion = append(d.candidates, version), hasOtherVersion || !isNamed
		}
		if missingCount == 0 && (hasOtherVersion || d.isReplaced) || version.number < minNumber {
			break
		}
	}
	if !hasObject {
		return nil
	}
	return d.loadRetention(ctx, index)
}

// loadRetention lets one version fail by itself. The cluster would refuse the whole transaction.
func (d *keyDeletion) loadRetention(ctx context.Context, index versionIndex) error {
	retentions, err := index.client.ListRetentions(ctx, d.key)
	for _, retention := range retentions {
		if strings.HasPrefix(d.key, retention.Prefix) && retention.Duration > d.retention.Duration {
			d.retention = retention
		}
	}
	return err
}

// deleteVersion takes one of the candidates, or nil.
func (d *keyDeletion) deleteVersion(version *objectVersion) error {
	if version != nil && !version.IsDeleted && d.retention.Duration > 0 {
		return newError(http.StatusForbidden, "AccessDenied", "Version %s cannot be deleted, because an administrator has set a retention for the prefix %q.", version.formatID(), d.retention.Prefix)
	}
	if version != nil {
		d.isDeleted[version] = true
	}
	return nil
}

// deleteReplacedNullVersion leaves one under an administrator's retention, which is then listed by its number.
func (d *keyDeletion) deleteReplacedNullVersion() { _ = d.deleteVersion(d.versionsByID[nullVersionID]) }

// addErasures adds all writes but a promotion to tx, and returns the version to promote, or nil.
func (d *keyDeletion) addErasures(tx *quire.Tx) *objectVersion {
	for _, version := range d.candidates {
		for index := 0; d.isDeleted[version] && index < len(version.writeVersions); index++ {
			tx.EraseVersion(d.key, version.writeVersions[index])
		}
	}
	promoted := d.findPromotedVersion()
	if d.isLatestDeleted() {
		tx.DependOnKey(d.key)
	}
	if promoted == nil && d.isLatestDeleted() && !d.candidates[0].IsDeleted {
		tx.DeleteWithoutMarker(d.key)
	}
	return promoted
}

// isLatestDeleted reports whether the transaction deletes the latest version, and adds no other.
func (d *keyDeletion) isLatestDeleted() bool {
	return !d.isReplaced && len(d.candidates) > 0 && d.isDeleted[d.candidates[0]]
}

// findPromotedVersion returns the object that becomes current, or nil.
func (d *keyDeletion) findPromotedVersion() *objectVersion {
	index := slices.IndexFunc(d.candidates, func(version *objectVersion) bool { return !d.isDeleted[version] })
	if index < 0 || !d.isLatestDeleted() || d.candidates[index].IsDeleted {
		return nil
	}
	return d.candidates[index]
}

// addPromotion makes version current in tx, which is at snapshot.
func (d *keyDeletion) addPromotion(tx *quire.Tx, snapshot quire.Version, version *objectVersion) {
	metadata := map[string]string{}
	maps.Copy(metadata, version.Metadata)
	metadata[promotionName] = version.formatPromotion(snapshot)
	recordReplacedTime(metadata, &d.candidates[0].ObjectInfo)
	tx.CopyVersion(d.key, version.LastVersion, d.key, quire.Overwrite(), quire.ReplaceAttributes("", metadata))
}

// replaceNullVersion erases the null version of key, which tx writes while versioning is suspended.
func replaceNullVersion(ctx context.Context, tx *quire.Tx, index versionIndex, key string) (err error) {
	deletion := newKeyDeletion(key)
	deletion.versionsByID[nullVersionID], deletion.isReplaced = nil, true
	if index.snapshot, err = tx.GetSnapshot(ctx); err == nil {
		err = deletion.loadVersions(ctx, index)
	}
	deletion.deleteReplacedNullVersion()
	deletion.addErasures(tx)
	return err
}

// versionedDelete is one attempt of a delete in a bucket with versioning.
type versionedDelete struct {
	request  *request
	index    versionIndex
	refusals *deleteRefusals
	// deletions are by S3 key.
	deletions map[string]*keyDeletion
}

// addDeletes is like addUnversionedDeletes, and also sets the results in objects. It may return errObjectPromoted.
func (v *versionedDelete) addDeletes(ctx context.Context, tx *quire.Tx, objects []*deletedObject) error {
	if err := v.loadVersions(ctx, objects); err != nil {
		return err
	}
	for _, object := range objects {
		deletion := v.deletions[object.Key]
		version := deletion.versionsByID[object.VersionID]
		switch object.DeleteMarker = object.VersionID == "" || version != nil && version.IsDeleted; {
		case object.VersionID == "":
			if object.failure = v.request.requireDeleteConditions(*object, object.current); object.failure == nil {
				tx.Delete(deletion.key)
				if deletion.isReplaced = true; v.index.changes.isSuspended() {
					deletion.deleteReplacedNullVersion()
				}
			}
			continue
		case version == nil:
			object.failure = nil // A resend succeeds, whatever its conditions.
		case version.IsDeleted:
			object.failure = v.request.requireDeleteConditions(*object, nil)
		default:
			object.failure = v.request.requireDeleteConditions(*object, &version.ObjectInfo)
		}
		if object.failure == nil {
			object.failure = deletion.deleteVersion(version)
		}
	}
	if err := v.applyRefusals(ctx, objects); err != nil {
		return err
	}
	return v.addWrites(ctx, tx)
}

func (v *versionedDelete) loadVersions(ctx context.Context, objects []*deletedObject) error {
	for _, object := range objects {
		if v.deletions[object.Key] == nil {
			v.deletions[object.Key] = newKeyDeletion(v.request.getBucketPrefix() + object.Key)
		}
		if object.VersionID != "" || v.index.changes.isSuspended() {
			v.deletions[object.Key].versionsByID[cmp.Or(object.VersionID, nullVersionID)] = nil
		}
	}
	scans, ctx := errgroup.WithContext(ctx)
	scans.SetLimit(maxParallelKeyScans)
	for _, deletion := range v.deletions {
		if len(deletion.versionsByID) > 0 {
			scans.Go(func() error { return deletion.loadVersions(ctx, v.index) })
		}
	}
	return scans.Wait()
}

func (v *versionedDelete) addWrites(ctx context.Context, tx *quire.Tx) error {
	r, promotions, hasWrites := v.request, map[*keyDeletion]*objectVersion{}, false
	for _, deletion := range v.deletions {
		hasWrites = hasWrites || deletion.isReplaced || len(deletion.isDeleted) > 0
		if version := deletion.addErasures(tx); version != nil {
			promotions[deletion] = version
		}
	}
	if !hasWrites {
		return errNothingToDelete
	} else if len(promotions) == 0 {
		return nil
	}
	if !r.isInsideBucket() {
		results, err := tx.Read(ctx, quire.Reads{Stats: []string{r.getBucketPrefix()}})
		if err != nil {
			return err
		}
		deleteBucketMarker(tx, results.Stats[0])
	}
	for deletion, version := range promotions {
		deletion.addPromotion(tx, v.index.snapshot, version)
	}
	return errObjectPromoted
}
