package bindings

import (
	"bytes"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"slices"
	"sync"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/paging"
)

// An encoded Set is a header block (format version, version, count) and then blocks of bindings.
// A block is a 4-byte length, the payload, and the CRC-32C of all lengths and payloads so far.
const (
	formatVersion    = 2
	targetBlockBytes = 64 << 10
	maxBlockBytes    = 2 * targetBlockBytes
	blockFieldBytes  = 4
)

// ErrCorrupt reports an encoded Set that is truncated, damaged or in an unknown format.
var ErrCorrupt = errors.New("corrupt path index")

func appendBinding(buffer []byte, previousKey string, binding *Binding) []byte {
	buffer = binary.AppendUvarint(codec.AppendKey(buffer, previousKey, binding.Key), binding.Version)
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, binding.Size), uint64(binding.Document))
	return codec.AppendBytes(binary.LittleEndian.AppendUint64(buffer, binding.WriteTimeMs), binding.Attributes)
}

// readBinding overwrites key, which holds the previous key. The binding's Key aliases it, and its Attributes the input.
func readBinding(reader *codec.Reader, key *[]byte) Binding {
	*key = reader.ReadKey(*key)
	version, size, document := reader.ReadUvarint(), reader.ReadUvarint(), reader.ReadUvarint()
	writeTimeMs, attributes := reader.ReadUint64(), reader.ReadBytes()
	if document > math.MaxUint32 || len(attributes) > maxAttributeBytes {
		reader.Fail()
	}
	return Binding{Key: aliasString(*key), Version: version, Size: size, WriteTimeMs: writeTimeMs, Attributes: aliasString(attributes), Document: uint32(document)}
}

// redoLog holds changes in version order, with prefix-compressed keys.
type redoLog struct{ paging.Array[byte] }

var logBufferPool = sync.Pool{New: func() any { return new([]byte) }}

// applyAndLog applies changes and returns their log. One pass does both, so that each key is loaded
// into the cache once.
func (e *editor) applyAndLog(changes []Change, beginStep func()) redoLog {
	if len(changes) == 0 {
		return redoLog{}
	}
	pooled := logBufferPool.Get().(*[]byte)
	defer logBufferPool.Put(pooled)
	// The pool is often empty after a long round, and growing by appends copies the log several times.
	const typicalChangeBytes = 64
	buffer, previousKey := slices.Grow((*pooled)[:0], typicalChangeBytes*len(changes)), ""
	for index := range changes {
		if index%prefetchedKeyCount == 0 {
			beginStep()
			group := changes[index:min(index+prefetchedKeyCount, len(changes))]
			prefetchKeys(group)
			prefetchPaths(e.root, group)
		}
		change := &changes[index]
		if change.IsDelete {
			buffer = binary.AppendUvarint(codec.AppendKey(append(buffer, 1), previousKey, change.Key), change.Version)
		} else {
			buffer = appendBinding(append(buffer, 0), previousKey, &change.Binding)
		}
		previousKey = change.Key
		e.applyChange(change)
	}
	*pooled = buffer
	return redoLog{paging.NewArray(e.cache, bytes.Clone(buffer))}
}

// visitChanges visits the changes with a version up to through. A change is valid only during its visit.
func (l redoLog) visitChanges(through uint64, visit func(*Change)) {
	var key []byte
	var change Change
	for reader := codec.NewReader(l.Load()); len(reader.GetRemaining()) > 0; {
		if change.IsDelete = reader.ReadUint8() == 1; change.IsDelete {
			key = reader.ReadKey(key)
			change.Binding = Binding{Key: aliasString(key), Version: reader.ReadUvarint()}
		} else {
			change.Binding = readBinding(&reader, &key)
		}
		if change.Version > through {
			return
		}
		visit(&change)
	}
}

