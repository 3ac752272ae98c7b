package stripe

import (
	"fmt"
	"slices"
	"sort"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

func TestCutsDivideOnlyVeryLargeFolders(t *testing.T) {
	const maxBytes, maxFolderBytes = 40, 160
	rapid.Check(t, func(t *rapid.T) {
		// Each key has one byte.
		var keys []string
		for index := range rapid.IntRange(0, 60).Draw(t, "folder_count") {
			folder := fmt.Sprintf("%s%d/", rapid.StringMatching(`([ab]/){0,3}`).Draw(t, "parent"), index)
			for file := range rapid.SampledFrom([]int{1, 3, 8, 20, 60, 400}).Draw(t, "file_count") {
				keys = append(keys, fmt.Sprintf("%sfile%03d", folder, file))
			}
		}
		slices.Sort(keys)
		cutter := Cutter{MaxBytes: maxBytes, MaxFolderBytes: maxFolderBytes, EstimateRange: func(keyRange keyspace.Range) (uint64, string) {
			inside := keys[sort.SearchStrings(keys, keyRange.Start):sort.SearchStrings(keys, keyRange.End)]
			if len(inside) < 2 {
				return uint64(len(inside)), ""
			}
			return uint64(len(inside)), inside[len(inside)/2]
		}}
		maxPieceCount, start := rapid.SampledFrom([]int{1, 3, 10_000}).Draw(t, "max_piece_count"), ""
		pieces := cutter.CutRange(keyspace.FullRange, maxPieceCount)
		for index, piece := range pieces {
			byteCount, middleKey := cutter.EstimateRange(keyspace.Range{Start: start, End: piece.End})
			if start = piece.End; byteCount != piece.ByteCount || len(pieces) > 1 && cutter.IsUndersized(byteCount) {
				t.Fatalf("piece %v has %d bytes", piece, byteCount)
			}
			middleFolderBytes, _ := cutter.EstimateRange(keyspace.NewPrefixRange(keyspace.GetFolder(middleKey)))
			if index+1 < maxPieceCount && byteCount > min(maxFolderBytes, max(maxBytes, middleFolderBytes+maxBytes/2)) {
				t.Fatalf("piece %v is not cut, although its middle folder has %d bytes", piece, middleFolderBytes)
			}
			if folderBytes, _ := cutter.EstimateRange(keyspace.NewPrefixRange(keyspace.GetFolder(piece.End))); strings.Contains(piece.End, "file") && folderBytes < maxFolderBytes {
				t.Fatalf("piece %v ends inside a folder of %d bytes", piece, folderBytes)
			}
		}
		if start != keyspace.MaxBound || len(pieces) > maxPieceCount {
			t.Fatalf("%d pieces end at %q, expected at most %d through the last key", len(pieces), start, maxPieceCount)
		}
	})
}
