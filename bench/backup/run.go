package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
)

const (
	startTimeout = time.Minute
	stopTimeout  = 30 * time.Second
	pollInterval = 250 * time.Millisecond
	location     = "s3://bucket/backup"
)

// The offsets of the ports from settings.firstPort.
const (
	minioPort = iota
	linkPort
	metricsPort
	firstNodePort
)

type benchmark struct {
	settings
	sizes []int64
	link  *link
}

func (s settings) getAddress(offset int) string { return fmt.Sprint("127.0.0.1:", s.firstPort+offset) }

func runBenchmark(ctx context.Context, s settings) (err error) {
	b := &benchmark{settings: s, link: newLink(s.roundTrip, s.linkRate)}
	if b.sizes, err = parseSizes(s.mix); err != nil {
		return err
	}
	if b.directory, err = os.MkdirTemp(s.directory, "quire-backup-benchmark"); err != nil {
		return err
	}
	defer os.RemoveAll(b.directory)
	listener, err := new(net.ListenConfig).Listen(ctx, "tcp", b.getAddress(linkPort))
	if err != nil {
		return err
	}
	defer listener.Close()
	go b.link.forwardConnections(ctx, listener, b.getAddress(minioPort))
	err = b.newCommand(ctx, b.quirePath, "cluster", "keygen", "--backup", filepath.Join(b.directory, "backup.key")).Run()
	if err == nil && b.dataBytes > 0 {
		err = b.runWithMinIO(ctx, b.measureBackupAndRestore)
	}
	if err == nil && b.followDuration > 0 {
		err = b.runWithMinIO(ctx, b.measureFollower)
	}
	return err
}

// newCommand returns a process that ctx interrupts, and that has no credentials but those of the benchmark's MinIO.
func (b *benchmark) newCommand(ctx context.Context, program string, arguments ...string) *exec.Cmd {
	command := exec.CommandContext(ctx, program, arguments...)
	command.Cancel, command.WaitDelay = func() error { return command.Process.Signal(os.Interrupt) }, stopTimeout
	command.Env = []string{
		"HOME=" + b.directory, "TMPDIR=" + b.directory, "GOMAXPROCS=" + os.Getenv("GOMAXPROCS"),
		"MINIO_ROOT_USER=benchmark", "MINIO_ROOT_PASSWORD=benchmark", "MINIO_BROWSER=off", "MINIO_UPDATE=off",
		"AWS_ACCESS_KEY_ID=benchmark", "AWS_SECRET_ACCESS_KEY=benchmark", "AWS_ENDPOINT_URL=http://" + b.getAddress(linkPort),
		"QUIRE_ENDPOINT=" + b.getAddress(firstNodePort), "QUIRE_BACKUP_KEY=" + filepath.Join(b.directory, "backup.key"),
	}
	return command
}

// runWithProcess calls run once isReady, and then stops the process.
func (b *benchmark) runWithProcess(ctx context.Context, arguments []string, isReady func() bool, run func() error) error {
	processContext, stop := context.WithCancel(ctx)
	defer stop()
	command := b.newCommand(processContext, arguments[0], arguments[1:]...)
	if err := command.Start(); err != nil {
		return err
	}
	defer func() {
		stop()
		_ = command.Wait() // It reports the interruption.
	}()
	for deadline := time.Now().Add(startTimeout); !isReady(); {
		if !lifetime.Sleep(ctx, pollInterval) || time.Now().After(deadline) {
			return fmt.Errorf("%q was not ready within %v", arguments, startTimeout)
		}
	}
	return run()
}

func (b *benchmark) runWithMinIO(ctx context.Context, run func(context.Context) error) error {
	directory := filepath.Join(b.directory, "minio")
	if err := os.MkdirAll(filepath.Join(directory, "bucket"), 0o700); err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	isReady := func() bool {
		_, err := fetchPage(ctx, "http://"+b.getAddress(minioPort)+"/minio/health/cluster")
		return err == nil
	}
	return b.runWithProcess(ctx, []string{b.minioPath, "server", "--address", b.getAddress(minioPort), directory}, isReady, func() error { return run(ctx) })
}

func (b *benchmark) runWithCluster(ctx context.Context, run func(context.Context, *quire.Client) error) error {
	directory := filepath.Join(b.directory, "cluster")
	defer os.RemoveAll(directory)
	isReady := func() bool {
		_, err := os.Stat(filepath.Join(directory, "cluster.json"))
		return err == nil
	}
	arguments := []string{b.quirePath, "dev", "--dir", directory, "--nodes", strconv.Itoa(b.nodeCount), "--port", strconv.Itoa(b.firstPort + firstNodePort)}
	return b.runWithProcess(ctx, arguments, isReady, func() error {
		client, err := quire.Connect(ctx, quire.Config{Endpoints: []string{b.getAddress(firstNodePort)}})
		if err != nil {
			return err
		}
		defer client.Close()
		return run(ctx, client)
	})
}

