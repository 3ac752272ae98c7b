package spillmemory

import (
	"context"
	"errors"
)

// ErrCannotSpill is the cause of a growth that fails above Policy.MaxUnspilledBytes.
var ErrCannotSpill = errors.New("cannot spill")

// Policy decides which bytes spill to files. With the zero Policy none do.
type Policy struct {
	// Directory selects the file system. Each file is unlinked at once.
	Directory string
	// MaxAnonymousBytes is the size of the process's buffers above which their growth spills.
	MaxAnonymousBytes int64
	// MaxUnspilledBytes is the size above which a growth fails if it cannot spill. 0 means no limit.
	MaxUnspilledBytes int64
}

type policyKey struct{}

// WithPolicy returns a context whose buffers follow policy.
func WithPolicy(ctx context.Context, policy Policy) context.Context {
	return context.WithValue(ctx, policyKey{}, policy)
}

// GetPolicy returns the zero Policy if ctx has none.
func GetPolicy(ctx context.Context) Policy {
	policy, _ := ctx.Value(policyKey{}).(Policy)
	return policy
}
