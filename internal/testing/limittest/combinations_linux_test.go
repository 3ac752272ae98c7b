//go:build !race

package limittest

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var (
	combinationSeed  = flag.Uint64("combination-seed", 1, "seed of the order of the combined loads")
	combinationCount = flag.Int("combination-count", 12, "number of combinations of loads")
)

const (
	// hardLimitBytes is the RLIMIT_DATA of each process. It also counts mapped pages that are not resident.
	hardLimitBytes = 3 * memoryLimitMiB << 20
	// maxCombinedCallerCount keeps the callers of a combination within the memory of the test's own process.
	maxCombinedCallerCount = 128
	// maxAttemptCount bounds the retries of a request that must succeed.
	maxAttemptCount = 600
)

func newRecursiveCopy(from, to string) *quirev1.Write {
	return &quirev1.Write{Operation: &quirev1.Write_Copy{Copy: &quirev1.Transfer{From: from, To: to, Recursive: true, Overwrite: true}}}
}

// retryUntilSuccess tolerates refusals and elections, which a busy machine causes. It fails if a process has ended.
func (f *fixture) retryUntilSuccess(send func(context.Context) error) {
	f.Helper()
	err := send(f.Context())
	for attempt := 1; err != nil && attempt < maxAttemptCount; attempt++ {
		f.takeHighestPeakMiB()
		time.Sleep(10 * retryDelay)
		err = send(f.Context())
	}
	f.requireNoError(err)
}

func (f *fixture) listPIDs() []int {
	pids := []int{f.s3PID}
	for _, node := range f.cluster.GetNodes() {
		pids = append(pids, node.PID)
	}
	return pids
}

// takeHighestPeakMiB is takePeakMiB for all processes.
func (f *fixture) takeHighestPeakMiB() (peakMiB uint64) {
	for _, pid := range f.listPIDs() {
		peakMiB = max(peakMiB, f.takePeakMiB(pid))
	}
	return peakMiB
}

// prepareExpandingLoads returns small requests whose memory follows the stored data, and stores that data.
func (f *fixture) prepareExpandingLoads(t *tenant) []load {
	manyEntries, deepKeys := map[string]string{}, newPuts("heavy/deep/", 20_000, nil, nil)
	for index := range int64(3000) {
		manyEntries[strconv.FormatInt(index, 36)] = ""
	}
	for _, write := range deepKeys.Writes {
		write.GetPut().Key += strings.Repeat("/a", 15)
	}
	longPrefix := "heavy/" + strings.Repeat("n", 950)
	longFolders := newPuts(longPrefix, 300, nil, nil)
	for _, write := range longFolders.Writes {
		write.GetPut().Key += "/a"
	}
	var deepKeysVersion uint64
	for _, request := range []*quirev1.CommitRequest{newPuts("heavy/entries/", 1, nil, manyEntries), longFolders, deepKeys} {
		f.retryUntilSuccess(func(ctx context.Context) error {
			response, err := api.CommitBulk.Call(ctx, t.peer, request)
			if deepKeysVersion = response.GetOutcome().GetVersion(); err == nil && !response.Outcome.Committed {
				return fmt.Errorf("the transaction aborted: %s", response.Outcome.Reason)
			}
			return err
		})
	}
	doublingCopies, listingReads := &quirev1.CommitRequest{}, []*quirev1.ReadDependency{}
	for index := range 16 {
		doublingCopies.Writes = append(doublingCopies.Writes, newRecursiveCopy("heavy/entries/", fmt.Sprintf("heavy/entries/%d/", index)))
	}
	for length := len("heavy/"); length < len(longPrefix); length++ {
		listingReads = append(listingReads, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Listing{Listing: longPrefix[:length]}})
	}
	longCopy := &quirev1.CommitRequest{Writes: []*quirev1.Write{newRecursiveCopy("heavy/deep/", longPrefix+"/")}}
	manyGets := &quirev1.ReadRequest{Gets: slices.Repeat([]*quirev1.Get{{Key: "heavy/entries/000000"}}, 1000)}
	return []load{
		{"gRPC: copies to a long prefix", 8, false, func(ctx context.Context) error { return discardResult(t.grpc.Commit(ctx, longCopy)) }},
		{"gRPC: copies into their source", 8, true, func(ctx context.Context) error { return discardResult(t.grpc.Commit(ctx, doublingCopies)) }},
		{"gRPC: gets of many metadata entries", 32, false, func(ctx context.Context) error { return discardResult(t.grpc.Read(ctx, manyGets)) }},
		{"framed: listing dependencies", 16, true, func(ctx context.Context) error {
			fresh, err := api.Read.Call(ctx, t.peer, &quirev1.ReadRequest{})
			if err != nil {
				return err
			}
			return discardResult(api.CommitBulk.Call(ctx, t.peer, &quirev1.CommitRequest{Snapshot: fresh.Snapshot, Reads: listingReads}))
		}},
		{"framed: watches of 20,000 writes", maxCombinedCallerCount, false, func(ctx context.Context) error {
			return discardResult(api.Watch.Call(ctx, t.peer, &quirev1.WatchRequest{Prefix: "heavy/deep/", After: deepKeysVersion - 1, MaxWaitMs: 1000}))
		}},
		{"Go: transactions that list 8 MiB", maxCombinedCallerCount, false, func(ctx context.Context) error {
			return discardResult(t.client.Transact(ctx, func(tx *quire.Tx) error { return discardResult(tx.List(ctx, "heavy/wide/")) }))
		}},
	}
}

