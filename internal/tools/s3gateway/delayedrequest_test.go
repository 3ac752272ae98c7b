package s3gateway_test

import (
	"net/http"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// sendDelayedPut sends a put of key that was signed a minute ago or by a slow clock, and returns the error code.
func (f *fixture) sendDelayedPut(key string) string {
	request, err := http.NewRequest(http.MethodPut, f.url+"/"+bucket+"/"+key, nil)
	f.requireNoError(err)
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	f.requireNoError(v4.NewSigner().SignHTTP(f.ctx, f.getCredentials(), request, unsignedPayload, "s3", signingRegion, time.Now().Add(-time.Minute)))
	return f.sendPut(request, []byte("late"), 0)
}

func TestKnownIssuePutThatWasDelayedAsAWholeUndoesANewerWrite(t *testing.T) {
	knownissue.ExpectFailure(t, "the error code of the overtaken put")
	f := startFixture(t)
	f.putObject("key", []byte("new"))
	f.requireEqual("the error code of the overtaken put", f.sendDelayedPut("key"), "ServiceUnavailable")
}
