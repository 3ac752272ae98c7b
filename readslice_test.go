package quire_test

import (
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestConsecutiveReadsShareAGatewayAndRotate(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		const readCount, readInterval = 600, 100 * time.Microsecond
		mock.takeCalls()
		errs := make(chan error, readCount)
		for range readCount {
			go func() {
				_, err := client.List(t.Context(), "acme/")
				errs <- err
			}()
			time.Sleep(readInterval)
		}
		for range readCount {
			requireNoError(t, <-errs)
		}
		calls, callCounts, switchCount := mock.takeCalls(), map[int]int{}, 0
		for index, call := range calls {
			callCounts[call.gatewayIndex]++
			if index > 0 && call.gatewayIndex != calls[index-1].gatewayIndex {
				switchCount++
			}
		}
		for gatewayIndex := range 3 {
			requireEqual(t, "reads of one gateway", callCounts[gatewayIndex], readCount/3)
		}
		if switchCount > readCount/10 {
			t.Errorf("%d reads changed the gateway %d times", readCount, switchCount)
		}
	})
}
