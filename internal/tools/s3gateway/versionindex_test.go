package s3gateway

import (
	"bufio"
	"fmt"
	"io"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// connectSender returns a function that sends "METHOD PATH", and returns the response with its body unread.
func (f *clockFixture) connectSender() func(line, body string) *http.Response {
	const payloadHash = "UNSIGNED-PAYLOAD"
	token, err := f.client.CreateToken(f.Context(), quire.TokenOptions{Prefix: "acme/"})
	f.requireSuccess(nil, err)
	connection, credentials := f.serveConnection(), aws.Credentials{AccessKeyID: token.AccessKeyID, SecretAccessKey: token.Secret}
	return func(line, body string) *http.Response {
		f.Helper()
		method, path, _ := strings.Cut(line, " ")
		sent, err := http.NewRequest(method, "http://gateway"+path, strings.NewReader(body))
		f.requireSuccess(nil, err)
		sent.Header.Set(payloadHashHeader, payloadHash)
		f.requireSuccess(nil, v4.NewSigner().SignHTTP(f.Context(), credentials, sent, payloadHash, "s3", defaultRegion, time.Now()))
		f.requireSuccess(nil, sent.Write(connection))
		received, err := http.ReadResponse(bufio.NewReader(connection), sent)
		f.requireSuccess(nil, err)
		return received
	}
}

// connectCaller returns a function that sends "METHOD PATH", requires expected in "STATUS BODY", and returns the version id.
func (f *clockFixture) connectCaller() func(line, body, expected string) string {
	sendRequest := f.connectSender() //nolint:bodyclose // The result is a function, not a response.
	return func(line, body, expected string) string {
		f.Helper()
		received := sendRequest(line, body)
		defer received.Body.Close()
		content, err := io.ReadAll(received.Body)
		if actual := fmt.Sprintf("%d %s", received.StatusCode, content); err != nil || !strings.Contains(actual, expected) {
			f.Fatalf("%s returned %q with error %v, expected %q", line, actual, err, expected)
		}
		return received.Header.Get(versionIDHeader)
	}
}

func TestVersionsOutlastTheReadWindowAndThenExpire(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendRequest := f.connectCaller()
		passReadWindow := func() {
			for range 5 {
				time.Sleep(idleTimeout / 2)
				sendRequest("PUT /acme/clock", "", "200")
			}
		}
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme/old", "unversioned", "200")
		sendRequest("PUT /acme?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", "200")
		markerID, expiredID := sendRequest("DELETE /acme/old", "", "204"), sendRequest("PUT /acme/key", "first", "200")
		promotedID, deletedID := sendRequest("PUT /acme/key", "second", "200"), sendRequest("PUT /acme/key", "third", "200")
		passReadWindow()
		sendRequest("GET /acme/old?versionId=null", "", "200 unversioned")
		sendRequest("GET /acme/key?versionId="+expiredID, "", "200 first")
		sendRequest("DELETE /acme/old?versionId="+markerID, "", "204")
		sendRequest("DELETE /acme/key?versionId="+deletedID, "", "204")

		// A lifecycle rule writes the same key, with at least a day.
		f.requireSuccess(f.server.callers.root.Put(f.Context(), keyspace.VersioningRulePrefix+"acme/", nil, quire.WithMetadata(retention.FormatRuleMetadata(60_000))))
		passReadWindow()
		sendRequest("GET /acme/key?versionId="+expiredID, "", "NoSuchVersion")
		sendRequest("GET /acme/key?versionId="+promotedID, "", "200 second")
		if keyID, oldID := sendRequest("GET /acme/key", "", "200 second"), sendRequest("GET /acme/old", "", "200 unversioned"); keyID != promotedID || oldID != nullVersionID {
			f.Errorf("the current ids are %q and %q, expected %q and null", keyID, oldID, promotedID)
		}
	})
}

