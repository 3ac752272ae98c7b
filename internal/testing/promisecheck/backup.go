//go:build linux

package main

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

// runCommand runs the quire CLI, and kills it after timeout.
func (c *cluster) runCommand(timeout time.Duration, arguments ...string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	command := exec.CommandContext(ctx, filepath.Join(c.options.binaryDirectory, "quire"), append(arguments, c.keyArguments...)...)
	command.Env = []string{"GOMAXPROCS=2"}
	output, err := command.Output()
	if err != nil {
		return nil, fmt.Errorf("quire %s: %w: %s", arguments[0], err, output)
	}
	return output, nil
}

// runBackup kills and resumes a backup, restores it into a new one-node cluster, and records the
// restored objects as a read at the version of the backup.
func (w *worker) runBackup(context.Context) {
	directory := filepath.Join(w.options.outputDirectory, "backup")
	defer os.RemoveAll(directory)
	var endpoints []string
	for index := range w.nodeClients {
		if w.nodeClients[index].Load() != nil {
			endpoints = append(endpoints, formatAddress(w.options.basePort+maxNodeCount+index))
		}
	}
	var backup struct{ Version uint64 }
	timeout := time.Duration(100+w.random.IntN(1500)) * time.Millisecond
	if err := retryUntilSuccess(recoveryTimeout, func() error {
		output, err := w.runCommand(timeout, "backup", directory, "--replace", "--json", "--endpoint", strings.Join(endpoints, ","))
		if timeout = time.Minute; err != nil {
			return err
		}
		return json.Unmarshal(output, &backup)
	}); err != nil {
		w.recorder.addViolation("unreadable", "no backup within %v: %v", recoveryTimeout, err)
		return
	}

	config, dataDirectory := w.config, filepath.Join(w.options.outputDirectory, "restored")
	defer os.RemoveAll(dataDirectory)
	config.Endpoints = []string{formatAddress(w.options.basePort + 2*maxNodeCount + s3GatewayCount)}
	server := w.startProcess("quire", dataDirectory+".log", "server", "--data-dir", dataDirectory, "--listen", config.Endpoints[0])
	defer func() {
		server.sendSignal(syscall.SIGKILL)
		<-server.exited
	}()
	requireSuccess(retryUntilSuccess(30*time.Second, func() error {
		_, err := quire.InitCluster(context.Background(), config, quire.InitOptions{})
		return err
	}))
	if _, err := w.runCommand(time.Minute, "restore", directory, "--json", "--endpoint", config.Endpoints[0]); err != nil {
		w.recorder.addViolation("restore", "backup of version %d: %v", backup.Version, err)
		return
	}
	client := w.connectClient(config)
	defer client.Close()
	listing, err := client.List(context.Background(), modelPrefix, quire.Recursive())
	requireSuccess(err)
	for index := range listing.Entries {
		listing.Entries[index].Version = 0
	}
	w.recorder.addRecord(&Record{
		Kind: kindRead, Label: "backup", Start: w.recorder.getTime(), Snapshot: backup.Version, Status: statusOK,
		Steps: []Step{{Operation: "list_unversioned", Key: modelPrefix, Result: formatListing(listing)}},
	})
}
