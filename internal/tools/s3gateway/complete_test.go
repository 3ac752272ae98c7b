package s3gateway_test

import (
	"crypto/sha256"
	"encoding/base64"
	"strings"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestCompletionVerifiesAChecksumThatItsPartsLack(t *testing.T) {
	f := startFixture(t)
	input := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("body"))
	for _, test := range []struct{ body, expectedCode string }{{"other", "BadDigest"}, {"body", ""}} {
		digest := sha256.Sum256([]byte(test.body))
		input.ChecksumSHA256 = new(base64.StdEncoding.EncodeToString(digest[:]))
		f.requireCode(discardResult(f.client.CompleteMultipartUpload(f.ctx, input)), test.expectedCode)
	}
	f.requireEqual("the checksum", f.requireBody(newGetInput("key"), []byte("body")).ChecksumSHA256, input.ChecksumSHA256)
}

func TestUploadWithLargeHeadersIsRefusedOnlyAtItsCreation(t *testing.T) {
	f := startFixture(t)
	input := &s3.CreateMultipartUploadInput{Key: new("key"), ChecksumAlgorithm: "SHA256", CacheControl: new(strings.Repeat("x", 7870))}
	f.completeUpload(f.uploadParts(input, []byte("body")))
	input.CacheControl = new(strings.Repeat("x", 8040))
	f.requireCode(discardResult(f.client.CreateMultipartUpload(f.ctx, input)), "MetadataTooLarge")
}
