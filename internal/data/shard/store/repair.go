package store

// RepairingStore is a Store whose writes skip damaged data, and that keeps those writes in memory in case
// the damage is transient. Both methods are Writer methods, but GetSkippedBytes may be called at any time.
type RepairingStore interface {
	Store
	// GetSkippedBytes returns about the size of the skipped writes. A checkpoint that begins while it is
	// not 0 discards the damaged data for good.
	GetSkippedBytes() int64
	// RepairDamage applies the skipped writes whose data is readable again. It returns nil if none
	// remains and the data of damage, an error of this store, is readable too.
	RepairDamage(damage error) error
}
