package transport

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

func TestKnownIssueQueuesOfManyPausedPeersExceedTheirBudget(t *testing.T) {
	knownissue.ExpectFailure(t, "expected at most twice the budget")
	const pausedCount, requestBytes, budgetBytes = 8, 512 << 10, 4 << 20
	runWithFixture(t, func(t *testing.T, f *fixture) {
		pool, queuedBytes := f.newPool(t, PoolConfig{MemoryBytes: budgetBytes * queueMemoryDivisor}), 0
		for index := range pausedCount {
			address := fmt.Sprintf("paused%d:1", index)
			serveHTTP(t, f.listen(t, address), f.server, nil)
			paused := pool.GetPeer(Target{Address: address})
			requireNoError(t, callEcho(t.Context(), paused, nil))
			f.network.SetBlocked(clientAddress, address, true)
			for range 40 {
				_ = echoMethod.Send(paused, &testMessage{Data: make([]byte, requestBytes)})
			}
			queuedBytes += getQueuedBytes(paused, echoMethod.info.lane)
		}
		if queuedBytes > 2*budgetBytes {
			t.Errorf("queuedBytes is %d, expected at most twice the budget of %d", queuedBytes, budgetBytes)
		}
	})
}
