//go:build !race

package limittest

import (
	"context"
	"encoding/base64"
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/prometheus/procfs"

	"github.com/palisade-docs/quire/internal/rpc/api"
)

const smallestMemoryMiB = 512

// retryLargeRequest repeats request, which a busy machine may delay past the timeouts of a commit.
func (f *fixture) retryLargeRequest(request func(context.Context) error) {
	f.Helper()
	ctx, cancel := context.WithTimeout(f.Context(), 5*time.Minute)
	defer cancel()
	for err := request(ctx); err != nil; err = request(ctx) {
		if time.Sleep(200 * time.Millisecond); ctx.Err() != nil {
			f.Fatal(err)
		}
	}
}

func (f *fixture) requireSmallestMemory(peakMiB uint64) {
	f.Helper()
	if f.Logf("peak of %d MiB", peakMiB); peakMiB > smallestMemoryMiB {
		f.Fatalf("the node with %d MiB used %d MiB", smallestMemoryMiB, peakMiB)
	}
}

// waitForRedundancy waits until consecutive statuses are healthy, since one may predate a restart.
func (f *fixture) waitForRedundancy() {
	f.Helper()
	healthyCount := 0
	f.retryLargeRequest(func(ctx context.Context) error {
		status, err := f.root.GetClusterStatus(ctx)
		if err != nil {
			return err
		}
		healthyCount++
		for _, node := range status.Nodes {
			if !status.Healthy || node.ReplicaLagCommits > 0 {
				healthyCount = 0
			}
		}
		if healthyCount < 15 {
			return fmt.Errorf("%d consecutive statuses were healthy and without lag; problems: %q", healthyCount, status.Problems)
		}
		return nil
	})
}

func TestMemberThatReturnsWithLessMemoryStaysWithinIt(t *testing.T) {
	for number := 1; number <= 3; number++ {
		t.Setenv(fmt.Sprint(memoryVariablePrefix, "node-", number), "65536")
	}
	f := startFixture(t, 3)
	heavy := f.newTenant("heavy")
	f.requireNoError(f.cluster.Kill(2))
	generator, value := rand.NewChaCha8([32]byte{}), make([]byte, 6069)
	for index := range 8 {
		request := newPuts(fmt.Sprint("heavy/", index, "/"), 8000, nil, nil)
		for _, write := range request.Writes {
			// The journal cannot compress the last commits.
			if index >= 5 {
				_, _ = generator.Read(value)
			}
			write.GetPut().Metadata = map[string]string{"name": base64.StdEncoding.EncodeToString(value)}
		}
		f.retryLargeRequest(func(ctx context.Context) error { return discardResult(api.CommitBulk.Call(ctx, heavy.peer, request)) })
	}
	t.Setenv(memoryVariablePrefix+"node-3", fmt.Sprint(smallestMemoryMiB))
	for _, phase := range []string{"catch-up", "replay"} {
		t.Log(phase)
		f.requireNoError(f.cluster.Restart(2))
		f.waitForRedundancy()
		f.requireSmallestMemory(f.takePeakMiB(f.cluster.GetNodes()[2].PID))
		f.requireNoError(f.cluster.Kill(2))
	}
}

func TestCopiesOfLongKeysFitTheSmallestNode(t *testing.T) {
	t.Setenv(memoryVariablePrefix+"node-1", fmt.Sprint(smallestMemoryMiB))
	f := startFixture(t, 1)
	heavy := f.newTenant("heavy")
	request := newPuts("heavy/source/", 4000, nil, nil)
	for _, write := range request.Writes {
		write.GetPut().Key += strings.Repeat("k", 950)
	}
	f.retryLargeRequest(func(ctx context.Context) error { return discardResult(api.CommitBulk.Call(ctx, heavy.peer, request)) })
	for index := range 60 {
		attemptCount := 0
		f.retryLargeRequest(func(ctx context.Context) error {
			// A failed attempt may have committed.
			attemptCount++
			return discardResult(f.root.CopyPrefix(ctx, "heavy/source/", fmt.Sprintf("heavy/%d-%d/", index, attemptCount)))
		})
		// The pause lets the index grow beside the caches.
		time.Sleep(100 * time.Millisecond)
	}
	process, err := procfs.NewProc(f.cluster.GetNodes()[0].PID)
	f.requireNoError(err)
	status, err := process.NewStatus()
	f.requireNoError(err)
	// The kernel can reclaim the mapped pages of the executable.
	f.requireSmallestMemory(f.takePeakMiB(process.PID) - status.RssFile>>20)
}
