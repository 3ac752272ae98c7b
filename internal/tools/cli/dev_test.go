package cli

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"syscall"
	"testing"
)

// devNode has the fields of a node in cluster.json that the public contract names.
type devNode struct {
	ID            uint64   `json:"id"`
	PID           int      `json:"pid"`
	Endpoint      string   `json:"endpoint"`
	DataDirectory string   `json:"data_directory"`
	Command       []string `json:"command"`
}

func startDev(t *testing.T, directory string, args ...string) (childProcess, []devNode) {
	t.Helper()
	dev := startChildProcess(t, append([]string{"dev", "--dir", directory, "--port", "0"}, args...)...)
	var content []byte
	waitUntil(t, "cluster.json exists", func() bool {
		content, _ = os.ReadFile(filepath.Join(directory, "cluster.json"))
		return content != nil
	})
	var clusterFile struct {
		Nodes []devNode `json:"nodes"`
	}
	requireNoError(t, json.Unmarshal(content, &clusterFile))
	return dev, clusterFile.Nodes
}

func isPortFree(endpoint string) bool {
	listener, err := net.Listen("tcp", endpoint)
	if err == nil {
		listener.Close()
	}
	return err == nil
}

func TestDevReusesItsDirectory(t *testing.T) {
	t.Parallel()
	directory := t.TempDir()
	dev, nodes := startDev(t, directory, "--nodes", "1")
	endpointFlag := "--endpoint=" + nodes[0].Endpoint
	runCommandWithInput(t, "body", "put", "key", "-", endpointFlag).requireExitCode(0)
	requireContains(t, runCommand(t, "dev", "--dir", directory).requireExitCode(1).stderr, "lock", "--dir")
	dev.stopGracefully(t, os.Interrupt)
	requireEqual(t, "signal 0 to the node", syscall.Kill(nodes[0].PID, 0), error(syscall.ESRCH))

	requireContains(t, runCommand(t, "dev", "--dir", directory, "--nodes", "5").requireExitCode(2).stderr, "1-node cluster", "--nodes 5")
	_, restartedNodes := startDev(t, directory)
	requireEqual(t, "node count", len(restartedNodes), 1)
	requireEqual(t, "id", restartedNodes[0].ID, nodes[0].ID)
	requireEqual(t, "body", getText(t, "key", endpointFlag), "body")
}

func TestDevLeavesAKilledNodeDownAndItsCommandRestartsIt(t *testing.T) {
	t.Parallel()
	dev, nodes := startDev(t, t.TempDir())
	victim, survivorFlag := nodes[0], "--endpoint="+nodes[1].Endpoint
	requireNoError(t, syscall.Kill(victim.PID, syscall.SIGKILL))
	waitUntil(t, "dev reports the exit", func() bool { return strings.Contains(dev.readOutput(), "stays down") })
	runCommandWithInput(t, "body", "put", "key", "-", survivorFlag, "--timeout", "1m").requireExitCode(0)
	requireEqual(t, "port is free", isPortFree(victim.Endpoint), true)

	requireEqual(t, "program", victim.Command[0], testBinary)
	requireContains(t, strings.Join(victim.Command, " "), victim.DataDirectory, "--join "+nodes[1].Endpoint)
	startChildProcess(t, victim.Command[1:]...)
	requireEqual(t, "body", getText(t, "key", "--endpoint", victim.Endpoint, "--timeout", "1m"), "body")
}

func TestNodesStopWhenDevIsKilled(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux has a parent-death signal")
	}
	t.Parallel()
	dev, nodes := startDev(t, t.TempDir(), "--nodes", "1")
	requireNoError(t, syscall.Kill(nodes[0].PID, syscall.SIGSTOP))
	requireNoError(t, dev.Process.Kill())
	waitUntil(t, "the node has released its port", func() bool { return isPortFree(nodes[0].Endpoint) })
}

func TestDevStatesTheFaultToleranceAbove9Nodes(t *testing.T) {
	t.Parallel()
	dev, nodes := startDev(t, t.TempDir(), "--nodes", "10")
	requireContains(t, dev.readOutput(), "f = 2")
	status := runJSON(t, "cluster", "status", "--endpoint", nodes[9].Endpoint)
	requireEqual(t, "fault_tolerance", status.FaultTolerance, 2)
	requireEqual(t, "node count", len(status.Nodes), 10)
}

func TestDevReportsABusyPort(t *testing.T) {
	t.Parallel()
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	defer listener.Close()
	result := runCommand(t, "dev", "--dir", t.TempDir(), "--nodes", "1", "--port", fmt.Sprint(listener.Addr().(*net.TCPAddr).Port))
	requireContains(t, result.requireExitCode(1).stderr, listener.Addr().String(), "--port")
}

func TestDemoPassesAndCleansUp(t *testing.T) {
	t.Parallel()
	output := runCommand(t, "demo").requireExitCode(0).stdout
	requireContains(t, output, "SIGKILL", "All checks passed")
	firstLine, _, _ := strings.Cut(output, "\n")
	_, directory, _ := strings.Cut(firstLine, " in ")
	requireContains(t, directory, "quire-demo-")
	_, err := os.Stat(directory)
	requireEqual(t, "directory is removed", os.IsNotExist(err), true)
}
