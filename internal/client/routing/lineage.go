package routing

import (
	"net/http"

	"github.com/palisade-docs/quire/internal/rpc/api"
)

// GetLineage returns the opaque description of the newest history that the client has seen, or "".
func (r *Router) GetLineage() string {
	lineage, _ := r.lineage.Load().(string)
	return lineage
}

// SetLineage replaces the result of GetLineage.
func (r *Router) SetLineage(lineage string) { r.lineage.Store(lineage) }

// AddLineageHeader completes the header of a request that opens a connection. A node that starts on an old disk
// image has only new connections, so it learns from each what its client has seen.
func (r *Router) AddLineageHeader(header http.Header) {
	if lineage := r.GetLineage(); lineage != "" {
		header.Set(api.LineageHeader, lineage)
	}
}
