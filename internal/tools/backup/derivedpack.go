package backup

import (
	"crypto/sha256"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
)

// packBuilder adds derived packs to a scratch database and a manifest.
type packBuilder struct {
	scratch  *scratch
	options  Options
	manifest *manifest
	// origin has each body of objects that the scratch database lacks.
	origin    digest
	objects   table
	packBytes int64
}

// addObject must be called in key order. It moves info from Options.Prefix to the destination.
func (b *packBuilder) addObject(info quire.ObjectInfo) error {
	if b.options.isPartial() {
		info = removePromotion(info)
		info.Key = b.options.getDestination() + info.Key[len(b.options.Prefix):]
		if err := keyspace.ValidateKey(info.Key); err != nil {
			return fmt.Errorf("restore into %.100q: %w", info.Key, err)
		}
	}
	itemBytes, isHidden := getPackedBytes(&info), keyspace.IsHidden(info.Key)
	if len(b.objects) == maxPackObjectCount || b.packBytes+itemBytes > maxPackBytes || isHidden != b.objects.hasHiddenRecords() {
		if err := b.finishPack(); err != nil {
			return err
		}
	}
	if b.objects, b.packBytes = append(b.objects, info), b.packBytes+itemBytes; !isHidden {
		b.manifest.objectCount++
		b.manifest.byteCount += info.Size
	}
	return nil
}

func (b *packBuilder) finishPack() error {
	if len(b.objects) == 0 {
		return nil
	}
	encodedTable := b.objects.encodeTable()
	name := sha256.Sum256(encodedTable)
	if b.manifest.packs, b.objects, b.packBytes = append(b.manifest.packs, name), b.objects[:0], 0; name == b.origin {
		return nil
	}
	return b.scratch.setValue(scratchPack, name, slices.Concat(b.origin[:], encodedTable))
}

// readAnyPack is readPackFile that also finds a derived pack.
func (s store) readAnyPack(name digest, withBodies bool) (table, map[digest][]byte, error) {
	if s.scratch == nil {
		return s.readPackFile(name, withBodies)
	}
	value, isDerived, err := s.scratch.getValue(scratchPack, name)
	if err != nil {
		return nil, nil, err
	} else if !isDerived {
		return s.readPackFile(name, withBodies)
	}
	objects, err := decodeTable(value[sha256.Size:])
	if err != nil || !withBodies {
		return objects, nil, err
	}
	var originBodies map[digest][]byte
	bodies := map[digest][]byte{}
	for _, info := range objects.listPackedBodies() {
		body, isFound, err := s.scratch.getValue(scratchBody, info.SHA256)
		if err == nil && !isFound && info.Size > 0 {
			if originBodies == nil {
				_, originBodies, err = s.readPackFile(digest(value), true)
			}
			body = originBodies[info.SHA256]
		}
		if err == nil && sha256.Sum256(body) != info.SHA256 {
			err = fmt.Errorf("%s lacks the body of key %q", s.scratch.directory, info.Key)
		}
		if err != nil {
			return nil, nil, err
		}
		bodies[info.SHA256] = body
	}
	return objects, bodies, nil
}
