package main

import (
	"bytes"
	"context"
	"crypto/rand"
	"flag"
	"fmt"
	"io"
	"log"
	"os"
	"os/signal"
	"path/filepath"
	"regexp"
	"slices"
	"syscall"
	"time"

	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	bucketName           = "interfaces"
	nodeCount            = 3
	clusterDirectoryName = "cluster"
	// Each round has one transfer of the large object, and smallRunCount of the small one.
	smallRunCount = 40
)

var (
	binaryDirectory = flag.String("binaries", "bin", "directory of the quire and quire-s3 executables")
	basePort        = flag.Int("port", 7400, "first of four consecutive ports")
	roundCount      = flag.Int("rounds", 3, "number of rounds, in each of which all interfaces run")
	largeBytes      = flag.Int("large-size", 300_000_000, "bytes of the large object")
	namePattern     = flag.String("only", "", "regular expression that selects interfaces")
)

// sampleBody is the content of an object, and a file that holds it.
type sampleBody struct {
	data []byte
	path string
}

// objectStore is one interface. Keys lie in the bucket bucketName, and omit its prefix.
type objectStore interface {
	io.Closer
	putObject(ctx context.Context, key string, body sampleBody) error
	getObject(ctx context.Context, key string, destination io.Writer) error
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
	directory, err := os.MkdirTemp("", "quire-interfaces")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	var bodies []sampleBody
	for index, byteCount := range []int{2000, *largeBytes} {
		body := sampleBody{make([]byte, byteCount), filepath.Join(directory, fmt.Sprint("body", index))}
		_, _ = rand.Read(body.data) // It never fails.
		if err := os.WriteFile(body.path, body.data, 0o600); err != nil {
			return err
		}
		bodies = append(bodies, body)
	}
	fmt.Println("| Interface | Small put, ms | Small get, ms | Repeated, ms | Large put, MB/s | Large get, MB/s | Repeated, MB/s |\n|---|---|---|---|---|---|---|")
	selected := slices.DeleteFunc(slices.Clone(storeKinds), func(kind storeKind) bool { return !pattern.MatchString(kind.name) })
	samples := make([]durationSamples, len(selected))
	for range *roundCount {
		for index, kind := range selected {
			if err := measureStore(ctx, kind, filepath.Join(directory, clusterDirectoryName), bodies, &samples[index]); err != nil {
				return fmt.Errorf("%s: %w", kind.name, err)
			}
		}
	}
	for index, kind := range selected {
		samples[index].printRow(kind.name)
	}
	return nil
}

// durationSamples has the seconds of the puts, first gets and repeated gets of small objects, and then those of large ones.
type durationSamples [6][]float64

func (s *durationSamples) printRow(name string) {
	var medians [len(s)]float64
	for index, seconds := range s {
		if slices.Sort(seconds); len(seconds) > 0 {
			medians[index] = seconds[len(seconds)/2]
		}
	}
	megabytes := float64(*largeBytes) / 1e6
	fmt.Printf("| %s | %.2f | %.2f | %.2f | %.0f | %.0f | %.0f |\n",
		name, 1000*medians[0], 1000*medians[1], 1000*medians[2], megabytes/medians[3], megabytes/medians[4], megabytes/medians[5])
}

// measureStore uses a new cluster in directory, so that the disk holds one large object at a time.
func measureStore(ctx context.Context, kind storeKind, directory string, bodies []sampleBody, samples *durationSamples) error {
	defer os.RemoveAll(directory)
	cluster, err := devcluster.Start(ctx, devcluster.Options{Binary: filepath.Join(*binaryDirectory, "quire"), Directory: directory, NodeCount: nodeCount, BasePort: *basePort})
	if err != nil {
		return err
	}
	defer cluster.Close()
	store, err := kind.openStore(ctx, cluster.GetEndpoints()[0])
	if err != nil {
		return err
	}
	defer store.Close()
	timeOperation := func(column int, operation func(key string, body sampleBody) error) error {
		for index, runCount := range []int{smallRunCount, 1} {
			for run := range runCount {
				startTime := time.Now()
				if err := operation(fmt.Sprint(index, "-", run), bodies[index]); err != nil {
					return err
				}
				samples[3*index+column] = append(samples[3*index+column], time.Since(startTime).Seconds())
			}
		}
		return nil
	}
	if err := timeOperation(0, func(key string, body sampleBody) error { return store.putObject(ctx, key, body) }); err != nil {
		return err
	}
	verifyGet := func(key string, body sampleBody) error {
		verifier := &bodyVerifier{remaining: body.data}
		err := store.getObject(ctx, key, verifier)
		if err == nil && len(verifier.remaining) > 0 {
			return fmt.Errorf("the body of key %q lacks its last %d bytes", key, len(verifier.remaining))
		}
		return err
	}
	if err := timeOperation(1, verifyGet); err != nil {
		return err
	}
	return timeOperation(2, verifyGet)
}

// bodyVerifier accepts only the bytes of remaining.
type bodyVerifier struct{ remaining []byte }

func (v *bodyVerifier) Write(data []byte) (int, error) {
	if !bytes.HasPrefix(v.remaining, data) {
		return 0, fmt.Errorf("the body differs from the stored one %d bytes before its end", len(v.remaining))
	}
	v.remaining = v.remaining[len(data):]
	return len(data), nil
}
