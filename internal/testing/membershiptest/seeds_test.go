package membershiptest

import (
	"context"
	"net"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// useSeedAliases is a testcluster.Options.ConfigureNode that gives each seed another host name than the advertised one.
func useSeedAliases(_ int, config *node.Config) {
	for index, seed := range config.Seeds {
		config.Seeds[index] = strings.Replace(seed, "127.0.0.1", "localhost", 1)
	}
	dial := config.Dial
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		return dial(ctx, strings.Replace(address, "localhost", "127.0.0.1", 1))
	}
}

func TestSeedAliasesCountAsMembers(t *testing.T) {
	runCluster(t, testcluster.Options{NodeCount: 1, ConfigureNode: useSeedAliases}, func(_ *testing.T, f *fixture) {
		f.AddNode()
		f.AddNode()
		f.restartNodes(0, 1)
		f.waitUntilSettled(3)
		client := f.Connect()
		time.Sleep(5 * time.Second)
		running, _ := f.killMinority()
		f.restartNodes(running...)
		f.requireCommit(client)
	})
}

func TestStatusNamesASeedThatIsNoMember(t *testing.T) {
	const unusedSeed = "127.0.0.1:7399"
	addUnusedSeed := func(_ int, config *node.Config) { config.Seeds = append(config.Seeds, unusedSeed) }
	runCluster(t, testcluster.Options{NodeCount: 3, ConfigureNode: addUnusedSeed}, func(_ *testing.T, f *fixture) {
		f.WaitForStatus(recoveryTimeout, func(status *quire.ClusterStatus) bool {
			return strings.Count(strings.Join(status.Notices, "\n"), "["+unusedSeed+"] in --join") == 3
		})
	})
}
