package s3gateway_test

import (
	"net/http"
	"testing"
	"time"

	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"
)

// sendDelayedPut sends a put of key that was signed a minute ago, and returns the error code.
func (f *fixture) sendDelayedPut(key string) string {
	request, err := http.NewRequest(http.MethodPut, f.url+"/"+bucket+"/"+key, nil)
	f.requireNoError(err)
	request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
	f.requireNoError(v4.NewSigner().SignHTTP(f.ctx, f.getCredentials(), request, unsignedPayload, "s3", signingRegion, time.Now().Add(-time.Minute)))
	return f.sendPut(request, []byte("late"), 0)
}

func TestPutThatWasDelayedAsAWholeUndoesNoNewerWrite(t *testing.T) {
	const maxProbeCount, probeInterval = 600, 50 * time.Millisecond
	f := startFixture(t)
	// The gateway can date only the writes after its first sample of the version.
	for probeCount := 0; probeCount < maxProbeCount; probeCount++ {
		if f.putObject("probe", nil); f.sendDelayedPut("probe") != "" {
			break
		}
		time.Sleep(probeInterval)
	}
	f.putObject("key", []byte("new"))
	f.requireEqual("the error code of the overtaken put", f.sendDelayedPut("key"), "ServiceUnavailable")
	f.requireBody(newGetInput("key"), []byte("new"))
	f.requireEqual("the error code of the put of a new key", f.sendDelayedPut("other"), "")
	f.requireBody(newGetInput("other"), []byte("late"))
}
