package bindings

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"weak"

	"github.com/RoaringBitmap/roaring/v2"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/paging"
)

// Binding is the indexed state of one key.
type Binding struct {
	Key string
	// Version is the commit that wrote the key.
	Version uint64
	Size    uint64
	// WriteTimeMs is at most object.MaxWriteTimeMs.
	WriteTimeMs uint64
	// Attributes is an encoding of package attributes, of at most maxAttributeBytes.
	Attributes string
	// Document is the text document of the body, or 0 if the body is not text.
	Document uint32
}

// Change is one write of a commit. A delete uses only Key and Version.
type Change struct {
	Binding
	IsDelete bool
}

// Set holds the bindings at every version of an interval. It is immutable and safe for concurrent use.
type Set struct {
	from, through uint64
	// baseRoot is the tree at from, and root the tree at through. log leads from one to the other.
	baseRoot, root *node
	log            redoLog
	// cache has the pages of the trees and of the log. It may be nil.
	cache *paging.Cache

	lineageID    uint64
	hasSuccessor atomic.Bool
	// treeBytes is the memory of root, and intervalBytes an upper bound of what baseRoot and log add.
	treeBytes, intervalBytes int64
	// lineageBytes is the sum of intervalBytes over the lineage so far.
	lineageBytes int64

	// cachedView is the last View that was expensive to build. It lasts until a garbage collection.
	cacheMutex sync.Mutex
	cachedView weak.Pointer[View]
}

// Loader builds a Set from bindings in ascending key order.
type Loader struct {
	packer  packer
	version uint64
	lastKey []byte
}

// NewLoader returns a Loader of the state at version. cache may be nil, and then evicts no page.
func NewLoader(cache *paging.Cache, version uint64) *Loader {
	return &Loader{packer: packer{cache: cache, lineageID: lastID.Add(1), countLimit: maxPackedCount}, version: version}
}

// Add copies binding. It panics unless the key is above the previous one.
func (l *Loader) Add(binding Binding) {
	if binding.Key <= string(l.lastKey) {
		panic(fmt.Sprintf("bindings: loaded key %q is not above the previous key %q", binding.Key, l.lastKey))
	}
	l.lastKey = append(l.lastKey[:0], binding.Key...)
	l.packer.addBinding(&binding)
}

// GetMemoryBytes returns an estimate of the memory of the added bindings.
func (l *Loader) GetMemoryBytes() int64 { return l.packer.leafBytes }

// Finish returns the Set, whose interval is the Loader's version alone. The Loader is then unusable.
func (l *Loader) Finish() *Set {
	leaves := l.packer.takeLeaves()
	root := buildRoot(0, leaves)
	return &Set{
		from: l.version, through: l.version, baseRoot: root, root: root,
		cache: l.packer.cache, lineageID: l.packer.lineageID, treeBytes: sumMemoryBytes(leaves.children),
	}
}

// Apply returns the Set whose interval ends at through and includes the last version of s. The
// changes are in version order, above the interval of s and at most through; it panics otherwise.
// A delete of an absent key has no effect. Apply retains neither changes nor their strings.
//
// Apply may be called more than once on one Set. Later calls start a lineage that copies each page
// on its first put.
func (s *Set) Apply(changes []Change, through uint64) *Set {
	return s.ApplyInSteps(changes, through, func() {})
}

// ApplyInSteps is Apply that calls beginStep before every few changes, so that the caller can yield its processor.
func (s *Set) ApplyInSteps(changes []Change, through uint64, beginStep func()) *Set {
	s.checkVersionOrder(changes, through)
	next := &Set{from: s.through, through: through, baseRoot: s.root, cache: s.cache, lineageID: s.inheritLineage()}
	if s.log.GetCount() == 0 {
		next.from = s.from
	}
	treeEditor := newEditor(s.cache, s.root, next.lineageID)
	next.log = treeEditor.applyAndLog(changes, beginStep)
	next.root = treeEditor.root
	next.treeBytes = s.treeBytes + treeEditor.grownBytes
	next.intervalBytes = int64(next.log.GetCount()) + max(treeEditor.allocatedBytes-treeEditor.grownBytes, 0)
	next.lineageBytes = s.lineageBytes + next.intervalBytes
	return next
}

