package releasetest

import (
	"bytes"
	"crypto/tls"
	"crypto/x509"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

const waitTimeout = 120 * time.Second

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func waitUntilNoError(t *testing.T, check func() error) {
	t.Helper()
	deadline := time.Now().Add(waitTimeout)
	for err := check(); err != nil; err = check() {
		if time.Sleep(100 * time.Millisecond); time.Now().After(deadline) {
			t.Fatal(err)
		}
	}
}

// cluster runs the programs of one release in directory, with a cluster key.
type cluster struct {
	t                  *testing.T
	release, directory string
	// roles has the --role of each node, or "" for none.
	roles      []string
	config     quire.Config
	s3Address  string
	httpClient *http.Client
	servers    map[int]*exec.Cmd
}

// newCluster uses len(roles)+1 ports from firstPort. It starts no node.
func newCluster(t *testing.T, release, directory string, roles []string, firstPort int) *cluster {
	c := &cluster{t: t, release: release, directory: directory, roles: roles, servers: map[int]*exec.Cmd{}, s3Address: fmt.Sprint("127.0.0.1:", firstPort+len(roles))}
	for index := range roles {
		c.config.Endpoints = append(c.config.Endpoints, fmt.Sprint("127.0.0.1:", firstPort+index))
	}
	requireNoError(t, os.MkdirAll(filepath.Join(directory, "data"), 0o700))
	c.runCLI("cluster", "keygen", "cluster.key")
	c.config.Token, c.config.CACertificate = strings.TrimSpace(string(c.readFile("cluster.token"))), c.readFile("cluster.crt")
	authorities := x509.NewCertPool()
	authorities.AppendCertsFromPEM(c.config.CACertificate)
	c.httpClient = &http.Client{Timeout: waitTimeout, Transport: &http.Transport{TLSClientConfig: &tls.Config{RootCAs: authorities}, DisableKeepAlives: true}}
	t.Cleanup(func() { c.stopNodes(syscall.SIGKILL) })
	return c
}

func (c *cluster) readFile(name string) []byte {
	content, err := os.ReadFile(filepath.Join(c.directory, name))
	requireNoError(c.t, err)
	return content
}

func (c *cluster) writeFile(name string, content []byte) {
	path := filepath.Join(c.directory, name)
	requireNoError(c.t, os.MkdirAll(filepath.Dir(path), 0o700))
	requireNoError(c.t, os.WriteFile(path, content, 0o600))
}

func (c *cluster) newCommand(release, program string, arguments ...string) *exec.Cmd {
	command := exec.Command(filepath.Join(*binaryDirectory, release, program), arguments...)
	command.Dir = c.directory
	command.Env = []string{
		"GOMAXPROCS=2", "TMPDIR=" + c.directory, "QUIRE_CA_FILE=cluster.crt",
		"QUIRE_TOKEN=" + c.config.Token, "QUIRE_ENDPOINT=" + strings.Join(c.config.Endpoints, ","),
	}
	return command
}

// runProgram returns the standard output, and fails the test unless the exit code is 0.
func (c *cluster) runProgram(release, program string, arguments ...string) []byte {
	c.t.Helper()
	var errorOutput bytes.Buffer
	command := c.newCommand(release, program, arguments...)
	command.Stderr = &errorOutput
	output, err := command.Output()
	if err != nil {
		c.t.Fatalf("%s %q of release %s: %v\n%.1000s%s", program, arguments, release, err, output, &errorOutput)
	}
	return output
}

func (c *cluster) runCLI(arguments ...string) []byte {
	c.t.Helper()
	return c.runProgram(c.release, "quire", arguments...)
}

func decodeJSON[T any](t *testing.T, encoded []byte) (value T) {
	t.Helper()
	requireNoError(t, json.Unmarshal(encoded, &value))
	return value
}

func (c *cluster) startProgram(logName, program string, arguments ...string) *exec.Cmd {
	logFile, err := os.OpenFile(filepath.Join(c.directory, c.release+"-"+logName+".log"), os.O_WRONLY|os.O_CREATE|os.O_APPEND, 0o600)
	requireNoError(c.t, err)
	defer logFile.Close()
	command := c.newCommand(c.release, program, arguments...)
	command.Stderr = logFile
	requireNoError(c.t, command.Start())
	return command
}

func (c *cluster) getServerArguments(index int) []string {
	name := fmt.Sprint("node-", index)
	arguments := []string{"server", "--data-dir", "data/" + name, "--listen", c.config.Endpoints[index], "--cluster-key", "cluster.key", "--join", strings.Join(c.config.Endpoints, ",")}
	if role := c.roles[index]; role != "" {
		arguments = append(arguments, "--role", role, "--host", name)
	}
	return arguments
}

// startNodes starts every node that is stopped, on c.release.
func (c *cluster) startNodes() {
	for index := range c.roles {
		if c.servers[index] == nil {
			c.servers[index] = c.startProgram(fmt.Sprint("node-", index), "quire", c.getServerArguments(index)...)
		}
	}
}

func (c *cluster) waitUntilReady(index int) {
	c.t.Helper()
	waitUntilNoError(c.t, func() error {
		_, err := c.sendHTTP(index, http.MethodGet, "/readyz", "")
		return err
	})
}

// stopNodes stops the nodes with indexes, by default all. It fails the test if one has exited for another reason than signal.
func (c *cluster) stopNodes(signal syscall.Signal, indexes ...int) {
	if len(indexes) == 0 {
		for index := range c.servers {
			indexes = append(indexes, index)
		}
	}
	for _, index := range indexes {
		_ = c.servers[index].Process.Signal(signal) // The exit status reveals an earlier exit.
	}
	for _, index := range indexes {
		err := c.servers[index].Wait()
		if status := c.servers[index].ProcessState.Sys().(syscall.WaitStatus); status.Signal() != signal && (err != nil || signal == syscall.SIGKILL) {
			c.t.Errorf("node %d of release %s ended with error %v, expected an exit by signal %d", index, c.release, err, signal)
		}
		delete(c.servers, index)
	}
}

// waitUntilBalanced waits for full redundancy on at least minShardCount shards, without a move in progress.
func (c *cluster) waitUntilBalanced(minShardCount uint64) (status quire.ClusterStatus) {
	c.t.Helper()
	waitUntilNoError(c.t, func() error {
		output, err := c.newCommand(c.release, "quire", "cluster", "status", "--json").Output()
		if status = decodeJSON[quire.ClusterStatus](c.t, output); err != nil || !status.Healthy || status.Repair.MoveCount > 0 || status.ShardCount < minShardCount {
			return fmt.Errorf("the status of release %s is %s", c.release, output)
		}
		return nil
	})
	return status
}

func (c *cluster) sendHTTP(index int, method, path, body string) ([]byte, error) {
	request, err := http.NewRequestWithContext(c.t.Context(), method, "https://"+c.config.Endpoints[index]+path, strings.NewReader(body))
	if err != nil {
		return nil, err
	}
	request.Header.Set("Authorization", "Bearer "+c.config.Token)
	request.Header.Set("Content-Type", "application/json")
	response, err := c.httpClient.Do(request)
	if err != nil {
		return nil, err
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if response.StatusCode != http.StatusOK {
		return nil, fmt.Errorf("%s %s returned %s: %s", method, path, response.Status, content)
	}
	return content, err
}
