package membershiptest

import (
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/node"
)

// The late node persists an index with a commit that the resumed voters lack.
func TestIndexOmitsACommitThatAResumptionLost(t *testing.T) {
	options := newSeparatedOptions(6)
	assignRole := options.ConfigureNode
	options.ConfigureNode = func(index int, config *node.Config) {
		assignRole(index, config)
		// The late node must remain a builder, so that it loads its files.
		config.PlanNextMap = func(input placement.Input) *topologypb.ClusterMap {
			next := placement.PlanNextMap(input)
			next.IndexPartitions = input.Map.IndexPartitions
			return next
		}
	}
	runCluster(t, options, func(t *testing.T, f *fixture) {
		const lagging, late = 2, 3
		putKeys := func(client *quire.Client, name string) (keys []string, version quire.Version) {
			for letter := 'a'; letter <= 'z'; letter++ {
				keys = append(keys, string(letter)+"/"+name)
			}
			result, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
				for _, key := range keys {
					tx.Put(key, []byte("walrus"))
				}
				return nil
			})
			f.requireNoError(err)
			return keys, result.Version
		}
		time.Sleep(2 * time.Second)
		f.CutPower(lagging)
		time.Sleep(5 * time.Second)
		images := map[int]*vfs.MemFS{1: f.CopyDisk(1), 4: f.CopyDisk(4), 5: f.CopyDisk(5)}
		_, lostVersion := putKeys(f.Connect(0), "lost")
		time.Sleep(time.Minute)
		status, err := f.Connect(0).GetIndexStatus(t.Context())
		f.requireNoError(err)
		lateID := f.getNodeStatus(late).ID
		if !slices.ContainsFunc(status.Partitions, func(partition quire.IndexPartitionStatus) bool {
			return partition.Builder == lateID && partition.ObjectCount > 0 && partition.PersistedVersion >= lostVersion
		}) {
			t.Fatalf("node %d has persisted no index with version %d: %+v", lateID, lostVersion, status.Partitions)
		}
		f.Stop(late)
		f.CutPower(f.listIndexesExcept(late)...)
		f.WipeDisk(0)
		for index, image := range images {
			f.ReplaceDisk(index, image)
		}
		f.restartNodes(f.listIndexesExcept(late)...)
		time.Sleep(returnTimeout)
		f.requireNoError(f.resumeCluster(lagging))
		client := f.Connect(lagging)
		f.requireCommit(client)
		expectedKeys, version := putKeys(client, "kept")
		f.Restart(late)
		f.waitUntilSettled(f.GetNodeCount())
		result, err := client.Search(t.Context(), quire.MatchText("walrus"), quire.WithMinVersion(version), quire.WithMaxWait(30*time.Second))
		f.requireNoError(err)
		var keys []string
		for _, hit := range result.Hits {
			keys = append(keys, hit.Key)
		}
		if slices.Sort(keys); !slices.Equal(keys, expectedKeys) {
			t.Errorf("the search found %q, expected %q", keys, expectedKeys)
		}
	})
}
