package main

import (
	"context"
	"crypto/rand"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"time"

	"github.com/aws/aws-sdk-go-v2/aws"
	"github.com/aws/aws-sdk-go-v2/credentials"
	"github.com/aws/aws-sdk-go-v2/service/s3"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	nodeCount    = 3
	bucket       = "bench"
	startTimeout = time.Minute
)

// server is one S3 endpoint with the bucket.
type server struct {
	name   string
	client *s3.Client
}

// processGroup holds the functions that stop what the benchmark has started.
type processGroup []func()

func (g *processGroup) startProcess(logPath string, environment []string, program string, arguments ...string) error {
	logFile, err := os.Create(logPath)
	if err != nil {
		return err
	}
	defer logFile.Close()
	command := exec.Command(program, arguments...)
	command.Env, command.Stdout, command.Stderr = environment, logFile, logFile
	if err := command.Start(); err != nil {
		return err
	}
	*g = append(*g, func() {
		_ = command.Process.Kill()
		_ = command.Wait()
	})
	return nil
}

func (g *processGroup) stopAll() {
	for _, stop := range slices.Backward(*g) {
		stop()
	}
}

func runProgram(ctx context.Context, directory, program string, arguments ...string) (string, error) {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Dir, command.Stderr = directory, os.Stderr
	output, err := command.Output()
	if err != nil {
		return "", fmt.Errorf("%v: %w", command.Args, err)
	}
	return strings.TrimSpace(string(output)), nil
}

func findRepositoryRoot(ctx context.Context) (string, error) {
	return runProgram(ctx, "", "go", "list", "-m", "-f", "{{.Dir}}", "github.com/palisade-docs/quire")
}

func startQuire(ctx context.Context, processes *processGroup, directory string) (*server, error) {
	root, err := findRepositoryRoot(ctx)
	if err != nil {
		return nil, err
	}
	if _, err := runProgram(ctx, root, "go", "build", "-o", directory+"/", "./cmd/quire", "./cmd/quire-s3"); err != nil {
		return nil, err
	}
	cluster, err := devcluster.Start(ctx, devcluster.Options{Binary: filepath.Join(directory, "quire"), Directory: filepath.Join(directory, "data"), NodeCount: nodeCount})
	if err != nil {
		return nil, err
	}
	*processes = append(*processes, func() { _ = cluster.Close() })
	client, err := quire.Connect(ctx, quire.Config{Endpoints: cluster.GetEndpoints()})
	if err != nil {
		return nil, err
	}
	defer client.Close()
	token, err := client.CreateToken(ctx, quire.TokenOptions{Prefix: bucket + "/"})
	if err != nil {
		return nil, err
	}
	port, err := devcluster.FindFreePorts(1)
	if err != nil {
		return nil, err
	}
	address, logPath := fmt.Sprintf("127.0.0.1:%d", port), filepath.Join(directory, "quire-s3.log")
	err = processes.startProcess(logPath, []string{}, filepath.Join(directory, "quire-s3"), "--endpoint", strings.Join(cluster.GetEndpoints(), ","), "--listen", address)
	if err != nil {
		return nil, err
	}
	return connectServer(ctx, "Quire", address, token.AccessKeyID, token.Secret, logPath)
}

// findMinIO returns the program, which it installs from conda-forge if necessary.
func findMinIO(ctx context.Context) (string, error) {
	if program, err := exec.LookPath("minio"); err == nil {
		return program, nil
	}
	root, err := findRepositoryRoot(ctx)
	if err != nil {
		return "", err
	}
	prefix := filepath.Join(root, ".tools", "minio")
	program := filepath.Join(prefix, "bin", "minio")
	if _, err := os.Stat(program); err != nil {
		if _, err := runProgram(ctx, root, "micromamba", "create", "-y", "-q", "-p", prefix, "-c", "conda-forge", "minio-server"); err != nil {
			return "", fmt.Errorf("%w; install MinIO and pass --minio", err)
		}
	}
	return program, nil
}

// startMinIO starts one erasure set of three drives with one parity shard, which survives the loss of
// one, as Quire's three nodes do. MinIO syncs data and metadata files by default.
func startMinIO(ctx context.Context, processes *processGroup, directory string, o options) (_ *server, err error) {
	program := o.minioProgram
	if program == "" {
		if program, err = findMinIO(ctx); err != nil {
			return nil, err
		}
	}
	basePort, err := devcluster.FindFreePorts(nodeCount)
	if err != nil {
		return nil, err
	}
	var addresses, drives []string
	for index := range nodeCount {
		drive := filepath.Join(directory, fmt.Sprintf("drive-%d", index))
		if err := os.MkdirAll(drive, 0o700); err != nil {
			return nil, err
		}
		if index == 0 || o.isMinIODistributed {
			addresses = append(addresses, fmt.Sprintf("127.0.0.1:%d", basePort+index))
		}
		if o.isMinIODistributed {
			drive = "http://" + addresses[index] + drive
		}
		drives = append(drives, drive)
	}
	user, password := rand.Text(), rand.Text()
	environment := []string{
		"HOME=" + directory, "MINIO_ROOT_USER=" + user, "MINIO_ROOT_PASSWORD=" + password, "MINIO_STORAGE_CLASS_STANDARD=EC:1",
		"MINIO_UPDATE=off", "MINIO_BROWSER=off",
		"MINIO_CI_CD=on", // allows drives on the root file system
	}
	getLogPath := func(index int) string { return filepath.Join(directory, fmt.Sprintf("node-%d.log", index)) }
	for index, address := range addresses {
		if err := processes.startProcess(getLogPath(index), environment, program, append([]string{"server", "--address", address}, drives...)...); err != nil {
			return nil, err
		}
	}
	return connectServer(ctx, "MinIO", addresses[0], user, password, getLogPath(0))
}

// connectServer waits until the server has created the bucket.
func connectServer(ctx context.Context, name, address, accessKeyID, secret, logPath string) (*server, error) {
	client := s3.New(s3.Options{
		BaseEndpoint: new("http://" + address), UsePathStyle: true, Region: "us-east-1", Retryer: aws.NopRetryer{},
		Credentials: credentials.NewStaticCredentialsProvider(accessKeyID, secret, ""),
		HTTPClient:  &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: 4 * parallelClientCount, DisableCompression: true}},
		// These are the defaults of the SDK's configuration loader.
		RequestChecksumCalculation: aws.RequestChecksumCalculationWhenSupported,
		ResponseChecksumValidation: aws.ResponseChecksumValidationWhenSupported,
	})
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(100 * time.Millisecond) {
		_, err := client.CreateBucket(ctx, &s3.CreateBucketInput{Bucket: new(bucket)})
		if err == nil {
			return &server{name: name, client: client}, nil
		}
		if ctx.Err() != nil || time.Now().After(deadline) {
			log, _ := os.ReadFile(logPath)
			return nil, fmt.Errorf("%w\n%s", err, log[max(0, len(log)-1000):])
		}
	}
}
