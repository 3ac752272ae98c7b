package conflict

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"unsafe"

	"github.com/palisade-docs/quire/internal/keyspace"
)

const (
	// maxFolderDepth bounds the folders that one key creates. Deeper delimiters belong to its name.
	maxFolderDepth = 16
	foldersPerPage = 2048
	// pathLengthBytes precede each folder path in the arena.
	pathLengthBytes = 2
)

// folderID is a slot of a folderTable plus one. 0 is no folder.
type folderID uint32

// folder summarizes the writes under one path, which is empty or ends with a delimiter. Versions
// are relative to the generation. A folder fills half a cache line.
type folder struct {
	// pathOffset is 0 in an unused slot.
	pathOffset uint32
	parent     folderID
	// subtreeVersion is the newest write to a key that starts with the path.
	subtreeVersion uint32
	// directVersion is the newest write to a key whose folder this is.
	directVersion uint32
	// newestChunk starts the list of direct writes that are not in the tree, or is 0.
	newestChunk uint32
	// firstStaleChild starts the list of child folders whose subtreeVersion the tree lacks. The last
	// element's nextStale is its own id, and a folder that is not in the list has 0.
	firstStaleChild, nextStale folderID
	// pendingCount is the number of names and folders in those two lists.
	pendingCount uint16
	hashTag      uint16
}

// folderTable is a hash table with linear probing and a fixed capacity, so that ids are stable.
// Pages are allocated on first use.
type folderTable struct {
	pages                  [][]folder
	seed                   maphash.Seed
	folderCount, pageCount int
	paths                  arena
}

// newFolderTable requires a slotCount that is a power of two and at least foldersPerPage.
func newFolderTable(slotCount int) folderTable {
	return folderTable{pages: make([][]folder, slotCount/foldersPerPage), seed: maphash.MakeSeed()}
}

func (t *folderTable) getSlotCount() int { return len(t.pages) * foldersPerPage }

// isFull leaves room for the ancestors of one more folder.
func (t *folderTable) isFull() bool { return t.folderCount > t.getSlotCount()/8*5 }

func (t *folderTable) getMemoryBytes() int {
	return t.paths.getSize() + t.pageCount*foldersPerPage*int(unsafe.Sizeof(folder{}))
}

func (t *folderTable) getFolder(id folderID) *folder {
	return &t.pages[(id-1)/foldersPerPage][(id-1)%foldersPerPage]
}

func (t *folderTable) getPath(f *folder) []byte {
	stored := t.paths.getTail(f.pathOffset)
	return stored[pathLengthBytes:][:binary.LittleEndian.Uint16(stored)]
}

// probe returns the slot that holds path, or else the unused slot for it.
func (t *folderTable) probe(path []byte) (id folderID, hashTag uint16, isFound bool) {
	hash, mask := maphash.Bytes(t.seed, path), uint32(t.getSlotCount()-1)
	hashTag = uint16(hash >> 48)
	for slot := uint32(hash) & mask; ; slot = (slot + 1) & mask {
		page := t.pages[slot/foldersPerPage]
		if page == nil || page[slot%foldersPerPage].pathOffset == 0 {
			return folderID(slot + 1), hashTag, false
		}
		if f := &page[slot%foldersPerPage]; f.hashTag == hashTag && bytes.Equal(t.getPath(f), path) {
			return folderID(slot + 1), hashTag, true
		}
	}
}

// findNewerFolder returns the folder at path if its subtree was written after snapshot, else nil.
func (t *folderTable) findNewerFolder(path []byte, snapshot uint32) *folder {
	if id, _, isFound := t.probe(path); isFound && t.getFolder(id).subtreeVersion > snapshot {
		return t.getFolder(id)
	}
	return nil
}

// insertFolder returns the folder at path, and creates it and its ancestors if necessary.
func (t *folderTable) insertFolder(path []byte) folderID {
	id, hashTag, isFound := t.probe(path)
	if isFound {
		return id
	}
	if page := &t.pages[(id-1)/foldersPerPage]; *page == nil {
		*page = make([]folder, foldersPerPage)
		t.pageCount++
	}
	t.folderCount++
	f := t.getFolder(id)
	f.pathOffset, f.hashTag = t.paths.allocate(pathLengthBytes+len(path)), hashTag
	stored := t.paths.getTail(f.pathOffset)
	binary.LittleEndian.PutUint16(stored, uint16(len(path)))
	copy(stored[pathLengthBytes:], path)
	if len(path) > 0 {
		f.parent = t.insertFolder(trimName(path[:len(path)-1]))
	}
	return id
}

// trimName returns key through its last delimiter.
func trimName(key []byte) []byte { return key[:bytes.LastIndexByte(key, keyspace.Delimiter)+1] }

// getFolderPath returns key through its last delimiter, or through delimiter maxFolderDepth.
func getFolderPath(key []byte) []byte {
	path := trimName(key)
	for depth := bytes.Count(path, []byte{keyspace.Delimiter}); depth > maxFolderDepth; depth-- {
		path = trimName(path[:len(path)-1])
	}
	return path
}
