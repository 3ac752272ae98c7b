// Package console serves the web console: static files that call the public JSON API.
//
// The files hold no data, so they need no credential. The Content-Security-Policy allows only these
// files, and makes the browser refuse every API that parses a string as HTML or script.
package console
