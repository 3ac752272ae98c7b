package query

import (
	"log/slog"
	"runtime/debug"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/index/paging"
)

// recoverPanic is deferred by every goroutine of a search, and sets *err after a panic. A search changes no stored
// state, so its defect must not end the node's voter and replica.
func recoverPanic(err *error) {
	switch cause := recover().(type) {
	case nil:
	case paging.LossError:
		*err = errcode.New(errcode.IndexUnavailable, "%v; the partition is loaded again", cause)
	default:
		slog.Error("a search panicked", "cause", cause, "stack", string(debug.Stack()))
		*err = errcode.New(errcode.Internal, "the search failed because of a defect in Quire; the node's log has the cause")
	}
}
