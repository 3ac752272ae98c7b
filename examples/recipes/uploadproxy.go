package recipes

import (
	"bytes"
	"context"
	"io"
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
	"time"
)

const (
	maxProxiedBodyBytes = 4 << 20
	// nodeTimeout limits each call of a node. It is well within the conflict window, so a resent commit keeps its snapshot.
	nodeTimeout = 10 * time.Second
	// failurePenalty is how long a node is skipped after a failure.
	failurePenalty = time.Minute
)

// NewUploadProxy forwards the requests of upload.js to nodes in round-robin order, and skips those that have just failed. A node refuses
// pages of other origins, so the application serves this handler in its own. transport trusts the cluster's CA certificate.
func NewUploadProxy(nodes []*url.URL, transport http.RoundTripper) *http.ServeMux {
	var requestCount atomic.Uint64
	failureTimes := make([]atomic.Int64, len(nodes))
	selectNode := func() (index uint64) {
		for range len(nodes) + 1 {
			if index = requestCount.Add(1) % uint64(len(nodes)); time.Since(time.Unix(failureTimes[index].Load(), 0)) > failurePenalty {
				break
			}
		}
		return index
	}
	forwardRequest := func(writer http.ResponseWriter, request *http.Request) {
		// The timeout starts after the body, since the browser's link may be slow.
		body, err := io.ReadAll(http.MaxBytesReader(writer, request.Body, maxProxiedBodyBytes))
		if err != nil {
			http.Error(writer, err.Error(), http.StatusBadRequest)
			return
		}
		ctx, cancel := context.WithTimeout(request.Context(), nodeTimeout)
		defer cancel()
		index := selectNode()
		proxy := &httputil.ReverseProxy{
			Transport: transport,
			Rewrite: func(forwarded *httputil.ProxyRequest) {
				forwarded.SetURL(nodes[index])
				forwarded.Out.Header.Del("Cookie")
				forwarded.Out.Body = io.NopCloser(bytes.NewReader(body))
			},
			ModifyResponse: func(response *http.Response) error {
				if response.StatusCode >= http.StatusInternalServerError {
					failureTimes[index].Store(time.Now().Unix())
				}
				return nil
			},
			ErrorHandler: func(writer http.ResponseWriter, _ *http.Request, _ error) {
				if request.Context().Err() == nil {
					failureTimes[index].Store(time.Now().Unix())
				}
				http.Error(writer, "the node has not answered", http.StatusBadGateway)
			},
		}
		proxy.ServeHTTP(writer, request.WithContext(ctx))
	}
	mux := http.NewServeMux()
	mux.HandleFunc("POST /v1/uploads/parts", forwardRequest)
	for _, method := range []string{"FinishUpload", "Read", "Commit"} {
		mux.HandleFunc("POST /quire.v1.StoreService/"+method, forwardRequest)
	}
	return mux
}
