package s3gateway_test

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palisade-docs/quire"
)

func (f *fixture) putVersioning(client *s3.Client, status types.BucketVersioningStatus) error {
	_, err := client.PutBucketVersioning(f.ctx, &s3.PutBucketVersioningInput{Bucket: new(bucket), VersioningConfiguration: &types.VersioningConfiguration{Status: status}})
	return err
}

func (f *fixture) putVersion(key, body string) (versionID string) {
	f.Helper()
	output, err := f.client.PutObject(f.ctx, newPutInput(key, []byte(body)))
	f.requireNoError(err)
	return cmp.Or(aws.ToString(output.VersionId), "null")
}

func (f *fixture) deleteVersion(key string, versionID *string) (*s3.DeleteObjectOutput, error) {
	return f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: &key, VersionId: versionID})
}

func newVersionInput(key, versionID string) *s3.GetObjectInput {
	return &s3.GetObjectInput{Bucket: new(bucket), Key: &key, VersionId: &versionID}
}

// listedVersions has the three lists of all pages. A version or marker is "KEY ID IS_LATEST SIZE".
type listedVersions struct{ objects, markers, prefixes []string }

func formatVersion(key, id string, isLatest bool, size int) string {
	return fmt.Sprintf("%s %s %t %d", key, id, isLatest, size)
}

func (f *fixture) listVersions(prefix, delimiter string, pageLimit int32) (listed listedVersions) {
	f.Helper()
	pages := s3.NewListObjectVersionsPaginator(f.client, &s3.ListObjectVersionsInput{Bucket: new(bucket), Prefix: &prefix, Delimiter: &delimiter, MaxKeys: &pageLimit})
	for pages.HasMorePages() {
		page, err := pages.NextPage(f.ctx)
		f.requireNoError(err)
		for _, version := range page.Versions {
			listed.objects = append(listed.objects, formatVersion(*version.Key, *version.VersionId, *version.IsLatest, int(*version.Size)))
		}
		for _, marker := range page.DeleteMarkers {
			listed.markers = append(listed.markers, formatVersion(*marker.Key, *marker.VersionId, *marker.IsLatest, 0))
		}
		for _, common := range page.CommonPrefixes {
			listed.prefixes = append(listed.prefixes, *common.Prefix)
		}
	}
	return listed
}

// modelVersion is a delete marker if its body is empty.
type modelVersion struct{ id, body string }

// versionModel applies random requests to the gateway and to S3's stack of versions for each key, newest first.
type versionModel struct {
	*fixture
	random    *rand.Rand
	stacks    map[string][]modelVersion
	isEnabled bool
}

func (m *versionModel) chooseKey() string { return []string{"a", "d/b", "d/c-1"}[m.random.IntN(3)] }

// chooseVersion prefers recent versions, and returns an unknown id for a key without any.
func (m *versionModel) chooseVersion(key string) modelVersion {
	if count := len(m.stacks[key]); count > 0 {
		return m.stacks[key][m.random.IntN(1+m.random.IntN(count))]
	}
	return modelVersion{id: "1"}
}

func (m *versionModel) removeVersion(key, id string) {
	m.stacks[key] = slices.DeleteFunc(m.stacks[key], func(version modelVersion) bool { return version.id == id })
}

func (m *versionModel) pushVersion(key, id, body string) {
	m.requireEqual("whether the new version has a number", id != "null", m.isEnabled)
	m.removeVersion(key, id)
	m.stacks[key] = slices.Insert(m.stacks[key], 0, modelVersion{id, body})
}

func (m *versionModel) applyRandomRequest(key string, stepIndex int) {
	switch version := m.chooseVersion(key); m.random.IntN(12) {
	case 0:
		m.isEnabled = !m.isEnabled
		m.requireNoError(m.putVersioning(m.client, map[bool]types.BucketVersioningStatus{true: "Enabled", false: "Suspended"}[m.isEnabled]))
	case 1, 2:
		output, err := m.deleteVersion(key, nil)
		m.requireNoError(err)
		m.pushVersion(key, *output.VersionId, "")
	case 3, 4, 5:
		output, err := m.deleteVersion(key, &version.id)
		m.requireNoError(err)
		m.requireEqual("DeleteMarker", aws.ToBool(output.DeleteMarker), version.body == "" && len(m.stacks[key]) > 0)
		m.removeVersion(key, version.id)
	case 6:
		otherKey := m.chooseKey()
		m.deleteBatch([]types.ObjectIdentifier{{Key: &key, VersionId: &version.id}, {Key: &otherKey, VersionId: new(m.chooseVersion(otherKey).id)}, {Key: new(m.chooseKey())}})
	case 7:
		destination := m.chooseKey()
		output, err := m.client.CopyObject(m.ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: &destination, CopySource: new("acme/" + key + "?versionId=" + version.id)})
		if m.requireEqual(fmt.Sprintf("the failure of a copy (%v)", err), err != nil, version.body == ""); err == nil {
			m.pushVersion(destination, cmp.Or(aws.ToString(output.VersionId), "null"), version.body)
		}
	default:
		body := strings.Repeat("x", 1+stepIndex)
		m.pushVersion(key, m.putVersion(key, body), body)
	}
}

