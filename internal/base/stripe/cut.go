package stripe

import (
	"cmp"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// A stripe is undersized below Cutter.MaxBytes divided by undersizeDivisor. No cut leaves less than twice that.
	undersizeDivisor = 8
	// A cut is even if it leaves minEvenPercent of the bytes on each side.
	minEvenPercent = 35
)

// Piece is one part of a cut stripe.
type Piece struct {
	End       string
	ByteCount uint64
}

// Cutter chooses the keys at which oversized stripes are divided.
type Cutter struct {
	// EstimateRange returns the size of a range, and a key that divides it about evenly, or "".
	EstimateRange func(keyspace.Range) (byteCount uint64, middleKey string)
	// A range is cut between folders above MaxBytes, and within a folder above MaxFolderBytes.
	MaxBytes, MaxFolderBytes uint64
}

// IsUndersized reports whether a stripe of byteCount bytes may join its neighbor.
func (c Cutter) IsUndersized(byteCount uint64) bool { return byteCount < c.MaxBytes/undersizeDivisor }

// CutRange divides keyRange into at most maxPieceCount pieces, which is positive. The last takes the remainder.
func (c Cutter) CutRange(keyRange keyspace.Range, maxPieceCount int) []Piece {
	return c.appendPieces(nil, keyRange, maxPieceCount)
}

func (c Cutter) appendPieces(pieces []Piece, keyRange keyspace.Range, maxPieceCount int) []Piece {
	byteCount, middleKey := c.EstimateRange(keyRange)
	if len(pieces) == maxPieceCount {
		pieces[maxPieceCount-1] = Piece{keyRange.End, pieces[maxPieceCount-1].ByteCount + byteCount}
		return pieces
	}
	if byteCount > c.MaxBytes && middleKey > keyRange.Start && middleKey < keyRange.End {
		if bound := c.chooseBound(keyRange, byteCount, middleKey); bound != "" {
			pieces = c.appendPieces(pieces, keyspace.Range{Start: keyRange.Start, End: bound}, maxPieceCount)
			return c.appendPieces(pieces, keyspace.Range{Start: bound, End: keyRange.End}, maxPieceCount)
		}
	}
	return append(pieces, Piece{keyRange.End, byteCount})
}

// chooseBound returns the start or the end of a folder that contains middleKey: the shallowest even one, which keeps
// subtrees whole and bounds short, or else the most even. It returns "" if keyRange should stay whole.
func (c Cutter) chooseBound(keyRange keyspace.Range, byteCount uint64, middleKey string) (best string) {
	bestBytes := 2 * c.MaxBytes / undersizeDivisor
	for index := range len(middleKey) {
		if middleKey[index] != keyspace.Delimiter {
			continue
		}
		folder := keyspace.NewPrefixRange(middleKey[:index+1])
		for _, bound := range []string{folder.Start, folder.End} {
			if bound <= keyRange.Start || bound >= keyRange.End {
				continue
			}
			lowerBytes, _ := c.EstimateRange(keyspace.Range{Start: keyRange.Start, End: bound})
			if smallerBytes := min(lowerBytes, byteCount-min(lowerBytes, byteCount)); smallerBytes > bestBytes {
				best, bestBytes = bound, smallerBytes
			}
		}
		if 100*bestBytes >= minEvenPercent*byteCount {
			break
		}
	}
	if byteCount > c.MaxFolderBytes {
		return cmp.Or(best, middleKey)
	}
	return best
}
