package object

import "encoding/binary"

// Usage sums a set of objects, or is a difference of such sums.
type Usage struct{ Bytes, ObjectCount int64 }

// GetUsage returns the Usage of one encoded Descriptor or header, which is empty for an absent object.
func GetUsage(encoded []byte) Usage {
	// The size follows the format version and the flags.
	const sizeOffset = 2
	if len(encoded) <= sizeOffset {
		return Usage{}
	}
	size, _ := binary.Uvarint(encoded[sizeOffset:])
	return Usage{Bytes: int64(size), ObjectCount: 1}
}

// Add returns u + other.
func (u Usage) Add(other Usage) Usage {
	return Usage{u.Bytes + other.Bytes, u.ObjectCount + other.ObjectCount}
}

// Subtract returns u - other.
func (u Usage) Subtract(other Usage) Usage {
	return Usage{u.Bytes - other.Bytes, u.ObjectCount - other.ObjectCount}
}
