//go:build linux

package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"syscall"
	"time"
)

type options struct {
	binaryDirectory, outputDirectory, faults, scenario                     string
	seed, maxShardBytes, maxPartitionObjects                               uint64
	nodeCount, faultTolerance, basePort, writerCount, manifestBytes        int
	hostCount, zoneCount, fillerCount                                      int
	history                                                                string
	hasFollower, shouldResume                                              bool
	mergeDelay, codingDelay                                                time.Duration
	hasRoles, hasTLS, hasS3, hasBackup, shouldRecoverLostVoters            bool
	duration, callInterval                                                 time.Duration
	conflictWindow, readWindow, journalRetention, uploadLease, repairDelay time.Duration
}

func requireSuccess(err error) {
	if err != nil {
		// The child processes end through their parent-death signal.
		_ = log.Output(2, "setup error: "+err.Error())
		os.Exit(2)
	}
}

func main() {
	var o options
	flag.StringVar(&o.binaryDirectory, "binaries", "", "directory with quire and quire-s3")
	flag.StringVar(&o.outputDirectory, "output", "", "new directory for node data, logs and the history")
	flag.StringVar(&o.faults, "faults", allFaults, "comma-separated faults; none waits for 5 s")
	flag.StringVar(&o.scenario, "scenario", "", "run this directed test of scenarios.go instead of the workload")
	flag.Uint64Var(&o.seed, "seed", 1, "seed of the workload and the fault schedule")
	flag.IntVar(&o.nodeCount, "nodes", 3, "node count")
	flag.IntVar(&o.faultTolerance, "fault-tolerance", 1, "fault tolerance f")
	flag.IntVar(&o.basePort, "base-port", 21000, "first of 83 loopback ports")
	flag.IntVar(&o.writerCount, "writers", 8, "workers for each of the two main transaction types")
	flag.IntVar(&o.fillerCount, "fillers", 0, "workers that put small objects back to back; some paths begin only above 1,400 commits/s")
	flag.IntVar(&o.manifestBytes, "manifest-bytes", 0, "zero bytes appended to each manifest; above 32 MiB of old versions, checkpoints are deferred")
	flag.BoolVar(&o.hasRoles, "roles", false, "use 2f+1 voters, 3 gateways, and storage nodes")
	flag.BoolVar(&o.hasTLS, "tls", false, "use a cluster key")
	flag.BoolVar(&o.hasS3, "s3", false, "run puts and multipart uploads through two S3 gateways, which are also killed")
	flag.DurationVar(&o.duration, "duration", 4*time.Minute, "time after which no fault begins")
	flag.DurationVar(&o.callInterval, "call-interval", 20*time.Millisecond, "mean delay between the transactions of a worker")
	flag.DurationVar(&o.conflictWindow, "conflict-window", 30*time.Second, "cluster setting")
	flag.DurationVar(&o.readWindow, "read-window", 2*time.Minute, "cluster setting")
	flag.DurationVar(&o.journalRetention, "journal-retention", 10*time.Minute, "cluster setting")
	flag.DurationVar(&o.uploadLease, "upload-lease", 10*time.Minute, "cluster setting")
	flag.DurationVar(&o.repairDelay, "repair-delay", time.Minute, "cluster setting")
	flag.Uint64Var(&o.maxShardBytes, "max-shard-bytes", 1<<20, "cluster setting")
	flag.Uint64Var(&o.maxPartitionObjects, "max-index-partition-objects", 400, "cluster setting")
	flag.IntVar(&o.hostCount, "hosts", maxNodeCount, "number of distinct --host values")
	flag.IntVar(&o.zoneCount, "zones", 0, "number of distinct --zone values")
	flag.BoolVar(&o.hasBackup, "backup", false, "run backups and restores during the workload")
	flag.BoolVar(&o.shouldRecoverLostVoters, "recover-lost-voters", false, "run \"quire cluster recover\" when there is no leader and the voters wait only for voters whose disks a fault emptied")
	flag.DurationVar(&o.mergeDelay, "merge-delay", 0, "raise the shard and partition size limits after this delay; shards merge 5 minutes after their split")
	flag.DurationVar(&o.codingDelay, "coding-delay", 0, "erasure-code large chunks from this age; needs nine storage hosts")
	flag.StringVar(&o.history, "history", "", "\"all\" or \"mixed\": set those retentions, and add reads of the past, reverts, purges, quotas and batched moves")
	flag.BoolVar(&o.hasFollower, "follow", false, "run \"quire backup --follow\", and restore past instants")
	flag.BoolVar(&o.shouldResume, "resume", false, "run \"quire cluster resume\" after 15 s without a leader; each run is counted")
	historyPath := flag.String("check", "", "check this history file instead of recording one")
	isCorruptionTest := flag.Bool("corrupt", false, "with -check: corrupt single records, and exit with 1 if one is not detected")
	flag.Parse()
	log.SetFlags(log.Ltime | log.Lmicroseconds)

	if *historyPath == "" {
		if o.binaryDirectory == "" || o.outputDirectory == "" {
			requireSuccess(errors.New("-binaries and -output are required without -check"))
		}
		if o.hasBackup && o.hasFollower {
			requireSuccess(errors.New("-backup and -follow exclude each other, since both restore into a node with the same port and directory"))
		}
		requireSuccess(os.Mkdir(o.outputDirectory, 0o755))
		*historyPath = filepath.Join(o.outputDirectory, "history.jsonl.gz")
		requireSuccess(writeHistory(*historyPath, recordHistory(&o)))
	}
	records, err := readHistory(*historyPath)
	requireSuccess(err)
	if *isCorruptionTest && !checkCorruptions(records) || !*isCorruptionTest && !reportHistory(records) {
		os.Exit(1)
	}
}

