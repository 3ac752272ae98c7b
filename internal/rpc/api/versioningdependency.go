package api

import "context"

type versioningDependencyKey struct{}

// WithVersioningDependency returns a context in which the Go client's commits set depends_on_versioning.
func WithVersioningDependency(ctx context.Context) context.Context {
	return context.WithValue(ctx, versioningDependencyKey{}, true)
}

// HasVersioningDependency reports whether ctx derives from WithVersioningDependency.
func HasVersioningDependency(ctx context.Context) bool {
	return ctx.Value(versioningDependencyKey{}) != nil
}
