package transport

import (
	"sync"
	"sync/atomic"
)

// Values of MessageTraffic.Kind. Requests include one-way messages, and replies include errors.
const (
	TrafficRequest = "request"
	TrafficReply   = "reply"
)

// Traffic counts what all connections of this process have sent since it started. Local calls
// send nothing.
type Traffic struct {
	// Messages omits the methods without a message, and has no particular order.
	Messages []MessageTraffic
	// SocketWriteCounts maps the name of each lane to its number of socket writes.
	SocketWriteCounts map[string]uint64
}

// MessageTraffic counts the queued frames of one kind and method. ByteCount includes the frame
// headers, and excludes the overhead of TLS and TCP.
type MessageTraffic struct {
	Method, Kind            string
	MessageCount, ByteCount uint64
}

type frameCounter struct{ frameCount, byteCount atomic.Uint64 }

type methodCounters struct {
	name              string
	requests, replies frameCounter
}

var (
	laneNames = [laneCount]string{LaneConsensus: "consensus", LaneCommit: "commit", LaneBundle: "bundle", LaneRead: "read", LaneBulk: "bulk"}

	// countersByMethodID maps a uint32 to a *methodCounters. Only NewMethod adds entries, so a peer
	// that sends unknown ids cannot grow it.
	countersByMethodID sync.Map
	cancelCounters     = &methodCounters{name: "transport.Cancel"}
	pingCounters       = &methodCounters{name: "transport.Ping"}
	reportCounters     = &methodCounters{name: "transport.TraceReport"}
	unknownCounters    = &methodCounters{name: "transport.Unknown"}
	socketWriteCounts  [laneCount]atomic.Uint64
)

func registerMethodCounters(method methodInfo) {
	countersByMethodID.LoadOrStore(method.id, &methodCounters{name: method.name})
}

func findFrameCounter(header frameHeader) *frameCounter {
	counters := unknownCounters
	if found, isKnown := countersByMethodID.Load(header.methodID); isKnown {
		counters = found.(*methodCounters)
	}
	switch header.kind {
	case kindRequest, kindTracedRequest, kindOneWay:
		return &counters.requests
	case kindCancel:
		return &cancelCounters.requests
	case kindPing:
		return &pingCounters.requests
	case kindPong:
		return &pingCounters.replies
	case kindTraceReport:
		return &reportCounters.replies
	default:
		return &counters.replies
	}
}

func countFrame(header frameHeader, frameBytes int) {
	counter := findFrameCounter(header)
	counter.frameCount.Add(1)
	counter.byteCount.Add(uint64(frameBytes))
}

// GetTraffic returns the current counters.
func GetTraffic() Traffic {
	allCounters := []*methodCounters{cancelCounters, pingCounters, reportCounters, unknownCounters}
	for _, counters := range countersByMethodID.Range {
		allCounters = append(allCounters, counters.(*methodCounters))
	}
	traffic := Traffic{SocketWriteCounts: map[string]uint64{}}
	for _, counters := range allCounters {
		for kind, counter := range map[string]*frameCounter{TrafficRequest: &counters.requests, TrafficReply: &counters.replies} {
			if frameCount := counter.frameCount.Load(); frameCount > 0 {
				traffic.Messages = append(traffic.Messages, MessageTraffic{counters.name, kind, frameCount, counter.byteCount.Load()})
			}
		}
	}
	for lane, name := range laneNames {
		traffic.SocketWriteCounts[name] = socketWriteCounts[lane].Load()
	}
	return traffic
}
