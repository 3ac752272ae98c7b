package gateway_test

import (
	"bytes"
	"crypto/sha256"
	"fmt"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// fixture sends raw requests, which the Go client would refuse or never produce.
type fixture struct {
	*testing.T
	cluster *testcluster.Cluster
	client  *quire.Client
	peers   []*transport.Peer
}

func runWithCluster(t *testing.T, test func(f *fixture)) {
	runWithOptions(t, testcluster.Options{NodeCount: 3, Init: quire.InitOptions{
		ConflictWindow: 5 * time.Second, ReadWindow: 10 * time.Second, OutcomeRetention: 40 * time.Second, UploadLease: 10 * time.Second,
	}}, test)
}

func runWithOptions(t *testing.T, options testcluster.Options, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, options)
		pool := transport.NewPool(transport.PoolConfig{Dial: cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.ClientPath})
		t.Cleanup(pool.Close)
		f := &fixture{T: t, cluster: cluster, client: cluster.Connect()}
		for index := range options.NodeCount {
			f.peers = append(f.peers, pool.GetPeer(transport.Target{Address: cluster.GetAddress(index)}))
		}
		test(f)
	})
}

func newPut(key, body string) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: key, Body: []byte(body)}}}
}

func newMove(transfer *quirev1.Transfer) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Move{Move: transfer}}
}

func newRequest(writes ...*quirev1.Write) *quirev1.CommitRequest {
	return &quirev1.CommitRequest{Writes: writes}
}

func newPutRequest(put *quirev1.Put) *quirev1.CommitRequest {
	return newRequest(&quirev1.Write{Operation: &quirev1.Write_Put{Put: put}})
}

func (f *fixture) decideRequest(nodeIndex int, request *quirev1.CommitRequest) *quirev1.CommitResponse {
	f.Helper()
	response, err := api.CommitBulk.Call(f.Context(), f.peers[nodeIndex], request)
	if err != nil {
		f.Fatalf("commit: %v", err)
	}
	return response
}

func (f *fixture) commitWrites(writes ...*quirev1.Write) keyspace.Version {
	f.Helper()
	outcome := f.decideRequest(0, newRequest(writes...)).Outcome
	if !outcome.Committed {
		f.Fatalf("the transaction aborted: %s", outcome.Reason)
	}
	return outcome.Version
}

func (f *fixture) expectCode(err error, code errcode.Code, cause string) {
	f.Helper()
	if !errcode.Has(err, code) || !strings.Contains(err.Error(), cause) {
		f.Errorf("got error %v, expected %s with %q", err, code, cause)
	}
}

func (f *fixture) expectContents(expected string) {
	f.Helper()
	listing, err := f.client.List(f.Context(), "", quire.Recursive())
	if err != nil {
		f.Fatal(err)
	}
	var contents []string
	for _, entry := range listing.Entries {
		stored, err := f.client.Get(f.Context(), entry.Key)
		if err != nil {
			f.Fatal(err)
		}
		contents = append(contents, entry.Key+"="+string(stored.Body))
	}
	if actual := strings.Join(contents, " "); actual != expected {
		f.Errorf("the store has %q, expected %q", actual, expected)
	}
}

func (f *fixture) uploadPart(nodeIndex int, data string, previous []byte) []byte {
	f.Helper()
	response, err := api.UploadPart.Call(f.Context(), f.peers[nodeIndex], &quirev1.UploadPartRequest{Data: []byte(data), PreviousPart: previous})
	if err != nil {
		f.Fatal(err)
	}
	return response.Part
}