func (m *versionModel) deleteBatch(objects []types.ObjectIdentifier) {
	output, err := m.client.DeleteObjects(m.ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: objects}})
	m.requireNoError(err)
	m.requireEqual("the number of deleted objects", len(output.Deleted), len(objects))
	for _, deleted := range output.Deleted {
		if deleted.VersionId == nil {
			m.pushVersion(*deleted.Key, *deleted.DeleteMarkerVersionId, "")
		} else {
			m.removeVersion(*deleted.Key, *deleted.VersionId)
		}
	}
}

func (m *versionModel) checkReads(key string) {
	if stack := m.stacks[key]; len(stack) > 0 && stack[0].body != "" {
		m.requireEqual("the current id", *m.requireBody(newGetInput(key), []byte(stack[0].body)).VersionId, stack[0].id)
	} else {
		_, err := m.client.GetObject(m.ctx, newGetInput(key))
		m.requireCode(err, "NoSuchKey")
	}
	if version := m.chooseVersion(key); version.body != "" {
		m.requireBody(newVersionInput(key, version.id), []byte(version.body))
	} else {
		_, err := m.client.GetObject(m.ctx, newVersionInput(key, version.id))
		m.requireCode(err, map[bool]string{true: "MethodNotAllowed", false: "NoSuchVersion"}[len(m.stacks[key]) > 0])
	}
}

func (m *versionModel) checkListing() {
	var expected listedVersions
	delimiter := []string{"", "/", "-"}[m.random.IntN(3)]
	for _, key := range slices.Sorted(maps.Keys(m.stacks)) {
		for index, version := range m.stacks[key] {
			switch start, _, isGrouped := strings.Cut(key, delimiter); {
			case isGrouped && delimiter != "":
				expected.prefixes = slices.Compact(append(expected.prefixes, start+delimiter))
			case version.body == "":
				expected.markers = append(expected.markers, formatVersion(key, version.id, index == 0, 0))
			default:
				expected.objects = append(expected.objects, formatVersion(key, version.id, index == 0, len(version.body)))
			}
		}
	}
	m.requireEqual("the listing", m.listVersions("", delimiter, []int32{1, 3, 1000}[m.random.IntN(3)]), expected)
}

func TestVersionsMatchAModel(t *testing.T) {
	for seed := range uint64(3) {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			m := &versionModel{fixture: startFixture(t), random: rand.New(rand.NewPCG(seed, 0)), stacks: map[string][]modelVersion{}}
			m.client = m.newClient(m.createToken(quire.TokenOptions{Prefix: "acme/"}))
			m.pushVersion("a", m.putVersion("a", "unversioned"), "unversioned")
			m.isEnabled = true
			m.requireNoError(m.putVersioning(m.client, "Enabled"))
			for stepIndex := range 120 {
				key := m.chooseKey()
				m.applyRandomRequest(key, stepIndex)
				m.checkReads(key)
				m.checkListing()
			}
			m.deleteBatch([]types.ObjectIdentifier{{Key: new("a")}, {Key: new("d/b")}, {Key: new("d/c-1")}})
			_, err := m.client.DeleteBucket(m.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
			m.requireCode(err, "BucketNotEmpty")
			var remaining []types.ObjectIdentifier
			for key, stack := range m.stacks {
				for _, version := range stack {
					remaining = append(remaining, types.ObjectIdentifier{Key: &key, VersionId: &version.id})
				}
			}
			m.deleteBatch(remaining)
			_, err = m.client.DeleteBucket(m.ctx, &s3.DeleteBucketInput{Bucket: new(bucket)})
			m.requireNoError(err)
			m.requireOnlyAuditRecords()
		})
	}
}

