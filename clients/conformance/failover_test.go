package conformance

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
)

// The balancer keeps the connections to a node that has become isolated, and gives new ones to another node.
func testIsolatedNodeBehindBalancer(t *testing.T, s scenario) {
	var isIsolated atomic.Bool
	first := s.startInterceptor(t, release.Support{}, func(_ context.Context, _ proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		if isIsolated.Load() {
			return nil, newInjectedError(errcode.Unavailable)
		}
		return forward()
	})
	second, balancer := s.startInterceptor(t, release.Support{}, forwardCall), startProxy(t, first.address)
	d := connectDriver(t, s.language, s.buildPlaintextConfig(balancer.address))
	d.runCommand(s.newTransaction("increment ~/counter"))
	balancer.redirectNewConnections(second.address)
	isIsolated.Store(true)
	d.runCommand(s.newTransaction("increment ~/counter"))
	requireNoError(t, s.checkBody(t, s.prefix+"counter", "2"))
}

// The first nodes that the client tries are silent. Waits that doubled for each would sum to 93 s, and equal ones sum to 15 s.
func testSeveralSilentNodes(t *testing.T, s scenario) {
	const silentCount, timeoutMs = 5, 60_000
	var (
		mutex         sync.Mutex
		isFaultActive bool
		silentIndexes []int
		addresses     []string
	)
	for index := range silentCount + 1 {
		addresses = append(addresses, s.startInterceptor(t, release.Support{}, func(ctx context.Context, _ proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
			mutex.Lock()
			if isFaultActive && len(silentIndexes) < silentCount && !slices.Contains(silentIndexes, index) {
				silentIndexes = append(silentIndexes, index)
			}
			isSilent := slices.Contains(silentIndexes, index)
			mutex.Unlock()
			if isSilent {
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return forward()
		}).address)
	}
	config := s.buildPlaintextConfig(addresses...)
	config.TimeoutMs = timeoutMs
	d := connectDriver(t, s.language, config)
	mutex.Lock()
	isFaultActive = true
	mutex.Unlock()
	requireValues(t, d.runCommand(s.newTransaction("stat ~/absent")), "absent")
}
