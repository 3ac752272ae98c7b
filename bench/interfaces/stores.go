package main

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"

	"connectrpc.com/connect"
	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

// rpcPieceBytes is the length of a ReadBody call that fits gRPC's default message limit.
const rpcPieceBytes = 2 << 20

type storeKind struct {
	name      string
	openStore func(ctx context.Context, endpoint string) (objectStore, error)
}

var storeKinds = []storeKind{
	{"Go", func(ctx context.Context, endpoint string) (objectStore, error) {
		client, err := quire.Connect(ctx, quire.Config{Endpoints: []string{endpoint}})
		return goStore{client}, err
	}},
	{"gRPC", func(_ context.Context, endpoint string) (objectStore, error) {
		protocols := new(http.Protocols)
		protocols.SetUnencryptedHTTP2(true)
		return newRPCStore(endpoint, protocols, connect.WithGRPC()), nil
	}},
	{"JSON", func(_ context.Context, endpoint string) (objectStore, error) {
		return newRPCStore(endpoint, nil, connect.WithProtoJSON()), nil
	}},
	{"HTTP", func(_ context.Context, endpoint string) (objectStore, error) { return newHTTPStore(endpoint, nil), nil }},
	{"S3", openS3Store},
	{"CLI", func(_ context.Context, endpoint string) (objectStore, error) { return cliStore(endpoint), nil }},
	{"Files and a socket", openLimitStore},
}

type goStore struct{ *quire.Client }

func (s goStore) putObject(ctx context.Context, key string, body sampleBody) error {
	_, err := s.PutStream(ctx, bucketName+"/"+key, bytes.NewReader(body.data))
	return err
}

func (s goStore) getObject(ctx context.Context, key string, destination io.Writer) error {
	body, err := s.Open(ctx, bucketName+"/"+key)
	if err != nil {
		return err
	}
	return copyAndClose(destination, body)
}

func copyAndClose(destination io.Writer, body io.ReadCloser) error {
	_, err := io.Copy(destination, body)
	return errors.Join(err, body.Close())
}

type httpStore struct {
	client *http.Client
	url    string
}

func newHTTPStore(endpoint string, protocols *http.Protocols) httpStore {
	return httpStore{&http.Client{Transport: &http.Transport{Protocols: protocols}}, "http://" + endpoint}
}

func (s httpStore) Close() error {
	s.client.CloseIdleConnections()
	return nil
}

func (s httpStore) putObject(ctx context.Context, key string, body sampleBody) error {
	return s.sendRequest(ctx, http.MethodPut, key, body.data, io.Discard)
}

func (s httpStore) getObject(ctx context.Context, key string, destination io.Writer) error {
	return s.sendRequest(ctx, http.MethodGet, key, nil, destination)
}

func (s httpStore) sendRequest(ctx context.Context, method, key string, body []byte, destination io.Writer) error {
	request, err := http.NewRequestWithContext(ctx, method, s.url+"/v1/objects/"+bucketName+"/"+key, bytes.NewReader(body))
	if err != nil {
		return err
	}
	response, err := s.client.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s of key %q has status %s", method, key, response.Status)
	}
	_, err = io.Copy(destination, response.Body)
	return err
}

// rpcStore sends one call at a time, with the default options of its library.
type rpcStore struct {
	io.Closer
	client quirev1connect.StoreServiceClient
}

func newRPCStore(endpoint string, protocols *http.Protocols, option connect.ClientOption) rpcStore {
	connection := newHTTPStore(endpoint, protocols)
	return rpcStore{connection, quirev1connect.NewStoreServiceClient(connection.client, connection.url, option)}
}

func (s rpcStore) putObject(ctx context.Context, key string, body sampleBody) (err error) {
	put := &quirev1.Put{Key: bucketName + "/" + key}
	if len(body.data) <= rpcPieceBytes {
		put.Body = body.data
	} else if put.UploadHandle, err = s.uploadBody(ctx, body.data); err != nil {
		return err
	}
	_, err = s.client.Commit(ctx, &quirev1.CommitRequest{Writes: []*quirev1.Write{{Operation: &quirev1.Write_Put{Put: put}}}})
	return err
}

