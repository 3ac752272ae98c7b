package s3gateway

import (
	"context"
	"errors"
	"net/http"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// errTooManyErasures ends an attempt that must first erase deleteRefusals.supersededWrites.
var errTooManyErasures = errors.New("the versions of the delete have more writes than one transaction can erase")

// deleteRefusals keeps the refusal of one key from failing a whole batch. It outlasts the attempts of a delete.
type deleteRefusals struct {
	// quotaErr, once set, is the failure of each key whose promotion adds to the usage.
	quotaErr error
	// supersededWrites are the promotions of deleted versions that have a later one. S3 does not show their erasure.
	supersededWrites []keyspace.Erasure
}

// prepareRepetition takes the result of a commit. It returns the final result, unless it has removed the cause of a refusal.
func (d *deleteRefusals) prepareRepetition(r *request, commitErr error) (isRepeated bool, err error) {
	if errors.Is(commitErr, quire.ErrQuotaExceeded) && d.quotaErr == nil {
		d.quotaErr = commitErr
		return true, nil
	} else if !errors.Is(commitErr, errTooManyErasures) {
		return false, commitErr
	}
	ctx, cancel := context.WithTimeout(r.ctx, transactionTimeout)
	defer cancel()
	_, err = r.client.Transact(ctx, func(tx *quire.Tx) error {
		for _, write := range d.supersededWrites[:min(len(d.supersededWrites), keyspace.MaxVersionWriteCount)] {
			tx.EraseVersion(write.Name, write.Version)
		}
		return nil
	})
	return err == nil, err
}

// applyRefusals cancels the deletes of versions of each key that must fail by itself. It may return errTooManyErasures.
func (v *versionedDelete) applyRefusals(ctx context.Context, objects []*deletedObject) error {
	failures, erasureCount := map[*keyDeletion]error{}, 0
	v.refusals.supersededWrites = nil
	for _, deletion := range v.deletions {
		if v.refusals.quotaErr != nil && deletion.addsUsage() {
			failures[deletion] = v.refusals.quotaErr
		} else if exposed, err := v.findExposedVersion(ctx, deletion); err != nil {
			return err
		} else if exposed != nil {
			failures[deletion] = newError(http.StatusConflict, "InvalidBucketState",
				"A node of release 0.5.0 would give version %d the id null, and the next put could then erase it. Delete that version too, or run `quire cluster finalize-upgrade` first.", exposed.number)
		}
		if failures[deletion] != nil {
			clear(deletion.isDeleted)
		}
		for version := range deletion.isDeleted {
			// One more is for a delete without a marker.
			erasureCount += len(version.writeVersions) + 1
			for index := 1; index < len(version.writeVersions)-1; index++ {
				v.refusals.supersededWrites = append(v.refusals.supersededWrites, keyspace.Erasure{Name: deletion.key, Version: version.writeVersions[index]})
			}
		}
	}
	for _, object := range objects {
		if deletion := v.deletions[object.Key]; object.failure == nil && deletion.versionsByID[object.VersionID] != nil {
			object.failure = failures[deletion]
		}
	}
	if erasureCount > keyspace.MaxVersionWriteCount {
		return errTooManyErasures
	}
	return nil
}

// addsUsage reports whether the key gets an object, or a larger one.
func (d *keyDeletion) addsUsage() bool {
	promoted := d.findPromotedVersion()
	return promoted != nil && (d.candidates[0].IsDeleted || promoted.Size > d.candidates[0].Size)
}

// findExposedVersion returns the version that a node of release 0.5.0 would turn into the null version after deletion, or nil.
// Such a node does not report which erased writes were versions, and its sweep discards that for good.
func (v *versionedDelete) findExposedVersion(ctx context.Context, deletion *keyDeletion) (*objectVersion, error) {
	changes, callers := v.index.changes, v.request.server.callers
	var deletedNumbers []quire.Version
	for version := range deletion.isDeleted {
		if !changes.isEnabledAt(version.number) {
			deletedNumbers = append(deletedNumbers, version.number)
		}
	}
	if len(deletedNumbers) == 0 || deletion.isReplaced && changes.isSuspended() || callers.hasClusterVersion6.Load() {
		return nil, nil
	}
	for version, err := range v.index.scanKey(ctx, deletion.key) {
		if err != nil {
			return nil, err
		} else if changes.isEnabledAt(version.number) || slices.Contains(deletedNumbers, version.number) {
			continue
		}
		if promoted := deletion.findPromotedVersion(); version.number > slices.Max(deletedNumbers) || version.isPromotedWithNumber || promoted != nil && promoted.number == version.number {
			break
		}
		if isFinalized, err := callers.isUpgradeFinalized(ctx); !isFinalized {
			return version, err
		}
		break
	}
	return nil, nil
}
