package s3gateway_test

import (
	"fmt"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palisade-docs/quire"
)

// deleteObjectBatch returns "KEY CODE" of each failure.
func (f *fixture) deleteObjectBatch(objects []types.ObjectIdentifier) (output *s3.DeleteObjectsOutput, failures []string) {
	f.Helper()
	output, err := f.client.DeleteObjects(f.ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: objects}})
	f.requireNoError(err)
	for _, failure := range output.Errors {
		failures = append(failures, *failure.Key+" "+*failure.Code)
	}
	return output, failures
}

func TestQuotaRefusesOnlyTheVersionDeletesThatAddUsage(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	largeID, smallID := f.putVersion("growing", "123456789"), f.putVersion("growing", "1")
	shrunkID := f.putVersion("shrinking", "1")
	objects := []types.ObjectIdentifier{
		{Key: new("growing"), VersionId: &smallID}, {Key: new("shrinking"), VersionId: new(f.putVersion("shrinking", "22"))},
		{Key: new("single"), VersionId: new(f.putVersion("single", "1"))},
	}
	_, err := f.native.SetQuota(f.ctx, quire.Quota{Prefix: bucket + "/", MaxBytes: new(int64(4))})
	f.requireNoError(err)
	_, failures := f.deleteObjectBatch(objects)
	f.requireEqual("the failures", failures, []string{"growing QuotaExceeded"})
	_, err = f.deleteVersion("growing", &smallID)
	f.requireCode(err, "QuotaExceeded")
	f.requireEqual("the versions", f.listVersions("", "", 10).objects, []string{
		formatVersion("growing", smallID, true, 1), formatVersion("growing", largeID, false, 9), formatVersion("shrinking", shrunkID, true, 1),
	})
}

func TestBatchDeletesVersionsWithManyUndeletes(t *testing.T) {
	const keyCount, undeleteCount = 1000, 9
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	nativeKeys, objects, versions := make([]string, keyCount), make([]types.ObjectIdentifier, keyCount), make([]types.ObjectIdentifier, keyCount)
	for index := range objects {
		nativeKeys[index], objects[index].Key = fmt.Sprint(bucket, "/", index), new(fmt.Sprint(index))
	}
	f.putNativeObjects(nativeKeys...)
	setVersionID := func(id *string) []types.ObjectIdentifier {
		for index := range versions {
			versions[index] = types.ObjectIdentifier{Key: objects[index].Key, VersionId: id}
		}
		return versions
	}
	originalID := f.headObject("0").VersionId
	for range undeleteCount {
		markers, _ := f.deleteObjectBatch(objects)
		f.deleteObjectBatch(setVersionID(markers.Deleted[0].DeleteMarkerVersionId))
	}
	f.requireEqual("the version count", len(f.listVersions("", "", 1000).objects), keyCount)
	_, failures := f.deleteObjectBatch(setVersionID(originalID))
	f.requireEqual("the failures", failures, []string(nil))
	f.requireEqual("the versions", f.listVersions("", "", 1000), listedVersions{})
}

func TestDeleteThatMovesTheIDNullIsRefusedBeforeTheUpgrade(t *testing.T) {
	f := startFixture(t, withBaseClusterVersion)
	f.requireNoError(f.putVersioning(f.client, "Suspended"))
	promotedID, buriedID := f.putNativeVersion("promoted", "1"), f.putNativeVersion("buried", "1")
	for _, key := range []string{"promoted", "buried", "single"} {
		f.putNativeVersion(key, "22")
	}
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	f.putVersion("buried", "333")
	var objects []types.ObjectIdentifier
	for _, key := range []string{"buried", "promoted", "single"} {
		objects = append(objects, types.ObjectIdentifier{Key: &key, VersionId: new("null")})
	}
	_, failures := f.deleteObjectBatch(objects)
	f.requireEqual("the failures", failures, []string{"buried InvalidBucketState"})
	f.requireBody(newVersionInput("buried", "null"), []byte("22"))
	f.requireEqual("the id of the promoted version", *f.headObject("promoted").VersionId, promotedID)
	_, failures = f.deleteObjectBatch([]types.ObjectIdentifier{objects[0], {Key: new("buried"), VersionId: &buriedID}})
	f.requireEqual("the failures of a delete of both versions", failures, []string(nil))
}

func TestDeleteOfAnAbsentObjectIgnoresItsSizeCondition(t *testing.T) {
	f := startFixture(t)
	_, err := f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("absent"), IfMatchSize: new(int64(1))})
	f.requireNoError(err)
}

func TestDeleteOfANumberedVersionSparesAnUnversionedObject(t *testing.T) {
	f := startFixture(t)
	number := f.putNativeVersion("key", "1")
	_, err := f.deleteVersion("key", &number)
	f.requireCode(err, "NoSuchVersion")
	f.putVersion("other", "1")
	_, failures := f.deleteObjectBatch([]types.ObjectIdentifier{{Key: new("key"), VersionId: new("7")}, {Key: new("other"), VersionId: new("null")}})
	f.requireEqual("the failures", failures, []string{"key NoSuchVersion"})
	f.requireNativeKeys("acme/key")
}
