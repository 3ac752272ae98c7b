package conflict

import (
	"bytes"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const (
	// The folders and chunks of a generation take at most folderBytesPerKey for each of its keys, beyond
	// limits.baseFolderBytes. They repeat shared prefixes, so one key can take 16 KiB there.
	folderBytesPerKey = 128
	// bytesPerFolder is a slot of a folderTable that is half full.
	bytesPerFolder = 64
)

// generation holds writes in (baseVersion, lastVersion], with versions relative to baseVersion.
//
// Each write is in the versions of its folder and that folder's ancestors, and it is either in a
// chunk of its folder or in the tree. The subtreeVersion of each folder is in the tree, unless the
// folder is in its parent's stale list. The writes in overflow are in none of these structures.
type generation struct {
	baseVersion, lastVersion keyspace.Version
	keyCount                 int
	limits                   *limits
	folders                  folderTable
	chunks                   arena
	tree                     tree
	// overflow has the writes that arrived while the folders and chunks exceeded their budget.
	overflow tree
}

// getRelativeSnapshot requires snapshot < g.lastVersion.
func (g *generation) getRelativeSnapshot(snapshot keyspace.Version) uint32 {
	return uint32(max(snapshot, g.baseVersion) - g.baseVersion)
}

func (g *generation) getMemoryBytes() int {
	return g.folders.getMemoryBytes() + g.chunks.getSize() + g.tree.getMemoryBytes() + g.overflow.getMemoryBytes()
}

func (g *generation) exceedsFolderBudget() bool {
	return g.folders.folderCount*bytesPerFolder+g.folders.paths.getSize()+g.chunks.getSize() > g.limits.baseFolderBytes+g.keyCount*folderBytesPerKey
}

// addGroup records the writes of keys, which are all in folder.
func (g *generation) addGroup(folder hashedPath, keys [][]byte, absoluteVersion keyspace.Version) {
	g.lastVersion = absoluteVersion
	g.keyCount += len(keys)
	version := uint32(absoluteVersion - g.baseVersion)
	if g.exceedsFolderBudget() {
		for _, key := range keys {
			g.overflow.insertKey(g.overflow.getRoot(), key, version)
		}
		return
	}
	id, path := g.folders.insertFolder(folder), folder.path
	f := g.folders.getFolder(id)
	f.directVersion = version
	if int(f.pendingCount)+len(keys) <= g.limits.pendingCount {
		f.pendingCount += uint16(len(keys))
		f.newestChunk = storeChunk(&g.chunks, keys, len(path), version, f.newestChunk)
	} else {
		folderNode := g.tree.insertPath(g.tree.getRoot(), path, version)
		for _, key := range keys {
			g.tree.insertKey(folderNode, key[len(path):], version)
		}
	}
	for f.subtreeVersion != version {
		f.subtreeVersion = version
		if f.parent == 0 {
			return
		}
		parent := g.folders.getFolder(f.parent)
		if f.nextStale == 0 {
			g.markStale(parent, f, id)
		}
		id, f = f.parent, parent
	}
}

// markStale adds child, which has the given id, to the stale list of parent. If that list is full,
// it updates the tree instead.
func (g *generation) markStale(parent, child *folder, id folderID) {
	if int(parent.pendingCount) >= g.limits.pendingCount {
		g.tree.insertPath(g.tree.getRoot(), g.folders.getPath(child), child.subtreeVersion)
		return
	}
	if child.nextStale = parent.firstStaleChild; child.nextStale == 0 {
		child.nextStale = id
	}
	parent.firstStaleChild = id
	parent.pendingCount++
}

// scanChunks offers each pending name of f that is newer than snapshot to visit, or else moves it to
// the tree. Scanning a name costs far less than indexing it, but is repeated by every check.
func (g *generation) scanChunks(f *folder, path []byte, snapshot uint32, mayIndex bool, visit func(name []byte)) {
	scannedCount := 0
	for c := loadChunk(&g.chunks, f.newestChunk); c.version > snapshot; c = loadChunk(&g.chunks, c.previous) {
		if scannedCount += c.nameCount; mayIndex && scannedCount > g.limits.scanCount {
			g.indexChunks(f, path, snapshot)
			return
		}
		for range c.nameCount {
			visit(c.readName())
		}
	}
}

// indexChunks moves the chunks of f that are newer than snapshot to the tree.
func (g *generation) indexChunks(f *folder, path []byte, snapshot uint32) {
	var folderNode *node
	for c := loadChunk(&g.chunks, f.newestChunk); c.version > snapshot; c = loadChunk(&g.chunks, c.previous) {
		if folderNode == nil {
			folderNode = g.tree.insertPath(g.tree.getRoot(), path, c.version)
		}
		for range c.nameCount {
			g.tree.insertKey(folderNode, c.readName(), c.version)
		}
		f.newestChunk = c.previous
		f.pendingCount -= uint16(c.nameCount)
	}
}

// indexStaleChildren puts the subtreeVersion of each child folder of f in the tree.
func (g *generation) indexStaleChildren(f *folder, path []byte) {
	if f.firstStaleChild == 0 {
		return
	}
	folderNode := g.tree.insertPath(g.tree.getRoot(), path, f.subtreeVersion)
	for f.firstStaleChild != 0 {
		child := g.folders.getFolder(f.firstStaleChild)
		g.tree.insertPath(folderNode, g.folders.getPath(child)[len(path):], child.subtreeVersion)
		if f.firstStaleChild == child.nextStale {
			child.nextStale = 0
		}
		f.firstStaleChild, child.nextStale = child.nextStale, 0
		f.pendingCount--
	}
}

// hasStaleChildInRange reports whether a stale child of f was written after snapshot, and lies wholly in [start, end).
func (g *generation) hasStaleChildInRange(f *folder, start, end []byte, snapshot uint32) bool {
	for id, previous := f.firstStaleChild, folderID(0); id != previous; {
		child := g.folders.getFolder(id)
		if child.subtreeVersion > snapshot {
			if path := g.folders.getPath(child); bytes.Compare(start, path) <= 0 && bytes.Compare(path, end) < 0 && !bytes.HasPrefix(end, path) {
				return true
			}
		}
		id, previous = child.nextStale, id
	}
	return false
}

// countCleanKeys returns how many leading keys, which are all in folder, were not written
// after snapshot.
func (g *generation) countCleanKeys(folder hashedPath, keys [][]byte, snapshot uint32) int {
	keys = keys[:g.overflow.countCleanKeys(keys, snapshot)]
	f, path := g.folders.findNewerFolder(folder, snapshot), folder.path
	if f == nil || f.directVersion <= snapshot {
		return len(keys)
	}
	g.scanChunks(f, path, snapshot, true, func(name []byte) { keys = keys[:countKeysBefore(keys, len(path), name)] })
	folderNode := g.tree.findNewerNode(g.tree.getRoot(), path, snapshot)
	for index := 0; folderNode != nil && index < len(keys); index++ {
		if n := g.tree.findNewerNode(folderNode, keys[index][len(path):], snapshot); n != nil && n.keyVersion > snapshot {
			return index
		}
	}
	return len(keys)
}

// countKeysBefore returns the index of the first key with the given name, or len(keys).
func countKeysBefore(keys [][]byte, pathLength int, name []byte) int {
	for index, key := range keys {
		if bytes.Equal(key[pathLength:], name) {
			return index
		}
	}
	return len(keys)
}

// isRangeWritten requires start < end, and that every key between them starts with the path of folder.
//
// A folder that is a prefix of neither bound lies wholly inside or wholly outside the range. So only
// the prefixes of the bounds need their direct writes and their child folders examined.
// The names and folders that it moves to the tree are subtracted from indexBudget.
func (g *generation) isRangeWritten(folder hashedPath, start, end []byte, snapshot uint32, indexBudget *int) bool {
	path := folder.path
	if g.folders.findNewerFolder(folder, snapshot) == nil {
		return false
	}
	if g.scanFolders(start, len(path), start, end, snapshot, indexBudget) {
		return true
	}
	if bytes.HasPrefix(end, path) {
		// No key under a folder that equals end is in the range.
		bound := end[:len(end)-1]
		if pathLength := findNextFolder(bound, len(path)); pathLength > 0 && g.scanFolders(bound, pathLength, start, end, snapshot, indexBudget) {
			return true
		}
	}
	return g.tree.isSubtreeWritten(g.tree.getRoot(), start, end, snapshot)
}

// scanFolders visits the folders that are prefixes of bound, from the one with pathLength bytes
// down. It returns true if one has a pending write in [start, end) after snapshot. Otherwise any
// such write is in the tree. Once indexBudget is spent, it compares the pending writes in place.
func (g *generation) scanFolders(bound []byte, pathLength int, start, end []byte, snapshot uint32, indexBudget *int) (isWritten bool) {
	for !isWritten {
		path := bound[:pathLength]
		f := g.folders.findNewerFolder(hashPath(path), snapshot)
		if f == nil {
			break
		}
		pendingCount, mayIndex := f.pendingCount, *indexBudget >= int(f.pendingCount)
		if startName, endName, isOverlapping := clipBounds(path, start, end); isOverlapping && f.directVersion > snapshot {
			g.scanChunks(f, path, snapshot, mayIndex, func(name []byte) {
				isWritten = isWritten || bytes.Compare(startName, name) <= 0 && (len(endName) == 0 || bytes.Compare(name, endName) < 0)
			})
		}
		if mayIndex {
			g.indexStaleChildren(f, path)
			*indexBudget -= int(pendingCount - f.pendingCount)
		} else {
			isWritten = isWritten || g.hasStaleChildInRange(f, start, end, snapshot)
		}
		if pathLength = findNextFolder(bound, pathLength); pathLength == 0 {
			break
		}
	}
	return isWritten
}

// findNextFolder returns the length of the shortest folder path in bound that is longer than
// pathLength, or 0.
func findNextFolder(bound []byte, pathLength int) int {
	if index := bytes.IndexByte(bound[pathLength:], keyspace.Delimiter); index >= 0 {
		return pathLength + index + 1
	}
	return 0
}