func TestConcurrentDeletesOfVersionsRestoreNone(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	for range 4 {
		var requests sync.WaitGroup
		ids := make([]*string, 6)
		for index := range ids {
			requests.Go(func() {
				if output, err := f.client.PutObject(f.ctx, newPutInput("key", []byte("body"))); err == nil {
					ids[index] = output.VersionId
				}
			})
		}
		requests.Wait()
		for _, id := range ids {
			requests.Go(func() {
				if _, err := f.deleteVersion("key", id); err != nil {
					f.Error(err)
				}
			})
		}
		requests.Wait()
		f.requireEqual("the listing", f.listVersions("", "", 1000), listedVersions{})
		f.requireEqual("the native keys", f.listNativeKeys(""), []string{"acme/"})
	}
}

func TestNativeWritesAndCompletionsAreVersions(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	firstID := f.putVersion("key", "1")
	_, err := f.deleteVersion("key", new(f.putVersion("key", "22")))
	f.requireNoError(err)
	copied, err := f.native.Copy(f.ctx, "acme/key", "acme/copy")
	f.requireNoError(err)
	thirdID := f.putVersion("key", "333")
	reverted, err := f.native.Revert(f.ctx, "acme/key", copied.Version)
	f.requireNoError(err)
	upload, err := f.client.CreateMultipartUpload(f.ctx, &s3.CreateMultipartUploadInput{Bucket: new(bucket), Key: new("upload")})
	f.requireNoError(err)
	part, err := f.client.UploadPartCopy(f.ctx, &s3.UploadPartCopyInput{
		Bucket: new(bucket), Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), CopySource: new("acme/key?versionId=" + thirdID),
	})
	f.requireNoError(err)
	for range 2 {
		completed, err := f.client.CompleteMultipartUpload(f.ctx, &s3.CompleteMultipartUploadInput{
			Bucket: new(bucket), Key: upload.Key, UploadId: upload.UploadId,
			MultipartUpload: &types.CompletedMultipartUpload{Parts: []types.CompletedPart{{PartNumber: new(int32(1)), ETag: part.CopyPartResult.ETag}}},
		})
		f.requireNoError(err)
		f.requireEqual("the versions", f.listVersions("", "", 2).objects, []string{
			formatVersion("copy", fmt.Sprint(copied.Version), true, 1), formatVersion("key", fmt.Sprint(reverted.Version), true, 1),
			formatVersion("key", thirdID, false, 3), formatVersion("key", firstID, false, 1), formatVersion("upload", *completed.VersionId, true, 3),
		})
	}
	f.requireEqual("the id of the revert", *f.headObject("key").VersionId, fmt.Sprint(reverted.Version))
}

func (f *fixture) putLifecycle(rule types.LifecycleRule) error {
	rule.Status = cmp.Or(rule.Status, "Enabled")
	_, err := f.client.PutBucketLifecycleConfiguration(f.ctx, &s3.PutBucketLifecycleConfigurationInput{
		Bucket: new(bucket), LifecycleConfiguration: &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{rule}},
	})
	return err
}

func (f *fixture) requireRetentionDays(expectedRequired, expectedVersioning time.Duration) {
	f.Helper()
	const day = 24 * time.Hour
	retentions, err := f.native.ListRetentions(f.ctx, "")
	f.requireNoError(err)
	f.requireEqual("the days of the retention", []time.Duration{retentions[0].Duration / day, retentions[0].VersioningDuration / day}, []time.Duration{expectedRequired, expectedVersioning})
}

var oneNoncurrentDay = &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1))}

