package gateway

import (
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"sync/atomic"

	"github.com/dchest/siphash"

	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/ordering/recency"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// A seal is a keyed hash and a suffix, the low bits of its version. A forger gets one guess for each request.
const (
	sealHashBytes = 8
	sealBytes     = sealHashBytes + 4
)

// descriptorSealer authenticates the statement that a key had a descriptor at a version, so that a
// client can carry it from a replica to a gateway. See journal/home-replica.md.
type descriptorSealer struct {
	getSecrets func() auth.Secrets
	cache      atomic.Pointer[sealKeyCache]
}

type sealKey struct{ key0, key1 uint64 }

// sealKeyCache has the sealKey of each secret.
type sealKeyCache struct {
	secrets []auth.SigningKey
	keys    []sealKey
}

// getKeys returns the keys that verify a seal. The first one seals.
func (s *descriptorSealer) getKeys() []sealKey {
	secrets := s.getSecrets().Uploads
	if cached := s.cache.Load(); cached != nil && &cached.secrets[0] == &secrets[0] {
		return cached.keys
	}
	derived := &sealKeyCache{secrets: secrets}
	for _, secret := range secrets {
		mac := hmac.New(sha256.New, secret)
		mac.Write([]byte("descriptor seals, version 1"))
		key := mac.Sum(nil)
		derived.keys = append(derived.keys, sealKey{binary.LittleEndian.Uint64(key), binary.LittleEndian.Uint64(key[8:])})
	}
	s.cache.Store(derived)
	return derived.keys
}

func computeSeal[Key string | []byte](s sealKey, snapshot keyspace.Version, key Key, header, tail []byte) uint64 {
	var buffer [512]byte
	message := codec.AppendBytes(binary.LittleEndian.AppendUint64(buffer[:0], snapshot), key)
	return siphash.Hash(s.key0, s.key1, append(append(message, header...), tail...))
}

func encodeSealSuffix(snapshot keyspace.Version) []byte {
	return binary.LittleEndian.AppendUint32(nil, uint32(snapshot))
}

// sealTails returns the tails of page, each followed by the seal of its entry without the suffix.
func (s *descriptorSealer) sealTails(snapshot keyspace.Version, page shard.Page) ([]byte, error) {
	entryCount, _ := object.MeasureListing(page.PackedEntries)
	sealed := make([]byte, 0, len(page.Tails)+entryCount*(sealHashBytes+1))
	activeKey := s.getKeys()[0]
	err := object.VisitDescriptors(page.PackedEntries, page.Tails, func(key, header, tail []byte, hasTail bool) {
		if !hasTail {
			sealed = append(sealed, 0)
			return
		}
		sealed = append(binary.AppendUvarint(sealed, uint64(len(tail)+sealHashBytes+1)), tail...)
		sealed = binary.LittleEndian.AppendUint64(sealed, computeSeal(activeKey, snapshot, key, header, tail))
	})
	return sealed, err
}

// openSources verifies the sealed sources of writes, and sets the source of each that is known to be unchanged from
// its seal through snapshot. It reports whether a seal has the version snapshot itself. With hasRetiredKeys it ignores
// a seal that it cannot verify, so that the source is read.
func (s *descriptorSealer) openSources(snapshot keyspace.Version, writes []write, recentWrites *recency.Table, hasRetiredKeys bool) (isSnapshotSealed bool, err error) {
	for index := range writes {
		w := &writes[index]
		if len(w.sealedSource) == 0 {
			continue
		}
		source, version := s.openSeal(snapshot, w.key, w.sealedSource)
		if source == nil && hasRetiredKeys {
			continue
		} else if source == nil || w.isRecursive {
			return false, errcode.New(errcode.InvalidArgument, "writes[%d]: sealed_source was not issued for key %q at or before snapshot %d", index, w.key, snapshot)
		}
		if version == snapshot || version >= recentWrites.FindOldestEquivalentVersion(snapshot, w.key) {
			w.source, isSnapshotSealed = source, isSnapshotSealed || version == snapshot
		}
	}
	return isSnapshotSealed, nil
}

// openSeal returns the descriptor that key had at a version up to snapshot, or nil if sealed is not authentic.
func (s *descriptorSealer) openSeal(snapshot keyspace.Version, key string, sealed []byte) (descriptor []byte, version keyspace.Version) {
	length := len(sealed) - sealBytes
	if length <= 0 {
		return nil, 0
	}
	version = snapshot - uint64(uint32(snapshot)-binary.LittleEndian.Uint32(sealed[length+sealHashBytes:]))
	isSealedBy := func(candidate sealKey) bool {
		return binary.LittleEndian.Uint64(sealed[length:]) == computeSeal(candidate, version, key, sealed[:length], nil)
	}
	if version > snapshot || !slices.ContainsFunc(s.getKeys(), isSealedBy) {
		return nil, 0
	}
	return sealed[:length:length], version
}
