package pagestore

import (
	"bytes"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard/store"
)

// A full disk has no space for a copy of each page that a delete changes. There an edit keeps the stored page
// as its base, and the directory holds a patch: a bitmap of the removed entries of the base, with a length
// prefix, and then the added entries as a page. A patched page is clean, so its eviction writes nothing.

const (
	// A patch with added entries is at most 1/patchSizeDivisor of its page.
	patchSizeDivisor = 4
	// directoryEntryBytes approximates a page in an encoded group, without its patch.
	directoryEntryBytes = 48
)

// patchedLocation precedes the location, the size and the patch of a patched page in an encoded group.
var patchedLocation = location{length: 2}

// basePage is the stored content of a page, without its patch. The zero value has no entries.
type basePage struct {
	location location
	data     []byte
}

// loadBase returns the zero value unless the disk is full, and p is stored and readable.
func (w *worker) loadBase(p *page) basePage {
	if freeBytes, reservedBytes := w.config.Disk.EstimateSpace(); freeBytes >= reservedBytes {
		return basePage{}
	}
	source := p.getLocation()
	if source.file == 0 {
		return basePage{}
	}
	data, err := w.files.read(source, w.baseBuffer)
	if err != nil || !isValidPage(data) {
		// The edit reports the damage, unless it finds p in the cache.
		return basePage{}
	}
	w.baseBuffer = data
	w.files.markReferenced(source.file, w.epoch)
	return basePage{location: source, data: data}
}

// attachPatch makes the dirty image clean, unless the patch of its puts would take too much memory.
func (s *Store) attachPatch(image *pageImage, base basePage, mutations []object.Mutation) {
	if base.data == nil || image.size == 0 {
		return
	}
	patch := computePatch(base.data, image.data)
	if !store.HasPut(mutations) || len(patch) <= image.size/patchSizeDivisor && s.patchBytes.Load() < s.options.CacheBytes/2 {
		image.location, image.patch = base.location, patch
	}
}

// countPatchChange accounts for the replacement of the patch previous by next.
func (s *Store) countPatchChange(previous, next string) {
	addedBytes := len(next) - len(previous)
	if addedBytes == 0 {
		return
	}
	s.patchBytes.Add(int64(addedBytes))
	if previous == "" {
		addedBytes += directoryEntryBytes
	}
	if addedBytes > 0 {
		s.pendingPatchBytes.Add(int64(addedBytes))
		s.config.Disk.AddPendingBytes(addedBytes)
	}
}

func (s *Store) clearPendingPatchBytes() {
	s.config.Disk.AddPendingBytes(-int(s.pendingPatchBytes.Swap(0)))
}

// seekEntry is seek that also requires the version and the descriptor of expected.
func (c *cursor) seekEntry(key string, expected entry) bool {
	return c.seek(key) && c.getEntry().getVersion() == expected.getVersion() && bytes.Equal(c.getEntry().getDescriptor(), expected.getDescriptor())
}

// visitDifference calls visit for each entry of data that other lacks.
func visitDifference(data, other []byte, visit func(index int, key string, current entry)) {
	position, index := cursor{data: other}, 0
	visitEntries(data, func(_ int, keyBytes []byte, current entry) {
		if key := string(keyBytes); !position.seekEntry(key, current) {
			visit(index, key, current)
		}
		index++
	})
}

// computePatch returns the patch that turns base into content, or "" if they are equal.
func computePatch(base, content []byte) string {
	var bitmap []byte
	visitDifference(base, content, func(index int, _ string, _ entry) {
		bitmap = append(bitmap, make([]byte, index/8+1-len(bitmap))...)
		bitmap[index/8] |= 1 << (index % 8)
	})
	var added editor
	visitDifference(content, base, func(_ int, key string, current entry) { added.replaceEntry(key, current) })
	if len(bitmap) == 0 && len(added.output) == 0 {
		return ""
	}
	return string(append(codec.AppendBytes(nil, bitmap), added.output...))
}

// applyPatch returns the content of a page, which is base itself without a patch.
func applyPatch(base []byte, patch string) (content []byte, isValid bool) {
	if isValid = isValidPage(base); !isValid || patch == "" {
		return base, isValid
	}
	reader := codec.NewReader([]byte(patch))
	bitmap, added := reader.ReadBytes(), reader.GetRemaining()
	if reader.Err() != nil || !isValidPage(added) {
		return nil, false
	}
	removals, index := editor{cursor: cursor{data: base}, output: make([]byte, 0, len(base))}, 0
	visitEntries(base, func(_ int, key []byte, _ entry) {
		if index/8 < len(bitmap) && bitmap[index/8]&(1<<(index%8)) != 0 {
			removals.removeKey(string(key))
		}
		index++
	})
	puts := editor{cursor: cursor{data: removals.finishPage()}}
	visitEntries(added, func(_ int, key []byte, current entry) { puts.replaceEntry(string(key), current) })
	return puts.finishPage(), true
}
