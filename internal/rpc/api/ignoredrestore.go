package api

import "context"

type ignoredRestoreKey struct{}

// WithIgnoredRestore returns a context in which the Go client's gets, downloads and listings set ignores_restore.
func WithIgnoredRestore(ctx context.Context) context.Context {
	return context.WithValue(ctx, ignoredRestoreKey{}, true)
}

// IsRestoreIgnored reports whether ctx descends from a result of WithIgnoredRestore.
func IsRestoreIgnored(ctx context.Context) bool { return ctx.Value(ignoredRestoreKey{}) != nil }
