package gateway

import (
	"context"
	"sync"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/rpc/admission"
)

const (
	// MetadataEntryBytes is a decoded entry of metadata without its text.
	MetadataEntryBytes = 96
	// chunkListFactor is the memory of decoded chunk references for each byte of their encoding.
	chunkListFactor = 4
)

// memoryMeter adds the allocations of a request to the reservation of ctx, in steps of over maxUnreservedBytes.
// After an error the request must end, or call freeAllBytes.
type memoryMeter struct {
	ctx context.Context
	// key selects the flow.
	key string

	mutex sync.Mutex
	// reservedBytes may start with an earlier reservation that covers the first allocations.
	usedBytes, reservedBytes int
}

// chargeBytes is called before an allocation of byteCount.
func (m *memoryMeter) chargeBytes(byteCount int) error {
	return m.addUsedBytes(byteCount, func(missingBytes int64) error { return admission.ReserveMemory(m.ctx, m.key, missingBytes) })
}

// chargeAllocatedBytes is called directly after an allocation whose size is bounded, but was unknown.
func (m *memoryMeter) chargeAllocatedBytes(byteCount int) error {
	return m.addUsedBytes(byteCount, func(missingBytes int64) error { return admission.ReserveAllocatedMemory(m.ctx, missingBytes) })
}

func (m *memoryMeter) addUsedBytes(byteCount int, reserveBytes func(int64) error) error {
	m.mutex.Lock()
	m.usedBytes += byteCount
	missingBytes := m.usedBytes - m.reservedBytes
	if missingBytes <= maxUnreservedBytes {
		m.mutex.Unlock()
		return nil
	}
	m.reservedBytes = m.usedBytes
	m.mutex.Unlock()
	err := reserveBytes(int64(missingBytes))
	if err != nil {
		m.mutex.Lock()
		m.reservedBytes -= missingBytes
		m.mutex.Unlock()
	}
	return err
}

// freeBytes makes charged bytes available to later charges. They stay reserved.
func (m *memoryMeter) freeBytes(byteCount int) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usedBytes -= byteCount
}

func (m *memoryMeter) freeAllBytes() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.usedBytes = 0
}

// decodeHeader is Descriptor.DecodeHeader. Metadata of many short entries takes 25 times its encoding.
func (m *memoryMeter) decodeHeader(descriptor *object.Descriptor, encoded []byte) error {
	if err := descriptor.DecodeHeader(encoded); err != nil {
		return err
	}
	return m.chargeMetadata(descriptor.Metadata)
}

// decodeDescriptor is Descriptor.Decode.
func (m *memoryMeter) decodeDescriptor(descriptor *object.Descriptor, encoded []byte) error {
	if err := m.decodeHeader(descriptor, encoded); err != nil {
		return err
	}
	return m.decodeBody(descriptor, encoded)
}

// decodeBody completes the result of decodeHeader.
func (m *memoryMeter) decodeBody(descriptor *object.Descriptor, encoded []byte) error {
	if object.HasChunks(encoded) {
		if err := m.chargeAllocatedBytes(chunkListFactor * len(encoded)); err != nil {
			return err
		}
	}
	return descriptor.Decode(encoded)
}

func (m *memoryMeter) chargeMetadata(metadata map[string]string) error {
	if len(metadata) == 0 {
		return nil
	}
	return m.chargeAllocatedBytes(measureMetadataBytes(metadata))
}

func measureMetadataBytes(metadata map[string]string) int {
	if len(metadata) == 0 {
		return 0
	}
	byteCount := 2 * MetadataEntryBytes
	for name, value := range metadata {
		byteCount += MetadataEntryBytes + len(name) + len(value)
	}
	return byteCount
}