func recordHistory(o *options) []*Record {
	history := &recorder{origin: time.Now()}
	log.Printf("t=0 arguments %q", os.Args[1:])
	history.addRecord(&Record{Kind: kindRun, Run: &RunSettings{
		ReadWindow: o.readWindow, ConflictWindow: o.conflictWindow, JournalRetention: o.journalRetention,
		HasUnrecordedCommits: o.hasS3 || o.history != "" || o.hasFollower, HasHistory: o.history != "", HasS3Gateways: o.hasS3, HasFollower: o.hasFollower,
		HasBackup: o.hasBackup, Scenario: o.scenario, HasLostVoterRecovery: o.shouldRecoverLostVoters, OriginMs: history.origin.UnixMilli(),
	}})
	c := startCluster(o, history)
	defer func() { c.stopNodes(syscall.SIGKILL, c.getMembers()...) }()
	if runScenario := scenarios[o.scenario]; runScenario != nil {
		runScenario(c)
		return history.getRecords()
	} else if o.scenario != "" {
		requireSuccess(fmt.Errorf("scenario %q is unknown", o.scenario))
	}
	w := createWorkload(c)
	auditor := w.createWorker()
	if o.history != "" {
		w.setRetentions()
		w.setQuotas()
		auditor.loadTree()
	}
	if auditor.loadInitialObjects(); o.hasFollower {
		w.follower = w.createWorker().startFollower()
	}

	loadContext, stopLoad := context.WithCancel(context.Background())
	var load sync.WaitGroup
	load.Go(func() { w.runWorkers(loadContext) })
	faultContext, cancel := context.WithTimeout(context.Background(), o.duration)
	defer cancel()
	load.Go(func() { c.runMergeSchedule(loadContext) })
	faults := &injector{cluster: c, workload: w, random: rand.New(rand.NewPCG(o.seed, 0))}
	faults.runFaults(faultContext)
	time.Sleep(2 * time.Second)
	stopLoad()
	load.Wait()

	if faults.currentFault = "final_restart"; o.hasFollower {
		w.follower.auditBackup()
	}
	if faults.isKeyRotated {
		faults.retireKey()
	}
	if o.codingDelay > 0 {
		c.requireCodedBytes()
	}
	// The restart empties every cache, so that the audit reads the disks.
	faults.restartNodes(syscall.SIGKILL, c.getMembers(), 0)
	if err := c.waitUntilHealthy(recoveryTimeout); err != nil {
		history.addViolation("no_recovery", "not healthy %v after the final restart: %v", recoveryTimeout, err)
	}
	c.recordVersionGaps()
	w.resolveOutcomes(30_000)
	if auditor.auditFinalState(); o.history != "" {
		auditor.auditHistory()
	}
	if o.hasS3 {
		auditor.auditBursts()
	}
	return history.getRecords()
}
