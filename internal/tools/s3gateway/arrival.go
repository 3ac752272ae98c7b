package s3gateway

import (
	"fmt"
	"time"

	"github.com/valyala/fasthttp"
)

// arrivalHeader passes the time and the known version at the arrival of a request's header to its handler.
// The HTTP server first waits for the start of the body, and a request may stall there.
const arrivalHeader = "Quire-Arrival"

// processStartTime is the origin of the monotonic times in arrivalHeader.
var processStartTime = time.Now()

// recordArrival replaces any arrivalHeader that the caller has sent.
func (s *Server) recordArrival(header *fasthttp.RequestHeader) fasthttp.RequestConfig {
	header.Del(arrivalHeader)
	header.Set(arrivalHeader, fmt.Sprint(int64(time.Since(processStartTime)), s.knownVersion.Load()))
	return fasthttp.RequestConfig{}
}

// parseArrival takes a value that recordArrival has written.
func parseArrival(value string) (arrivalTime time.Time, knownVersion uint64) {
	var offset time.Duration
	_, _ = fmt.Sscan(value, &offset, &knownVersion)
	return processStartTime.Add(offset), knownVersion
}
