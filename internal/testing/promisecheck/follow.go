//go:build linux

package main

import (
	"cmp"
	"context"
	"encoding/json"
	"fmt"
	"log"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

// follower runs `quire backup --follow`. Only one goroutine uses it at a time.
type follower struct {
	*worker
	directory string
	process   *process
	// firstSnapshot and firstSnapshotTime are those of the first saved state.
	firstSnapshot     uint64
	firstSnapshotTime time.Time
	// prefixRestores has the cluster's version before and after each restore into restoredPrefix.
	prefixRestores []versionInterval
}

type versionInterval struct{ after, through uint64 }

// restoredPrefix is outside the model.
const restoredPrefix = "r/"

func (c *cluster) joinEndpoints() string {
	var endpoints []string
	for index := range c.options.nodeCount + 6 {
		endpoints = append(endpoints, formatAddress(c.options.basePort+maxNodeCount+index))
	}
	return strings.Join(endpoints, ",")
}

func (w *worker) startFollower() *follower {
	f := &follower{worker: w, directory: filepath.Join(w.options.outputDirectory, "followed")}
	f.startBackupProcess()
	requireSuccess(retryUntilSuccess(time.Minute, func() error {
		_, err := os.Stat(filepath.Join(f.directory, "manifest"))
		return err
	}))
	listing, err := w.admin.List(context.Background(), treePrefix)
	requireSuccess(err)
	f.firstSnapshot, f.firstSnapshotTime = listing.Version, time.Now()
	return f
}

func (f *follower) startBackupProcess() {
	f.process = f.startProcess("quire", f.directory+".log", "backup", f.directory, "--follow", "--snapshot-interval", "70s", "--parallel", "8", "--endpoint", f.joinEndpoints())
	f.process.isExitExpected.Store(true)
}

// restartExitedBackup accepts only exit code 4, with which the backup refuses to start without a leader.
func (f *follower) restartExitedBackup() {
	if !f.process.hasExited() {
		return
	}
	if code := f.process.command.ProcessState.ExitCode(); code != 4 {
		f.recorder.addViolation("process_exit", "backup --follow exited by itself with code %d", code)
	}
	f.startBackupProcess()
}

func (f *follower) stopBackupProcess(signal syscall.Signal) {
	f.process.sendSignal(signal)
	<-f.process.exited
	f.recorder.addEvent("follower_"+signal.String(), nil)
}

// runFollowerStep restarts the backup, or restores a past instant while it runs.
func (f *follower) runFollowerStep() {
	switch f.restartExitedBackup(); f.random.IntN(4) {
	case 0:
		f.stopBackupProcess(pickElement(f.random, []syscall.Signal{syscall.SIGKILL, syscall.SIGTERM}))
		f.startBackupProcess()
	case 1:
		f.restoreInstant(false, false)
	default:
		f.restorePrefix()
	}
}

// auditBackup stops the backup, and restores its last state and past instants.
func (f *follower) auditBackup() {
	f.restartExitedBackup()
	// A process that waits for the lock of a killed one has saved nothing.
	time.Sleep(20 * time.Second)
	f.stopBackupProcess(syscall.SIGTERM)
	if code := f.process.command.ProcessState.ExitCode(); code != 0 {
		f.recorder.addViolation("sigterm_exit", "backup --follow exited with code %d", code)
	}
	output, _ := os.ReadFile(f.directory + ".log")
	hasGap := strings.Contains(string(output), "cannot be restored")
	log.Printf("the backup warned of a gap: %t", hasGap)
	f.restoreInstant(true, true)
	for range 4 {
		f.restoreInstant(!hasGap, false)
	}
}

// pickInstant returns the value of --at, and a record with the requested version in Snapshot, or the time in History.
func (f *follower) pickInstant() (string, *Record) {
	record := &Record{Kind: kindRestore, Label: "version", Key: modelPrefix, Start: f.recorder.getTime(), History: &HistoryRecord{}}
	if f.random.IntN(2) == 0 {
		record.Snapshot = max(f.firstSnapshot, f.pickOldVersion(longRetention))
		return fmt.Sprint(record.Snapshot), record
	}
	instant := f.firstSnapshotTime.Add(time.Duration(f.random.Int64N(int64(time.Since(f.firstSnapshotTime))))).Truncate(time.Millisecond)
	record.Label, record.History.TimeMs = "time", instant.UnixMilli()
	return instant.UTC().Format(time.RFC3339Nano), record
}

// runRestore repeats the command until it succeeds, and completes record with the listing of destination.
func (f *follower) runRestore(client *quire.Client, record *Record, source, destination string, arguments ...string) bool {
	var result struct {
		BackupVersion uint64 `json:"backup_version"`
	}
	var listing *quire.Listing
	var isUnsaved bool
	err := retryUntilSuccess(2*recoveryTimeout, func() error {
		output, err := f.runCommand(3*time.Minute, append([]string{"restore", f.directory, "--json", "--parallel", "8"}, arguments...)...)
		if f.recorder.addEvent("restore", err); err == nil {
			return json.Unmarshal(output, &result)
		}
		log.Printf("  %.300s", strings.Join(strings.Fields(err.Error()), " "))
		if record.Label == "version" && strings.Contains(err.Error(), "the cluster began another history") {
			// pickOldVersion can return a version within a gap. checkRestore requires that if record.IsCurrent is set.
			record.setError(err)
			f.recorder.addRecord(record)
			isUnsaved = true
			return nil
		}
		if isUnsaved = !record.IsCurrent && strings.Contains(err.Error(), "the backup has no version"); isUnsaved {
			return nil
		}
		return err
	})
	if isUnsaved {
		return false
	} else if err == nil {
		err = retryUntilSuccess(recoveryTimeout, func() (err error) {
			listing, err = client.List(context.Background(), destination, quire.Recursive())
			return err
		})
	}
	if err != nil {
		f.recorder.addViolation("restore", "%q: %v", arguments, err)
		return false
	}
	for index := range listing.Entries {
		entry := &listing.Entries[index]
		entry.Key, entry.Version = source+entry.Key[len(destination):], 0
	}
	record.Version, record.Status, record.Steps = result.BackupVersion, statusOK, []Step{{Operation: "list_unversioned", Key: source, Result: formatListing(listing)}}
	f.recorder.addRecord(record)
	return true
}

// restorePrefix restores one tenant into the cluster under test, over the previous restore.
func (f *follower) restorePrefix() {
	instant, record := f.pickInstant()
	source := fmt.Sprintf("w%d/", f.random.IntN(tenantCount))
	startVersion := f.readClusterVersion()
	// Without --repeat-after, the restore of a source and instant that were picked before writes nothing.
	f.runRestore(f.admin, record, source, restoredPrefix, "--at", instant, "--prefix", source, "--into", restoredPrefix, "--overwrite",
		"--repeat-after", fmt.Sprint(startVersion), "--endpoint", f.joinEndpoints())
	f.prefixRestores = append(f.prefixRestores, versionInterval{startVersion, f.readClusterVersion()})
}

// readClusterVersion returns a fresh snapshot, or latestVersion after a violation.
func (f *follower) readClusterVersion() uint64 {
	var results *quire.ReadResults
	if err := retryUntilSuccess(2*recoveryTimeout, func() (err error) {
		results, err = f.admin.Read(context.Background(), quire.Reads{})
		return err
	}); err != nil {
		f.recorder.addViolation("no_recovery", "no snapshot for %v: %v", 2*recoveryTimeout, err)
		return f.latestVersion.Load()
	}
	return results.Version
}

// abandonPrefixRestore ends the fence that a whole restore of backupVersion leaves if restoredPrefix was being restored at that version.
func (f *follower) abandonPrefixRestore(client *quire.Client, endpoint string, backupVersion uint64) {
	source, err := client.GetRestoreFence(context.Background(), restoredPrefix)
	if err == nil && source != "" {
		if !slices.ContainsFunc(f.prefixRestores, func(interval versionInterval) bool {
			return interval.after < backupVersion && backupVersion < interval.through
		}) {
			f.recorder.addViolation("restore", "version %d has the fence %q, but lies within none of the restores %v", backupVersion, source, f.prefixRestores)
		}
		_, err = f.runCommand(time.Minute, "restore", "--abandon", "--into", restoredPrefix, "--json", "--endpoint", endpoint)
		f.recorder.addEvent("abandon_restore", err)
	}
	if err != nil {
		f.recorder.addViolation("restore", "fence of %q at the restored version %d: %v", restoredPrefix, backupVersion, err)
	}
}

// startEmptyCluster starts one node. stopCluster also removes its data.
func (f *follower) startEmptyCluster() (client *quire.Client, endpoint string, stopCluster func()) {
	config, dataDirectory := f.config, filepath.Join(f.options.outputDirectory, "restored")
	config.Endpoints = []string{formatAddress(f.options.basePort + 2*maxNodeCount + s3GatewayCount)}
	server := f.startProcess("quire", dataDirectory+".log", "server", "--data-dir", dataDirectory, "--listen", config.Endpoints[0], "--memory-mib", "2048")
	requireSuccess(retryUntilSuccess(30*time.Second, func() error {
		_, err := quire.InitCluster(context.Background(), config, quire.InitOptions{})
		return err
	}))
	client = f.connectClient(config)
	return client, config.Endpoints[0], func() {
		client.Close()
		server.sendSignal(syscall.SIGKILL)
		<-server.exited
		requireSuccess(os.RemoveAll(dataDirectory))
	}
}

// restoreInstant restores everything into a new one-node cluster, and reads its history. With isSaved, the instant
// must be in the backup. isLatest omits --at.
func (f *follower) restoreInstant(isSaved, isLatest bool) {
	client, endpoint, stopCluster := f.startEmptyCluster()
	defer func() { stopCluster() }()
	instant, record := f.pickInstant()
	arguments := []string{"--endpoint", endpoint, "--at", instant}
	if record.IsCurrent = isSaved; isLatest {
		arguments, record.Label, record.Snapshot, record.History.TimeMs = arguments[:2], "latest", f.latestVersion.Load(), 0
	}
	if !f.runRestore(client, record, modelPrefix, modelPrefix, arguments...) || f.options.history == "" {
		return
	}
	if f.abandonPrefixRestore(client, endpoint, record.Version); f.random.IntN(2) == 0 {
		// The history must also survive a backup of the restored cluster.
		directory := f.directory + ".second"
		defer os.RemoveAll(directory)
		_, backupErr := f.runCommand(3*time.Minute, "backup", directory, "--json", "--parallel", "8", "--endpoint", endpoint)
		stopCluster()
		client, endpoint, stopCluster = f.startEmptyCluster()
		_, restoreErr := f.runCommand(3*time.Minute, "restore", directory, "--json", "--parallel", "8", "--endpoint", endpoint)
		if f.recorder.addEvent("second_restore", cmp.Or(backupErr, restoreErr)); backupErr != nil || restoreErr != nil {
			f.recorder.addViolation("restore", "backup of the restored version %d: %v", record.Version, cmp.Or(backupErr, restoreErr))
			return
		}
	}
	for range 300 {
		version := f.pickPastVersion()
		for attemptCount := 0; version > record.Version && attemptCount < 100; attemptCount++ {
			version = f.pickPastVersion()
		}
		version = min(version, record.Version)
		request := f.createHistoryRequest(version, record.Version)
		request.History.RestoredVersion = record.Version
		_ = f.recordHistoryCall(context.Background(), client, request)
		f.readPastVersion(context.Background(), "restored_past", client, version)
	}
}

// checkRestore compares a restored state with the model. record.Version is the backup's version, and
// record.IsCurrent requires the requested instant itself.
func (c *checker) checkRestore(record *Record) {
	if record.Status == statusRefused {
		if record.IsCurrent && !c.isForeignVersion(record.Snapshot) {
			c.addViolation("restore", record, "the version lies in no version gap: %s", record.Message)
		}
		return
	}
	c.compareResults("restored_state", record, c.model.executeSteps(record.Steps, record.Version))
	if record.Label == "time" {
		index := c.findCommitAfter(record.Version) - 1
		if timeMs, isKnown := c.timeByVersion[c.commits[max(index, 0)].version]; isKnown && timeMs > record.History.TimeMs {
			c.addViolation("restored_instant", record, "version %d has time %d, which is after %d", record.Version, timeMs, record.History.TimeMs)
		} else if record.IsCurrent {
			c.checkResolvedTime(record, "restored_instant")
		}
	} else if record.Label == "version" && record.Version > record.Snapshot {
		c.addViolation("restored_instant", record, "the restore selected the later version %d", record.Version)
	} else if index := c.findCommitAfter(record.Version); record.IsCurrent && index < len(c.commits) && c.commits[index].version <= record.Snapshot {
		c.addViolation("restored_instant", record, "the restore selected version %d, and lacks version %d", record.Version, c.commits[index].version)
	}
}
