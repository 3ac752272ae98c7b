package subprocess

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"os/exec"
	"runtime"
	"sync"

	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/index/extraction"
	"github.com/palisade-docs/quire/internal/index/extraction/spillmemory"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

// coresPerThread keeps the child's garbage collector from occupying every core.
const coresPerThread = 4

// placeholderAddress is required by HTTP. It is never resolved or dialed.
const placeholderAddress = "extractor.invalid:80"

// runningExecutablePath opens the executable of this process on Linux, also after that file is removed or replaced.
const runningExecutablePath = "/proc/self/exe"

// Extractor is the parent's side. It is safe for concurrent use. A nil Extractor extracts in this process.
type Extractor struct {
	// spillDirectory is the Directory of the child's spillmemory.Policy.
	spillDirectory string
	// executablePath is arguments[0], or runningExecutablePath if that is the same file.
	executablePath string
	arguments      []string
	// bodies counts the bytes of the documents in the child.
	bodies admission.OrderedQueue
	// Above maxResidentBytes for both processes the child is killed, since a cgroup may otherwise kill all of its members.
	maxResidentBytes int64

	mutex sync.Mutex
	// child and connection are nil while no child runs.
	child      *exec.Cmd
	connection *http.ClientConn
}

// NewExtractor returns an Extractor whose child runs the command line arguments, which must call Serve.
// The child keeps unnamed files in spillDirectory. The result is nil if arguments is empty.
func NewExtractor(arguments []string, spillDirectory string) *Extractor {
	if len(arguments) == 0 {
		return nil
	}
	e := &Extractor{spillDirectory: spillDirectory, executablePath: arguments[0], arguments: arguments, maxResidentBytes: heapsize.GetHardMemoryLimit() / 16 * 15}
	e.bodies = admission.NewOrderedQueue(&admission.Queue{Capacity: heapsize.GetMemoryLimit() / bodyMemoryDivisor})
	named, namedError := os.Stat(arguments[0])
	if running, err := os.Stat(runningExecutablePath); err == nil && namedError == nil && os.SameFile(named, running) {
		e.executablePath = runningExecutablePath
	}
	return e
}

// Document is the input of an extraction.
type Document struct {
	// Body has Size bytes. It is read only once there is memory for it.
	Body    io.Reader
	Size    uint64
	Variant extraction.Variant
	Flow    admission.Flow
}

func (d Document) writeText(ctx context.Context, output io.Writer) error {
	var body []byte
	var release func()
	if err := processRetries.runExtraction(ctx, output, func(ctx context.Context, _ io.Writer) (err error) {
		body, release, err = spillmemory.AllocateBytes(ctx, int(d.Size))
		return err
	}); err != nil {
		return err
	}
	defer release()
	if _, err := io.ReadFull(d.Body, body); err != nil {
		return err
	}
	return processRetries.runExtraction(ctx, output, func(ctx context.Context, output io.Writer) error {
		return extraction.WriteText(ctx, output, body, d.Variant)
	})
}

// OpenText returns the output of WriteText as a stream, which ends with convertError of its result.
// closeText stops the extraction and waits for it.
func (e *Extractor) OpenText(ctx context.Context, document Document, convertError func(error) error) (text io.Reader, closeText func()) {
	ctx, cancel := context.WithCancel(ctx)
	reader, writer := io.Pipe()
	var task sync.WaitGroup
	task.Go(func() { writer.CloseWithError(convertError(e.WriteText(ctx, writer, document))) })
	return reader, func() {
		cancel()
		_ = reader.Close()
		task.Wait()
	}
}

// WriteText is extraction.WriteText.
func (e *Extractor) WriteText(ctx context.Context, output io.Writer, document Document) error {
	if e == nil {
		return document.writeText(ctx, output)
	}
	ticket, err := e.bodies.WaitForAdmission(ctx, document.Flow, int64(document.Size)+1)
	if err != nil {
		return err
	}
	defer e.bodies.Release(ticket)
	child, connection, err := e.getChild()
	if err != nil {
		return fmt.Errorf("start the extraction process %q: %w", e.arguments, err)
	}
	callContext, cancel := context.WithCancel(ctx)
	isKilled := make(chan bool)
	go func() {
		isKilled <- waitForMemoryExhaustion(callContext, child, e.maxResidentBytes) && child.Kill() == nil
	}()
	err = callChild(callContext, connection, output, document)
	if cancel(); <-isKilled {
		return fmt.Errorf("the extraction process was killed, since it and the node used over %d bytes of memory", e.maxResidentBytes)
	}
	return err
}

func callChild(ctx context.Context, connection *http.ClientConn, output io.Writer, document Document) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+placeholderAddress, document.Body)
	if err != nil {
		return err
	}
	request.ContentLength = int64(document.Size)
	encodedVariant, _ := json.Marshal(document.Variant) // A Variant has only strings and booleans.
	request.Header = http.Header{versionHeader: {extraction.Version}, variantHeader: {string(encodedVariant)}}
	response, err := connection.RoundTrip(request)
	if err != nil {
		return fmt.Errorf("call the extraction process: %w", err)
	}
	defer response.Body.Close()
	switch _, err := io.Copy(output, response.Body); {
	case err != nil:
		return fmt.Errorf("copy the text from the extraction process: %w", err)
	case response.Trailer.Get(errorTrailer) != "":
		return fmt.Errorf("the extraction process failed: %s", response.Trailer.Get(errorTrailer))
	case response.Trailer.Get(reasonTrailer) != "":
		return extraction.SkipReason(response.Trailer.Get(reasonTrailer))
	}
	return nil
}

func (e *Extractor) getChild() (*os.Process, *http.ClientConn, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connection == nil || e.connection.Err() != nil {
		if err := e.startChildLocked(); err != nil {
			return nil, nil, err
		}
	}
	return e.child.Process, e.connection, nil
}

func (e *Extractor) startChildLocked() error {
	e.stopChildLocked()
	child := exec.Command(e.executablePath, e.arguments[1:]...)
	child.Args[0] = e.arguments[0]
	child.Env, child.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, runtime.GOMAXPROCS(0)/coresPerThread))), os.Stderr
	child.Env = append(child.Env, fmt.Sprint("GOMEMLIMIT=", max(minHeapBytes, heapsize.GetMemoryLimit()/heapMemoryDivisor)))
	child.Env = append(child.Env, spillDirectoryVariable+"="+e.spillDirectory, fmt.Sprint(spillThresholdVariable, "=", heapsize.GetMemoryLimit()/bufferMemoryDivisor))
	requests, err := child.StdinPipe()
	if err != nil {
		return err
	}
	responses, err := child.StdoutPipe()
	if err != nil {
		return err
	}
	if err := startWithLowPriority(child); err != nil {
		return err
	}
	e.child = child
	transport := http.Transport{Protocols: getProtocols(), DialContext: func(context.Context, string, string) (net.Conn, error) {
		return newStreamConn(responses, requests), nil
	}}
	e.connection, err = transport.NewClientConn(context.Background(), "http", placeholderAddress)
	return err
}

func (e *Extractor) stopChildLocked() {
	if e.child != nil {
		// The child has no state. Wait closes its streams, which ends the connection.
		_ = e.child.Process.Kill()
		_ = e.child.Wait()
	}
	e.child, e.connection = nil, nil
}

// Close ends the child.
func (e *Extractor) Close() error {
	if e != nil {
		e.mutex.Lock()
		defer e.mutex.Unlock()
		e.stopChildLocked()
	}
	return nil
}
