package certifier

import (
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// restartInterval is the number of keys for which a keySection holds one in decoded form.
const restartInterval = 128

type sectionKind uint8

// The kinds are in the order of the encoding.
const (
	sectionWriteKeys sectionKind = iota
	sectionReadKeys
	// sectionRangeBounds has the start and the end of each range.
	sectionRangeBounds
	sectionKindCount
)

// keySection gives random access to one list of keys of an encoded record.
type keySection struct {
	keyCount int
	restarts []keyPosition
}

// keyPosition is a decoded key, and the encoding that follows it.
type keyPosition struct {
	key    []byte
	isRead bool
	reader codec.Reader
}

// keyCursor decodes the keys of one section into a buffer that it reuses.
type keyCursor struct {
	keyPosition
	record *largeRecord
	kind   sectionKind
	// index is that of key, or -1 before the first one.
	index int
	// bases reads the write keys with which read keys and ranges share prefixes. It is created on first use.
	bases *keyCursor
}

func (r *largeRecord) newCursor(kind sectionKind) *keyCursor {
	return &keyCursor{record: r, kind: kind, index: -1}
}

// seekKey returns the key at index. It is valid until the cursor moves.
func (c *keyCursor) seekKey(index int) []byte {
	if restartIndex := index - index%restartInterval; c.index < restartIndex || c.index > index {
		restart := &c.record.sections[c.kind].restarts[index/restartInterval]
		c.key, c.isRead, c.reader, c.index = append(c.key[:0], restart.key...), restart.isRead, restart.reader, restartIndex
	}
	for c.index < index {
		c.readNextKey()
	}
	return c.key
}

// readNextKey fails c.reader if the key is malformed.
func (c *keyCursor) readNextKey() {
	c.index++
	if c.kind == sectionWriteKeys {
		c.readWriteKey()
		return
	}
	if isBased := c.kind == sectionReadKeys || c.index%2 == 0; isBased {
		if base := c.reader.ReadUvarint(); base > uint64(c.record.getWriteCount()) {
			c.reader.Fail()
		} else if base > 0 {
			if c.bases == nil {
				c.bases = c.record.newCursor(sectionWriteKeys)
			}
			c.key = append(c.key[:0], c.bases.seekKey(int(base)-1)...)
		}
	}
	c.key, c.isRead = c.reader.ReadKey(c.key), true
}

// readWriteKey also requires that the key is above the previous one, since checks search the write keys.
func (c *keyCursor) readWriteKey() {
	head := c.reader.ReadUvarint()
	literal, copied := c.record.encoded.readSuffix(&c.reader, c.record.hasCopies)
	sharedLength, previousByte := head>>1, -1
	if sharedLength > uint64(len(c.key)) {
		c.reader.Fail()
		return
	} else if sharedLength < uint64(len(c.key)) {
		previousByte = int(c.key[sharedLength])
	}
	c.key, c.isRead = append(append(c.key[:sharedLength], literal...), copied...), head&1 != 0
	if len(c.key) > keyspace.MaxKeyBytes || len(c.key) == int(sharedLength) || int(c.key[sharedLength]) <= previousByte {
		c.reader.Fail()
	}
}
