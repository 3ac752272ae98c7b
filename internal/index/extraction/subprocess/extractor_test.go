package subprocess

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const childArgument = "serve-extraction"

func TestMain(m *testing.M) {
	if len(os.Args) == 2 && os.Args[1] == childArgument {
		Serve(os.Stdin, os.Stdout)
		return
	}
	m.Run()
}

func newDocument(body string, variant extraction.Variant) Document {
	return Document{Body: strings.NewReader(body), Size: uint64(len(body)), Variant: variant}
}

type writerFunc func([]byte) (int, error)

func (write writerFunc) Write(data []byte) (int, error) { return write(data) }

func TestChildExtractsAndIsReplacedAfterACrash(t *testing.T) {
	extractor := NewExtractor([]string{os.Args[0], childArgument}, t.TempDir())
	defer extractor.Close()
	variant := extraction.Variant{IsHTML: true, Charset: "windows-1252"}
	for range 2 {
		var text strings.Builder
		if err := extractor.WriteText(t.Context(), &text, newDocument("K\xfcn<b>digung</b>", variant)); err != nil || text.String() != "Kündigung" {
			t.Fatalf("text %q and error %v, expected Kündigung", &text, err)
		}
		if err := extractor.WriteText(t.Context(), io.Discard, newDocument("PK\x03\x04", variant)); !errors.Is(err, extraction.Damaged) {
			t.Fatalf("error %v, expected Damaged", err)
		}
		killChild := writerFunc(func(data []byte) (int, error) {
			_ = extractor.child.Process.Kill()
			return len(data), nil
		})
		// The text exceeds the flow control window, so the child cannot have finished.
		err := extractor.WriteText(t.Context(), killChild, newDocument(strings.Repeat("word ", 1<<20), extraction.PlainVariant))
		if err == nil || errors.As(err, new(extraction.SkipReason)) {
			t.Fatalf("error %v after a crash, expected a transient one", err)
		}
	}
}

func TestChildStartsAfterItsPathIsRemoved(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has " + runningExecutablePath)
	}
	executable, err := os.Executable()
	link := filepath.Join(t.TempDir(), "link")
	if err = errors.Join(err, os.Symlink(executable, link)); err != nil {
		t.Fatal(err)
	}
	extractor := NewExtractor([]string{link, childArgument}, t.TempDir())
	defer extractor.Close()
	if err := errors.Join(os.Remove(link), extractor.WriteText(t.Context(), io.Discard, newDocument("<html>", extraction.PlainVariant))); err != nil {
		t.Fatal(err)
	}
}

func TestUnreadableBodyIsATransientError(t *testing.T) {
	extractor := NewExtractor([]string{os.Args[0], childArgument}, t.TempDir())
	defer extractor.Close()
	for _, candidate := range []*Extractor{extractor, nil} {
		document := Document{Body: io.MultiReader(strings.NewReader("PK\x03\x04"), iotest.ErrReader(os.ErrNotExist)), Size: 100}
		if err := candidate.WriteText(t.Context(), io.Discard, document); err == nil || errors.As(err, new(extraction.SkipReason)) {
			t.Errorf("error %v after a failed read, expected a transient one", err)
		}
	}
}

func TestLargeBodiesEnterTheChildOneAtATime(t *testing.T) {
	extractor := NewExtractor([]string{os.Args[0], childArgument}, t.TempDir())
	defer extractor.Close()
	extractor.bodies.Capacity = 1000
	largeBody, secondResult := strings.Repeat("word ", 200), make(chan error, 1)
	startOthers := sync.OnceValue(func() error {
		go func() {
			secondResult <- extractor.WriteText(t.Context(), io.Discard, newDocument(largeBody, extraction.PlainVariant))
		}()
		for ; extractor.bodies.GetUsage().WaiterCount == 0; time.Sleep(time.Millisecond) {
			if len(secondResult) > 0 {
				return errors.New("the second large body did not wait for the first")
			}
		}
		small := newDocument("word", extraction.PlainVariant)
		small.Flow = admission.NewFlow("", "other/")
		return extractor.WriteText(t.Context(), io.Discard, small)
	})
	output := writerFunc(func(data []byte) (int, error) { return len(data), startOthers() })
	if err := extractor.WriteText(t.Context(), output, newDocument(largeBody, extraction.PlainVariant)); err != nil {
		t.Fatal(err)
	}
	if err := <-secondResult; err != nil {
		t.Fatal(err)
	}
}

func TestLargeBodyIsAdmittedBeforeLaterSmallerOnes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		extractor := NewExtractor([]string{os.Args[0], childArgument}, t.TempDir())
		extractor.bodies.Capacity = 32 << 20
		var admittedCount atomic.Int64
		var workers sync.WaitGroup
		defer workers.Wait()
		simulateExtraction := func(key string, size uint64) (precedingCount int64) {
			ticket, err := extractor.bodies.WaitForAdmission(t.Context(), admission.NewFlow("", key), int64(size)+1)
			if err != nil {
				t.Error(err)
			}
			defer extractor.bodies.Release(ticket)
			admittedCount.Add(1)
			// Bodies that are admitted at the same instant may run in either order.
			time.Sleep(time.Second / 2)
			defer time.Sleep(time.Second / 2)
			return admittedCount.Load() - 1
		}
		const workerCount = 5
		for range workerCount {
			workers.Go(func() {
				for range 10 {
					simulateExtraction("bulk/", 11<<20)
				}
			})
		}
		synctest.Wait()
		if precedingCount := simulateExtraction("acme/", 20<<20); precedingCount != workerCount {
			t.Errorf("%d bodies were admitted before the large one, expected the %d earlier ones", precedingCount, workerCount)
		}
	})
}
