package subprocess

import (
	"bytes"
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

	"github.com/palisade-docs/quire/internal/index/extraction"
)

// coresPerThread keeps the child's garbage collector from occupying every core.
const coresPerThread = 4

// placeholderAddress is required by HTTP. It is never resolved or dialed.
const placeholderAddress = "extractor.invalid:80"

// runningExecutablePath opens the executable of this process on Linux, also after that file is removed or replaced.
const runningExecutablePath = "/proc/self/exe"

// Extractor is the parent's side. It is safe for concurrent use. A nil Extractor extracts in this process.
type Extractor struct {
	// executablePath is arguments[0], or runningExecutablePath if that is the same file.
	executablePath string
	arguments      []string

	mutex sync.Mutex
	// child and connection are nil while no child runs.
	child      *exec.Cmd
	connection *http.ClientConn
}

// NewExtractor returns an Extractor whose child runs the command line arguments, which must call Serve.
// It returns nil if arguments is empty.
func NewExtractor(arguments []string) *Extractor {
	if len(arguments) == 0 {
		return nil
	}
	e := &Extractor{executablePath: arguments[0], arguments: arguments}
	named, namedError := os.Stat(arguments[0])
	if running, err := os.Stat(runningExecutablePath); err == nil && namedError == nil && os.SameFile(named, running) {
		e.executablePath = runningExecutablePath
	}
	return e
}

// WriteText is extraction.WriteText.
func (e *Extractor) WriteText(ctx context.Context, output io.Writer, body []byte, variant extraction.Variant) error {
	if e == nil {
		return extraction.WriteText(ctx, output, body, variant)
	}
	connection, err := e.getConnection()
	if err != nil {
		return fmt.Errorf("start the extraction process %q: %w", e.arguments, err)
	}
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, "http://"+placeholderAddress, bytes.NewReader(body))
	if err != nil {
		return err
	}
	encodedVariant, _ := json.Marshal(variant) // A Variant has only strings and booleans.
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

func (e *Extractor) getConnection() (*http.ClientConn, error) {
	e.mutex.Lock()
	defer e.mutex.Unlock()
	if e.connection != nil && e.connection.Err() == nil {
		return e.connection, nil
	}
	e.stopChildLocked()
	child := exec.Command(e.executablePath, e.arguments[1:]...)
	child.Args[0] = e.arguments[0]
	child.Env, child.Stderr = append(os.Environ(), fmt.Sprint("GOMAXPROCS=", max(2, runtime.GOMAXPROCS(0)/coresPerThread))), os.Stderr
	requests, err := child.StdinPipe()
	if err != nil {
		return nil, err
	}
	responses, err := child.StdoutPipe()
	if err != nil {
		return nil, err
	}
	if err := startWithLowPriority(child); err != nil {
		return nil, err
	}
	e.child = child
	transport := http.Transport{Protocols: getProtocols(), DialContext: func(context.Context, string, string) (net.Conn, error) {
		return newStreamConn(responses, requests), nil
	}}
	e.connection, err = transport.NewClientConn(context.Background(), "http", placeholderAddress)
	return e.connection, err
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
