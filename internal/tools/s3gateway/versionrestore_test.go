package s3gateway_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// A restore writes the record of a bucket again, at a version above those of its objects.
func TestRewriteOfTheBucketRecordKeepsVersionIDs(t *testing.T) {
	f := startFixture(t)
	f.putVersion("a", "0")
	f.requireNoError(f.putVersioning(f.client, types.BucketVersioningStatusEnabled))
	firstID, secondID := f.putVersion("a", "1"), f.putVersion("a", "2")
	record, err := f.native.Stat(f.ctx, keyspace.HiddenPrefix+bucket+"/")
	f.requireNoError(err)
	_, err = f.native.Put(f.ctx, record.Key, nil, quire.WithContentType(record.ContentType), quire.WithMetadata(record.Metadata))
	f.requireNoError(err)
	expected := []string{formatVersion("a", secondID, true, 1), formatVersion("a", firstID, false, 1), formatVersion("a", "null", false, 1)}
	f.requireEqual("versions", f.listVersions("a", "", 10).objects, expected)
}
