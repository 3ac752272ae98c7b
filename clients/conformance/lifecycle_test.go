package conformance

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

// runPausedTransactions runs onPause once, while each driver is in the pause step of its transaction.
func runPausedTransactions(drivers []*driver, request command, onPause func()) {
	if len(drivers) == 0 {
		onPause()
		return
	}
	drivers[0].runCommand(request.withFirstPauseHandler(func() { runPausedTransactions(drivers[1:], request, onPause) }))
}

func connectAllDrivers(t *testing.T, config clientConfig) (drivers []*driver) {
	for language := range driverCommands {
		drivers = append(drivers, connectDriver(t, language, config))
	}
	return drivers
}

// Transactions that are open during a restore run again on the restored data.
func testRestore(t *testing.T, key *auth.ClusterKey) {
	c := startCluster(t, key, 1, quire.InitOptions{})
	drivers := connectAllDrivers(t, c.config)
	var earlierVersion quire.Version
	runPausedTransactions(drivers, newTransaction("increment acme/counter", "pause"), func() {
		result, err := c.rootClient.Transact(t.Context(), func(*quire.Tx) error { return nil })
		requireNoError(t, err)
		earlierVersion = result.Version
		_, err = c.rootClient.BeginHistory(t.Context(), earlierVersion+1000)
		requireNoError(t, err)
		c.putObject(t, "acme/counter", "100")
	})
	requireNoError(t, c.checkBody(t, "acme/counter", strconv.Itoa(100+len(drivers))))
	for _, d := range drivers {
		requireCode(t, d.tryCommand(command{Operation: "snapshot", Version: earlierVersion, Steps: newTransaction("get acme/counter").Steps}), "snapshot_too_old")
		requireCode(t, d.tryCommand(command{Operation: "watch", Prefix: "acme/", Version: earlierVersion, Count: 1}), "journal_truncated")
	}

	c.rootClient.IgnoreRestoreFences()
	runPausedTransactions(drivers, newTransaction("increment acme/counter", "pause"), func() {
		_, err := c.rootClient.BeginRestoreFence(t.Context(), "acme/", "backup")
		requireNoError(t, err)
		c.putObject(t, "acme/counter", "200")
		_, err = c.rootClient.EndRestoreFence(t.Context(), "acme/", "backup")
		requireNoError(t, err)
	})
	requireNoError(t, c.checkBody(t, "acme/counter", strconv.Itoa(200+len(drivers))))
}

// Clients with the certificates and tokens of both keys work throughout a rotation, also on new connections.
func testKeyRotation(t *testing.T, key *auth.ClusterKey) {
	c := startCluster(t, key, 1, quire.InitOptions{})
	nextKey, err := auth.GenerateClusterKey()
	requireNoError(t, err)
	proxy := startProxy(t, c.config.Endpoints[0])
	config := scenario{cluster: c}.buildProxyConfig(proxy)
	previousDrivers := connectAllDrivers(t, config)
	certificates, token := auth.ClusterKeys{key, nextKey}.GetRootCredentials()
	config.CACertificate, config.Token = string(certificates), token
	drivers := connectAllDrivers(t, config)
	requireNoError(t, c.rootClient.Close())
	c.rootClient, err = quire.Connect(t.Context(), config.buildGoConfig())
	requireNoError(t, err)

	requireNoError(t, os.WriteFile(c.getKeyPath(), slices.Concat(key.Marshal(), nextKey.Marshal()), 0o600))
	increment := newTransaction("increment counter", "pause")
	runPausedTransactions(slices.Concat(drivers, previousDrivers), increment, func() {
		_, err := c.rootClient.RotateKey(t.Context())
		requireNoError(t, err)
		proxy.resetConnections()
	})
	runPausedTransactions(drivers, increment, func() {
		requireNoError(t, c.rootClient.RetirePreviousKey(t.Context()))
		proxy.resetConnections()
	})
	requireNoError(t, c.checkBody(t, "counter", strconv.Itoa(3*len(drivers))))
}

// The first node restarts alone on an image from before the cluster grew. Only a client that knows the grown cluster can tell.
func testOldDiskImage(t *testing.T, key *auth.ClusterKey) {
	c := startCluster(t, key, 1, quire.InitOptions{})
	c.putObject(t, "counter", "0")
	basePort, err := devcluster.FindFreePorts(2)
	requireNoError(t, err)
	first := c.config.Endpoints[0]
	added := []string{fmt.Sprintf("127.0.0.1:%d", basePort), fmt.Sprintf("127.0.0.1:%d", basePort+1)}
	killProcess(c.processes[first])
	requireNoError(t, os.CopyFS(filepath.Join(c.directory, "image"), os.DirFS(filepath.Join(c.directory, "node-0"))))
	c.startNode(t, "node-0", first, "--join", added[0]+","+added[1])
	for index, endpoint := range added {
		c.startNode(t, fmt.Sprint("node-", index+1), endpoint, "--join", first)
	}
	c.waitForHealthyLeader(t)
	config := c.config
	config.Endpoints, config.TimeoutMs = []string{first}, 3000
	var drivers []*driver
	for language := range driverCommands {
		drivers = append(drivers, waitForDriver(t, language, config))
	}

	for _, process := range c.processes {
		killProcess(process)
	}
	c.startNode(t, "image", first, "--host", "node-0")
	requireValues(t, connectDriver(t, "go", c.config).runCommand(newTransaction("get counter")), "0")
	for _, d := range drivers {
		requireCode(t, d.tryCommand(newTransaction("get counter")), "unavailable")
	}
}