func fetchPage(ctx context.Context, url string) ([]byte, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return nil, err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s has status %d", url, response.StatusCode)
	}
	return io.ReadAll(response.Body)
}

// measureCommand prints the rate of a quire command that moves dataBytes.
func (b *benchmark) measureCommand(ctx context.Context, name string, dataBytes int64, arguments ...string) error {
	b.link.upload.byteCount.Store(0)
	b.link.download.byteCount.Store(0)
	command, startTime := b.newCommand(ctx, b.quirePath, arguments...), time.Now()
	if output, err := command.CombinedOutput(); err != nil {
		return fmt.Errorf("%s: %w: %s", name, err, output)
	}
	seconds, data, state := time.Since(startTime).Seconds(), float64(dataBytes), command.ProcessState
	fmt.Printf("%-8s %.0f MB in %.1f s: %.0f MB/s, %.0f%% of the link; sent %.3fx, received %.3fx; %.1f CPU-seconds, %d MiB\n",
		name, data/megabyte, seconds, data/seconds/megabyte, 100*data/seconds/b.linkRate,
		float64(b.link.upload.byteCount.Load())/data, float64(b.link.download.byteCount.Load())/data,
		(state.UserTime() + state.SystemTime()).Seconds(), state.SysUsage().(*syscall.Rusage).Maxrss>>10)
	return nil
}

// measureBackupAndRestore relies on the restore's own comparison of the cluster with the backup.
func (b *benchmark) measureBackupAndRestore(ctx context.Context) error {
	var dataBytes int64
	if err := b.runWithCluster(ctx, func(ctx context.Context, client *quire.Client) (err error) {
		if dataBytes, err = writeObjects(ctx, client, "data/", b.sizes, b.dataBytes, 0); err == nil {
			err = b.measureCommand(ctx, "backup", dataBytes, "backup", location)
		}
		if err != nil {
			return err
		}
		return b.measureCommand(ctx, "update", dataBytes, "backup", "--replace", location)
	}); err != nil {
		return err
	}
	return b.measureRestore(ctx, "restore", dataBytes)
}

func (b *benchmark) measureRestore(ctx context.Context, name string, dataBytes int64) error {
	return b.runWithCluster(ctx, func(ctx context.Context, _ *quire.Client) error {
		return b.measureCommand(ctx, name, dataBytes, "restore", location)
	})
}

var metricPattern = regexp.MustCompile(`(?m)^quire_backup_lag_seconds (\S+)$[^$]*^quire_backup_version (\S+)$`)

// readLag fails until the follower has a complete snapshot.
func (b *benchmark) readLag(ctx context.Context) (seconds float64, err error) {
	page, err := fetchPage(ctx, "http://"+b.getAddress(metricsPort)+"/metrics")
	match := metricPattern.FindSubmatch(page)
	if match == nil || string(match[2]) == "0" {
		return 0, errors.Join(errors.New("the follower reports no saved version"), err)
	}
	return strconv.ParseFloat(string(match[1]), 64)
}

// measureFollower samples the lag until the follower has saved the last upload.
func (b *benchmark) measureFollower(ctx context.Context) error {
	var dataBytes int64
	if err := b.runWithCluster(ctx, func(ctx context.Context, client *quire.Client) error {
		isReady := func() bool {
			_, err := b.readLag(ctx)
			return err == nil
		}
		return b.runWithProcess(ctx, []string{b.quirePath, "backup", "--follow", "--metrics-listen", b.getAddress(metricsPort), location}, isReady, func() (err error) {
			dataBytes, err = b.sampleLagDuringUploads(ctx, client)
			return err
		})
	}); err != nil {
		return err
	}
	return b.measureRestore(ctx, "replay", dataBytes)
}

func (b *benchmark) sampleLagDuringUploads(ctx context.Context, client *quire.Client) (dataBytes int64, err error) {
	startTime, uploadErr := time.Now(), make(chan error, 1)
	go func() {
		var err error
		dataBytes, err = writeObjects(ctx, client, "uploads/", b.sizes, int64(b.uploadRate*b.followDuration.Seconds()), b.followDuration)
		uploadErr <- err
	}()
	var lags []float64
	var endTime time.Time
	for endTime.IsZero() || lags[len(lags)-1] > time.Since(endTime).Seconds()-pollInterval.Seconds() {
		select {
		case err = <-uploadErr:
			endTime = time.Now()
		case <-time.After(pollInterval):
		}
		lag, lagErr := b.readLag(ctx)
		if lags = append(lags, lag); err != nil || lagErr != nil {
			return 0, errors.Join(err, lagErr)
		}
	}
	slices.Sort(lags)
	fmt.Printf("%-8s %.0f MB/s of uploads for %.1f s: lag median %.1f s, maximum %.1f s\n",
		"follow", float64(dataBytes)/endTime.Sub(startTime).Seconds()/megabyte, endTime.Sub(startTime).Seconds(), lags[len(lags)/2], lags[len(lags)-1])
	return dataBytes, nil
}
