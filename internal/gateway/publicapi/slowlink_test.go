package publicapi_test

import (
	"errors"
	"io"
	"net/http"
	"net/http/httptrace"
	"net/textproto"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestSlowResponseEndsOnlyIfItStalls(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.putText("video", generateBody(8<<20))
		var bodies []io.Reader
		for _, request := range []*http.Request{
			f.newRequest(http.MethodGet, "/v1/objects/video", nil),
			f.newRequest(http.MethodGet, "/v1/objects/video", nil),
			f.newRequest(http.MethodPost, "/quire.v1.StoreService/ReadBody", strings.NewReader(`{"key": "video"}`), "Content-Type: application/json", "Accept-Encoding: identity"),
		} {
			response, err := f.http.Do(request)
			f.requireNoError(err)
			defer response.Body.Close()
			bodies = append(bodies, response.Body)
		}
		stalledBody, slowBodies := bodies[0], bodies[1:]
		for range 30 {
			time.Sleep(10 * time.Second)
			for _, body := range slowBodies {
				_, err := io.CopyN(io.Discard, body, 20_000)
				f.requireNoError(err)
			}
		}
		for _, body := range slowBodies {
			_, err := io.Copy(io.Discard, body)
			f.requireNoError(err)
		}
		if _, err := io.Copy(io.Discard, stalledBody); !errors.Is(err, io.ErrUnexpectedEOF) {
			f.Errorf("the stalled download ended with %v, expected %v", err, io.ErrUnexpectedEOF)
		}
	})
}

func TestSlowRequestGetsInterimResponsesOnlyIfItAsks(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		// An HTTP proxy replaces Connection, and may forward the other header.
		for headers, expectedCount := range map[[2]string]int32{
			{"Quire-Report-Progress: 0", "Connection: Quire-Report-Progress"}:             0,
			{"Quire-Report-Progress: 1", "Connection: keep-alive"}:                        0,
			{"Quire-Report-Progress: 1", "Connection: keep-alive, quire-report-progress"}: 3,
		} {
			body, writer := io.Pipe()
			go func() {
				for _, text := range []string{"{", " ", "}"} {
					time.Sleep(time.Second)
					_, _ = io.WriteString(writer, text)
				}
				writer.Close()
			}()
			var interimCount atomic.Int32
			request := f.newRequest(http.MethodPost, "/quire.v1.StoreService/Read", body, "Content-Type: application/json", headers[0], headers[1])
			trace := &httptrace.ClientTrace{Got1xxResponse: func(int, textproto.MIMEHeader) error { interimCount.Add(1); return nil }}
			f.getField(f.sendRequest(request.WithContext(httptrace.WithClientTrace(request.Context(), trace))), "snapshot")
			if interimCount.Load() != expectedCount {
				f.Errorf("%q got %d interim responses, expected %d", headers, interimCount.Load(), expectedCount)
			}
		}
	})
}
