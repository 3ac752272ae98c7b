// Command backup measures `quire backup`, `quire restore` and `quire backup --follow` against MinIO behind a slow link.
// It starts MinIO and its clusters on loopback, and deletes them. bench/README.md describes its output.
package main

import (
	"context"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"syscall"
	"time"
)

const megabyte = 1_000_000

type settings struct {
	quirePath, minioPath, directory string
	firstPort, nodeCount            int
	roundTrip, followDuration       time.Duration
	linkRate, uploadRate            float64
	dataBytes                       int64
	mix                             string
}

func main() {
	var s settings
	flag.StringVar(&s.quirePath, "quire", "bin/quire", "path of the quire program")
	flag.StringVar(&s.minioPath, "minio", "minio", "path of the MinIO server")
	flag.StringVar(&s.directory, "dir", os.TempDir(), "parent of the temporary directory")
	flag.IntVar(&s.firstPort, "port", 7600, "first of the ports: three, and one for each node")
	flag.IntVar(&s.nodeCount, "nodes", 3, "nodes of each cluster")
	flag.DurationVar(&s.roundTrip, "round-trip", 60*time.Millisecond, "round trip of the link to MinIO")
	flag.Float64Var(&s.linkRate, "link", 125, "MB/s of the link in each direction")
	flag.Int64Var(&s.dataBytes, "megabytes", 4000, "MB of bodies to back up and restore; 0 omits both")
	flag.StringVar(&s.mix, "mix", "2000,280000,4000000,100000000", "body sizes in bytes, each with an equal share of the data")
	flag.Float64Var(&s.uploadRate, "uploads", 100, "MB/s of uploads beside the follower")
	flag.DurationVar(&s.followDuration, "follow", time.Minute, "duration of those uploads; 0 omits the follower")
	flag.Parse()
	s.dataBytes, s.linkRate, s.uploadRate = s.dataBytes*megabyte, s.linkRate*megabyte, s.uploadRate*megabyte
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runBenchmark(ctx, s)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "backup benchmark:", err)
		os.Exit(1)
	}
}
