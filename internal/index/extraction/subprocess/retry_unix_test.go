//go:build unix

package subprocess

import (
	"context"
	"errors"
	"io"
	"strings"
	"sync"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
)

func TestDocumentThatFitsAloneIsExtractedAfterAConcurrentOne(t *testing.T) {
	defer func(original *retryQueue) { processRetries = original }(processRetries)
	for name, body := range map[string]string{
		"refused body":   strings.Repeat("word ", 1<<20),
		"refused buffer": "From: a@b\nMessage-Id: <a@b>\nContent-Type: text/plain\n\n" + strings.Repeat("word ", 1<<19),
	} {
		synctest.Test(t, func(t *testing.T) {
			processRetries = newRetryQueue()
			ctx := spillmemory.WithPolicy(t.Context(), spillmemory.Policy{MaxUnspilledBytes: 8 << 20})
			var expected, actual strings.Builder
			if err := newDocument(body, extraction.Variant{IsText: true}).writeText(ctx, &expected); err != nil {
				t.Fatal(err)
			}
			// The first document holds 5 MiB and the retry slot until closeText.
			processRetries.acquireSlot(ctx)
			_, closeText := (*Extractor)(nil).OpenText(ctx, newDocument(strings.Repeat("word ", 1<<20), extraction.PlainVariant), func(err error) error { return err })
			synctest.Wait()
			var task sync.WaitGroup
			task.Go(func() {
				if err := newDocument(body, extraction.Variant{IsText: true}).writeText(ctx, &actual); err != nil || actual.String() != expected.String() {
					t.Errorf("%s: %d bytes and error %v, expected the %d bytes of a sole extraction", name, actual.Len(), err, expected.Len())
				}
			})
			synctest.Wait()
			closeText()
			<-processRetries.slot
			task.Wait()
		})
	}
}

func TestRetryHasTheWholeLimitBesideWaitingBodies(t *testing.T) {
	const nodeBytes = 32 << 20
	ctx := spillmemory.WithPolicy(t.Context(), spillmemory.Policy{MaxUnspilledBytes: nodeBytes / unspilledMemoryDivisor})
	_, releaseBodies, err := spillmemory.AllocateBytes(ctx, nodeBytes/bodyMemoryDivisor)
	if err != nil {
		t.Fatal(err)
	}
	defer releaseBodies()
	queue := newRetryQueue()
	queue.startedCount.Add(1)
	if err := queue.runExtraction(ctx, io.Discard, func(ctx context.Context, _ io.Writer) error {
		_, release, err := spillmemory.AllocateBytes(ctx, nodeBytes/unspilledMemoryDivisor)
		release()
		return err
	}); err != nil {
		t.Error(err)
	}
}

func TestRetryContinuesOnlyAnIdenticalOutput(t *testing.T) {
	for _, test := range []struct {
		attempts      []string
		isConcurrent  bool
		expectedText  string
		expectedError error
	}{
		{[]string{"a b", "a", "a bc d"}, true, "a bc d", nil},
		{[]string{"a b", "a b"}, true, "a b", nil},
		{[]string{"a b", "a c"}, true, "a b", spillmemory.ErrCannotSpill},
		{[]string{"a b", "a cd e"}, true, "a b", spillmemory.ErrCannotSpill},
		{[]string{"a b", "a"}, true, "a b", spillmemory.ErrCannotSpill},
		{[]string{"a", "a b"}, false, "a", spillmemory.ErrCannotSpill},
		{make([]string, maxRetryCount+2), true, "", spillmemory.ErrCannotSpill},
	} {
		queue, remaining := newRetryQueue(), test.attempts
		var text strings.Builder
		err := queue.runExtraction(t.Context(), &text, func(_ context.Context, output io.Writer) error {
			if test.isConcurrent {
				_ = queue.runExtraction(t.Context(), io.Discard, func(context.Context, io.Writer) error { return nil })
			}
			for chunk := range strings.SplitAfterSeq(remaining[0], " ") {
				_, _ = io.WriteString(output, chunk)
			}
			if remaining = remaining[1:]; len(remaining) > 0 {
				return spillmemory.ErrCannotSpill
			}
			return nil
		})
		if text.String() != test.expectedText || !errors.Is(err, test.expectedError) {
			t.Errorf("attempts %q: text %q and error %v, expected %q and %v", test.attempts, &text, err, test.expectedText, test.expectedError)
		}
	}
}
