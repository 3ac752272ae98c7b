package api

import "context"

type writeDependencyKey struct{}

// WithWriteDependency returns a context in which the Go client sets CommitRequest.DependsOnWrites.
func WithWriteDependency(ctx context.Context) context.Context {
	return context.WithValue(ctx, writeDependencyKey{}, true)
}

// HasWriteDependency reports whether ctx derives from WithWriteDependency.
func HasWriteDependency(ctx context.Context) bool { return ctx.Value(writeDependencyKey{}) != nil }

type bodyUploadsKey struct{}

// WithBodyUploads returns a context in which Transact uploads its bodies once, instead of embedding them in each attempt.
func WithBodyUploads(ctx context.Context) context.Context {
	return context.WithValue(ctx, bodyUploadsKey{}, true)
}

// HasBodyUploads reports whether ctx derives from WithBodyUploads.
func HasBodyUploads(ctx context.Context) bool { return ctx.Value(bodyUploadsKey{}) != nil }
