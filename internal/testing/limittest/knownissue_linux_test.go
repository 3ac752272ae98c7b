//go:build !race

package limittest

import (
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueSmallMemberExceedsItsMemory(t *testing.T) {
	knownissue.ExpectFailure(t, "the member with 512 MiB used")
	t.Setenv(memoryVariablePrefix+"node-1", "65536")
	t.Setenv(memoryVariablePrefix+"node-2", "65536")
	t.Setenv(memoryVariablePrefix+"node-3", "512")
	f := startFixture(t, 3)
	heavy := f.newTenant("heavy")
	metadata := map[string]string{"name": strings.Repeat("m", keyspace.MaxMetadataBytes-100)}
	for index := range 4 {
		request := newPuts(fmt.Sprint("heavy/", index, "/"), 8000, nil, metadata)
		var callers sync.WaitGroup
		for range 4 {
			callers.Go(func() {
				t.Log("commit:", describeResult(discardResult(api.CommitBulk.Call(t.Context(), heavy.peer, request))))
			})
		}
		callers.Wait()
		if peakMiB := f.takePeakMiB(f.cluster.GetNodes()[2].PID); peakMiB > 512 {
			t.Fatalf("the member with 512 MiB used %d MiB", peakMiB)
		}
	}
}
