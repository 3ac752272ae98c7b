package object

import "github.com/palisade-docs/quire/internal/base/codec"

// The tags of descriptors and of bundles share one sequence. A writer emits a new required field only at a cluster
// version that includes it.
//
// A descriptor's field, such as an erasure code or a wrapped encryption key, never changes the meaning of the header,
// which listings carry alone. A bundle's field describes the transaction, so it holds for any subset of the mutations.
const (
	// TagPrincipal is the bundle field with the name of the principal that committed the transaction.
	TagPrincipal codec.Tag = 2
	// TagMoves is the bundle field with the sources of the keys that moves wrote. See MoveEncoder.
	TagMoves codec.Tag = 4
	// TagArchive is the bundle field with a page of the history that a restore imports. See package retention.
	TagArchive codec.Tag = 6
	// TagOriginalVersion is the descriptor field with the result of Entry.GetOriginalVersion.
	TagOriginalVersion codec.Tag = 8
)

// GetPrincipal returns the name of the principal that made c, or "" for a commit of release 0.4.0 or earlier.
func (c Commit) GetPrincipal() string {
	name, _ := c.Fields.Find(TagPrincipal)
	return string(name)
}
