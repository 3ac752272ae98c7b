package codingtest

import (
	"maps"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

// deleteBodies deletes the objects under prefix, and returns their bodies.
func (f *fixture) deleteBodies(prefix string) map[string][]byte {
	f.Helper()
	_, err := f.client.DeletePrefix(f.Context(), prefix)
	f.requireNoError(err)
	deleted := maps.Clone(f.bodies)
	maps.DeleteFunc(deleted, func(key string, _ []byte) bool { return !strings.HasPrefix(key, prefix) })
	maps.DeleteFunc(f.bodies, func(key string, _ []byte) bool { return deleted[key] != nil })
	return deleted
}

// No fragment of those stubs exists, so only a collection lets a successor or a decoding finish.
func TestOldImageWithStubsOfCollectedChunksDelaysNoChange(t *testing.T) {
	t.Parallel()
	for name, change := range map[string]func(f *fixture, otherIndex int){
		"drain": (*fixture).drainNode,
		"decoding": func(f *fixture, _ int) {
			f.setCodingDelay(0)
			f.waitUntilDecoded()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runFixture(t, options{nodeCount: 10, hasNoZones: true}, func(f *fixture) {
				f.putBodies("deleted/", 24)
				f.putCodedBodies(12)
				indexes := f.selectNonVoters(f.listNodesExcept())
				restoreImage := f.cluster.SaveImage(indexes[0])
				f.deleteBodies("deleted/")
				time.Sleep(settleTimeout)
				restoreImage()
				f.restartNodes(indexes[0])
				f.cluster.WaitUntilHealthy(settleTimeout)
				change(f, indexes[1])
				f.requireBodies(f.client)
			})
		})
	}
}

func TestKnownIssueOldImageSpreadsPurgedChunks(t *testing.T) {
	knownissue.ExpectFailure(t, "has bytes of purged/")
	runFixture(t, options{nodeCount: 5, hasNoZones: true}, func(f *fixture) {
		f.putBodies("purged/", 8)
		f.waitUntilDecoded()
		// A collection or a compaction may remove the chunks of one return by chance, so every node returns in turn.
		var restoreImages []func()
		for index := range f.cluster.GetNodeCount() {
			restoreImages = append(restoreImages, f.cluster.SaveImage(index))
		}
		purged := f.deleteBodies("purged/")
		_, err := f.client.Purge(f.Context(), "purged/")
		f.requireNoError(err)
		f.requireNoError(f.client.WaitForErasure(f.Context(), func(string) {}))
		// The kept bodies make the packs too dense for an ordinary compaction.
		f.putBodies("media/", 150)
		for index, restoreImage := range restoreImages {
			time.Sleep(time.Minute)
			restoreImage()
			f.restartNodes(index)
			time.Sleep(time.Minute)
			f.requireNoError(f.client.WaitForErasure(f.Context(), func(string) {}))
			for key, c := range f.findCopies(purged, f.listNodesExcept()) {
				if len(c.replicas) > 0 {
					f.Fatalf("after node %d has returned, each of the nodes %v has bytes of %s", index, c.replicas, key)
				}
			}
		}
	})
}
