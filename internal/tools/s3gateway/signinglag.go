package s3gateway

import (
	"net"
	"net/http"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/latewrite"
)

const (
	// signingTimeResolution is that of X-Amz-Date.
	signingTimeResolution = time.Second
	// A generation of signingLags ends after lagGenerationDuration, or with maxLagSenderCount senders.
	lagGenerationDuration = 5 * time.Minute
	maxLagSenderCount     = 1 << 16
)

// senderID identifies the requests that are assumed to come from one clock.
type senderID struct{ accessKeyID, host string }

// signingLags has each sender's shortest recent time from X-Amz-Date to the arrival, which is the offset of its clock.
// The zero value is empty.
type signingLags struct {
	mutex             sync.Mutex
	current, previous map[senderID]time.Duration
	generationTime    time.Time
}

// estimateDelay records lag, and returns by how much it exceeds the offset of sender. A clock that is ahead
// counts as exact, so that it makes no request of an exact clock with the same senderID look delayed.
func (s *signingLags) estimateDelay(sender senderID, lag time.Duration) time.Duration {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if time.Since(s.generationTime) >= lagGenerationDuration || len(s.current) >= maxLagSenderCount {
		s.previous, s.current, s.generationTime = s.current, map[senderID]time.Duration{}, time.Now()
	}
	offset := max(lag, 0)
	if shortestLag, isKnown := s.current[sender]; isKnown {
		offset = min(offset, shortestLag)
	}
	s.current[sender] = offset
	if shortestLag, isKnown := s.previous[sender]; isKnown {
		offset = min(offset, shortestLag)
	}
	return lag - offset
}

// applySigningTime makes a write that was delayed on its way here count as stalled since it was signed, so that it
// replaces no later write. It requires a verified Authorization header: a presigned URL is signed long before it is sent.
func (r *request) applySigningTime() {
	signingTime, err := time.Parse(signingTimeLayout, r.getHeader("X-Amz-Date"))
	if err != nil || r.wire.connection == nil {
		return
	}
	host, _, _ := net.SplitHostPort(r.wire.connection.RemoteAddr().String())
	delay := r.server.signingLags.estimateDelay(senderID{r.resources.caller.token.AccessKeyID, host}, r.startTime.Sub(signingTime))
	sendTime, method := r.startTime.Add(-delay-signingTimeResolution), r.head.Method()
	if delay <= signingTimeResolution+latewrite.DefaultStallThreshold || !sendTime.Before(r.arrivalTime) || method == http.MethodGet || method == http.MethodHead {
		return
	}
	knownVersion := r.guard.GetKnownVersion()
	if samples := r.server.versionSamples.Load(); samples != nil {
		// The oldest sample stands for earlier times, or a sender with a slow clock could write nothing.
		index, _ := slices.BinarySearchFunc(*samples, sendTime, func(sample versionSample, target time.Time) int { return sample.endTime.Compare(target) })
		knownVersion = min(knownVersion, (*samples)[max(index-1, 0)].version)
	}
	r.arrivalTime, r.guard = sendTime, latewrite.NewGuard(r.wire.connection, r.server.stallThreshold, sendTime, knownVersion)
}
