package quire_test

import (
	"bytes"
	"fmt"
	"io"
	"math/rand/v2"
	"runtime"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func createRandomBody(size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	return body
}

func TestUploadRefusesAnIncompleteBody(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		ctx, body := t.Context(), createRandomBody(5<<20)
		_, err := client.Upload(ctx, io.MultiReader(bytes.NewReader(body), iotest.ErrReader(io.ErrUnexpectedEOF)))
		requireError(t, err, quire.ErrInvalidArgument)
		requireError(t, err, io.ErrUnexpectedEOF)
		_, err = client.PutStream(ctx, "key", io.MultiReader(strings.NewReader("head"), iotest.ErrReader(io.ErrUnexpectedEOF)))
		requireError(t, err, io.ErrUnexpectedEOF)
		for _, option := range []quire.UploadOption{quire.ExpectSize(5<<20 + 1), quire.ExpectSize(4 << 20), quire.ExpectSize(0), quire.ExpectSHA256([32]byte{})} {
			_, err = client.Upload(ctx, bytes.NewReader(body), option)
			requireError(t, err, quire.ErrChecksumMismatch)
		}
		time.Sleep(time.Hour)
		for _, call := range mock.takeCalls() {
			requireEqual(t, "method", call.method, "UploadPart")
		}
	})
}

func TestUploadLeaseIsRenewedWhileTheHandleIsInUse(t *testing.T) {
	for name, endUse := range map[string]func(*testing.T, *quire.Client, *quire.Upload){
		"released": func(_ *testing.T, _ *quire.Client, upload *quire.Upload) { upload.Release() },
		"committed": func(t *testing.T, client *quire.Client, upload *quire.Upload) {
			tx := client.Begin()
			tx.PutUpload("key", upload)
			_, err := tx.Commit(t.Context())
			requireNoError(t, err)
			t.Cleanup(func() { runtime.KeepAlive(upload) })
		},
		"garbage collected": func(*testing.T, *quire.Client, *quire.Upload) {},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
				countRenewals := func(duration time.Duration) int {
					time.Sleep(duration)
					return len(selectRequests[quirev1.RenewUploadRequest](mock.takeCalls()))
				}
				upload, err := client.Upload(t.Context(), strings.NewReader("body"))
				requireNoError(t, err)
				requireEqual(t, "renewals in the first third of the lease", countRenewals(19*time.Second), 0)
				requireEqual(t, "renewals in one lease period", countRenewals(time.Minute), 3)
				endUse(t, client, upload)
				runtime.GC()
				requireEqual(t, "later renewals", countRenewals(time.Hour), 0)
			})
		})
	}
}

func TestLargePutBodiesAreUploadedOnce(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		mock.scriptReplies("Commit", replyWith(&quirev1.CommitResponse{Outcome: &quirev1.Outcome{Reason: quire.ReasonConflict}}))
		body := createRandomBody(1 << 20)
		_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
			tx.Put("large", body)
			// 32 of these fill the 8 MiB of a commit request, and the other two are uploaded.
			for index := range 34 {
				tx.Put(fmt.Sprint("medium", index), body[index:][:256<<10])
			}
			return nil
		})
		requireNoError(t, err)
		calls := mock.takeCalls()
		requireEqual(t, "upload count", len(selectRequests[quirev1.FinishUploadRequest](calls)), 3)
		requireEqual(t, "commit count", len(selectRequests[quirev1.CommitRequest](calls)), 2)
	})
}

func TestBodyReaderVerifiesPiecesAndTheWholeBody(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		body, wrongPiece := createRandomBody(8<<20), make([]byte, 4<<20)
		mock.setStore(modelStore{"key": body}, 0)
		mock.scriptReplies("ReadBody", replyWith(&quirev1.ReadBodyResponse{Data: wrongPiece, Crc32C: 1}))
		object, err := client.Get(t.Context(), "key")
		requireNoError(t, err)
		requireEqual(t, "equality of the bodies", bytes.Equal(object.Body, body), true)

		mock.scriptReplies("ReadBody", replyWith(&quirev1.ReadBodyResponse{Data: wrongPiece, Crc32C: codec.ComputeChecksum(wrongPiece)}))
		_, err = client.Get(t.Context(), "key")
		requireError(t, err, quire.ErrChecksumMismatch)
	})
}

func TestOnlyLongLivedSnapshotsArePinned(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		ctx := t.Context()
		mock.setStore(modelStore{"f/a": {1}, "f/b": {1}, "f/large": createRandomBody(2 << 20)}, 1)
		// checkPins lists the prefixes pinned while the caller holds a snapshot for duration.
		checkPins := func(duration time.Duration, expected string) {
			t.Helper()
			time.Sleep(duration)
			prefixes := []string{}
			for _, request := range selectRequests[quirev1.PinSnapshotRequest](mock.takeCalls()) {
				prefixes = append(prefixes, request.Prefix)
			}
			requireEqual(t, "pinned prefixes", fmt.Sprintf("%q", prefixes), expected)
		}

		snapshot, err := client.Snapshot(ctx)
		requireNoError(t, err)
		recent, err := client.SnapshotAt(ctx, mockSnapshot)
		requireNoError(t, err)
		checkPins(19*time.Second, `[]`)
		requireNoError(t, recent.Close())
		requireEqual(t, "calls of a short-lived snapshot", formatMethods(mock.takeCalls()), "")
		checkPins(30*time.Second, `["" ""]`)
		stream, err := snapshot.Open(ctx, "f/large")
		requireNoError(t, err)
		requireNoError(t, snapshot.Close())
		checkPins(20*time.Second, `[""]`)
		requireNoError(t, stream.Close())
		requireEqual(t, "calls of the last Close", formatMethods(mock.takeCalls()), "UnpinSnapshot")

		old, err := client.SnapshotAt(ctx, mockSnapshot-1, quire.PinOnlyPrefix("f/"))
		requireNoError(t, err)
		checkPins(time.Second, `["f/"]`)
		requireNoError(t, old.Close())

		stream, err = client.Open(ctx, "f/large")
		requireNoError(t, err)
		checkPins(21*time.Second, `["f/large"]`)
		requireNoError(t, stream.Close())
		for _, err := range client.Scan(ctx, "f/") {
			requireNoError(t, err)
			checkPins(21*time.Second, `["f/"]`)
			break
		}
		checkPins(time.Hour, `[]`)
	})
}
