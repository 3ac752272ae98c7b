// Package storagetest starts a real S3 server for a test.
package storagetest

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// Bucket exists on the server that StartServer starts.
const Bucket = "backups"

const (
	accessKeyID  = "test-user"
	secret       = "test-password"
	startTimeout = 2 * time.Minute
)

// IsolateEnvironment hides the machine's AWS configuration from the test.
func IsolateEnvironment(t *testing.T) {
	for _, variable := range os.Environ() {
		if name, _, _ := strings.Cut(variable, "="); strings.HasPrefix(name, "AWS_") {
			t.Setenv(name, "")
		}
	}
	t.Setenv("AWS_CONFIG_FILE", os.DevNull)
	t.Setenv("AWS_SHARED_CREDENTIALS_FILE", os.DevNull)
	t.Setenv("AWS_EC2_METADATA_DISABLED", "true")
}

// StartServer runs MinIO on loopback until the test ends, points the AWS environment at it, and returns its URL.
// It skips the test if MinIO is not on PATH.
func StartServer(t *testing.T) (endpoint string) {
	program, err := exec.LookPath("minio")
	if err != nil {
		t.Skip("minio is not on PATH")
	}
	port, err := devcluster.FindFreePorts(1)
	if err != nil {
		t.Fatal(err)
	}
	address, directory := fmt.Sprintf("127.0.0.1:%d", port), t.TempDir()
	server := exec.CommandContext(t.Context(), program, "server", "--quiet", "--address", address, filepath.Join(directory, "data"))
	server.Env = []string{
		"HOME=" + directory, "GOMAXPROCS=2", "MINIO_ROOT_USER=" + accessKeyID, "MINIO_ROOT_PASSWORD=" + secret,
		"MINIO_UPDATE=off", "MINIO_BROWSER=off", "MINIO_CI_CD=on",
	}
	server.Stdout, server.Stderr = t.Output(), t.Output()
	if err := server.Start(); err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { _ = server.Wait() })

	endpoint = "http://" + address
	IsolateEnvironment(t)
	t.Setenv("AWS_ENDPOINT_URL", endpoint)
	t.Setenv("AWS_ACCESS_KEY_ID", accessKeyID)
	t.Setenv("AWS_SECRET_ACCESS_KEY", secret)
	createBucket(t, endpoint)
	return endpoint
}

// createBucket retries until the server is ready.
func createBucket(t *testing.T, endpoint string) {
	client := s3.New(s3.Options{
		BaseEndpoint: &endpoint, UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(accessKeyID, secret, ""),
	})
	ctx, cancel := context.WithTimeout(t.Context(), startTimeout)
	defer cancel()
	for {
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(Bucket)})
		if err == nil || strings.Contains(err.Error(), "BucketAlreadyOwnedByYou") {
			return
		} else if !lifetime.Sleep(ctx, 50*time.Millisecond) {
			t.Fatalf("create bucket %q at %s: %v", Bucket, endpoint, err)
		}
	}
}
