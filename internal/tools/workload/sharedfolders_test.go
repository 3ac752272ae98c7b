package workload_test

import (
	"context"
	"math"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/memorybackend"
)

// sourceRecordingBackend counts one part's transactions by source folder.
type sourceRecordingBackend struct {
	workload.Backend
	mutex  sync.Mutex
	counts map[string]int
}

func (b *sourceRecordingBackend) TransactFolder(ctx context.Context, transaction *workload.FolderTransaction) (uint64, error) {
	b.mutex.Lock()
	b.counts[transaction.Source]++
	b.mutex.Unlock()
	return b.Backend.TransactFolder(ctx, transaction)
}

func getSharedOptions(rate float64, duration time.Duration) workload.RunOptions {
	options := getRunOptions(rate, duration)
	options.SharesFolders = true
	return options
}

func TestSharedFoldersAreUsedByEveryPartAndKeepTheirSizes(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		loadedCounts, options := countKeysByFolder(t, backend), getSharedOptions(300, 20*time.Second)
		options.StartAt = time.Now().Add(time.Second)
		backends, reports := make([]*sourceRecordingBackend, 6), make([]*workload.Report, 6)
		var parts sync.WaitGroup
		for index := range backends {
			partOptions := options
			partOptions.Part, backends[index] = workload.Part{Index: index, Count: len(backends)}, &sourceRecordingBackend{Backend: backend, counts: map[string]int{}}
			parts.Go(func() { reports[index], _ = workload.Run(t.Context(), backends[index], partOptions) })
		}
		parts.Wait()
		report, err := workload.MergeReports(reports)
		if err != nil || !report.AuditOK || report.AuditedFileCount != testObjectCount || report.ShortCount > report.SucceededCount/50 {
			t.Fatalf("merging returned %+v and %v", report, err)
		}
		checkNear(t, "committed_per_second", report.CommittedPerSecond, 300, 0.04)
		busiestFolder := ""
		for folder, count := range backends[0].counts {
			if count > backends[0].counts[busiestFolder] {
				busiestFolder = folder
			}
		}
		for index, part := range backends {
			if part.counts[busiestFolder] == 0 {
				t.Errorf("part %d has no transaction on folder %q", index+1, busiestFolder)
			}
		}
		var totalDrift float64
		for folder, count := range countKeysByFolder(t, backend) {
			totalDrift += math.Abs(float64(count - loadedCounts[folder]))
			if strings.HasPrefix(folder, "quire-bench/exchange") {
				t.Errorf("%d keys remain in %q", count, folder)
			}
		}
		if meanDrift := totalDrift / float64(len(loadedCounts)); meanDrift > 3 {
			t.Errorf("sizes changed by %.1f files on average, expected at most 3", meanDrift)
		}
	})
}

func TestAuditOfSharedFoldersIsExact(t *testing.T) {
	for fault, isCorrect := range map[memorybackend.Fault]bool{
		memorybackend.FaultUnknownCommitted: true, memorybackend.FaultUnknownAborted: true, memorybackend.FaultLostCommit: false,
		memorybackend.FaultUnreportedCommit: false, memorybackend.FaultCorruptedFile: false, memorybackend.FaultSkippedMoves: false,
	} {
		t.Run("", func(t *testing.T) {
			testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
				backend.ChooseFault = injectOnce(fault)
				if report := runAndMergeParts(t.Context(), t, backend, getSharedOptions(200, 2*time.Second), 3); report.AuditOK != isCorrect {
					t.Errorf("audit_ok is %t after fault %d, with problems %q", report.AuditOK, fault, report.AuditProblems)
				}
			})
		})
	}
}

func TestReadsFollowFilesThatOtherPartsMove(t *testing.T) {
	testLoadedStore(t, func(t *testing.T, backend *memorybackend.Backend) {
		options := getSharedOptions(100, 10*time.Second)
		options.Mix = workload.MixPeak
		report := runAndMergeParts(t.Context(), t, backend, options, 3)
		if !report.AuditOK {
			t.Errorf("the audit failed: %q", report.AuditProblems)
		}
		gets := report.Operations["get"]
		checkNear(t, "gets that found their file", gets.SucceededCount-gets.NotFoundCount, 3000, 0.06)
	})
}