func TestRunningGetOfANoncurrentVersionOutlastsItsPurge(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		const stepCount, stepBytes = 48, 1 << 20
		sendRequest := f.connectCaller()
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", "200")
		written, err := f.client.Put(f.Context(), "acme/key", make([]byte, stepCount*stepBytes))
		f.requireSuccess(nil, err)
		sendRequest("PUT /acme/key", "new", "200")
		line := fmt.Sprintf("GET /acme/key?versionId=%d", written.Version)
		// A Server has one listener, so the second connection needs another.
		f.replaceGateway()
		download := f.connectSender()(line, "")
		defer download.Body.Close()
		f.requireSuccess(f.client.Purge(f.Context(), "acme/"))
		sendRequest(line, "", "NoSuchVersion")
		// The read floor passes the purge during the first half of the steps.
		for index := range stepCount {
			if _, err := io.CopyN(io.Discard, download.Body, stepBytes); err != nil {
				f.Fatalf("the download with status %d failed after %d of %d steps: %v", download.StatusCode, index, stepCount, err)
			}
			time.Sleep(10 * time.Second)
			f.requireSuccess(f.client.Put(f.Context(), "clock", nil))
		}
	})
}

// A node of release 0.5.0 returns an erased write without its metadata.
func TestErasedPromotionGetsTheIDOfTheObjectThatWasRead(t *testing.T) {
	const number, snapshot = 10, 20
	info := quire.ObjectInfo{Key: "acme/key", Version: 40}
	erased := quire.ObjectVersion{ObjectInfo: info, IsErased: true}
	info.Metadata = map[string]string{promotionName: (&objectVersion{ObjectVersion: erased, number: number, lastModified: time.UnixMilli(1)}).formatPromotion(snapshot)}
	// With a predecessor above its snapshot, the write is a native copy of the promotion.
	for previousVersion, expected := range map[quire.Version]quire.Version{snapshot: number, snapshot + 1: info.Version} {
		if actual := newObjectVersion(erased, previousVersion).undoErasure(&info); actual.number != expected || actual.IsErased {
			t.Errorf("with previousVersion %d the version is %+v, expected the visible number %d", previousVersion, actual, expected)
		}
	}
}

// The history has the erased write without a promotion, as a node of release 0.5.0 returns it. Only the object that was read has one.
func TestGetBesideTheErasureOfAPromotionStatesThePromotedID(t *testing.T) {
	runWithClockFixture(t, func(f *clockFixture) {
		sendRequest := f.connectCaller()
		sendRequest("PUT /acme", "", "200")
		sendRequest("PUT /acme?versioning", "<VersioningConfiguration><Status>Enabled</Status></VersioningConfiguration>", "200")
		promotedID := sendRequest("PUT /acme/key", "body", "200")
		promoted := newObjectVersion(quire.ObjectVersion{ObjectInfo: *f.statObject("acme/key")}, 0)
		erasedID := sendRequest("PUT /acme/key", "body", "200")
		info := f.statObject("acme/key")
		info.Metadata = map[string]string{promotionName: promoted.formatPromotion(promoted.Version)}
		sendRequest("DELETE /acme/key?versionId="+erasedID, "", "204")
		source := objectSource{request: f.newRequest(), key: info.Key}
		if id, err := source.findVersionID(info); id != promotedID || err != nil {
			f.Errorf("the id is %q with error %v, expected %q", id, err, promotedID)
		}
	})
}

// A node of release 0.5.0 copies the metadata of a promotion in a revert.
func TestKnownIssuePromotionThatRelease050CopiedChangesItsID(t *testing.T) {
	const message, snapshot, replacedVersion = "the purge of its predecessor changes the id", 20, 30
	knownissue.ExpectFailure(t, message)
	var reverted quire.ObjectVersion
	reverted.Key, reverted.Version = "acme/key", 40
	reverted.Metadata = map[string]string{promotionName: (&objectVersion{ObjectVersion: reverted, number: 10, lastModified: time.UnixMilli(1)}).formatPromotion(snapshot)}
	if newObjectVersion(reverted, replacedVersion).number != newObjectVersion(reverted, 0).number {
		t.Error(message)
	}
}
