package quire

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func addUnresolvedWrites(u *unresolvedCommits, id string, writes ...write) {
	u.addCommit(&Tx{id: id, writes: writes})
}

func TestClaimedCommitsMatchAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generateKey := func() string { return fmt.Sprintf("%012b", random.IntN(4096))[:12-random.IntN(1+random.IntN(13))] }
	var u unresolvedCommits
	var keys []string
	for range 2000 {
		for range 4 {
			key := generateKey()
			keys = append(keys, key)
			addUnresolvedWrites(&u, key, write{key: key}, write{key: key + "1"})
		}
		var actual, expected []string
		written := generateKey()
		for _, commit := range u.claimCommits([]write{{key: written}}) {
			actual = append(actual, commit.id)
			u.removeCommit(commit)
		}
		keys = slices.DeleteFunc(keys, func(key string) bool {
			isOverlap := strings.HasPrefix(key, written) || strings.HasPrefix(written, key)
			if isOverlap {
				expected = append(expected, key)
			}
			return isOverlap
		})
		if !slices.Equal(actual, expected) || u.unclaimed.Len() != len(keys) {
			t.Fatalf("%q claimed %q and left %d commits, expected %q and %d", written, actual, u.unclaimed.Len(), expected, len(keys))
		}
	}
}

func TestConcurrentCommitsClaimEachExcessCommitOnce(t *testing.T) {
	var u unresolvedCommits
	for index := range maxUnresolvedCount + 3 {
		addUnresolvedWrites(&u, fmt.Sprint(index), write{key: "old"})
	}
	for range 2 {
		var claimed []*unresolvedCommit
		for range 10 {
			claimed = append(claimed, u.claimCommits([]write{{key: "new"}})...)
		}
		if len(claimed) != 3 || claimed[0].id != "0" || claimed[2].id != "2" {
			t.Fatalf("10 commits claimed %v, expected the 3 oldest", claimed)
		}
		u.releaseCommits(claimed)
	}
}

func BenchmarkClaimCommits(b *testing.B) {
	buildWrites := func(folderIndex int) (writes []write) {
		for index := range 13 {
			writes = append(writes, write{key: fmt.Sprintf("tenant-%d/projects/archive/folder-%d/note-%d.md", folderIndex%150, folderIndex, index)})
		}
		return writes
	}
	var u unresolvedCommits
	for index := range maxUnresolvedCount {
		addUnresolvedWrites(&u, "", buildWrites(index)...)
	}
	writes := buildWrites(5000)
	for b.Loop() {
		u.claimCommits(writes)
	}
}
