package node

import (
	"net/http"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// checkBrowserRequest refuses what a web page makes a browser send, unless the node served that page.
// Other programs send none of the headers that it examines.
func checkBrowserRequest(request *http.Request) error {
	// CrossOriginProtection allows every GET. Here a GET reveals an object or starts a profile.
	var protection http.CrossOriginProtection
	if protection.Check(&http.Request{Method: http.MethodPost, Host: request.Host, URL: request.URL, Header: request.Header}) != nil {
		return errcode.New(errcode.PermissionDenied, "a web page of another origin may not call this node")
	}
	return nil
}

// setBrowserHeaders forbids a browser to guess a response's type or to embed it in another origin.
func setBrowserHeaders(header http.Header) {
	header.Set("X-Content-Type-Options", "nosniff")
	header.Set("Cross-Origin-Resource-Policy", "same-origin")
}
