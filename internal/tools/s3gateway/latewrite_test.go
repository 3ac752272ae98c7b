package s3gateway_test

import (
	"bufio"
	"bytes"
	"context"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/commitdelay"
)

func withCommitDelays(f *fixture) { f.commits = &commitdelay.Listener{ExemptText: "log-time-ms"} }

// writeFunc writes "key", which exists and has the given upload, or a bucket.
type writeFunc func(ctx context.Context, client *s3.Client, upload *s3.CompleteMultipartUploadInput) error

func newPutWrite(body string) writeFunc {
	return func(ctx context.Context, client *s3.Client, _ *s3.CompleteMultipartUploadInput) error {
		return discardResult(client.PutObject(ctx, newPutInput("key", []byte(body))))
	}
}

func newPartWrite(body string) writeFunc {
	return func(ctx context.Context, client *s3.Client, upload *s3.CompleteMultipartUploadInput) error {
		return discardResult(client.UploadPart(ctx, &s3.UploadPartInput{
			Bucket: upload.Bucket, Key: upload.Key, UploadId: upload.UploadId, PartNumber: new(int32(1)), Body: strings.NewReader(body),
		}))
	}
}

func deleteKey(ctx context.Context, client *s3.Client, _ *s3.CompleteMultipartUploadInput) error {
	return discardResult(client.DeleteObject(ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("key")}))
}

func deleteKeyInBatch(ctx context.Context, client *s3.Client, _ *s3.CompleteMultipartUploadInput) error {
	return discardResult(client.DeleteObjects(ctx, &s3.DeleteObjectsInput{Bucket: new(bucket), Delete: &types.Delete{Objects: []types.ObjectIdentifier{{Key: new("key")}}}}))
}

func copyToKey(ctx context.Context, client *s3.Client, _ *s3.CompleteMultipartUploadInput) error {
	return discardResult(client.CopyObject(ctx, &s3.CopyObjectInput{Bucket: new(bucket), Key: new("key"), CopySource: new("acme/source")}))
}

func completeKey(ctx context.Context, client *s3.Client, upload *s3.CompleteMultipartUploadInput) error {
	return discardResult(client.CompleteMultipartUpload(ctx, upload))
}

func newBucketCreation(name string) writeFunc {
	return func(ctx context.Context, client *s3.Client, _ *s3.CompleteMultipartUploadInput) error {
		return discardResult(client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: &name}))
	}
}

func newBucketDeletion(name string) writeFunc {
	return func(ctx context.Context, client *s3.Client, _ *s3.CompleteMultipartUploadInput) error {
		return discardResult(client.DeleteBucket(ctx, &s3.DeleteBucketInput{Bucket: &name}))
	}
}

func (f *fixture) getKeyVersions() map[string]quire.Version {
	versions := map[string]quire.Version{}
	for _, prefix := range []string{"", keyspace.HiddenPrefix} {
		for item, err := range f.native.Scan(f.ctx, prefix, quire.Recursive()) {
			f.requireNoError(err)
			// The expiry stamps uploads in the background.
			if !strings.Contains(item.Key, "/age/") {
				versions[item.Key] = item.Version
			}
		}
	}
	return versions
}

// The first write of each case stalls. Its caller repeats it at another gateway, and then makes the second.
func TestLateWriteUndoesNoNewerWrite(t *testing.T) {
	for name, writes := range map[string][2]writeFunc{
		"delete":            {deleteKey, newPutWrite("new")},
		"batch delete":      {deleteKeyInBatch, newPutWrite("new")},
		"put":               {newPutWrite("late"), newPutWrite("new")},
		"put before delete": {newPutWrite("late"), deleteKey},
		"copy":              {copyToKey, newPutWrite("new")},
		"part":              {newPartWrite("late"), newPartWrite("new")},
		"completion":        {completeKey, newPutWrite("new")},
		"bucket creation":   {newBucketCreation("absent"), newBucketDeletion("absent")},
		"bucket deletion":   {newBucketDeletion("empty"), newBucketCreation("empty")},
	} {
		t.Run(name+" after a disconnect", func(t *testing.T) { checkLateWrite(t, writes, true) })
		t.Run(name+" on an open connection", func(t *testing.T) { checkLateWrite(t, writes, false) })
	}
}

// refreshKnownVersion makes a write that a new gateway refuses if it counts as stalled.
func (f *fixture) refreshKnownVersion() {
	if _, err := f.client.DeleteObject(f.ctx, &s3.DeleteObjectInput{Bucket: new(bucket), Key: new("absent")}); err != nil {
		f.requireCode(err, "ServiceUnavailable")
	}
}

