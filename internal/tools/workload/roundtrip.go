package workload

import (
	"context"
	"net"
	"time"
)

const (
	roundTripSampleCount  = 120
	roundTripProbeTimeout = 200 * time.Millisecond
	roundTripTotalTimeout = 2 * time.Second
)

// measureRoundTrip sets roundTrip, in the first part, to the median duration of a TCP handshake with the
// servers, unless none completes.
func (r *runner) measureRoundTrip(ctx context.Context) {
	source, hasAddresses := r.backend.(AddressSource)
	if !hasAddresses || r.options.Part.Index != 0 {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, roundTripTotalTimeout)
	defer cancel()
	addresses, err := source.ListServerAddresses(ctx)
	if err != nil {
		return
	}
	handshakes, dialer := newStatistics(3), net.Dialer{Timeout: roundTripProbeTimeout}
	for ; len(addresses) > 0 && handshakes.counts.SucceededCount < roundTripSampleCount; addresses = addresses[1:] {
		startTime := time.Now()
		if connection, err := dialer.DialContext(ctx, "tcp", addresses[0]); err == nil {
			// A dial that also resolved a name is not a sample.
			if addresses[0] == connection.RemoteAddr().String() {
				handshakes.addResult(time.Since(startTime), result{})
			}
			addresses = append(addresses, connection.RemoteAddr().String())
			_ = connection.Close()
		}
	}
	if handshakes.counts.SucceededCount > 0 {
		r.roundTrip = new(handshakes.getPercentile(0.5))
	}
}