// Each combination runs until the other tenants have been served, so the test fails if that needs the end of the loads.
// It asserts no latency and no rate of refusals, so that it does not depend on the machine's load.
func TestRandomlyCombinedLoadsEndNoProcess(t *testing.T) {
	if testing.Short() {
		t.Skip("the loads take half a minute and several GB of memory")
	}
	// The stack of each thread counts toward hardLimitBytes.
	t.Setenv("GOMAXPROCS", "2")
	f := startFixture(t, 3)
	for _, pid := range f.listPIDs() {
		f.requireNoError(unix.Prlimit(pid, unix.RLIMIT_DATA, &unix.Rlimit{Cur: hardLimitBytes, Max: hardLimitBytes}, nil))
	}
	// The buckets of searcher and heavy are in one index partition.
	neighbor, searcher, heavy := f.newTenant("neighbor"), f.newTenant("documents"), f.newTenant("heavy")
	f.retryUntilSuccess(func(ctx context.Context) error {
		return discardResult(neighbor.client.Put(ctx, "neighbor/medium", generateBytes(1100<<10)))
	})
	groups, random := [][]load{f.prepareLoads(heavy), f.prepareExpandingLoads(heavy), newDocumentLoads(heavy)}, rand.New(rand.NewPCG(*combinationSeed, 0))
	// The document loads have their own generator, so that they do not change which other loads a seed selects.
	randomByGroup := []*rand.Rand{random, random, rand.New(rand.NewPCG(*combinationSeed, 1))}
	var documentsVersion quire.Version
	for combinationIndex := range *combinationCount {
		ctx, cancel := context.WithCancel(t.Context())
		var runners sync.WaitGroup
		var names []string
		for groupIndex, loads := range groups {
			for _, index := range randomByGroup[groupIndex].Perm(len(loads))[:2] {
				chosen := loads[index]
				chosen.callerCount, names = min(chosen.callerCount, maxCombinedCallerCount), append(names, chosen.name)
				runners.Go(func() { runLoad(ctx, chosen) })
			}
		}
		t.Logf("loads: %q", names)
		time.Sleep(2 * *loadDuration)
		startTime := time.Now()
		f.retryUntilSuccess(neighbor.probeInterfaces)
		documentsVersion = f.putProbeDocument(searcher, combinationIndex)
		probeDuration := time.Since(startTime)
		cancel()
		runners.Wait()
		t.Logf("peak: %d MiB; neighbor served under load in %v", f.takeHighestPeakMiB(), probeDuration)
	}
	// The extraction process has a low priority, so its progress during the loads depends on the machine.
	f.expectProbeDocuments(searcher, documentsVersion, *combinationCount)
}