func TestLifecycleSetsTheRetentionOfVersions(t *testing.T) {
	f := startFixture(t)
	f.requireNoError(f.putLifecycle(types.LifecycleRule{ID: new("rule"), Filter: &types.LifecycleRuleFilter{}, NoncurrentVersionExpiration: oneNoncurrentDay}))
	f.requireNoError(f.putVersioning(f.client, "Enabled"))
	for _, rule := range []types.LifecycleRule{
		{Filter: &types.LifecycleRuleFilter{Prefix: new("logs/")}, NoncurrentVersionExpiration: oneNoncurrentDay},
		{Filter: &types.LifecycleRuleFilter{ObjectSizeLessThan: new(int64(1))}, NoncurrentVersionExpiration: oneNoncurrentDay},
		{NoncurrentVersionExpiration: &types.NoncurrentVersionExpiration{NoncurrentDays: new(int32(1)), NewerNoncurrentVersions: new(int32(1))}},
		{Expiration: &types.LifecycleExpiration{Days: new(int32(1))}},
		{AbortIncompleteMultipartUpload: &types.AbortIncompleteMultipartUpload{DaysAfterInitiation: new(int32(1))}},
	} {
		f.requireCode(f.putLifecycle(rule), "NotImplemented")
	}
	f.requireCode(f.putLifecycle(types.LifecycleRule{}), "InvalidArgument")
	f.requireRetentionDays(0, 1)
	output, err := f.client.GetBucketLifecycleConfiguration(f.ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: new(bucket)})
	f.requireNoError(err)
	f.requireEqual("the rules", output.Rules, []types.LifecycleRule{{ID: new("rule"), Status: "Enabled", Filter: &types.LifecycleRuleFilter{}, NoncurrentVersionExpiration: oneNoncurrentDay}})
	f.requireNoError(f.putLifecycle(types.LifecycleRule{Status: "Disabled", NoncurrentVersionExpiration: oneNoncurrentDay}))
	f.requireRetentionDays(0, 36_525)
	_, err = f.client.DeleteBucketLifecycle(f.ctx, &s3.DeleteBucketLifecycleInput{Bucket: new(bucket)})
	f.requireNoError(err)
	_, err = f.client.GetBucketLifecycleConfiguration(f.ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: new(bucket)})
	f.requireCode(err, "NoSuchLifecycleConfiguration")
}

func TestTokensEraseNoVersionThatAnAdministratorRetains(t *testing.T) {
	f := startFixture(t)
	for _, options := range []quire.TokenOptions{{Prefix: "acme/team/"}, {Prefix: "other/"}, {ReadOnly: true}} {
		f.requireCode(f.putVersioning(f.newClient(f.createToken(options)), "Enabled"), "AccessDenied")
	}
	f.requireCode(f.putVersioning(f.client, "Disabled"), "MalformedXML")
	original, err := f.native.Put(f.ctx, "acme/team/key", []byte("1"))
	f.requireNoError(err)
	_, err = f.native.SetRetention(f.ctx, "acme/", 30*24*time.Hour)
	f.requireNoError(err)
	f.requireNoError(f.putVersioning(f.client, "Suspended"))
	f.requireNoError(f.putLifecycle(types.LifecycleRule{NoncurrentVersionExpiration: oneNoncurrentDay}))
	f.requireRetentionDays(30, 1)
	originalID := fmt.Sprint(original.Version)
	_, err = f.newClient(f.createToken(quire.TokenOptions{Prefix: "acme/other/"})).GetObject(f.ctx, newVersionInput("team/key", originalID))
	f.requireCode(err, "AccessDenied")

	f.client = f.newClient(f.createToken(quire.TokenOptions{Prefix: "acme/team/"}))
	_, err = f.deleteVersion("team/key", new("null"))
	f.requireCode(err, "AccessDenied")
	_, err = f.deleteVersion("team/key", nil)
	f.requireNoError(err)
	_, err = f.deleteVersion("team/key", &originalID)
	f.requireCode(err, "AccessDenied")
	f.requireEqual("the listing", f.listVersions("team/", "", 1), listedVersions{
		objects: []string{formatVersion("team/key", originalID, false, 1)}, markers: []string{formatVersion("team/key", "null", true, 0)},
	})
	_, err = f.deleteVersion("team/key", new("null"))
	f.requireNoError(err)
	f.requireBody(newGetInput("team/key"), []byte("1"))
}

func TestLifecycleKeepsItsTransitionHeader(t *testing.T) {
	f := startFixture(t)
	rules := &types.BucketLifecycleConfiguration{Rules: []types.LifecycleRule{{Status: "Enabled", NoncurrentVersionExpiration: oneNoncurrentDay}}}
	for _, size := range []types.TransitionDefaultMinimumObjectSize{"varies_by_storage_class", "", "all_storage_classes_128K"} {
		_, err := f.client.PutBucketLifecycleConfiguration(f.ctx, &s3.PutBucketLifecycleConfigurationInput{Bucket: new(bucket), LifecycleConfiguration: rules, TransitionDefaultMinimumObjectSize: size})
		f.requireNoError(err)
		output, err := f.client.GetBucketLifecycleConfiguration(f.ctx, &s3.GetBucketLifecycleConfigurationInput{Bucket: new(bucket)})
		f.requireNoError(err)
		f.requireEqual("the header", output.TransitionDefaultMinimumObjectSize, cmp.Or(size, "all_storage_classes_128K"))
	}
}
