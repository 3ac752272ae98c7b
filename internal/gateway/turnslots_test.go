package gateway_test

import (
	"fmt"
	"runtime"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestBurstAtOneShardDelaysOnlyItsTenant(t *testing.T) {
	// The number of turn slots follows the processors.
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runWithSeparateRoles(t, func(f *separatedFixture) {
		const burstCount, thinkTime = 900, 40 * time.Millisecond
		f.openConnections()
		f.isBusy.Store(true)
		timeTransaction := func(folder string) time.Duration {
			startTime := time.Now()
			f.requireOneAttempt(f.transactInFolder(folder, thinkTime, func(tx *quire.Tx) { tx.Put(folder+"manifest", nil) }))
			return time.Since(startTime)
		}
		var clients sync.WaitGroup
		startTime := time.Now()
		for index := range burstCount {
			clients.Go(func() { timeTransaction(fmt.Sprintf("hot/%d/", index)) })
		}
		time.Sleep(2 * thinkTime)
		otherDuration := timeTransaction("hotel/folder/")
		clients.Wait()
		if burstDuration := time.Since(startTime); burstDuration < 8*thinkTime || otherDuration > 3*thinkTime {
			f.Errorf("the burst took %v and another tenant's transaction %v, expected only the burst to queue", burstDuration, otherDuration)
		}
	})
}

func TestIdleHomeDelaysNoSlowTransaction(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(1))
	runWithSeparateRoles(t, func(f *separatedFixture) {
		const clientCount, thinkTime = 900, 300 * time.Millisecond
		f.openConnections()
		var clients sync.WaitGroup
		startTime := time.Now()
		for index := range clientCount {
			folder := fmt.Sprintf("slow/%d/", index)
			clients.Go(func() {
				f.requireOneAttempt(f.transactInFolder(folder, thinkTime, func(tx *quire.Tx) { tx.Put(folder+"manifest", nil) }))
			})
		}
		if clients.Wait(); time.Since(startTime) > 2*thinkTime {
			f.Errorf("%d transactions of %v took %v of simulated time, expected them to run concurrently", clientCount, thinkTime, time.Since(startTime))
		}
	})
}
