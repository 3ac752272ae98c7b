package releasetest

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/palisade-docs/quire/internal/base/release"
)

const (
	// previousRelease is the only release that serves together with the current one.
	previousRelease = "0.6.0"
	// recorderPrefix has the keys of startRecorders, whose checker verifies them.
	recorderPrefix = loadPrefix + "recorded/"
)

func TestRollingUpgradeRollbackAndFinalization(t *testing.T) {
	if *binaryDirectory == "" {
		t.Skip("-binaries is not set; run scripts/check-upgrade.sh")
	}
	t.Parallel()
	for layoutName, roles := range layouts {
		firstPort := allocatePorts()
		t.Run(layoutName, func(t *testing.T) {
			t.Parallel()
			runRollingUpgrade(newCluster(t, previousRelease, makeWorkDirectory(t), roles, firstPort))
		})
	}
}

func runRollingUpgrade(c *cluster) {
	written := writeContents(c)
	previousVersion := c.waitUntilBalanced(1).ClusterVersion
	checkCurrentCommands(c)
	stopRecorders := startRecorders(c)
	for _, step := range []struct {
		release string
		signal  syscall.Signal
	}{{currentRelease, syscall.SIGTERM}, {previousRelease, syscall.SIGKILL}, {currentRelease, syscall.SIGTERM}} {
		for index := range c.roles {
			c.stopNodes(step.signal, index)
			c.release = step.release
			c.startNodes()
			c.waitUntilReady(index)
			if version := c.waitUntilBalanced(1).ClusterVersion; version != previousVersion {
				c.t.Fatalf("the cluster version is %d before finalize-upgrade, expected %d", version, previousVersion)
			}
		}
		client := connectClient(c)
		checkBodies(c, client, written.bodies)
		checkSearches(c, client, written.bodies)
		requireNoError(c.t, client.Close())
	}
	c.runCLI("cluster", "finalize-upgrade")
	if version, expected := c.waitUntilBalanced(1).ClusterVersion, release.GetSupport().Max; version != int(expected) {
		c.t.Fatalf("the cluster version is %d after finalize-upgrade, expected %d", version, expected)
	}
	c.stopNodes(syscall.SIGKILL, 0)
	output, err := c.newCommand(previousRelease, "quire", c.getServerArguments(0)...).CombinedOutput()
	if err == nil || !strings.Contains(string(output), "requires cluster version") {
		c.t.Errorf("release %s ended with error %v and output %q, expected a refusal of the finalized directory", previousRelease, err, output)
	}
	c.startNodes()
	c.waitUntilReady(0)
	stopRecorders()
	checkUpgradedCluster(c, written)
	c.stopNodes(syscall.SIGKILL)
	checkLogs(c, previousRelease, currentRelease)
}

// checkCurrentCommands runs the current release's commands against nodes of the previous one, which refuse unknown fields.
func checkCurrentCommands(c *cluster) {
	const prefix = loadPrefix + "commands/"
	runCommand := func(arguments ...string) []byte {
		return c.runProgram(currentRelease, "quire", append(arguments, "--json")...)
	}
	c.writeFile("command-body", []byte("body"))
	runCommand("retention", "set", prefix, "1h")
	version := fmt.Sprint(decodeJSON[struct{ Version uint64 }](c.t, runCommand("put", prefix+"a", "command-body")).Version)
	runCommand("rm", prefix+"a")
	runCommand("watch", prefix, "--from", version, "--count", "1")
	runCommand("changes", prefix, "--from", version)
	runCommand("revert", prefix+"a", "--at", version)
	runCommand("backup", "command-backup")
	runCommand("restore", "command-backup", "--prefix", prefix, "--into", prefix+"restored/")
	if body := c.runProgram(currentRelease, "quire", "get", prefix+"restored/a"); string(body) != "body" {
		c.t.Errorf("the restored object has the body %q", body)
	}
	runCommand("rm", prefix, "--recursive")
	if output, err := c.newCommand(currentRelease, "quire", "purge", prefix, "--yes", "--wait").CombinedOutput(); err == nil || !strings.Contains(string(output), "upgrade every node") {
		c.t.Errorf("purge --wait ended with error %v and output %q, expected the upgrade step", err, output)
	}
	runCommand("retention", "set", prefix, "0", "--yes")
}

// startRecorders runs the randomized clients of both releases and checks their histories, until stopRecorders is called.
func startRecorders(c *cluster) (stopRecorders func()) {
	var recorders sync.WaitGroup
	var isStopped atomic.Bool
	for _, clientRelease := range []string{previousRelease, currentRelease} {
		recorders.Go(func() {
			for runIndex := 0; !isStopped.Load(); runIndex++ {
				name := fmt.Sprint(clientRelease, "-", runIndex)
				output, err := c.newCommand(clientRelease, "quire-chaos", "record", "--prefix", recorderPrefix+name+"/", "--output", name+".jsonl",
					"--duration", "10s", "--clients", "4", "--think-time", "20ms", "--timeout", "1m", fmt.Sprint("--retention=", runIndex%2 == 0)).CombinedOutput()
				// The recorder prints any other failure after its name, such as a final search that the history does not require.
				hasOnlyViolations := strings.Contains(string(output), "Violations: ") && !strings.Contains(string(output), "quire-chaos: ")
				if clientRelease == previousRelease && (err == nil || hasOnlyViolations) {
					// The previous checker demands an abort after an overwrite in a listed subfolder, which no longer causes one.
					output, err = c.newCommand(currentRelease, "quire-chaos", "check", name+".jsonl").CombinedOutput()
				}
				if err != nil {
					c.t.Errorf("recorder %s failed: %v\n%s", name, err, output)
					return
				}
				_ = os.Remove(filepath.Join(c.directory, name+".jsonl")) // Only the history of a failure is needed.
			}
		})
	}
	stopRecorders = func() {
		isStopped.Store(true)
		recorders.Wait()
	}
	c.t.Cleanup(stopRecorders)
	return stopRecorders
}

func TestNodeRefusesARunningClusterOfASkippedRelease(t *testing.T) {
	const skippedRelease = "0.5.0"
	if _, err := os.Stat(filepath.Join(*binaryDirectory, skippedRelease)); err != nil {
		t.Skipf("release %s is not built; run scripts/check-upgrade.sh", skippedRelease)
	}
	t.Parallel()
	c := newCluster(t, skippedRelease, makeWorkDirectory(t), layouts["three-nodes"], allocatePorts())
	c.startNodes()
	c.runCLI("cluster", "init", "--timeout", "1m")
	c.waitUntilBalanced(1)
	c.stopNodes(syscall.SIGTERM, 0)
	c.release = currentRelease
	c.startNodes()
	waitUntilNoError(t, func() error {
		if log := c.readFile(currentRelease + "-node-0.log"); !strings.Contains(string(log), "upgrade all nodes to the release in between first") {
			return fmt.Errorf("the log names no step:\n%s", log)
		}
		return nil
	})
	c.stopNodes(syscall.SIGTERM, 0)
	c.release = skippedRelease
	c.startNodes()
	c.waitUntilReady(0)
	c.waitUntilBalanced(1)
}
