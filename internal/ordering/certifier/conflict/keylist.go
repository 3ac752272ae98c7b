package conflict

import (
	"bytes"

	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// KeyList is a list of keys that is divided into groups of neighbors in one folder.
type KeyList struct {
	groups []keyGroup
}

// keyGroup has 1 to maxGroupKeyCount keys, all in one folder.
type keyGroup struct {
	folder hashedPath
	keys   [][]byte
}

// Assign makes l refer to keys. Any order is correct, and ascending order is fastest.
func (l *KeyList) Assign(keys [][]byte) {
	l.groups = l.groups[:0]
	for len(keys) > 0 {
		path, count := getFolderPath(keys[0]), 1
		for ; count < min(len(keys), maxGroupKeyCount); count++ {
			if key := keys[count]; !bytes.HasPrefix(key, path) || bytes.IndexByte(key[len(path):], keyspace.Delimiter) >= 0 {
				break
			}
		}
		l.groups = append(l.groups, keyGroup{folder: hashPath(path), keys: keys[:count]})
		keys = keys[count:]
	}
}