// Encode writes the state at the last version of the interval.
func (s *Set) Encode(w io.Writer) error {
	var checksum uint32
	var err error
	block := make([]byte, blockFieldBytes)
	writeBlock := func() {
		binary.LittleEndian.PutUint32(block, uint32(len(block)-blockFieldBytes))
		checksum = codec.UpdateChecksum(checksum, block)
		_, err = w.Write(binary.LittleEndian.AppendUint32(block, checksum))
		block = block[:blockFieldBytes]
	}
	block = binary.AppendUvarint(binary.AppendUvarint(append(block, formatVersion), s.through), s.GetCount())
	if writeBlock(); err != nil {
		return err
	}
	var previousKey []byte
	s.Scan(s.through, keyspace.FullRange, func(binding Binding) bool {
		block = appendBinding(block, aliasString(previousKey), &binding)
		previousKey = append(previousKey[:0], binding.Key...)
		if len(block) >= targetBlockBytes {
			writeBlock()
		}
		return err == nil
	})
	if len(block) > blockFieldBytes {
		writeBlock()
	}
	return err
}

// Decode reads exactly the bytes that Encode wrote, and keeps the bindings in keyRange. The Set's interval is a single version.
// finishBlock runs after each block, and its error ends the call.
func Decode(cache *paging.Cache, r io.Reader, keyRange keyspace.Range, finishBlock func() error) (*Set, error) {
	blocks := blockReader{source: r}
	header, err := blocks.readBlock()
	if err != nil {
		return nil, err
	}
	format, version, remainingCount := header.ReadUint8(), header.ReadUvarint(), header.ReadUvarint()
	if format != formatVersion || header.Finish() != nil {
		return nil, fmt.Errorf("%w: header of format version %d is invalid; expected version %d", ErrCorrupt, format, formatVersion)
	}
	loader := NewLoader(cache, version)
	var key, previousKey []byte
	for remainingCount > 0 {
		block, err := blocks.readBlock()
		if err != nil {
			return nil, err
		}
		for ; len(block.GetRemaining()) > 0; remainingCount-- {
			binding := readBinding(&block, &key)
			if block.Err() != nil || remainingCount == 0 || binding.Key <= string(previousKey) || binding.Key >= keyspace.MaxBound {
				return nil, fmt.Errorf("%w: invalid binding after key %q", ErrCorrupt, previousKey)
			}
			if previousKey = append(previousKey[:0], key...); keyRange.Contains(binding.Key) {
				loader.Add(binding)
			}
		}
		if err := finishBlock(); err != nil {
			return nil, err
		}
	}
	return loader.Finish(), nil
}

type blockReader struct {
	source   io.Reader
	buffer   []byte
	checksum uint32
}

// readBlock returns a verified payload, which is valid until the next call.
func (b *blockReader) readBlock() (codec.Reader, error) {
	b.buffer = b.buffer[:0]
	if err := b.readMore(blockFieldBytes); err != nil {
		return codec.Reader{}, err
	}
	length := binary.LittleEndian.Uint32(b.buffer)
	if length > maxBlockBytes {
		return codec.Reader{}, fmt.Errorf("%w: block has %d bytes; the limit is %d", ErrCorrupt, length, maxBlockBytes)
	}
	if err := b.readMore(int(length) + blockFieldBytes); err != nil {
		return codec.Reader{}, err
	}
	end := blockFieldBytes + length
	b.checksum = codec.UpdateChecksum(b.checksum, b.buffer[:end])
	if b.checksum != binary.LittleEndian.Uint32(b.buffer[end:]) {
		return codec.Reader{}, fmt.Errorf("%w: block checksum mismatch", ErrCorrupt)
	}
	return codec.NewReader(b.buffer[blockFieldBytes:end]), nil
}

func (b *blockReader) readMore(length int) error {
	start := len(b.buffer)
	b.buffer = slices.Grow(b.buffer, length)[:start+length]
	_, err := io.ReadFull(b.source, b.buffer[start:])
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) {
		return fmt.Errorf("%w: input is truncated", ErrCorrupt)
	}
	return err
}
