package cli

import (
	"context"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/backup/storage/storagetest"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

func startOneNodeCluster(t *testing.T) (endpointFlag string) {
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: testBinary, Directory: t.TempDir(), NodeCount: 1, Progress: t.Output()})
	requireNoError(t, err)
	t.Cleanup(func() { requireNoError(t, cluster.Close()) })
	return "--endpoint=" + cluster.GetEndpoints()[0]
}

func TestEncryptedBackupFollowsToS3AndRestores(t *testing.T) {
	storagetest.StartServer(t)
	source, location, keyFile := startOneNodeCluster(t), "s3://"+storagetest.Bucket+"/offsite", filepath.Join(t.TempDir(), "backup.key")
	keyFlag, largeBody := "--backup-key="+keyFile, generateBody(9<<20)
	putBody := func(key, body string) uint64 {
		return runCommandWithInput(t, body, "put", key, "-", source, "--json").requireExitCode(0).decodeJSON().Version
	}
	runCommand(t, "cluster", "keygen", "--backup", keyFile).requireExitCode(0)
	firstVersion := putBody("acme/contract", "first draft")
	runJSON(t, "backup", location, keyFlag, source)
	runCommand(t, "backup", "--replace", location, source, "--json").requireError(4, "invalid_argument", "no key was given")
	requireContains(t, runCommand(t, "backup", "s3://absent/path", source).requireExitCode(1).stderr, "NoSuchBucket")

	ctx, interrupt := context.WithCancel(t.Context())
	defer interrupt()
	exitCode := make(chan int, 1)
	go func() {
		exitCode <- Run(ctx, []string{"backup", "--follow", location, keyFlag, source}, nil, io.Discard, os.Stderr)
	}()
	putBody("acme/video", largeBody)
	intactVersion := runJSON(t, "mv", "acme/contract", "acme/signed", source).Version
	lastVersion := putBody("acme/signed", "overwritten")
	for len(exitCode) == 0 && runCommand(t, "backup", "--verify", fmt.Sprint("--at=", lastVersion), location, keyFlag).exitCode != 0 {
		time.Sleep(200 * time.Millisecond)
	}
	interrupt()
	requireEqual(t, "exit code of --follow", <-exitCode, 0)

	restoreArgs := []string{"restore", location, keyFlag, source, "--prefix=acme", fmt.Sprint("--at=", intactVersion)}
	runCommand(t, append(restoreArgs, "--json")...).requireError(4, "already_exists", "acme/signed")
	runJSON(t, append(restoreArgs, "--overwrite")...)
	requireEqual(t, "body", getText(t, "acme/signed", source), "first draft")

	runJSON(t, "backup", "--replace", location, keyFlag, source)
	runJSON(t, "backup", fmt.Sprint("--remove=", firstVersion), location, keyFlag)
	runCommand(t, append(restoreArgs, "--into=other", "--json")...).requireError(4, "not_found")
	destination := startOneNodeCluster(t)
	requireEqual(t, "object_count", runJSON(t, "restore", location, keyFlag, destination).ObjectCount, 2)
	requireEqual(t, "equality of the large body", getText(t, "acme/video", destination) == largeBody, true)
}
