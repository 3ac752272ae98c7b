package processor

import (
	"crypto/sha256"
	"math/rand/v2"
	"os"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
)

func TestYieldRunsReadyReadersOnABusyProcessor(t *testing.T) {
	// With runtime.Gosched, a round takes thousands of calls.
	const roundCount, maxYieldCount = 50, 20
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer reader.Close()
	var readCount atomic.Int32
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer writer.Close()
	tasks.Go(func() {
		for buffer := make([]byte, 1); ; readCount.Add(1) {
			if _, err := reader.Read(buffer); err != nil {
				return
			}
		}
	})
	yieldCount := 0
	for round := range int32(roundCount) {
		if _, err := writer.Write([]byte{0}); err != nil {
			t.Fatal(err)
		}
		for ; readCount.Load() == round; yieldCount++ {
			Yield()
		}
	}
	if yieldCount > roundCount*maxYieldCount {
		t.Errorf("%d reads took %d calls of Yield, expected at most %d each", roundCount, yieldCount, maxYieldCount)
	}
}

func TestHashInStepsWithMoreCallersThanPollEvents(t *testing.T) {
	data := make([]byte, 3*StepBytes+1)
	_, _ = rand.NewChaCha8([32]byte{}).Read(data)
	lengths := []int{0, 1, StepBytes, StepBytes + 1, 3 * StepBytes, len(data)}
	var tasks sync.WaitGroup
	for index := range 4 * len(pollEvents) {
		tasks.Go(func() {
			digest, input := sha256.New(), data[:lengths[index%len(lengths)]]
			if HashInSteps(digest, input); [sha256.Size]byte(digest.Sum(nil)) != sha256.Sum256(input) {
				t.Errorf("the digest of %d bytes differs from that of sha256.Sum256", len(input))
			}
		})
	}
	tasks.Wait()
}
