package object

import (
	"encoding/binary"
	"sort"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// The value of TagMoves is a step function over the keys that get a value, so it holds for any subset of them, and
// the move of a whole folder is one step. A step is the shortest bound that separates it from the previous key, and
// then 0 for keys that no move wrote. Otherwise it has 1 plus the length of the destinations' prefix, and the
// sources' prefix that this one replaces. A key is its own source if it gets a new object after a move took its old one.

// moveStep describes the keys from start to the start of the next step.
type moveStep struct {
	start string
	moveRule
}

// moveRule derives a source from a destination. The zero value derives none.
type moveRule struct {
	isMove                 bool
	destinationPrefixBytes int
	sourcePrefix           string
}

// MoveEncoder builds the value of TagMoves.
type MoveEncoder struct {
	// Encoded is empty unless a key has a source.
	Encoded     []byte
	lastStep    moveStep
	previousKey string
}

// AddKey takes each key that gets a value, in ascending order. source is empty unless a move wrote the key.
func (e *MoveEncoder) AddKey(key, source string) {
	if !e.lastStep.derivesSource(key, source) {
		step := moveStep{start: key[:keyspace.GetCommonPrefixLength(e.previousKey, key)+1]}
		e.Encoded = codec.AppendKey(e.Encoded, e.lastStep.start, step.start)
		if source == "" {
			e.Encoded = append(e.Encoded, 0)
		} else {
			step.moveRule = newMoveRule(key, source)
			e.Encoded = codec.AppendKey(binary.AppendUvarint(e.Encoded, uint64(step.destinationPrefixBytes+1)), step.start, step.sourcePrefix)
		}
		e.lastStep = step
	}
	e.previousKey = key
}

func newMoveRule(key, source string) moveRule {
	for key != "" && source != "" && key[len(key)-1] == source[len(source)-1] {
		key, source = key[:len(key)-1], source[:len(source)-1]
	}
	return moveRule{isMove: true, destinationPrefixBytes: len(key), sourcePrefix: source}
}

func (r moveRule) derivesSource(key, source string) bool {
	if !r.isMove || len(key) < r.destinationPrefixBytes {
		return source == ""
	}
	return len(source) >= len(r.sourcePrefix) && source[:len(r.sourcePrefix)] == r.sourcePrefix && source[len(r.sourcePrefix):] == key[r.destinationPrefixBytes:]
}

// Moves is the decoded value of TagMoves.
type Moves []moveStep

// DecodeMoves appends the moves of c to moves. It stops at a malformed step.
func (c Commit) DecodeMoves(moves Moves) Moves {
	encoded, _ := c.Fields.Find(TagMoves)
	var startBuffer, sourceBuffer [128]byte
	start := startBuffer[:0]
	for reader := codec.NewReader(encoded); len(reader.GetRemaining()) > 0; {
		start = reader.ReadKey(start)
		step := moveStep{start: string(start)}
		if code := min(reader.ReadUvarint(), keyspace.MaxKeyBytes+1); code > 0 {
			step.moveRule = moveRule{isMove: true, destinationPrefixBytes: int(code - 1), sourcePrefix: string(reader.ReadKey(append(sourceBuffer[:0], start...)))}
		}
		if reader.Err() == nil {
			moves = append(moves, step)
		}
	}
	return moves
}

// FindSource reports whether a move wrote key, to which the commit gives a value. Its source is then sourcePrefix
// followed by key[destinationPrefixBytes:]. That may be key itself, as TagMoves describes.
func (m Moves) FindSource(key string) (sourcePrefix string, destinationPrefixBytes int, isMove bool) {
	count := sort.Search(len(m), func(index int) bool { return m[index].start > key })
	if count == 0 {
		return "", 0, false
	}
	rule := m[count-1].moveRule
	return rule.sourcePrefix, rule.destinationPrefixBytes, rule.isMove && rule.destinationPrefixBytes <= len(key)
}
