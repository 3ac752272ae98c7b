package releasetest

import (
	"flag"
	"fmt"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

var (
	binaryDirectory = flag.String("binaries", "", "absolute path of a directory with the programs of each release in a subdirectory")
	basePort        = flag.Int("base-port", 13000, "first of the 15 loopback ports for each scenario")
	roundCount      = flag.Int("rounds", 1, "upgrades of each set of data directories")
	killCount       = flag.Int("kills", 10, "kills during each upgrade")
)

const currentRelease = "current"

var layouts = map[string][]string{
	"three-nodes": {"", "", ""},
	"roles":       {"voter", "voter", "voter", "gateway", "storage", "storage", "storage", "storage"},
}

var scenarioCount atomic.Int32

// allocatePorts returns the first of the 15 ports of a new scenario.
func allocatePorts() int { return *basePort + 15*int(scenarioCount.Add(1)-1) }

func TestDataOfEveryReleaseOpens(t *testing.T) {
	if *binaryDirectory == "" {
		t.Skip("-binaries is not set; run scripts/check-upgrade.sh")
	}
	releasePaths, err := filepath.Glob(filepath.Join(*binaryDirectory, "[0-9]*"))
	if err != nil || len(releasePaths) == 0 {
		t.Fatalf("found releases %v with error %v", releasePaths, err)
	}
	t.Parallel()
	for _, releasePath := range releasePaths {
		for layoutName, roles := range layouts {
			for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL} {
				release, firstPort := filepath.Base(releasePath), allocatePorts()
				t.Run(release+"/"+layoutName+"/"+signal.String(), func(t *testing.T) {
					t.Parallel()
					runScenario(newCluster(t, release, makeWorkDirectory(t), roles, firstPort+2), signal, firstPort)
				})
			}
		}
	}
}

// makeWorkDirectory returns a temporary directory that is kept if the test fails.
func makeWorkDirectory(t *testing.T) string {
	directory, err := os.MkdirTemp("", "quire-upgrade-")
	requireNoError(t, err)
	t.Cleanup(func() {
		if t.Failed() {
			t.Logf("the data and logs are in %s", directory)
			return
		}
		requireNoError(t, os.RemoveAll(directory))
	})
	return directory
}

func runScenario(c *cluster, signal syscall.Signal, restorePort int) {
	written := writeContents(c)
	written.loadBodies = stopUnderLoad(c, signal)
	c.release = currentRelease
	dataDirectory, imageDirectory := filepath.Join(c.directory, "data"), filepath.Join(c.directory, "image")
	requireNoError(c.t, os.Rename(dataDirectory, imageDirectory))
	for range *roundCount {
		requireNoError(c.t, exec.Command("cp", "-Rp", imageDirectory, dataDirectory).Run())
		interruptMigration(c)
		checkUpgradedCluster(c, written)
		c.stopNodes(syscall.SIGKILL)
		if checkLogs(c, currentRelease); c.t.Failed() {
			return
		}
		requireNoError(c.t, os.RemoveAll(dataDirectory))
	}
	// The backup does not depend on signal.
	if signal == syscall.SIGKILL {
		checkRestore(newCluster(c.t, currentRelease, filepath.Join(c.directory, "restored"), []string{""}, restorePort), written)
	}
}

// interruptMigration kills all or some nodes after rising random delays from 20 ms to 5 s, so that each start gets further.
func interruptMigration(c *cluster) {
	var delays []time.Duration
	for index := range *killCount {
		delay := time.Duration(20*math.Pow(250, (float64(index)+rand.Float64())/float64(*killCount))) * time.Millisecond
		delays = append(delays, delay)
		c.startNodes()
		time.Sleep(delay)
		nodeCount := len(c.roles)
		c.stopNodes(syscall.SIGKILL, rand.Perm(nodeCount)[:min(nodeCount, 1+rand.IntN(3*nodeCount))]...)
	}
	c.t.Logf("killed nodes after %v", delays)
}

func connectClient(c *cluster) *quire.Client {
	client, err := quire.Connect(c.t.Context(), c.config)
	requireNoError(c.t, err)
	return client
}

func checkUpgradedCluster(c *cluster, written *contents) {
	c.startNodes()
	c.waitUntilBalanced(1)
	client := connectClient(c)
	defer client.Close()
	checkPast(c, client, written)
	checkTokens(c, written)
	checkOutcomes(c, written, written.tenantToken, false)
	if collectGarbage(c); hasHistory(written.release) {
		checkOldVersion(c, written)
	}
	for index := range c.roles {
		checkAttributes(c, index, written.attributes)
	}
	checkBodies(c, client, written.bodies)
	checkBodies(c, client, written.loadBodies)
	checkSearches(c, client, written.bodies)
	checkS3Contents(c, written.storeToken, written.s3)
	requireNoError(c.t, os.CopyFS(filepath.Join(c.directory, "data/backup"), os.DirFS(filepath.Join(c.directory, "backup"))))
	c.runCLI("backup", "data/backup", "--replace")
	c.runCLI("backup", "data/backup", "--verify")
	checkNewFeatures(c, client, written)
	checkReplacedNode(c, written)
}

// checkReplacedNode empties the last node, so that repair copies the files of the earlier release, and reads through it.
func checkReplacedNode(c *cluster, written *contents) {
	index := len(c.roles) - 1
	c.stopNodes(syscall.SIGKILL, index)
	requireNoError(c.t, os.RemoveAll(filepath.Join(c.directory, fmt.Sprint("data/node-", index))))
	c.startNodes()
	c.waitUntilReady(index)
	c.t.Logf("the current release has %d shards", c.waitUntilBalanced(1).ShardCount)
	config := c.config
	config.Endpoints, config.DisableDiscovery = config.Endpoints[index:], true
	client, err := quire.Connect(c.t.Context(), config)
	requireNoError(c.t, err)
	defer client.Close()
	checkBodies(c, client, written.bodies)
}

func checkRestore(c *cluster, written *contents) {
	c.startNodes()
	c.runCLI("cluster", "init", "--timeout", "1m")
	c.runCLI("restore", "../backup")
	client := connectClient(c)
	defer client.Close()
	if hasOutcomes := !slices.Contains([]string{"0.1.0", "0.2.0"}, written.release); hasOutcomes {
		c.writeFile("request.json", []byte(chosenRequest))
		checkOutcomes(c, written, decodeJSON[quire.Token](c.t, c.runCLI("token", "create", "--json", "--prefix", "acme/", "--replaces", written.tenantToken.AccessKeyID)), true)
	}
	if hasHistory(written.release) {
		checkOldVersion(c, written)
	}
	ignoredFields := []string{"version"}
	if written.release == "0.3.0" {
		// That release listed these fields, and did not back them up.
		ignoredFields = append(ignoredFields, "change_time_ms", "content_type_declared")
	}
	checkAttributes(c, 0, written.attributes, ignoredFields...)
	checkBodies(c, client, written.bodies)
	checkSearches(c, client, written.bodies)
	checkS3Contents(c, decodeJSON[quire.Token](c.t, c.runCLI("token", "create", "--json", "--separate")), s3Contents{etags: written.s3.etags})
	checkLogs(c, currentRelease)
}
