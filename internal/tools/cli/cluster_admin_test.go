package cli

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// startOwnCluster returns a cluster that the test may damage, and the flag that reaches it.
func startOwnCluster(t *testing.T, nodeCount int) (cluster *devcluster.Cluster, endpointFlag string) {
	t.Helper()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{
		Binary: testBinary, Directory: t.TempDir(), NodeCount: nodeCount, Progress: t.Output(),
	})
	requireNoError(t, err)
	t.Cleanup(func() { _ = cluster.Close() })
	return cluster, "--endpoint=" + strings.Join(cluster.GetEndpoints(), ",")
}

func TestConfigureDrainAndRemove(t *testing.T) {
	t.Parallel()
	cluster, endpointFlag := startOwnCluster(t, 4)
	runCommandWithInput(t, "body", "put", "key", "-", endpointFlag).requireExitCode(0)
	requireContains(t, runCommand(t, "cluster", "configure", endpointFlag, "--repair-delay", "5m", "--fault-tolerance", "1").requireExitCode(0).stdout, "5m0s")
	requireContains(t, runCommand(t, "cluster", "status", endpointFlag, "--json").stdout, `"repair_delay_ms":300000`, `"read_window_ms":120000`)
	runCommand(t, "cluster", "configure", endpointFlag, "--json", "--outcome-retention", "29m").requireError(4, "invalid_argument", "30m")
	runCommand(t, "cluster", "configure", endpointFlag, "--fault-tolerance", "1", "--default-fault-tolerance").requireExitCode(2)
	runCommand(t, "cluster", "drain", "absent:1", endpointFlag, "--json").requireError(4, "not_found", "absent:1")

	drained := cluster.GetEndpoints()[0]
	requireContains(t, runCommand(t, "cluster", "drain", drained, "--wait", endpointFlag).requireExitCode(0).stdout, "is drained")
	requireContains(t, runCommand(t, "cluster", "status", endpointFlag).stdout, "drained", "quire cluster remove")
	runCommand(t, "cluster", "remove", drained, endpointFlag).requireExitCode(0)
	status := runJSON(t, "cluster", "status", endpointFlag)
	requireEqual(t, "node count", len(status.Nodes), 3)
	runCommand(t, "cluster", "drain", fmt.Sprint(status.Nodes[0].ID), endpointFlag, "--json").requireError(4, "invalid_argument", "needs 3 voters")
	requireEqual(t, "body", getText(t, "key", endpointFlag), "body")
}

func TestRecoverAsksBeforeItActs(t *testing.T) { checkElectionCommand(t, "recover", "are dropped") }

func TestResumeAsksBeforeItActs(t *testing.T) { checkElectionCommand(t, "resume", "older copy") }

func checkElectionCommand(t *testing.T, name, expectedWarning string) {
	t.Parallel()
	cluster, endpointFlag := startOwnCluster(t, 3)
	runCommandWithInput(t, "body", "put", "key", "-", endpointFlag).requireExitCode(0)
	runCommand(t, "cluster", "recover", endpointFlag, "--yes", "--json").requireError(4, "invalid_argument", "nothing to recover")
	runCommand(t, "cluster", "resume", endpointFlag).requireExitCode(0)
	requireNoError(t, cluster.Kill(2))
	requireNoError(t, cluster.Kill(1))
	requireNoError(t, cluster.Kill(0))
	requireNoError(t, cluster.Restart(0))
	requireNoError(t, cluster.Restart(1))

	waitUntil(t, "the status names the operator's step", func() bool {
		text := runCommand(t, "cluster", "status", endpointFlag, "--timeout", "1500ms").stderr
		return strings.Contains(text, "does not answer") && strings.Contains(text, "run `quire cluster resume`")
	})
	stoppedEndpoint := cluster.GetEndpoints()[2]
	requireContains(t, runCommand(t, "cluster", name, endpointFlag, "--yes").requireExitCode(4).stderr, "--stopped "+stoppedEndpoint)
	requireContains(t, runCommandWithInput(t, "no\n", "cluster", name, endpointFlag, "--stopped", stoppedEndpoint).requireExitCode(4).stderr, expectedWarning, "not confirmed")
	runCommand(t, "get", "key", endpointFlag, "--timeout", "500ms").requireExitCode(4)
	requireContains(t, runCommandWithInput(t, "yes\n", "cluster", name, endpointFlag, "--stopped", stoppedEndpoint).requireExitCode(0).stdout, "is the leader")
	requireEqual(t, "body", getText(t, "key", endpointFlag), "body")
}
