package api

import "context"

type writeDependencyKey struct{}

// WithWriteDependency returns a context in which the Go client sets CommitRequest.DependsOnWrites.
func WithWriteDependency(ctx context.Context) context.Context {
	return context.WithValue(ctx, writeDependencyKey{}, true)
}

// HasWriteDependency reports whether ctx derives from WithWriteDependency.
func HasWriteDependency(ctx context.Context) bool { return ctx.Value(writeDependencyKey{}) != nil }
