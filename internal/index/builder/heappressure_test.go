package builder

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/bindings"
)

func TestTruncatedPageBoundsTheReplacedBytes(t *testing.T) {
	const keyCount, maxBytes = 4000, 256 << 10
	formatKey := func(number int) string { return fmt.Sprintf("%05d%s", number, strings.Repeat("k", 900)) }
	loader, random := bindings.NewLoader(1), rand.New(rand.NewPCG(1, 1))
	for number := range keyCount {
		loader.Add(bindings.Binding{Key: formatKey(number), Version: 1})
	}
	set, page := loader.Finish(), shard.Changes{Through: 2 * keyCount}
	for version := range uint64(keyCount) {
		mutation := object.Mutation{Key: formatKey(random.IntN(keyCount)), Descriptor: make([]byte, random.IntN(3))}
		page.Commits = append(page.Commits, object.Commit{Version: version + 2, Mutations: []object.Mutation{mutation}})
	}
	for len(page.Commits) > 0 {
		part, _ := truncatePage(set, page, maxBytes)
		var changes []bindings.Change
		for _, commit := range part.Commits {
			mutation := commit.Mutations[0]
			changes = append(changes, bindings.Change{Binding: bindings.Binding{Key: mutation.Key, Version: commit.Version}, IsDelete: len(mutation.Descriptor) == 0})
		}
		next := set.Apply(changes, part.Through)
		// The estimate omits the redo log, the copied nodes and siblings that are larger than the leaf.
		limitBytes := 2*maxBytes + 1000*int64(len(changes))
		if replacedBytes := next.GetReplacedBytes() - set.GetReplacedBytes(); replacedBytes > limitBytes {
			t.Fatalf("%d changes replaced %d bytes, expected at most %d", len(changes), replacedBytes, limitBytes)
		}
		set, page.Commits = next, page.Commits[len(part.Commits):]
	}
	if _, through := set.GetInterval(); through != page.Through {
		t.Errorf("the last part ends at version %d, expected %d", through, page.Through)
	}
}

func TestFullHeapEvictsEarlyOnlyIfTheCurrentKeysDoNotFit(t *testing.T) {
	usage := heapUsage{memoryBytes: 1024, freeBytes: -100, indexBytes: 200}
	if actual := usage.getAvailableBytes(); actual != 56 {
		t.Errorf("%+v leaves %d bytes, expected the 56 of the guaranteed quarter", usage, actual)
	}
	if usage.indexBytes = 500; usage.getAvailableBytes() != -100 || usage.getEvictionDelay(0) != minEvictionDelay {
		t.Errorf("%+v leaves %d bytes and waits for %v, expected -100 and minEvictionDelay", usage, usage.getAvailableBytes(), usage.getEvictionDelay(0))
	}
	if usage.replacedBytes = 250; usage.getEvictionDelay(0) != maxEvictionDelay {
		t.Errorf("%+v waits for %v, expected maxEvictionDelay", usage, usage.getEvictionDelay(0))
	}
}
