package gateway

import (
	"context"
	"slices"
)

// GetExtraChunkCount returns how often JoinParts was applied to the upload through previousPart, which may be empty.
func (g *Gateway) GetExtraChunkCount(ctx context.Context, previousPart []byte) (int, error) {
	if len(previousPart) == 0 {
		return 0, nil
	}
	previous, err := g.openToken(ctx, "previous_part", previousPart)
	return int(previous.GetExtraChunkCount()), err
}

// JoinParts returns one part with the bytes of firstPart and nextPart. nextPart was uploaded with firstPart as its previous part.
func (g *Gateway) JoinParts(ctx context.Context, firstPart, nextPart []byte) ([]byte, error) {
	joined, err := g.openToken(ctx, "a part", firstPart)
	if err != nil {
		return nil, err
	}
	next, err := g.openToken(ctx, "a part", nextPart)
	if err != nil {
		return nil, err
	}
	joined.Chunks, joined.Head = slices.Concat(joined.Chunks, next.Chunks), slices.Concat(joined.Head, next.Head)
	joined.EndState, joined.ExtraChunkCount = next.EndState, joined.ExtraChunkCount+1
	return g.sealToken(ctx, joined)
}
