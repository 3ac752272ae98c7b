package recipes

import (
	"net/http"
	"net/http/httputil"
	"net/url"
	"sync/atomic"
)

// NewUploadProxy forwards the requests of upload.js to nodes in round-robin order. A node refuses pages of other
// origins, so the application serves this handler in its own. transport trusts the cluster's CA certificate.
func NewUploadProxy(nodes []*url.URL, transport http.RoundTripper) *http.ServeMux {
	var requestCount atomic.Uint64
	proxy := &httputil.ReverseProxy{Transport: transport, Rewrite: func(request *httputil.ProxyRequest) {
		request.SetURL(nodes[requestCount.Add(1)%uint64(len(nodes))])
		request.Out.Header.Del("Cookie")
	}}
	mux := http.NewServeMux()
	mux.Handle("POST /v1/uploads/parts", proxy)
	for _, method := range []string{"FinishUpload", "Read", "Commit"} {
		mux.Handle("POST /quire.v1.StoreService/"+method, proxy)
	}
	return mux
}
