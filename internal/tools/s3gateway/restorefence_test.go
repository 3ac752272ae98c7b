package s3gateway_test

import (
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

func TestUnfinishedRestoreIsServiceUnavailable(t *testing.T) {
	f := startFixture(t)
	f.putObject("restored", []byte("body"))
	f.requireNoError(discardResult(f.native.BeginRestoreFence(f.ctx, "", "backup")))
	f.requireCode(discardResult(f.client.ListObjectsV2(f.ctx, &s3.ListObjectsV2Input{Bucket: newGetInput("").Bucket})), "ServiceUnavailable")
	f.requireCode(discardResult(f.client.GetObject(f.ctx, newGetInput("absent"))), "ServiceUnavailable")
	f.requireNoError(discardResult(f.native.EndRestoreFence(f.ctx, "", "backup")))
	f.requireBody(newGetInput("restored"), []byte("body"))
}
