package conformance

import (
	"encoding/json"
	"errors"
	"flag"
	"os"
	"os/exec"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/selfexec"
)

// A driver is a process with one client. It reads a clientConfig and then commands, and writes a reply to each.
// Every message is one line of JSON.
type driver struct {
	t       *testing.T
	process *os.Process
	encoder *json.Encoder
	decoder *json.Decoder
}

type clientConfig struct {
	Endpoints     []string `json:"endpoints"`
	Token         string   `json:"token"`
	CACertificate string   `json:"caCertificate,omitempty"`
	TimeoutMs     int      `json:"timeoutMs"`
	UseDiscovery  bool     `json:"useDiscovery"`
}

type command struct {
	// Operation is transact, snapshot, resolve, search, watch or concurrent. The last runs Count concurrent transactions,
	// each of which runs Steps and puts its own key under Prefix. Its values are their error codes.
	Operation      string `json:"operation"`
	Steps          []step `json:"steps"`
	IdempotencyKey string `json:"idempotencyKey"`
	// RetryTimeoutMs has no effect in Go, which retries until its context ends.
	RetryTimeoutMs int    `json:"retryTimeoutMs,omitempty"`
	ID             string `json:"id"`
	Version        uint64 `json:"version,string"`
	Prefix         string `json:"prefix"`
	Text           string `json:"text"`
	// ContentType selects a search for objects of that type with the metadata of a put step, newest first.
	ContentType string `json:"contentType"`
	// Count is the page size of a search, or the number of events of a watch.
	Count int `json:"count"`
	// onPause runs while the transaction function is in a pause step.
	onPause func()
}

// step is one statement of a transaction function. "pause" sends a reply with IsPaused, and waits for a line.
// "close" closes the client in the background at the next line. "reupload" passes one source to two uploads, and puts the second.
// "drain" uploads what is left of a stream that all its attempts share.
type step struct {
	Operation string `json:"operation"`
	Key       string `json:"key"`
	// Value is a destination, or a body that is repeated RepeatCount times.
	Value          string `json:"value"`
	RepeatCount    int    `json:"repeatCount"`
	Recursive      bool   `json:"recursive"`
	CheckpointPath string `json:"checkpointPath,omitempty"`
	// IsSeekable and FailsOnce describe the source of "reupload". The failure follows its first read.
	IsSeekable bool `json:"isSeekable"`
	FailsOnce  bool `json:"failsOnce"`
	// IsWrapped gives each upload of "reupload" its own wrapper around the source.
	IsWrapped bool `json:"isWrapped"`
	// Pauses inserts a pause after the first page of "list" or chunk of "download", or before the last byte of "upload".
	Pauses bool `json:"pauses"`
}

type reply struct {
	IsPaused bool   `json:"isPaused"`
	Code     string `json:"code"`
	Message  string `json:"message"`
	ID       string `json:"id"`
	// Version is the snapshot if Code is set.
	Version uint64   `json:"version,string"`
	Values  []string `json:"values"`
}

const goDriverArgument = "conformance-driver"

var driverCommands = map[string][]string{"go": {os.Args[0], goDriverArgument}}

func TestMain(m *testing.M) {
	if slices.Contains(os.Args, goDriverArgument) {
		serveCommands()
		return
	}
	selfexec.RunSubcommand()
	flag.Func("driver", "LANGUAGE=PROGRAM,ARGUMENT,... adds a client to the suite", func(value string) error {
		language, arguments, _ := strings.Cut(value, "=")
		driverCommands[language] = strings.Split(arguments, ",")
		return nil
	})
	m.Run()
}

// startDriver also returns the result of connecting.
func startDriver(t *testing.T, language string, config clientConfig) (*driver, reply) {
	t.Helper()
	arguments := driverCommands[language]
	process := exec.Command(arguments[0], arguments[1:]...)
	process.Stderr = os.Stderr
	input, err := process.StdinPipe()
	requireNoError(t, err)
	output, err := process.StdoutPipe()
	requireNoError(t, err)
	requireNoError(t, process.Start())
	t.Cleanup(func() { killProcess(process) })
	d := &driver{t: t, process: process.Process, encoder: json.NewEncoder(input), decoder: json.NewDecoder(output)}
	return d, d.exchangeMessage(config)
}

func connectDriver(t *testing.T, language string, config clientConfig) *driver {
	t.Helper()
	d, result := startDriver(t, language, config)
	requireCode(t, result, "")
	return d
}

// waitForDriver repeats connectDriver. On a busy machine, a short timeout in config may pass before the node answers.
func waitForDriver(t *testing.T, language string, config clientConfig) (d *driver) {
	t.Helper()
	waitUntil(t, func() error {
		var result reply
		if d, result = startDriver(t, language, config); result.Code != "" {
			return errors.New(result.Message)
		}
		return nil
	})
	return d
}

func (d *driver) exchangeMessage(message any) (result reply) {
	d.t.Helper()
	requireNoError(d.t, d.encoder.Encode(message))
	requireNoError(d.t, d.decoder.Decode(&result))
	return result
}

func (d *driver) tryCommand(request command) reply {
	d.t.Helper()
	result := d.exchangeMessage(request)
	for result.IsPaused {
		request.onPause()
		result = d.exchangeMessage(struct{}{})
	}
	return result
}

func (d *driver) runCommand(request command) reply {
	d.t.Helper()
	result := d.tryCommand(request)
	requireCode(d.t, result, "")
	return result
}

// newTransaction parses steps of the form "OPERATION[-r] [KEY [VALUE]]".
func newTransaction(lines ...string) command {
	request := command{Operation: "transact"}
	for _, line := range lines {
		fields := append(strings.SplitN(line, " ", 3), "", "")
		operation, isRecursive := strings.CutSuffix(fields[0], "-r")
		request.Steps = append(request.Steps, step{Operation: operation, Key: fields[1], Value: fields[2], Recursive: isRecursive})
	}
	return request
}

func (c command) withIdempotencyKey(key string) command {
	c.IdempotencyKey = key
	return c
}

func (c command) withPauseHandler(onPause func()) command {
	c.onPause = onPause
	return c
}

// withFirstPauseHandler skips onPause in later attempts. Unlike with sync.OnceFunc, it may fail the test.
func (c command) withFirstPauseHandler(onPause func()) command {
	hasPaused := false
	return c.withPauseHandler(func() {
		if !hasPaused {
			hasPaused = true
			onPause()
		}
	})
}

// killProcess accepts a process that has exited.
func killProcess(process *exec.Cmd) {
	_ = process.Process.Kill()
	_ = process.Wait()
}

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireCode(t *testing.T, result reply, expected string) {
	t.Helper()
	if result.Code != expected {
		t.Fatalf("code is %q (%s), expected %q", result.Code, result.Message, expected)
	}
}

func requireEqual[T comparable](t *testing.T, name string, actual, expected T) {
	t.Helper()
	if actual != expected {
		t.Fatalf("%s is %v, expected %v", name, actual, expected)
	}
}

func requireValues(t *testing.T, result reply, expected ...string) {
	t.Helper()
	if !slices.Equal(result.Values, expected) {
		t.Fatalf("values are %.80q, expected %.80q", result.Values, expected)
	}
}