func TestBadCommitIsRefusedAndChangesNothing(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		version := f.commitWrites(newPut("a", "1"), newPut("b", "2"))
		tooManyWrites := make([]*quirev1.Write, keyspace.MaxWriteCount+1)
		longKeyWrites := make([]*quirev1.Write, 5000)
		for index := range tooManyWrites {
			tooManyWrites[index] = newPut(fmt.Sprint(index), "")
			longKeyWrites[index%len(longKeyWrites)] = newPut(fmt.Sprint(index, strings.Repeat("x", 1000), index), "")
		}
		keyRead := []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Key{Key: "a"}}}
		for _, test := range []struct {
			request *quirev1.CommitRequest
			code    errcode.Code
			cause   string
		}{
			{newRequest(newPut("c", ""), newPut("", "")), errcode.InvalidArgument, "writes[1]: key is empty"},
			{newRequest(newPut("\xff", "")), errcode.InvalidArgument, "not valid UTF-8"},
			{newRequest(&quirev1.Write{}), errcode.InvalidArgument, "no operation"},
			{&quirev1.CommitRequest{Snapshot: version + 1}, errcode.InvalidArgument, "in the future"},
			{&quirev1.CommitRequest{Reads: keyRead}, errcode.InvalidArgument, "snapshot is required"},
			{&quirev1.CommitRequest{Id: strings.Repeat("i", 129)}, errcode.InvalidArgument, "id has 129 bytes"},
			{&quirev1.CommitRequest{Id: keyspace.FormatGeneratedID(1, 2, 3), Snapshot: version}, errcode.InvalidArgument, "embeds snapshot 1"},
			{newPutRequest(&quirev1.Put{Key: "c", ExpectedSha256: []byte{1}}), errcode.ChecksumMismatch, "expected_sha256"},
			{newPutRequest(&quirev1.Put{Key: "c", UploadHandle: make([]byte, 64)}), errcode.InvalidArgument, "upload_handle was not issued"},
			{newPutRequest(&quirev1.Put{Key: "c", UploadHandle: f.uploadPart(0, "x", nil)}), errcode.InvalidArgument, "is a part"},
			{newPutRequest(&quirev1.Put{Key: "c", Metadata: map[string]string{"k": strings.Repeat("v", 9000)}}), errcode.TooLarge, "metadata"},
			{newRequest(newPut("c", ""), newMove(&quirev1.Transfer{From: "absent", To: "d"})), errcode.NotFound, `"absent"`},
			{newRequest(newMove(&quirev1.Transfer{From: "a", To: "b"})), errcode.AlreadyExists, `"b"`},
			{newRequest(newMove(&quirev1.Transfer{From: "x/", To: "y/", Recursive: true})), errcode.NotFound, `"x/"`},
			{newRequest(tooManyWrites...), errcode.TooLarge, "more than 100000 keys"},
			{newRequest(longKeyWrites...), errcode.TooLarge, "prefix compression"},
		} {
			_, err := api.CommitBulk.Call(f.Context(), f.peers[1], test.request)
			f.expectCode(err, test.code, test.cause)
		}
		if next := f.commitWrites(); next != version+1 {
			f.Errorf("the next version is %d, expected %d", next, version+1)
		}
		f.expectContents("a=1 b=2")
	})
}

func TestWritesApplyInOrder(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		large := strings.Repeat("L", 100)
		f.commitWrites(newPut("d/x", "1"), newPut("d/e/x", "2"), newPut("z", "3"))
		f.commitWrites(
			newPut("d/new", large),
			newMove(&quirev1.Transfer{From: "d/", To: "d/e/", Recursive: true}),
			&quirev1.Write{Operation: &quirev1.Write_Copy{Copy: &quirev1.Transfer{From: "d/e/new", To: "z", Overwrite: true}}},
			&quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: "d/e/e/", Recursive: true}}},
		)
		f.expectContents("d/e/new=" + large + " d/e/x=1 z=" + large)
	})
}

func TestListingDependencyIgnoresExistingSubtreesOnly(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.commitWrites(newPut("d/sub/a", ""), newPut("d/file", ""))
		for _, test := range []struct {
			key        string
			isConflict bool
		}{{"d/sub/b", false}, {"e", false}, {"d/other", true}, {"d/new/a", true}, {"d/sub/a", false}} {
			request := newRequest(newPut("result", ""))
			request.Snapshot = f.commitWrites(newPut(test.key, "")) - 1
			request.Reads = []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Listing{Listing: "d/"}}}
			if response := f.decideRequest(1, request); response.Outcome.Committed == test.isConflict {
				f.Errorf("after a write to %q the outcome is %v", test.key, response.Outcome)
			}
		}
	})
}

func TestReadSetAtTheLimitIsCertified(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		request := newRequest(newPut("result", ""))
		addRead := func() {
			prefix := fmt.Sprintf("d/%06d/", len(request.Reads))
			request.Reads = append(request.Reads, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Prefix{Prefix: prefix}})
		}
		for range keyspace.MaxReadCount / 2 {
			addRead()
		}
		request.Snapshot = f.commitWrites(newPut("d/123456.txt", "")) - 1
		if response := f.decideRequest(0, request); !response.Outcome.Committed {
			f.Errorf("after a write between the ranges the outcome is %v, expected a commit", response.Outcome)
		}
		f.commitWrites(newPut("d/123456/a", ""))
		if response := f.decideRequest(1, request); string(response.ConflictRange.GetStart()) != "d/123456/" {
			f.Errorf("after a write into a range the response is %v, expected a conflict on that range", response)
		}
		addRead()
		_, err := api.Commit.Call(f.Context(), f.peers[2], request)
		f.expectCode(err, errcode.TooLarge, "320002 reads")
	})
}