func checkLateWrite(t *testing.T, writes [2]writeFunc, isDisconnectVisible bool) {
	f := startFixture(t, withCommitDelays)
	f.putObject("key", []byte("old"))
	f.putObject("source", []byte("source"))
	upload, healthyClient := f.uploadParts(&s3.CreateMultipartUploadInput{Key: new("key")}, []byte("part")), f.client
	f.requireNoError(newBucketCreation("empty")(f.ctx, f.client, nil))
	if !isDisconnectVisible {
		f.config.StallThreshold = time.Nanosecond
	}
	f.startGateway()
	f.refreshKnownVersion()
	connections := make(chan net.Conn, 1)
	stalledClient := s3.New(f.client.Options(), func(options *s3.Options) {
		options.Retryer = aws.NopRetryer{}
		options.HTTPClient = &http.Client{Transport: &http.Transport{DisableKeepAlives: true, DialContext: func(_ context.Context, network, address string) (net.Conn, error) {
			connection, err := net.Dial(network, address)
			connections <- connection
			return connection, err
		}}}
	})
	delay, result := f.commits.DelayNextCommit(f.ctx), make(chan error, 1)
	go func() { result <- writes[0](f.ctx, stalledClient, upload) }()
	if delay.WaitForCommit(); isDisconnectVisible {
		// The gateway sees the same FIN as after a close, and the test can still wait for its response.
		f.requireNoError((<-connections).(*net.TCPConn).CloseWrite())
	}
	for _, write := range writes {
		f.requireNoError(write(f.ctx, healthyClient, upload))
	}
	expected := f.getKeyVersions()
	delay.ReleaseCommit()
	t.Log("result of the late request:", <-result)
	f.requireEqual("the set of key versions", f.getKeyVersions(), expected)
}

// stallingConnection calls beforeWrite with the data of each write.
type stallingConnection struct {
	net.Conn
	beforeWrite func(data []byte)
}

func (c stallingConnection) Write(data []byte) (int, error) {
	c.beforeWrite(data)
	return c.Conn.Write(data)
}

func TestPutThatStallsBeforeItsSnapshotUndoesNoDelete(t *testing.T) {
	f := startFixture(t, withCommitDelays)
	f.putObject("other", nil)
	stalled, markStalled := context.WithCancel(f.ctx)
	defer markStalled()
	released, release := context.WithCancel(f.ctx)
	defer release()
	f.config.StallThreshold = time.Nanosecond
	f.config.Cluster.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		connection, err := new(net.Dialer).DialContext(ctx, "tcp", address)
		return stallingConnection{connection, func(data []byte) {
			if strings.Contains(string(data), "acme/key") {
				markStalled()
				<-released.Done()
			}
		}}, err
	}
	f.startGateway()
	f.refreshKnownVersion()
	f.putObject("first", nil)
	result := make(chan error, 1)
	go func() { result <- newPutWrite(strings.Repeat("late", 100_000))(f.ctx, f.client, nil) }()
	<-stalled.Done()
	f.putNativeObjects("acme/key")
	f.requireNoError(discardResult(f.native.Delete(f.ctx, "acme/key")))
	release()
	f.requireCode(<-result, "ServiceUnavailable")
	// Every request of this gateway counts as stalled, and one that nothing overtook still commits.
	f.putNativeObjects("beta/key")
	f.putObject("last", nil)
	f.requireNativeKeys("acme/first", "acme/last", "acme/other", "beta/key")
}

func TestPutWithADelayedBodyUndoesNoNewerWrite(t *testing.T) {
	f := startFixture(t)
	f.config.StallThreshold = time.Nanosecond
	f.putObject("key", []byte("old"))
	f.startGateway()
	f.refreshKnownVersion()
	request := f.signPut(unsignedPayload, http.Header{})
	request.Header.Set("Expect", "100-continue")
	request.Body, request.ContentLength = io.NopCloser(strings.NewReader("late")), 4
	var encoded bytes.Buffer
	f.requireNoError(request.Write(&encoded))
	connection, err := net.Dial("tcp", f.address)
	f.requireNoError(err)
	defer connection.Close()
	responses := bufio.NewReader(connection)
	requireStatus := func(data []byte, expected int) {
		f.requireNoError(discardResult(connection.Write(data)))
		response, err := http.ReadResponse(responses, request)
		f.requireNoError(err)
		defer response.Body.Close()
		f.requireEqual("the status", response.StatusCode, expected)
	}
	requireStatus(encoded.Next(encoded.Len()-4), http.StatusContinue)
	f.putObject("key", []byte("new"))
	requireStatus(encoded.Bytes(), http.StatusServiceUnavailable)
	f.requireBody(newGetInput("key"), []byte("new"))
}
