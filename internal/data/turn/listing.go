package turn

import "github.com/palisade-docs/quire/internal/base/keyspace"

// maxListingBytes bounds the listings of all turns of a partition.
const maxListingBytes = 1 << 20

// Listing is what the holder of a turn was shown, kept so that its commit need not read it again.
// The zero value is valid at no snapshot.
type Listing struct {
	Folder   string
	Snapshot keyspace.Version
	// PackedEntries and Tails are the input of object.VisitDescriptors. They include every key that
	// lies directly in Folder at Snapshot.
	PackedEntries, Tails []byte
}

func (l *Listing) getByteCount() int { return len(l.PackedEntries) + len(l.Tails) }

// SetListing keeps listing until the turn ends, if there is room.
func (t *Table) SetListing(ticket Ticket, listing Listing) {
	p := t.lockPartition(ticket)
	defer p.mutex.Unlock()
	if own := p.findHolder(ticket); own != nil && p.listingBytes+listing.getByteCount() <= maxListingBytes {
		p.listingBytes += listing.getByteCount() - own.listing.getByteCount()
		own.listing = listing
	}
}

// GetListing returns the listing of a turn that is still held, or else the zero value.
func (t *Table) GetListing(ticket Ticket) Listing {
	p := t.lockPartition(ticket)
	defer p.mutex.Unlock()
	if own := p.findHolder(ticket); own != nil {
		return own.listing
	}
	return Listing{}
}
