package main

import (
	"context"
	"crypto/rand"
	"errors"
	"flag"
	"fmt"
	"log"
	"os"
	"slices"
	"sync"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const (
	// Each writer commits keysPerCommit small objects every commitInterval.
	writerCount    = 20
	keysPerCommit  = 13
	commitInterval = 20 * time.Millisecond
	resumeCount    = 20
	// startRate is the number of idle watches that start each second.
	startRate = 10_000
)

var (
	binary        = flag.String("binary", "quire", "path of the quire executable")
	idleCount     = flag.Int("idle", 100_000, "number of idle watches")
	fillDuration  = flag.Duration("fill", time.Minute, "duration of the commits that the resumed watches skip")
	phaseDuration = flag.Duration("phase", 30*time.Second, "duration of each measurement")
)

type benchmark struct {
	client, watcher, control *quire.Client
	process                  procfs.Proc
	cancel                   context.CancelCauseFunc

	mutex     sync.Mutex
	latencies map[string][]time.Duration
}

func main() {
	flag.Parse()
	if err := runBenchmark(); err != nil {
		log.Fatal(err)
	}
}

func runBenchmark() error {
	directory, err := os.MkdirTemp("", "quire-watches")
	if err != nil {
		return err
	}
	defer os.RemoveAll(directory)
	ctx, cancel := context.WithCancelCause(context.Background())
	defer cancel(nil)
	cluster, err := devcluster.Start(ctx, devcluster.Options{Binary: *binary, Directory: directory})
	if err != nil {
		return err
	}
	defer cluster.Close()
	config := quire.Config{Endpoints: cluster.GetEndpoints()[:1], DisableDiscovery: true}
	client, clientErr := quire.Connect(ctx, config)
	watcher, watcherErr := quire.Connect(ctx, config)
	config.Endpoints = cluster.GetEndpoints()[1:2]
	control, controlErr := quire.Connect(ctx, config)
	process, processErr := procfs.NewProc(cluster.GetNodes()[0].PID)
	if err := errors.Join(clientErr, watcherErr, controlErr, processErr); err != nil {
		return err
	}
	b := &benchmark{client: client, watcher: watcher, control: control, process: process, cancel: cancel, latencies: map[string][]time.Duration{}}
	return errors.Join(b.runPhases(ctx), context.Cause(ctx))
}

func (b *benchmark) runPhases(ctx context.Context) error {
	first, err := b.client.Put(ctx, "busy/read", nil)
	if err != nil {
		return err
	}
	load := b.startLoad()
	defer load.Stop()
	lifetime.Sleep(ctx, *fillDuration-*phaseDuration)
	sleep := func() { lifetime.Sleep(ctx, *phaseDuration) }
	b.measurePhase("no watches", sleep)
	for index := range resumeCount {
		if _, err := b.client.Put(ctx, fmt.Sprintf("quiet-%d/key", index), nil); err != nil {
			return err
		}
	}
	b.measurePhase(fmt.Sprint(resumeCount, " resumes"), func() {
		var resumes sync.WaitGroup
		for index := range resumeCount {
			resumes.Go(func() { b.waitForEvent(ctx, fmt.Sprintf("quiet-%d/", index), first.Version) })
		}
		resumes.Wait()
	})
	watches := lifetime.NewGroup()
	for index := range *idleCount {
		watches.Start(func(ctx context.Context) {
			lifetime.Sleep(ctx, time.Duration(index)*time.Second/startRate)
			b.waitForEvent(ctx, fmt.Sprintf("busy/idle-%d/", index), 0)
		})
	}
	lifetime.Sleep(ctx, time.Duration(*idleCount/startRate+15)*time.Second)
	b.measurePhase(fmt.Sprint(*idleCount, " idle"), sleep)
	watches.Stop()
	lifetime.Sleep(ctx, 2*time.Second)
	b.measurePhase("no watches", sleep)
	return nil
}

func (b *benchmark) startLoad() *lifetime.Group {
	load := lifetime.NewGroup()
	startCalls := func(name string, interval time.Duration, call func(context.Context) error) {
		load.StartPeriodic(interval, func(ctx context.Context) {
			startTime := time.Now()
			if err := call(ctx); err != nil && ctx.Err() == nil {
				b.cancel(err)
			}
			b.mutex.Lock()
			defer b.mutex.Unlock()
			b.latencies[name] = append(b.latencies[name], time.Since(startTime))
		})
	}
	for name, client := range map[string]*quire.Client{"get": b.client, "control get": b.control} {
		startCalls(name, 2*time.Millisecond, func(ctx context.Context) error {
			_, err := client.Get(ctx, "busy/read")
			return err
		})
	}
	for range writerCount {
		time.Sleep(commitInterval / writerCount)
		startCalls("commit", commitInterval, func(ctx context.Context) error {
			_, err := b.client.Transact(ctx, func(tx *quire.Tx) error {
				directory := "busy/" + rand.Text()[:2]
				for index := range keysPerCommit {
					body := make([]byte, 100)
					rand.Read(body)
					tx.Put(fmt.Sprint(directory, "/", index), body)
				}
				return nil
			})
			return err
		})
	}
	return load
}

func (b *benchmark) waitForEvent(ctx context.Context, prefix string, after quire.Version) {
	for _, err := range b.watcher.Watch(ctx, prefix, quire.AfterVersion(after)) {
		if err != nil && ctx.Err() == nil {
			b.cancel(err)
		}
		break
	}
}

func (b *benchmark) measurePhase(name string, run func()) {
	b.mutex.Lock()
	clear(b.latencies)
	b.mutex.Unlock()
	before, beforeErr := b.process.Stat()
	startTime := time.Now()
	run()
	elapsed := time.Since(startTime)
	after, afterErr := b.process.Stat()
	if err := errors.Join(beforeErr, afterErr); err != nil {
		b.cancel(err)
	}
	fmt.Printf("%-12s %7.3f s, node %6.2f CPU s, %5d MiB", name, elapsed.Seconds(), after.CPUTime()-before.CPUTime(), after.ResidentMemory()>>20)
	b.mutex.Lock()
	defer b.mutex.Unlock()
	for _, call := range []string{"get", "control get", "commit"} {
		if samples := b.latencies[call]; len(samples) > 0 {
			slices.Sort(samples)
			fmt.Printf("; %5d %ss p50 %.2f p99 %.2f ms", len(samples), call, samples[len(samples)/2].Seconds()*1000, samples[len(samples)*99/100].Seconds()*1000)
		}
	}
	fmt.Println()
}
