package lease

// ID identifies a folder lease, a range lease or both, and is 0 for none. Clients know it as the ticket of a turn.
type ID uint64

// Gateways of release 0.6.0 test rangeBit too.
const rangeBit = 1 << 47

// NewFolderID returns the id of a folder lease without a range lease.
func NewFolderID(randomBits uint64) ID { return ID(randomBits&^rangeBit | 1<<63) }

// NewRangeID returns the id of a range lease, which a folder lease may share.
func NewRangeID(randomBits uint64) ID { return ID(rangeBit | randomBits%rangeBit) }

// HasRanges reports whether id is a result of NewRangeID.
func (id ID) HasRanges() bool { return id&rangeBit != 0 }
