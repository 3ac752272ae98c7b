// Package environment bundles what a node passes to each of its components. The file system and
// the network are passed in, so that a whole cluster can run inside one test.
package environment

import (
	"cmp"
	"log/slog"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/processor"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/storage/disk"
	"github.com/palisade-docs/quire/internal/storage/throttle"
)

// Environment is the shared context of one node's components.
type Environment struct {
	NodeID topology.NodeID
	FS     vfs.FS
	// Disk reports the state of FS. It may be nil.
	Disk  *disk.Guard
	View  *topology.View
	Peers *topology.Peers
	// Server serves the calls of other nodes.
	Server *transport.Server
	Logger *slog.Logger
	// Metrics may be nil.
	Metrics    prometheus.Registerer
	Background throttle.Budget
	// Processors bounds the processors of index work. It may be nil.
	Processors *processor.Pool
	// Scheduler limits the principals that slow the others. It may be nil.
	Scheduler *admission.Scheduler
	// OnFatal reports a failure after which the node must stop. It does not block.
	OnFatal func(error)
	// Clock may be nil.
	Clock clock.Clock
	// MemoryBytes replaces the machine's memory in GetMemoryBytes, unless it is 0.
	MemoryBytes int64
}

// GetMemoryBytes returns the memory of which a component's budget is a fraction.
func (e *Environment) GetMemoryBytes() int64 { return cmp.Or(e.MemoryBytes, heapsize.GetMemoryLimit()) }

// WithRoutingView returns the Environment of a component that must follow the map while the disk is stalled.
func (e *Environment) WithRoutingView() Environment {
	routing := *e
	routing.View, routing.Peers = e.View.Routing, e.Peers.WithView(e.View.Routing)
	return routing
}
