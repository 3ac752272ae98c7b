package conflict

import (
	"bytes"
	"encoding/binary"
	"hash/maphash"
	"strings"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// maxFolderDepth bounds the folders that one key creates. Deeper delimiters belong to its name.
	maxFolderDepth = 16
	foldersPerPage = 2048
	// pathLengthBytes precede each folder path in the arena.
	pathLengthBytes = 2
)

// pathSeed is random, so that no choice of paths fills one region of a folderTable.
var pathSeed = maphash.MakeSeed()

// hashedPath is the path of a folder, and its hash.
type hashedPath struct {
	path []byte
	hash uint64
}

func hashPath(path []byte) hashedPath { return hashedPath{path, maphash.Bytes(pathSeed, path)} }

// getParent requires a path that is not empty.
func (p hashedPath) getParent() hashedPath { return hashPath(trimName(p.path[:len(p.path)-1])) }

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
	folderCount, pageCount int
	paths                  arena
}

// newFolderTable requires a slotCount that is a power of two and at least foldersPerPage.
func newFolderTable(slotCount int) folderTable {
	return folderTable{pages: make([][]folder, slotCount/foldersPerPage)}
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

func (t *folderTable) getHomeSlot(hash uint64) uint32 {
	return uint32(hash) & uint32(t.getSlotCount()-1)
}

func getHashTag(hash uint64) uint16 { return uint16(hash >> 48) }

// findTag returns the first folder with hashTag from slot onward, or else the first unused slot.
func (t *folderTable) findTag(slot uint32, hashTag uint16) (id folderID, isFound bool) {
	for mask := uint32(t.getSlotCount() - 1); ; slot++ {
		slot &= mask
		page := t.pages[slot/foldersPerPage]
		if page == nil || page[slot%foldersPerPage].pathOffset == 0 {
			return folderID(slot + 1), false
		}
		if page[slot%foldersPerPage].hashTag == hashTag {
			return folderID(slot + 1), true
		}
	}
}

// probe returns the slot that holds folder, or else the unused slot for it.
func (t *folderTable) probe(folder hashedPath) (id folderID, isFound bool) {
	// The id of a slot is the number of the next one.
	for slot := t.getHomeSlot(folder.hash); ; slot = uint32(id) {
		if id, isFound = t.findTag(slot, getHashTag(folder.hash)); !isFound || bytes.Equal(t.getPath(t.getFolder(id)), folder.path) {
			return id, isFound
		}
	}
}

// findNewerFolder returns the folder at target if its subtree was written after snapshot, else nil.
func (t *folderTable) findNewerFolder(target hashedPath, snapshot uint32) *folder {
	if id, isFound := t.probe(target); isFound && t.getFolder(id).subtreeVersion > snapshot {
		return t.getFolder(id)
	}
	return nil
}

// insertFolder returns the id of inserted, and creates it and its ancestors if necessary.
func (t *folderTable) insertFolder(inserted hashedPath) folderID {
	id, isFound := t.probe(inserted)
	if isFound {
		return id
	}
	path := inserted.path
	if page := &t.pages[(id-1)/foldersPerPage]; *page == nil {
		*page = make([]folder, foldersPerPage)
		t.pageCount++
	}
	t.folderCount++
	f := t.getFolder(id)
	f.pathOffset, f.hashTag = t.paths.allocate(pathLengthBytes+len(path)), getHashTag(inserted.hash)
	stored := t.paths.getTail(f.pathOffset)
	binary.LittleEndian.PutUint16(stored, uint16(len(path)))
	copy(stored[pathLengthBytes:], path)
	if len(path) > 0 {
		f.parent = t.insertFolder(inserted.getParent())
	}
	return id
}

// ExceedsFolderCount reports whether sortedKeys may lie in more than maxCount folders, ancestors included.
func ExceedsFolderCount(sortedKeys []string, maxCount int) bool {
	if len(sortedKeys)*maxFolderDepth <= maxCount {
		return false
	}
	folderCount, previous := 0, ""
	for _, key := range sortedKeys {
		folderCount += min(maxFolderDepth, strings.Count(key[keyspace.GetCommonPrefixLength(previous, key):], string(keyspace.Delimiter)))
		previous = key
	}
	return folderCount > maxCount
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
