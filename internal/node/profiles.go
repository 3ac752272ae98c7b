package node

import (
	"net/http"
	"net/http/pprof"
	"runtime"
	"sync"
	"time"
)

const (
	// While a profile is requested, the runtime samples one in mutexProfileFraction contended unlocks, or one event for each
	// blockProfilePeriod of waiting.
	mutexProfileFraction  = 10
	blockProfilePeriod    = 100 * time.Microsecond
	defaultProfileSeconds = "30"
)

// sampledProfile is a profile of the process whose sampling runs only during requests for it.
type sampledProfile struct {
	name    string
	rate    int
	setRate func(rate int)

	mutex        sync.Mutex
	requestCount int
}

var sampledProfiles = []*sampledProfile{
	{name: "mutex", rate: mutexProfileFraction, setRate: func(rate int) { runtime.SetMutexProfileFraction(rate) }},
	{name: "block", rate: int(blockProfilePeriod), setRate: runtime.SetBlockProfileRate},
}

// serveProfile samples for the query parameter "seconds". With "debug" instead, it prints the samples of earlier requests.
func (p *sampledProfile) serveProfile(writer http.ResponseWriter, request *http.Request) {
	if query := request.URL.Query(); !query.Has("seconds") && !query.Has("debug") {
		query.Set("seconds", defaultProfileSeconds)
		request = request.Clone(request.Context())
		request.URL.RawQuery = query.Encode()
	}
	p.addRequests(1)
	defer p.addRequests(-1)
	pprof.Handler(p.name).ServeHTTP(writer, request)
}

func (p *sampledProfile) addRequests(difference int) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.requestCount += difference
	p.setRate(min(p.requestCount, 1) * p.rate)
}
