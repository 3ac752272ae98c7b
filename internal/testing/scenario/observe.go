package scenario

import (
	"context"
	"io"
	"net"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"time"
)

// Log collects what a node logs.
type Log struct {
	mutex sync.Mutex
	text  strings.Builder
}

// Write implements io.Writer.
func (l *Log) Write(line []byte) (int, error) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return l.text.Write(line)
}

// CountText returns how often text has been logged.
func (l *Log) CountText(text string) int {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	return strings.Count(l.text.String(), text)
}

// SumMetric adds up one series, such as `name{label="value"}`, over the given nodes. A node that
// lacks the series fails the test.
func (r *Recording) SumMetric(series string, indexes ...int) (total float64) {
	r.T.Helper()
	client := &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true,
		DialContext:       func(ctx context.Context, _, address string) (net.Conn, error) { return r.Config.Dial(ctx, address) },
	}}
	for _, index := range indexes {
		response, err := client.Get("http://" + r.Config.Endpoints[index] + "/metrics")
		if err != nil {
			r.T.Fatal(err)
		}
		metrics, readErr := io.ReadAll(response.Body)
		_ = response.Body.Close()
		_, remainder, _ := strings.Cut(string(metrics), "\n"+series+" ")
		text, _, _ := strings.Cut(remainder, "\n")
		value, err := strconv.ParseFloat(text, 64)
		if err != nil {
			r.T.Fatalf("read %s of node %d: %v (read error: %v)", series, index, err, readErr)
		}
		total += value
	}
	return total
}

// WaitUntil fails the test unless isDone returns true within timeout.
func (r *Recording) WaitUntil(condition string, timeout time.Duration, isDone func() bool) {
	r.T.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(250 * time.Millisecond) {
		if time.Now().After(deadline) {
			r.T.Fatalf("waited %v until %s", timeout, condition)
		}
	}
}
