package api

import "context"

type hiddenWritesKey struct{}

// WithHiddenWrites returns a context in which the Go client's Connect returns a client that may write hidden keys.
func WithHiddenWrites(ctx context.Context) context.Context {
	return context.WithValue(ctx, hiddenWritesKey{}, true)
}

// AllowsHiddenWrites reports whether ctx derives from WithHiddenWrites.
func AllowsHiddenWrites(ctx context.Context) bool { return ctx.Value(hiddenWritesKey{}) != nil }