// ReplaceDocuments returns the last version of s, with each document that is a key of replacements replaced
// by its value. It returns s if that version binds none of them.
func (s *Set) ReplaceDocuments(replacements map[uint32]uint32) *Set {
	if len(replacements) == 0 {
		return s
	}
	var replaced []Binding
	s.Scan(s.through, keyspace.FullRange, func(binding Binding) bool {
		if document, isFound := replacements[binding.Document]; isFound {
			binding.Key, binding.Document = strings.Clone(binding.Key), document
			replaced = append(replaced, binding)
		}
		return true
	})
	if len(replaced) == 0 {
		return s
	}
	treeEditor := newEditor(s.cache, s.root, s.inheritLineage())
	for index := range replaced {
		treeEditor.putBinding(&replaced[index])
	}
	return &Set{
		from: s.through, through: s.through, baseRoot: treeEditor.root, root: treeEditor.root, cache: s.cache, lineageID: treeEditor.lineageID,
		treeBytes: s.treeBytes + treeEditor.grownBytes, lineageBytes: s.lineageBytes + max(treeEditor.allocatedBytes-treeEditor.grownBytes, 0),
	}
}

// inheritLineage returns the lineage id of a new successor of s.
func (s *Set) inheritLineage() uint64 {
	if s.hasSuccessor.Swap(true) {
		return lastID.Add(1)
	}
	return s.lineageID
}

func (s *Set) checkVersionOrder(changes []Change, through uint64) {
	previous, minimum := s.through, s.through+1
	for index := range changes {
		previous = changes[index].Version
		if previous < minimum {
			panic(fmt.Sprintf("bindings: change %d has version %d; expected at least %d", index, previous, minimum))
		}
		minimum = previous
	}
	if through < previous {
		panic(fmt.Sprintf("bindings: through is %d; expected at least %d", through, previous))
	}
}

// GetInterval returns the first and the last version at which s is exact.
func (s *Set) GetInterval() (from, through uint64) { return s.from, s.through }

// GetCount returns the number of keys at the last version.
func (s *Set) GetCount() uint64 { return s.root.totals.Count }

// GetObjectBytes returns the summed size of the objects at the last version.
func (s *Set) GetObjectBytes() uint64 { return s.root.totals.Bytes }

// GetMemoryBytes returns an estimate of the memory that s keeps reachable, evicted pages included.
func (s *Set) GetMemoryBytes() int64 {
	return s.treeBytes + min(s.intervalBytes, int64(s.log.GetCount())+s.treeBytes)
}

// GetTreeBytes is GetMemoryBytes for the last version alone.
func (s *Set) GetTreeBytes() int64 { return s.treeBytes }

// GetUnsharedBytes returns an estimate of the memory that s keeps reachable and newer does not.
func (s *Set) GetUnsharedBytes(newer *Set) int64 {
	if newer.lineageID != s.lineageID || newer.lineageBytes < s.lineageBytes {
		return s.GetMemoryBytes()
	}
	supersededBytes := (newer.lineageBytes - newer.intervalBytes) - (s.lineageBytes - s.intervalBytes)
	return min(supersededBytes, s.GetMemoryBytes())
}

// Scan visits the bindings in keyRange at version, in key order, until visit returns false. A Key
// is valid only during its visit. version must lie in the interval.
func (s *Set) Scan(version uint64, keyRange keyspace.Range, visit func(Binding) bool) {
	var key []byte
	s.GetView(version, keyRange).VisitEntries("", func(entry Entry) bool {
		key = entry.appendKey(key[:0])
		return visit(entry.decodeBinding(aliasString(key)))
	})
}

// CollectDocuments returns every document that is bound at any version of the interval.
func (s *Set) CollectDocuments() *roaring.Bitmap {
	var documents []uint32
	s.log.visitChanges(s.through, func(change *Change) {
		if change.Document != 0 {
			documents = append(documents, change.Document)
		}
	})
	return roaring.Or((&View{root: s.baseRoot, keyRange: keyspace.FullRange}).BuildDocumentBitmap(), buildBitmap(documents))
}

// GetView returns the state of keyRange at version. It panics if version is outside the interval.
func (s *Set) GetView(version uint64, keyRange keyspace.Range) *View {
	if version < s.from || version > s.through {
		panic(fmt.Sprintf("bindings: version %d is outside the interval [%d, %d]", version, s.from, s.through))
	}
	s.cacheMutex.Lock()
	cached := s.cachedView.Value()
	s.cacheMutex.Unlock()
	if cached != nil && cached.version == version && cached.keyRange == keyRange {
		return cached
	}
	view := &View{root: s.root, version: version, keyRange: keyRange}
	isReplayed := version < s.through && s.log.GetCount() > 0
	if isReplayed {
		treeEditor := newEditor(s.cache, s.baseRoot, lastID.Add(1))
		treeEditor.isReplay = true
		s.log.visitChanges(version, func(change *Change) {
			if keyRange.Contains(change.Key) {
				treeEditor.applyChange(change)
			}
		})
		view.root = treeEditor.root
	}
	view.totals = sumTotals(view.root, keyspace.FullRange, keyRange)
	if isReplayed || view.totals.Count >= minCachedCount {
		s.cacheMutex.Lock()
		s.cachedView = weak.Make(view)
		s.cacheMutex.Unlock()
	}
	return view
}
