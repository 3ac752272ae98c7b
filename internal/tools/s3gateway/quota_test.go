package s3gateway_test

import (
	"testing"

	"github.com/palisade-docs/quire"
)

func TestPutPastAQuotaIsRefused(t *testing.T) {
	f := startFixture(t)
	_, err := f.native.SetQuota(f.ctx, quire.Quota{Prefix: bucket + "/", MaxBytes: new(int64(5)), MaxObjectCount: new(int64(1))})
	f.requireNoError(err)
	f.putObject("a", []byte("12345"))
	for _, body := range [][]byte{nil, createRandomBody(5 << 20)} {
		_, err = f.client.PutObject(f.ctx, newPutInput("b", body))
		f.requireCode(err, "QuotaExceeded")
	}
	_, err = f.deleteVersion("a", nil)
	f.requireNoError(err)
	f.putObject("b", []byte("12345"))
}
