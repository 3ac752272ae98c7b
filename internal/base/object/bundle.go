package object

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"strings"
	"unsafe"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

const bundleFormatVersion = 1

// Mutation is the write of one key.
type Mutation struct {
	Key string
	// Descriptor is an encoded Descriptor, or empty for a delete.
	Descriptor []byte
}

// IsDelete reports whether m removes its key.
func (m Mutation) IsDelete() bool { return len(m.Descriptor) == 0 }

// Commit is the mutations of one committed transaction, sorted by key.
type Commit struct {
	Version keyspace.Version
	// TimeMs is the Unix time that the log assigned. It never decreases as Version rises, and is 0 for a commit of
	// release 0.4.0 or earlier.
	TimeMs uint64
	// Fields are those of the bundle.
	Fields    codec.Fields
	Mutations []Mutation
}

// Entry is the state of one key at a snapshot.
type Entry struct {
	Key string
	// Version is the commit that last wrote Key, or 0 if Key is absent.
	Version keyspace.Version
	// Descriptor is an encoded Descriptor, or empty if Key is absent.
	Descriptor []byte
}

// Exists reports whether the key is present.
func (e Entry) Exists() bool { return len(e.Descriptor) > 0 }

// BundleHash is the result of HashBundle.
type BundleHash = [sha256.Size]byte

// BatchRef locates a batch of bundles.
type BatchRef struct {
	GroupID uint64
	BatchID uint64
}

// BundleRef locates and authenticates one bundle.
type BundleRef struct {
	Batch BatchRef
	// Index is the position of the bundle in its batch.
	Index uint32
	Hash  BundleHash
}

// AppendBundle appends the encoding of mutations, which are sorted by key and have distinct keys.
func AppendBundle(buffer []byte, mutations []Mutation, fields codec.Fields) []byte {
	return append(appendMutations(append(buffer, bundleFormatVersion), "", mutations), fields...)
}

// appendMutations encodes the first key relative to previous.
func appendMutations(buffer []byte, previous string, mutations []Mutation) []byte {
	keyBytes := 0
	for _, mutation := range mutations {
		keyBytes += len(mutation.Key)
	}
	buffer = binary.AppendUvarint(binary.AppendUvarint(buffer, uint64(len(mutations))), uint64(keyBytes))
	for _, mutation := range mutations {
		buffer = codec.AppendBytes(codec.AppendKey(buffer, previous, mutation.Key), mutation.Descriptor)
		previous = mutation.Key
	}
	return buffer
}

// GetDecodedBundleBytes returns the memory of bundle and of its decoded mutations, whose keys are not compressed.
func GetDecodedBundleBytes(bundle []byte) int {
	reader := codec.NewReader(bundle)
	reader.ReadUint8()
	mutationCount := reader.ReadCount()
	return len(bundle) + mutationCount*int(unsafe.Sizeof(Mutation{})) + int(min(reader.ReadUvarint(), uint64(mutationCount)*keyspace.MaxKeyBytes))
}

// DecodeBundle appends the mutations of bundle to mutations. Their descriptors and the fields alias bundle, and
// their keys share one allocation.
func DecodeBundle(mutations []Mutation, bundle []byte) ([]Mutation, codec.Fields, error) {
	reader := codec.NewReader(bundle)
	if version := reader.ReadUint8(); version != bundleFormatVersion {
		return nil, nil, fmt.Errorf("bundle has format version %d, expected %d: %w", version, bundleFormatVersion, codec.ErrMalformed)
	}
	mutationCount := reader.ReadCount()
	var keys strings.Builder
	keys.Grow(int(min(reader.ReadUvarint(), uint64(mutationCount)*keyspace.MaxKeyBytes)))
	var keyBuffer [keyspace.MaxKeyBytes + 1]byte
	key := keyBuffer[:0]
	for range mutationCount {
		key = reader.ReadKey(key)
		offset := keys.Len()
		keys.Write(key)
		mutations = append(mutations, Mutation{Key: keys.String()[offset:], Descriptor: reader.ReadBytes()})
	}
	fields, err := reader.FinishWithFields()
	if err != nil {
		return nil, nil, fmt.Errorf("bundle of %d bytes: %w", len(bundle), err)
	}
	return mutations, fields, nil
}
