package scenario

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
)

// Recording is a load and its history.
type Recording struct {
	T      *testing.T
	Load   *chaos.Load
	Config quire.Config
	// IDCount is the number of calls of GenerateID.
	IDCount int
	output  bytes.Buffer
	random  *rand.ChaCha8
}

// StartRecording starts a load, and closes it when the test ends. Without options.Prefix, no other
// client may commit.
func StartRecording(t *testing.T, options chaos.Options) *Recording {
	r := &Recording{T: t, Config: options.Config, random: rand.NewChaCha8([32]byte{})}
	options.IsExclusive = options.Prefix == ""
	var err error
	if r.Load, err = chaos.StartLoad(t.Context(), &r.output, options); err != nil {
		t.Fatalf("start the load: %v", err)
	}
	t.Cleanup(func() {
		r.Load.Close()
		if t.Failed() {
			r.saveHistory()
		}
	})
	return r
}

func (r *Recording) saveHistory() {
	file, err := os.CreateTemp("", "quire-history-*.jsonl")
	if err != nil {
		r.T.Errorf("save the history: %v", err)
		return
	}
	defer file.Close()
	_, err = file.Write(r.output.Bytes())
	r.T.Logf("the history is in %s (write error: %v)", file.Name(), err)
}

// CheckHistory finishes the load, with every node up, and checks its history.
func (r *Recording) CheckHistory() *history.Report {
	if err := r.Load.Finish(r.T.Context(), r.Config.Endpoints...); err != nil {
		r.T.Errorf("finish the load: %v", err)
	}
	report, err := history.Check(bytes.NewReader(r.output.Bytes()))
	if err != nil {
		r.T.Fatalf("check the history: %v", err)
	}
	if r.T.Log(report); report.ViolationCount > 0 {
		r.T.Errorf("the history has %d violations", report.ViolationCount)
	}
	return report
}

// ConnectClient returns a recording client of the given nodes, or of all.
func (r *Recording) ConnectClient(indexes ...int) *chaos.Client {
	r.T.Helper()
	var addresses []string
	for _, index := range indexes {
		addresses = append(addresses, r.Config.Endpoints[index])
	}
	client, err := r.Load.Connect(r.T.Context(), "scenario", addresses...)
	if err != nil {
		r.T.Fatalf("connect to nodes %v: %v", indexes, err)
	}
	return client
}

// GenerateBody returns size incompressible bytes.
func (r *Recording) GenerateBody(size int) []byte {
	body := make([]byte, size)
	_, _ = r.random.Read(body)
	return body
}

// GenerateID returns a new transaction id. It is also a key that no worker writes, and successive
// ones fall into different shards.
func (r *Recording) GenerateID() string {
	r.IDCount++
	return fmt.Sprintf("%c-scenario-%d", 'a'+r.IDCount*7%26, r.IDCount)
}

// WaitForSuccess returns the first operation of attempt that has no error.
func (r *Recording) WaitForSuccess(timeout time.Duration, attempt func() *history.Operation) *history.Operation {
	r.T.Helper()
	for deadline := time.Now().Add(timeout); ; time.Sleep(10 * time.Millisecond) {
		operation := attempt()
		if operation.Error == "" && !time.Now().After(deadline) {
			return operation
		}
		if time.Now().After(deadline) {
			r.T.Fatalf("no successful %s within %v; the last has error %q (%s)", operation.Kind, timeout, operation.Error, operation.Message)
		}
	}
}

// CommitPut commits put through client within timeout, and returns its version.
func (r *Recording) CommitPut(client *chaos.Client, timeout time.Duration, put chaos.Write) uint64 {
	r.T.Helper()
	commit := r.WaitForSuccess(timeout, func() *history.Operation { return client.Begin("", 0).Commit(r.T.Context(), put) })
	if !commit.IsCommitted() {
		r.T.Fatalf("the put of %q is %v, expected a commit", put.Key, commit.Outcome)
	}
	return commit.Outcome.Version
}

// RequireObject reads the key of put through client, and requires its body and the given version.
func (r *Recording) RequireObject(client *chaos.Client, timeout time.Duration, put chaos.Write, version uint64) {
	r.T.Helper()
	read := r.WaitForSuccess(timeout, func() *history.Operation {
		return client.Read(r.T.Context(), history.Query{Key: put.Key, WithBody: true})
	}).Reads[0]
	expected := history.Object{Key: put.Key, Version: version, Content: put.Content}
	if !slices.Equal(read.Objects, []history.Object{expected}) || read.BodyHash != put.Hash {
		r.T.Fatalf("read %v with body hash %q, expected %v", read.Objects, read.BodyHash, expected)
	}
}

// ListNodesExcept returns the indexes of all other nodes.
func (r *Recording) ListNodesExcept(excluded ...int) []int {
	var indexes []int
	for index := range r.Config.Endpoints {
		if !slices.Contains(excluded, index) {
			indexes = append(indexes, index)
		}
	}
	return indexes
}
