//go:build !race

package limittest

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueMemberThatReturnsWithLessMemoryExceedsIt(t *testing.T) {
	knownissue.ExpectFailure(t, "the member with 512 MiB used")
	for number := 1; number <= 3; number++ {
		t.Setenv(fmt.Sprint(memoryVariablePrefix, "node-", number), "65536")
	}
	f := startFixture(t, 3)
	heavy := f.newTenant("heavy")
	f.requireNoError(f.cluster.Kill(2))
	metadata := map[string]string{"name": strings.Repeat("m", keyspace.MaxMetadataBytes-100)}
	for committedCount, deadline := 0, time.Now().Add(2*time.Minute); committedCount < 8 && time.Now().Before(deadline); {
		if discardResult(api.CommitBulk.Call(t.Context(), heavy.peer, newPuts(fmt.Sprint("heavy/", committedCount, "/"), 8000, nil, metadata))) == nil {
			committedCount++
		}
	}
	t.Setenv(memoryVariablePrefix+"node-3", "512")
	f.requireNoError(f.cluster.Restart(2))
	for range 60 {
		time.Sleep(time.Second)
		if peakMiB := f.takePeakMiB(f.cluster.GetNodes()[2].PID); peakMiB > 512 {
			t.Fatalf("the member with 512 MiB used %d MiB", peakMiB)
		}
	}
}
