package logging

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"os/exec"
	"strings"
	"testing"
	"testing/synctest"
	"time"
)

const childVariable = "QUIRE_TEST_LOGGING_CHILD"

// The child logs three lines to its standard error, and prints how many were dropped.
func TestMain(m *testing.M) {
	if os.Getenv(childVariable) == "" {
		// The runtime's signal goroutine must not start inside a synctest bubble.
		HandleBrokenPipes()
		os.Exit(m.Run())
	}
	writer := StartTextWriter(os.Stderr)
	for range 3 {
		writer.GetLogger().Info("line")
	}
	writer.Close()
	<-writer.done
	fmt.Print(writer.GetDroppedCount())
}

// blockedBuffer blocks each write until unblocked is closed.
type blockedBuffer struct {
	bytes.Buffer
	unblocked chan struct{}
}

func (b *blockedBuffer) Write(line []byte) (int, error) {
	<-b.unblocked
	return b.Buffer.Write(line)
}

func TestBlockedDestinationDropsAndReportsTheExcess(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const lineBytes, excessCount = 1 << 10, 7
		destination := &blockedBuffer{unblocked: make(chan struct{})}
		writer := StartTextWriter(destination)
		var expected strings.Builder
		for index := range maxQueuedBytes/lineBytes + excessCount {
			line := fmt.Sprintf("%*d\n", lineBytes-1, index)
			if _, _ = io.WriteString(writer, line); expected.Len() < maxQueuedBytes {
				expected.WriteString(line)
			}
		}
		close(destination.unblocked)
		synctest.Wait()
		writer.Close()
		report, hasAllLines := strings.CutPrefix(destination.String(), expected.String())
		if !hasAllLines || strings.Count(report, "\n") != 1 || !strings.HasSuffix(report, fmt.Sprintf("line_count=%d\n", excessCount)) {
			t.Errorf("the output ends with %q, expected the first %d bytes and a report of %d lines", report[max(0, len(report)-200):], maxQueuedBytes, excessCount)
		}
	})
}

func TestCloseDoesNotWaitForBlockedDestination(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		destination := &blockedBuffer{unblocked: make(chan struct{})}
		defer close(destination.unblocked)
		writer, startTime := StartTextWriter(destination), time.Now()
		writer.GetLogger().Info("line")
		if writer.Close(); time.Since(startTime) != flushTimeout {
			t.Errorf("Close took %v, expected %v", time.Since(startTime), flushTimeout)
		}
	})
}

func TestClosedPipeDoesNotEndTheProcess(t *testing.T) {
	reader, writer, err := os.Pipe()
	if err != nil {
		t.Fatal(err)
	}
	defer writer.Close()
	_ = reader.Close()
	child := exec.CommandContext(t.Context(), os.Args[0])
	child.Env, child.Stderr = append(os.Environ(), childVariable+"=1"), writer
	if output, err := child.Output(); err != nil || string(output) != "3" {
		t.Errorf("the child printed %q with error %v, expected 3 dropped lines", output, err)
	}
}
