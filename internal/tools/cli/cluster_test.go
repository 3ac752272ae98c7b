package cli

import (
	"encoding/json"
	"fmt"
	"io/fs"
	"net"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

func TestClusterStatus(t *testing.T) {
	t.Parallel()
	var status commandOutput
	waitUntil(t, "the cluster is healthy", func() bool {
		status = runJSON(t, "cluster", "status")
		return status.Healthy
	})
	requireEqual(t, "fault_tolerance", status.FaultTolerance, 1)
	requireEqual(t, "has version and leader", status.Version > 0 && status.Leader > 0, true)
	requireEqual(t, "node count", len(status.Nodes), 3)
	text := runCommand(t, "cluster", "status").requireExitCode(0).stdout
	for _, node := range status.Nodes {
		requireEqual(t, "state", node.State, "up")
		requireContains(t, strings.Join(node.Roles, ","), "voter")
		requireContains(t, os.Getenv("QUIRE_ENDPOINT"), node.Endpoint)
		requireContains(t, text, node.Endpoint)
	}
}

func TestKeygenNeverOverwrites(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	keyPath := filepath.Join(directory, "cluster.key")
	requireContains(t, runCommand(t, "cluster", "keygen", keyPath).requireExitCode(0).stdout, "quire server", "quire cluster init")
	for _, name := range []string{"cluster.key", "cluster.token"} {
		info, err := os.Stat(filepath.Join(directory, name))
		requireNoError(t, err)
		requireEqual(t, "mode of "+name, info.Mode(), fs.FileMode(0o600))
	}
	certificate, err := os.ReadFile(filepath.Join(directory, "cluster.crt"))
	requireNoError(t, err)
	requireEqual(t, "certificate has a private key", strings.Contains(string(certificate), "PRIVATE"), false)
	runCommand(t, "cluster", "keygen", keyPath, "--json").requireError(4, "already_exists", keyPath)

	otherDirectory := t.TempDir()
	writeTree(t, otherDirectory, map[string]string{"cluster.token": "existing"})
	runCommand(t, "cluster", "keygen", filepath.Join(otherDirectory, "cluster.key"), "--json").requireError(4, "already_exists", "cluster.token")
	requireTree(t, otherDirectory, map[string]string{"cluster.token": "existing"})
}

func TestServersFormAClusterWithTLS(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	keyPath, caPath, tokenPath := filepath.Join(directory, "c.key"), filepath.Join(directory, "c.crt"), filepath.Join(directory, "c.token")
	runJSON(t, "cluster", "keygen", keyPath)
	basePort, err := devcluster.FindFreePorts(3)
	requireNoError(t, err)
	var endpoints []string
	var servers []childProcess
	for index := range 3 {
		endpoint := fmt.Sprintf("127.0.0.1:%d", basePort+index)
		endpoints = append(endpoints, endpoint)
		servers = append(servers, startChildProcess(t, "server", "--data-dir", filepath.Join(directory, fmt.Sprint(index)),
			"--listen", endpoint, "--host", fmt.Sprint("host-", index), "--cluster-key", keyPath, "--log-format", "json"))
		waitUntil(t, "the server listens", func() bool { return isListening(endpoint) })
	}
	endpointFlag := "--endpoint=" + strings.Join(endpoints, ",")

	requireEqual(t, "fault_tolerance", runJSON(t, "cluster", "init", endpointFlag, "--cluster-key", keyPath, "--read-window", "5m").FaultTolerance, 1)
	runCommandWithInput(t, "body", "put", "key", "-", endpointFlag, "--ca-file", caPath, "--token-file", tokenPath).requireExitCode(0)
	requireEqual(t, "body", getText(t, "key", endpointFlag, "--cluster-key", keyPath), "body")
	runCommand(t, "get", "key", endpointFlag, "--ca-file", caPath, "--json").requireError(4, "unauthenticated")
	runCommand(t, "get", "key", endpointFlag, "--timeout", "300ms").requireExitCode(4)

	for _, server := range servers {
		server.stopGracefully(t, syscall.SIGTERM)
		for line := range strings.Lines(server.readOutput()) {
			requireEqual(t, "validity of log line "+line, json.Valid([]byte(line)), true)
		}
	}
}

func TestServerExitsWithCode1OnAFatalError(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	server := startChildProcess(t, "server", "--data-dir", t.TempDir(), "--listen", listener.Addr().String())
	_ = server.Wait() // The exit code is checked below.
	requireEqual(t, "exit code", server.ProcessState.ExitCode(), 1)
	requireContains(t, server.readOutput(), "level=ERROR", "address already in use")
}

func isListening(endpoint string) bool {
	connection, err := net.Dial("tcp", endpoint)
	if err == nil {
		connection.Close()
	}
	return err == nil
}
