package console

import (
	"embed"
	"net/http"
	"path"
	"strings"
)

// Path is the path of the console's page.
const Path = "/console/"

const contentSecurityPolicy = "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self'; " +
	"base-uri 'none'; form-action 'none'; frame-ancestors 'none'; require-trusted-types-for 'script'; trusted-types 'none'"

//go:embed static
var files embed.FS

// contentTypes replaces package mime, whose answers depend on the host's configuration.
var contentTypes = map[string]string{
	".html": "text/html; charset=utf-8",
	".css":  "text/css; charset=utf-8",
	".js":   "text/javascript; charset=utf-8",
	".svg":  "image/svg+xml",
}

// IsFileRequest reports whether request is for ServeFile.
func IsFileRequest(request *http.Request) bool {
	return (request.Method == http.MethodGet || request.Method == http.MethodHead) && strings.HasPrefix(request.URL.Path+"/", Path)
}

// ServeFile answers a request that IsFileRequest accepts.
func ServeFile(writer http.ResponseWriter, request *http.Request) {
	name, hasSlash := strings.CutPrefix(request.URL.Path, Path)
	if !hasSlash {
		http.Redirect(writer, request, Path, http.StatusMovedPermanently)
		return
	}
	if name == "" {
		name = "index.html"
	}
	content, err := files.ReadFile("static/" + name)
	if err != nil {
		http.NotFound(writer, request)
		return
	}
	header := writer.Header()
	header.Set("Content-Type", contentTypes[path.Ext(name)])
	header.Set("Content-Security-Policy", contentSecurityPolicy)
	header.Set("Cross-Origin-Opener-Policy", "same-origin")
	header.Set("Referrer-Policy", "no-referrer")
	header.Set("Cache-Control", "no-cache")
	// A failed write means that the caller has gone.
	_, _ = writer.Write(content)
}
