package s3gateway

import (
	"errors"
	"net/http/httptest"
	"testing"
)

const enabledVersioningDocument = "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>"

// The key always has an object or a delete marker, so NoSuchKey without the marker's headers matches no state.
func TestReadBesideTheDeletionOfAMarkerIsRepeated(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendRequest := f.connectCaller()
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme?versioning", enabledVersioningDocument, "200")
		sendRequest("PUT /acme/key", "body", "200")
		for raceCount, expectedErr := range map[int]error{1: nil, maxReadAttemptCount - 1: nil, maxReadAttemptCount: errChangingVersion} {
			r, attemptCount := f.newRequest(), 0
			r.bucket, r.response.writer = "acme", httptest.NewRecorder()
			err := objectSource{request: r, key: "acme/key"}.runRead(func() error {
				if attemptCount++; attemptCount <= raceCount {
					markerID := sendRequest("DELETE /acme/key", "", "204")
					defer sendRequest("DELETE /acme/key?versionId="+markerID, "", "204")
				}
				_, err := f.client.Stat(f.Context(), "acme/key")
				return err
			})
			if header := r.response.writer.Header(); !errors.Is(err, expectedErr) || len(header) > 0 {
				f.Errorf("with raceCount %d the error is %v with headers %v, expected %v without headers", raceCount, err, header, expectedErr)
			}
		}
	})
}

func TestOtherGatewayStatesTheNullIDOnceVersioningIsEnabled(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendToFirst := f.connectCaller()
		sendToFirst("PUT /acme", "", "200")
		sendToFirst("PUT /acme/key", "body", "200")
		// A connection reads f.server in a goroutine, so the replacement must follow its first response.
		f.replaceGateway()
		sendToSecond := f.connectCaller()
		sendToSecond("GET /acme/key", "", "200 body")
		sendToFirst("PUT /acme?versioning", enabledVersioningDocument, "200")
		if id := sendToFirst("GET /acme/key", "", "200 body"); id != nullVersionID {
			f.Fatalf("the gateway that enabled versioning states the id %q, expected null", id)
		}
		if id := sendToSecond("GET /acme/key", "", "200 body"); id != nullVersionID {
			f.Errorf("the gateway with the cached configuration states the id %q, expected null", id)
		}
	})
}
