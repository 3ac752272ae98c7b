// Command s3 times puts, gets and listings through the AWS SDK, against quire-s3 on three nodes and
// against MinIO on three drives. It starts both on loopback, alternates between them, checks every
// answer, and deletes their data. journal/interface-measurements.md has the results.
//
//	cd bench/peers && go run ./s3
package main

import (
	"context"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/spf13/pflag"
)

type options struct {
	roundCount   int
	duration     time.Duration
	largeBytes   int
	filter       string
	minioProgram string
	// isMinIODistributed adds the calls between nodes that Quire pays for. It is off because MinIO
	// refuses loopback peers inside a container; set it elsewhere. See journal/s3-gateway.md.
	isMinIODistributed bool
}

func main() {
	var o options
	pflag.IntVar(&o.roundCount, "rounds", 3, "runs of each workload on each server")
	pflag.DurationVar(&o.duration, "duration", 2*time.Second, "length of one run on small objects or listings")
	pflag.IntVar(&o.largeBytes, "large-bytes", 300_000_000, "size of a large object")
	pflag.StringVar(&o.filter, "only", "", "run the workloads whose names match this regular expression")
	pflag.StringVar(&o.minioProgram, "minio", "", "MinIO server (default: from PATH, or installed into .tools with micromamba)")
	pflag.BoolVar(&o.isMinIODistributed, "minio-distributed", false, "run one MinIO process for each drive, instead of one for all three")
	pflag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, o)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "s3:", err)
		os.Exit(1)
	}
}

func runBenchmark(ctx context.Context, o options) error {
	filter, err := regexp.Compile(o.filter)
	if err != nil || o.roundCount < 1 || o.largeBytes < 1 {
		return fmt.Errorf("--only %q must be a regular expression, and --rounds and --large-bytes positive", o.filter)
	}
	directory, err := os.MkdirTemp("", "quire-s3-bench")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var processes processGroup
	defer processes.stopAll()
	quireServer, err := startQuire(ctx, &processes, filepath.Join(directory, "quire"))
	if err != nil {
		return fmt.Errorf("start Quire: %w", err)
	}
	minioServer, err := startMinIO(ctx, &processes, filepath.Join(directory, "minio"), o)
	if err != nil {
		return fmt.Errorf("start MinIO: %w", err)
	}
	servers := []*server{quireServer, minioServer}
	for _, target := range servers {
		if err := target.loadObjects(ctx); err != nil {
			return fmt.Errorf("load %s: %w", target.name, err)
		}
	}

	fmt.Printf("median (worst) of %d runs; ratio above 1 means that Quire is faster\n", o.roundCount)
	if !o.isMinIODistributed {
		fmt.Println("MinIO is one process with 3 drives, so it makes no calls between nodes")
	}
	fmt.Printf("%-28s %5s %15s %15s %6s\n", "workload", "unit", "Quire", "MinIO", "ratio")
	for _, next := range buildWorkloads(o) {
		if !filter.MatchString(next.name) {
			continue
		}
		rates := make([][]float64, len(servers))
		for range o.roundCount {
			for index, target := range servers {
				rate, err := next.measureRate(ctx, target)
				if err != nil {
					return fmt.Errorf("%s on %s: %w", next.name, target.name, err)
				}
				rates[index] = append(rates[index], rate)
			}
		}
		fmt.Printf("%-28s %5s", next.name, next.unit)
		for _, serverRates := range rates {
			slices.Sort(serverRates)
			fmt.Printf(" %15s", fmt.Sprintf("%.0f (%.0f)", serverRates[o.roundCount/2], serverRates[0]))
		}
		fmt.Printf(" %6.2f\n", rates[0][o.roundCount/2]/rates[1][o.roundCount/2])
	}
	return nil
}
