package transport

import (
	"testing"
	"testing/synctest"
)

func findMessageTraffic(traffic Traffic, method, kind string) MessageTraffic {
	for _, sent := range traffic.Messages {
		if sent.Method == method && sent.Kind == kind {
			return sent
		}
	}
	return MessageTraffic{}
}

func TestTrafficCountsMessagesByMethodAndWritesByLane(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		const callCount = 3
		data, before := make([]byte, 100), GetTraffic()
		for range callCount {
			requireNoError(t, callEcho(t.Context(), f.peer, data))
		}
		if _, err := customMethod.Call(t.Context(), f.peer, &testMessage{}); err == nil {
			t.Fatal("a call without a handler succeeded")
		}
		synctest.Wait()
		after := GetTraffic()
		expectedBytes := uint64(callCount * (frameHeaderBytes + (&testMessage{Data: data}).SizeVT()))
		for _, kind := range []string{TrafficRequest, TrafficReply} {
			first, last := findMessageTraffic(before, "test.Echo", kind), findMessageTraffic(after, "test.Echo", kind)
			if last.MessageCount-first.MessageCount != callCount || last.ByteCount-first.ByteCount != expectedBytes {
				t.Errorf("the counters went from %+v to %+v, expected %d more messages and %d more bytes", first, last, callCount, expectedBytes)
			}
			first, last = findMessageTraffic(before, "test.Custom", kind), findMessageTraffic(after, "test.Custom", kind)
			if last.MessageCount-first.MessageCount != 1 {
				t.Errorf("the counters of the refused call went from %+v to %+v, expected 1 more message", first, last)
			}
		}
		if writeCount := after.SocketWriteCounts["read"] - before.SocketWriteCounts["read"]; writeCount != 2*(callCount+1) {
			t.Errorf("counted %d socket writes, expected %d", writeCount, 2*(callCount+1))
		}
	})
}
