package cli

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestInitWaitsForANodeThatStartsLate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		config, done := cluster.GetClientConfig(), make(chan struct{})
		cluster.Kill(2)
		go func() {
			defer close(done)
			waitForNodes(t.Context(), config)
		}()
		select {
		case <-done:
			t.Error("waitForNodes returned before node 2 started")
		case <-time.After(3 * time.Second):
		}
		cluster.Restart(2)
		<-done
	})
}
