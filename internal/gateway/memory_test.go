package gateway_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A node with smallMemoryBytes gives one request at most maxRequestMemoryBytes.
const (
	smallMemoryBytes      = 256 << 20
	maxRequestMemoryBytes = 48 << 20
)

func runWithSmallNodes(t *testing.T, test func(f *fixture)) {
	runWithOptions(t, testcluster.Options{NodeCount: 3, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes = smallMemoryBytes }}, test)
}

// newInlinePut stores 32 KiB in the descriptor of key, since the transaction also reads key.
func (f *fixture) newInlinePut(key string) *quirev1.CommitRequest {
	request := newRequest(newPut(key, strings.Repeat("x", 32<<10)))
	request.Snapshot, request.Reads = f.commitWrites(), []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Key{Key: key}}}
	return request
}

// expectBoundedRefusal requires that send returns TooLarge before it has allocated much more than one request may.
func (f *fixture) expectBoundedRefusal(send func() error) {
	f.Helper()
	allocatedBytes := measureAllocatedBytes(func() { f.expectCode(send(), errcode.TooLarge, "the limit") })
	if allocatedBytes > 3*maxRequestMemoryBytes {
		f.Errorf("the refused request allocated %d bytes, expected at most %d", allocatedBytes, 3*maxRequestMemoryBytes)
	}
}

func generateWrites(count int, newWrite func(index int) *quirev1.Write) []*quirev1.Write {
	writes := make([]*quirev1.Write, count)
	for index := range writes {
		writes[index] = newWrite(index)
	}
	return writes
}

// newDoublingCopies returns count copies of a/ into itself.
func newDoublingCopies(count int) []*quirev1.Write {
	return generateWrites(count, func(index int) *quirev1.Write {
		return newCopy(&quirev1.Transfer{From: "a/", To: fmt.Sprintf("a/%d/", index), Recursive: true, Overwrite: true})
	})
}

func TestExpandingCommitsReserveTheirMutations(t *testing.T) {
	copies := generateWrites(1900, func(index int) *quirev1.Write {
		return newCopy(&quirev1.Transfer{From: "moved", To: fmt.Sprint("c/", index), Overwrite: true})
	})
	for name, writes := range map[string][]*quirev1.Write{
		"copies into the source, above the bundle limit": newDoublingCopies(14),
		"copies into the source, below the bundle limit": newDoublingCopies(10),
		"copies of a moved key":                          slices.Insert(copies, 0, newMove(&quirev1.Transfer{From: "a/!", To: "moved"})),
		"copies of a new body":                           slices.Insert(newDoublingCopies(10), 0, newPut("a/!", strings.Repeat("x", 32<<10))),
		"copies with attributes":                         newCopies("a/!", 1900),
		"long destinations": slices.Concat([]*quirev1.Write{newPut("a/!", "")}, newDoublingCopies(14),
			[]*quirev1.Write{newCopy(&quirev1.Transfer{From: "a/", To: strings.Repeat("n", 960) + "/", Recursive: true, Overwrite: true})}),
	} {
		t.Run(name, func(t *testing.T) {
			runWithSmallNodes(t, func(f *fixture) {
				f.decideRequest(0, f.newInlinePut("a/!"))
				request := f.newInlinePut("a/!")
				request.Writes = writes
				f.expectBoundedRefusal(func() error {
					_, err := api.CommitBulk.Call(f.Context(), f.peers[0], request)
					return err
				})
				f.commitWrites(newDoublingCopies(4)...)
			})
		})
	}
}

func TestListingDependenciesReserveTheirWitnesses(t *testing.T) {
	runWithSmallNodes(t, func(f *fixture) {
		parent := strings.Repeat("p", 1000)
		snapshot := f.commitWrites(generateWrites(300, func(index int) *quirev1.Write { return newPut(fmt.Sprint(parent, index, "/a"), "") })...)
		repeated, distinct := &quirev1.CommitRequest{Snapshot: snapshot}, &quirev1.CommitRequest{Snapshot: snapshot}
		for length := range len(parent) {
			repeated.Reads = append(repeated.Reads, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Listing{Listing: "p"}})
			distinct.Reads = append(distinct.Reads, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Listing{Listing: parent[:length]}})
		}
		if outcome := f.decideRequest(0, repeated).Outcome; !outcome.Committed {
			f.Errorf("a repeated dependency aborted: %s", outcome.Reason)
		}
		f.expectBoundedRefusal(func() error {
			_, err := api.CommitBulk.Call(f.Context(), f.peers[0], distinct)
			return err
		})
	})
}