func (s rpcStore) uploadBody(ctx context.Context, data []byte) (handle []byte, err error) {
	finish, previousPart := &quirev1.FinishUploadRequest{}, []byte(nil)
	for part := range slices.Chunk(data, keyspace.MaxChunkBytes) {
		response, err := s.client.UploadPart(ctx, &quirev1.UploadPartRequest{Data: part, PreviousPart: previousPart})
		if err != nil {
			return nil, err
		}
		finish.Parts, previousPart = append(finish.Parts, response.Part), response.Part
	}
	response, err := s.client.FinishUpload(ctx, finish)
	return response.GetHandle(), err
}

func (s rpcStore) getObject(ctx context.Context, key string, destination io.Writer) error {
	for request := (&quirev1.ReadBodyRequest{Key: bucketName + "/" + key, Length: rpcPieceBytes}); ; {
		response, err := s.client.ReadBody(ctx, request)
		if err != nil {
			return err
		}
		request.Snapshot, request.Offset = response.Snapshot, request.Offset+uint64(len(response.Data))
		if _, err := destination.Write(response.Data); err != nil || request.Offset == response.Object.Size {
			return err
		}
	}
}

type s3Store struct {
	client  *s3.Client
	gateway *exec.Cmd
}

func openS3Store(ctx context.Context, endpoint string) (objectStore, error) {
	root, err := quire.Connect(ctx, quire.Config{Endpoints: []string{endpoint}})
	if err != nil {
		return nil, err
	}
	defer root.Close()
	token, err := root.CreateToken(ctx, quire.TokenOptions{Prefix: bucketName + "/"})
	if err != nil {
		return nil, err
	}
	address := fmt.Sprint("127.0.0.1:", *basePort+nodeCount)
	store := s3Store{
		gateway: exec.CommandContext(ctx, filepath.Join(*binaryDirectory, "quire-s3"), "--endpoint", endpoint, "--listen", address),
		client: s3.New(s3.Options{
			BaseEndpoint: aws.String("http://" + address), Region: "us-east-1", UsePathStyle: true, RetryMaxAttempts: 10,
			Credentials: credentials.NewStaticCredentialsProvider(token.AccessKeyID, token.Secret, ""),
		}),
	}
	if err := store.gateway.Start(); err != nil {
		return nil, err
	}
	// The retries of this call cover the start of the gateway.
	if _, err := store.client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: aws.String(bucketName)}); err != nil {
		return nil, errors.Join(err, store.Close())
	}
	return store, nil
}

func (s s3Store) Close() error {
	return errors.Join(s.gateway.Process.Signal(os.Interrupt), s.gateway.Wait())
}

func (s s3Store) putObject(ctx context.Context, key string, body sampleBody) error {
	_, err := s.client.PutObject(ctx, &s3.PutObjectInput{Bucket: aws.String(bucketName), Key: &key, Body: bytes.NewReader(body.data)})
	return err
}

func (s s3Store) getObject(ctx context.Context, key string, destination io.Writer) error {
	output, err := s.client.GetObject(ctx, &s3.GetObjectInput{Bucket: aws.String(bucketName), Key: &key})
	if err != nil {
		return err
	}
	return copyAndClose(destination, output.Body)
}

// cliStore is the endpoint of a cluster. Each operation starts a process.
type cliStore string

func (cliStore) Close() error { return nil }

func (s cliStore) putObject(ctx context.Context, key string, body sampleBody) error {
	return s.runCommand(ctx, io.Discard, "put", bucketName+"/"+key, body.path)
}

func (s cliStore) getObject(ctx context.Context, key string, destination io.Writer) error {
	return s.runCommand(ctx, destination, "get", bucketName+"/"+key)
}

func (s cliStore) runCommand(ctx context.Context, output io.Writer, arguments ...string) error {
	command := exec.CommandContext(ctx, filepath.Join(*binaryDirectory, "quire"), append(arguments, "--endpoint", string(s))...)
	command.Stdout, command.Stderr = output, os.Stderr
	return command.Run()
}
