package history

import (
	"iter"
	"slices"
	"sort"
	"strings"

	"github.com/RaduBerinde/btreemap"
)

const modelTreeDegree = 16

// revision is one write of a key. A nil content is a deletion, which may be of an absent key.
type revision struct {
	version uint64
	content *Content
}

// keyHistory holds the revisions of one key in ascending order of version.
type keyHistory struct {
	key       string
	revisions []revision
}

// countThrough returns the number of revisions at or below version.
func (h *keyHistory) countThrough(version uint64) int {
	return sort.Search(len(h.revisions), func(index int) bool { return h.revisions[index].version > version })
}

func (h *keyHistory) getObject(version uint64) (object Object, exists bool) {
	count := h.countThrough(version)
	if count == 0 || h.revisions[count-1].content == nil {
		return Object{}, false
	}
	current := h.revisions[count-1]
	return Object{Key: h.key, Version: current.version, Content: *current.content}, true
}

// model is the store at every version.
type model struct {
	keys *btreemap.BTreeMap[string, *keyHistory]
}

func newModel() *model {
	return &model{keys: btreemap.New[string, *keyHistory](modelTreeDegree, strings.Compare)}
}

// applyChanges adds the writes of a commit, and returns the histories of their keys. version must not
// be below that of an earlier call.
func (m *model) applyChanges(version uint64, changes map[string]*Content) []*keyHistory {
	written := make([]*keyHistory, 0, len(changes))
	for key, content := range changes {
		_, history, isKnown := m.keys.Get(key)
		if !isKnown {
			history = &keyHistory{key: key}
			m.keys.ReplaceOrInsert(key, history)
		}
		history.revisions = append(history.revisions, revision{version: version, content: content})
		written = append(written, history)
	}
	return written
}

// scanHistories yields, in key order, every key ever written that query matches, ignoring its limit.
func (m *model) scanHistories(query Query) iter.Seq[*keyHistory] {
	return func(yield func(*keyHistory) bool) {
		if !query.IsListing {
			if _, history, isKnown := m.keys.Get(query.Key); isKnown {
				yield(history)
			}
			return
		}
		for key, history := range m.keys.Ascend(btreemap.GE(max(query.Key, query.StartKey)), btreemap.Max[string]()) {
			if !strings.HasPrefix(key, query.Key) || !yield(history) {
				return
			}
		}
	}
}

// getItemName returns the name under which query shows key: its child prefix, or the key itself.
func getItemName(query Query, key string) (name string, isPrefix bool) {
	if !query.IsListing || query.IsRecursive {
		return key, false
	}
	segment, _, isNested := strings.Cut(key[len(query.Key):], "/")
	if !isNested {
		return key, false
	}
	return key[:len(query.Key)+len(segment)+1], true
}

// answer is the correct result of a Query.
type answer struct {
	objects  []Object
	prefixes []string
	// firstKeys holds the first key under each of prefixes.
	firstKeys []string
	// lastName is the item at which the limit was reached, or "".
	lastName string
	// nextKey is the first key after that item, or "".
	nextKey string
}

func (m *model) answerQuery(query Query, version uint64) answer {
	var result answer
	previousName := ""
	for history := range m.scanHistories(query) {
		name, isPrefix := getItemName(query, history.key)
		if name == previousName {
			continue
		}
		object, exists := history.getObject(version)
		switch {
		case !exists:
			continue
		case result.lastName != "":
			result.nextKey = history.key
			return result
		case isPrefix:
			result.prefixes, result.firstKeys = append(result.prefixes, name), append(result.firstKeys, history.key)
		default:
			result.objects = append(result.objects, object)
		}
		if previousName = name; len(result.objects)+len(result.prefixes) == query.Limit {
			result.lastName = name
		}
	}
	return result
}

// overwrite is a write, after a snapshot, to a key on which a query at that snapshot depends.
type overwrite struct {
	query   Query
	key     string
	version uint64
}

// witnessRule selects those of the revisions of a child prefix's first key that count. There is at least one.
type witnessRule func([]revision) []revision

func selectAllWrites(revisions []revision) []revision { return revisions }

// selectDeletions returns the writes that may abort a transaction.
func selectDeletions(revisions []revision) []revision {
	return slices.DeleteFunc(slices.Clone(revisions), func(write revision) bool { return write.content != nil })
}

// selectFinalDeletion returns the write that must abort a transaction.
func selectFinalDeletion(revisions []revision) []revision {
	return selectDeletions(revisions[len(revisions)-1:])
}

// findOverwrites returns the first write in (snapshot, through] of each key on which queries depend.
// A listing depends on every key up to its limit, present or not, except that it depends on only
// the first key of each child prefix that it returned, as selectWrites states.
func (m *model) findOverwrites(queries []Query, snapshot, through uint64, selectWrites witnessRule) []overwrite {
	var found []overwrite
	for _, query := range queries {
		result := m.answerQuery(query, snapshot)
		for history := range m.scanHistories(query) {
			name, _ := getItemName(query, history.key)
			if result.lastName != "" && name > result.lastName {
				break
			}
			writes := history.revisions[history.countThrough(snapshot):history.countThrough(max(snapshot, through))]
			if index, isChild := slices.BinarySearch(result.prefixes, name); isChild && result.firstKeys[index] != history.key {
				continue
			} else if isChild && len(writes) > 0 {
				writes = selectWrites(writes)
			}
			if len(writes) > 0 {
				found = append(found, overwrite{query: query, key: history.key, version: writes[0].version})
			}
		}
	}
	return found
}
