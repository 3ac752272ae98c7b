package api

import (
	"context"

	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// MaxWriteGroupSize bounds WriteGroup.Size.
const MaxWriteGroupSize = 256

// WriteGroupSource returns the group of a commit at snapshot that is about to be sent, or nil.
type WriteGroupSource func(snapshot uint64) *quirev1.WriteGroup

type writeGroupKey struct{}

// WithWriteGroupSource returns a context in which the Go client calls source for each commit.
func WithWriteGroupSource(ctx context.Context, source WriteGroupSource) context.Context {
	return context.WithValue(ctx, writeGroupKey{}, source)
}

// GetWriteGroup calls the source of ctx, or returns nil.
func GetWriteGroup(ctx context.Context, snapshot uint64) *quirev1.WriteGroup {
	if source, _ := ctx.Value(writeGroupKey{}).(WriteGroupSource); source != nil {
		return source(snapshot)
	}
	return nil
}
