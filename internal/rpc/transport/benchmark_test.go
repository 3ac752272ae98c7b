//go:build unix

package transport

import (
	"context"
	"fmt"
	"runtime"
	"slices"
	"sync"
	"syscall"
	"testing"
	"time"
)

func getProcessCPUTime(b *testing.B) time.Duration {
	var usage syscall.Rusage
	requireNoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// measureCalls reports latency percentiles, and the CPU time of the caller and the server together.
func measureCalls(b *testing.B, callerCount int, call func() error) {
	requireNoError(b, call())
	latencies := make([]time.Duration, b.N)
	b.ReportAllocs()
	b.ResetTimer()
	startCPUTime := getProcessCPUTime(b)
	var callers sync.WaitGroup
	for callerIndex := range callerCount {
		callers.Go(func() {
			for index := callerIndex; index < b.N; index += callerCount {
				startTime := time.Now()
				if err := call(); err != nil {
					b.Error(err)
					return
				}
				latencies[index] = time.Since(startTime)
			}
		})
	}
	callers.Wait()
	b.StopTimer()
	b.ReportMetric((getProcessCPUTime(b)-startCPUTime).Seconds()*1e6/float64(b.N), "cpu-µs/op")
	slices.Sort(latencies)
	b.ReportMetric(latencies[b.N/2].Seconds()*1e6, "p50-µs")
	b.ReportMetric(latencies[b.N*99/100].Seconds()*1e6, "p99-µs")
}

func BenchmarkCall(b *testing.B) {
	for _, load := range []struct{ callerCount, dataBytes int }{{1, 256}, {16, 256}, {256, 256}, {4, 4 << 20}} {
		b.Run(fmt.Sprintf("callers=%d/bytes=%d", load.callerCount, load.dataBytes), func(b *testing.B) {
			peer, data := connectLoopback(b, newEchoServer(b)), make([]byte, load.dataBytes)
			b.SetBytes(2 * int64(len(data)))
			measureCalls(b, load.callerCount, func() error { return callEcho(context.Background(), peer, data) })
		})
	}
}

func BenchmarkCallOverTLS(b *testing.B) {
	for _, load := range []struct{ callerCount, dataBytes int }{{1, 256}, {64, 4096}, {4, 4 << 20}} {
		b.Run(fmt.Sprintf("callers=%d/bytes=%d", load.callerCount, load.dataBytes), func(b *testing.B) {
			peer, data := connectOverTLS(b, newEchoServer(b)), make([]byte, load.dataBytes)
			measureCalls(b, load.callerCount, func() error { return callEcho(context.Background(), peer, data) })
		})
	}
}

// BenchmarkIdleConnections reports the heap and stack memory of both ends of an idle connection.
func BenchmarkIdleConnections(b *testing.B) {
	const connectionCount = 400
	getMemoryBytes := func() float64 {
		var statistics runtime.MemStats
		for range 3 { // empties the buffer pools and shrinks stacks
			runtime.GC()
		}
		runtime.ReadMemStats(&statistics)
		return float64(statistics.HeapAlloc + statistics.StackInuse)
	}
	target := connectLoopback(b, newEchoServer(b)).GetTarget()
	for b.Loop() {
		startBytes := getMemoryBytes()
		pools := make([]*Pool, connectionCount)
		for index := range pools {
			pools[index] = NewPool(PoolConfig{Path: ClientPath})
			requireNoError(b, callEcho(b.Context(), pools[index].GetPeer(target), make([]byte, 100<<10)))
		}
		b.ReportMetric((getMemoryBytes()-startBytes)/connectionCount, "B/connection")
		for _, pool := range pools {
			pool.Close()
		}
	}
}

func BenchmarkInlineCall(b *testing.B) {
	server := newEchoServer(b)
	echoMethod.HandleInline(server, handleEcho)
	peer, data := connectLoopback(b, server), make([]byte, 256)
	measureCalls(b, 1, func() error { return callEcho(context.Background(), peer, data) })
}
