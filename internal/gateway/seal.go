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
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// sealBytes is the size of a seal. A forger gets one guess for each request.
const sealBytes = 8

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

// sealTails returns the tails of page, each followed by the seal of its entry.
func (s *descriptorSealer) sealTails(snapshot keyspace.Version, page shard.Page) ([]byte, error) {
	entryCount, _ := object.MeasureListing(page.PackedEntries)
	sealed := make([]byte, 0, len(page.Tails)+entryCount*(sealBytes+1))
	activeKey := s.getKeys()[0]
	err := object.VisitDescriptors(page.PackedEntries, page.Tails, func(key, header, tail []byte, hasTail bool) {
		if !hasTail {
			sealed = append(sealed, 0)
			return
		}
		sealed = append(binary.AppendUvarint(sealed, uint64(len(tail)+sealBytes+1)), tail...)
		sealed = binary.LittleEndian.AppendUint64(sealed, computeSeal(activeKey, snapshot, key, header, tail))
	})
	return sealed, err
}

// openSources verifies the sealed sources of writes and removes their seals. It reports whether there is one.
func (s *descriptorSealer) openSources(snapshot keyspace.Version, writes []write) (hasSource bool, err error) {
	for index := range writes {
		w := &writes[index]
		if len(w.sealedSource) == 0 {
			continue
		}
		length := len(w.sealedSource) - sealBytes
		isSealedBy := func(key sealKey) bool {
			return binary.LittleEndian.Uint64(w.sealedSource[length:]) == computeSeal(key, snapshot, w.key, w.sealedSource[:length], nil)
		}
		if length <= 0 || w.isRecursive || !slices.ContainsFunc(s.getKeys(), isSealedBy) {
			return false, errcode.New(errcode.InvalidArgument, "writes[%d]: sealed_source was not issued for key %q at snapshot %d", index, w.key, snapshot)
		}
		w.source, hasSource = w.sealedSource[:length:length], true
	}
	return hasSource, nil
}
