package transaction

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
)

func TestClaimedCommitsMatchAScan(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 0))
	generateKey := func() string { return fmt.Sprintf("%012b", random.IntN(4096))[:12-random.IntN(1+random.IntN(13))] }
	var u UnresolvedCommits
	var keys []string
	for range 2000 {
		for range 4 {
			key := generateKey()
			keys = append(keys, key)
			u.AddCommit(key, 0, []string{key, key + "1"})
		}
		var actual, expected []string
		written := generateKey()
		for _, commit := range u.ClaimCommits([]string{written}) {
			actual = append(actual, commit.ID)
			u.ShareResolution(commit)
			u.EndResolution(commit, nil)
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
	var u UnresolvedCommits
	for index := range maxUnresolvedCount + 3 {
		u.AddCommit(fmt.Sprint(index), 0, []string{"old"})
	}
	for range 2 {
		var claimed []*UnresolvedCommit
		for range 10 {
			claimed = append(claimed, u.ClaimCommits([]string{"new"})...)
		}
		if len(claimed) != 3 || claimed[0].ID != "0" || claimed[2].ID != "2" {
			t.Fatalf("10 commits claimed %v, expected the 3 oldest", claimed)
		}
		u.ReleaseCommits(claimed)
	}
}

func BenchmarkClaimCommits(b *testing.B) {
	buildKeys := func(folderIndex int) (keys []string) {
		for index := range 13 {
			keys = append(keys, fmt.Sprintf("tenant-%d/projects/archive/folder-%d/note-%d.md", folderIndex%150, folderIndex, index))
		}
		return keys
	}
	var u UnresolvedCommits
	for index := range maxUnresolvedCount {
		u.AddCommit("", 0, buildKeys(index))
	}
	keys := buildKeys(5000)
	for b.Loop() {
		u.ClaimCommits(keys)
	}
}