func TestResendReturnsTheFirstOutcome(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		request := newRequest(newMove(&quirev1.Transfer{From: "a", To: "b"}))
		snapshot := f.commitWrites(newPut("a", "1"))
		request.Id = "move"
		first := f.decideRequest(0, request).Outcome
		// At a fresh snapshot the source is gone, so only the lookup can give the right answer.
		if resent := f.decideRequest(1, request); resent.IdReused || resent.Outcome.Version != first.Version {
			f.Errorf("the resend returned %v, expected %v", resent, first)
		}
		if reused := f.decideRequest(2, &quirev1.CommitRequest{Id: "move"}); !reused.IdReused || reused.Outcome.Version != first.Version {
			f.Errorf("different writes returned %v, expected id_reused with %v", reused, first)
		}

		time.Sleep(20 * time.Second)
		request.Snapshot = snapshot
		if resent := f.decideRequest(1, request); resent.IdReused || resent.Outcome.Version != first.Version {
			f.Errorf("the resend past the read window returned %v, expected %v", resent, first)
		}
		if late := f.decideRequest(1, &quirev1.CommitRequest{Snapshot: snapshot}); late.Outcome.Reason != "snapshot_too_old" {
			f.Errorf("a new transaction at an old snapshot returned %v", late)
		}
		// An outcome is kept at least as long as its version is the current one.
		f.commitWrites()
		time.Sleep(2 * time.Minute)
		for _, request.Snapshot = range []uint64{0, snapshot} {
			if resent := f.decideRequest(0, request); resent.IdReused || resent.Outcome.Version != first.Version {
				f.Errorf("the resend at snapshot %d past the retention returned %v, expected %v", request.Snapshot, resent, first)
			}
		}
		request.Id = keyspace.FormatGeneratedID(snapshot, 1, 2)
		_, err := api.Commit.Call(f.Context(), f.peers[0], request)
		f.expectCode(err, errcode.OutcomeExpired, request.Id)
		f.expectContents("b=1")
	})
}

func TestUploadSpansGatewaysAndExpiresUnlessRenewed(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		first := f.uploadPart(0, "first ", nil)
		second := f.uploadPart(1, "second", first)
		finishUpload := func(request *quirev1.FinishUploadRequest) (*quirev1.FinishUploadResponse, error) {
			return api.FinishUpload.Call(f.Context(), f.peers[2], request)
		}
		_, err := finishUpload(&quirev1.FinishUploadRequest{Parts: [][]byte{second, first}})
		f.expectCode(err, errcode.ChecksumMismatch, "part 0")
		_, err = finishUpload(&quirev1.FinishUploadRequest{Parts: [][]byte{first}, ExpectedSize: new(uint64(12))})
		f.expectCode(err, errcode.ChecksumMismatch, "has 6 bytes")
		upload, err := finishUpload(&quirev1.FinishUploadRequest{Parts: [][]byte{first, second}})
		if expected := sha256.Sum256([]byte("first second")); err != nil || !bytes.Equal(upload.Sha256, expected[:]) {
			f.Fatalf("got upload %v and error %v", upload, err)
		}
		for range 6 {
			time.Sleep(5 * time.Second)
			if _, err := api.RenewUpload.Call(f.Context(), f.peers[1], &quirev1.RenewUploadRequest{HandleOrPart: upload.Handle}); err != nil {
				f.Fatal(err)
			}
		}
		f.commitWrites(newPutRequest(&quirev1.Put{Key: "renewed", UploadHandle: upload.Handle}).Writes...)
		time.Sleep(15 * time.Second)
		if late := f.decideRequest(0, newPutRequest(&quirev1.Put{Key: "late", UploadHandle: upload.Handle})); late.Outcome.Reason != "upload_expired" {
			f.Errorf("a put of an expired upload returned %v", late)
		}
		f.expectContents("renewed=first second")
	})
}

func TestOldVersionIsReadableOnlyWhilePinned(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		version := f.commitWrites(newPut("a/x", "old"), newPut("z/x", "old"))
		f.commitWrites(newPut("a/x", "new"), newPut("z/x", "new"))
		if _, err := api.PinSnapshot.Call(f.Context(), f.peers[0], &quirev1.PinSnapshotRequest{PinId: "pin", Snapshot: version, Prefix: "a/"}); err != nil {
			f.Fatal(err)
		}
		readBody := func(key string) (*quirev1.ReadBodyResponse, error) {
			return api.ReadBody.Call(f.Context(), f.peers[1], &quirev1.ReadBodyRequest{Snapshot: version, Key: key})
		}
		time.Sleep(40 * time.Second)
		if pinned, err := readBody("a/x"); err != nil || string(pinned.Data) != "old" {
			f.Errorf("the pinned key returned %v and %v", pinned, err)
		}
		_, err := readBody("z/x")
		f.expectCode(err, errcode.SnapshotTooOld, "")
		time.Sleep(time.Minute)
		_, err = readBody("a/x")
		f.expectCode(err, errcode.SnapshotTooOld, "")
	})
}
