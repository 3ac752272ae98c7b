package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	nodeCount = 3
	// fileCount is the number of objects in the folder besides the manifest.
	fileCount    = 49
	manifestName = "manifest"
	// startDelay covers the start of an interpreter.
	startDelay = time.Second
)

var (
	binaryDirectory = flag.String("binaries", "bin", "directory of the quire executable")
	pythonPath      = flag.String("python", "python3", "Python interpreter that has httpx and protobuf")
	basePort        = flag.Int("port", 7400, "first of three consecutive ports")
	roundCount      = flag.Int("rounds", 3, "number of rounds, in each of which all callers run")
	editorCount     = flag.Int("editors", 50, "number of concurrent editors")
	duration        = flag.Duration("duration", 5*time.Second, "time in which the editors of one run begin transactions")
	namePattern     = flag.String("only", "", "regular expression that selects callers")
)

// workload describes one caller's part of a run. The programs of other languages get it as JSON.
type workload struct {
	Endpoint    string `json:"endpoint"`
	Folder      string `json:"folder"`
	EditorCount int    `json:"editorCount"`
	StartTimeMs int64  `json:"startTimeMs"`
	EndTimeMs   int64  `json:"endTimeMs"`
}

// editorResult describes the commits of one editor.
type editorResult struct {
	AttemptCount int       `json:"attemptCount"`
	LatenciesMs  []float64 `json:"latenciesMs"`
}

func main() {
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx)
	if stop(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark(ctx context.Context) error {
	pattern, err := regexp.Compile(*namePattern)
	if err != nil {
		return fmt.Errorf("-only: %w", err)
	}
	if *editorCount < 2 || *duration < time.Second {
		return fmt.Errorf("-editors is %d and -duration is %v; expected at least 2 and 1s", *editorCount, *duration)
	}
	directory, err := os.MkdirTemp("", "quire-editors")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	cluster, err := devcluster.Start(ctx, devcluster.Options{Binary: filepath.Join(*binaryDirectory, "quire"), Directory: directory, NodeCount: nodeCount, BasePort: *basePort})
	if err != nil {
		return err
	}
	defer cluster.Close()
	var runs [][]caller
	for index, selected := range callers {
		if pattern.MatchString(selected.name) {
			if runs = append(runs, []caller{selected}); index > 0 {
				runs = append(runs, []caller{selected, callers[0]})
			}
		}
	}
	fmt.Println("| Round | Caller | Beside | Commits/s | Attempts per commit | p50, ms | p99, ms | Slowest, ms | Fewest commits of an editor |\n|---|---|---|---|---|---|---|---|---|")
	for round := range *roundCount {
		for index, run := range runs {
			if err := measureRun(ctx, cluster.GetEndpoints()[0], fmt.Sprintf("editors/%d-%d/", round, index), round+1, run); err != nil {
				return fmt.Errorf("%s: %w", run[0].name, err)
			}
		}
	}
	return nil
}

// measureRun divides the editors of folder among the callers of run, and prints a row for each.
func measureRun(ctx context.Context, endpoint, folder string, round int, run []caller) error {
	client, err := quire.Connect(ctx, quire.Config{Endpoints: []string{endpoint}})
	if err != nil {
		return err
	}
	defer client.Close()
	if _, err := client.Transact(ctx, func(tx *quire.Tx) error {
		for index := range fileCount {
			tx.Put(fmt.Sprintf("%sfile-%02d.txt", folder, index), []byte("text"))
		}
		putManifest(tx, folder, 0)
		return nil
	}); err != nil {
		return err
	}
	startTime := time.Now().Add(startDelay)
	load := workload{endpoint, folder, *editorCount / len(run), startTime.UnixMilli(), startTime.Add(*duration).UnixMilli()}
	results, failures := make([][]editorResult, len(run)), make([]error, len(run))
	var tasks sync.WaitGroup
	for index := range run {
		tasks.Go(func() { results[index], failures[index] = run[index].runEditors(ctx, load) })
	}
	tasks.Wait()
	elapsed, commitCount := time.Since(startTime), 0
	manifest, err := client.Stat(ctx, folder+manifestName)
	if err = errors.Join(append(failures, err)...); err != nil {
		return err
	}
	for index := range run {
		neighbor := ""
		if len(run) > 1 {
			neighbor = run[1-index].name
		}
		commitCount += printRow(fmt.Sprintf("%d | %s | %s", round, run[index].name, neighbor), results[index], elapsed)
	}
	if count := manifest.Metadata["count"]; count != strconv.Itoa(commitCount) {
		return fmt.Errorf("the manifest's count is %s after %d commits", count, commitCount)
	}
	return nil
}

// printRow returns the number of commits. Every editor has at least one.
func printRow(label string, results []editorResult, elapsed time.Duration) int {
	var latenciesMs []float64
	attemptCount, minCommitCount := 0, len(results[0].LatenciesMs)
	for _, result := range results {
		latenciesMs = append(latenciesMs, result.LatenciesMs...)
		attemptCount, minCommitCount = attemptCount+result.AttemptCount, min(minCommitCount, len(result.LatenciesMs))
	}
	slices.Sort(latenciesMs)
	count := len(latenciesMs)
	fmt.Printf("| %s | %.0f | %.2f | %.0f | %.0f | %.0f | %d |\n", label, float64(count)/elapsed.Seconds(), float64(attemptCount)/float64(count),
		latenciesMs[count/2], latenciesMs[count*99/100], latenciesMs[count-1], minCommitCount)
	return count
}
