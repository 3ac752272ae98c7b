package changejournal

import (
	"fmt"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// ValidateBlock returns an error unless the bounds of block are ordered versions that enclose its ascending commits.
func ValidateBlock(block Block) error {
	if block.After < keyspace.InitialVersion || block.Through < block.After {
		return fmt.Errorf("journal block has After %d and Through %d, expected %d <= After <= Through", block.After, block.Through, keyspace.InitialVersion)
	}
	previous := block.After
	for _, commit := range block.Commits {
		if commit.Version <= previous || commit.Version > block.Through {
			return fmt.Errorf("journal block has commit %d, expected a version in (%d, %d]", commit.Version, previous, block.Through)
		}
		previous = commit.Version
	}
	return nil
}

// validateStoredBlock is ValidateBlock for a block that was read. It reports a violation as damage.
func validateStoredBlock(block Block) error {
	if err := ValidateBlock(block); err != nil {
		return fmt.Errorf("%w: %w", wal.ErrCorrupt, err)
	}
	return nil
}

// decodeValidCommits returns the commits of block, unless they would exceed maxBytes or lie outside its bounds.
func decodeValidCommits(block Block, body []byte, maxBytes int) (_ []object.Commit, err error) {
	if block.Commits, err = decodeBodyWithLimit(body, block.batches, maxBytes); err != nil {
		return nil, err
	}
	if block.hasZeroAfter {
		block.After = max(block.After, keyspace.InitialVersion)
		_, block.Commits = SplitCommits(block.Commits, block.After)
	}
	return block.Commits, validateStoredBlock(block)
}

// boundsRepairer corrects, in the order of a scan, the two invalid blocks that RetireFiles of release 0.5.0 has written:
//
//   - An empty block after version X has Through 0 instead of X.
//   - If a commit arrived during its write, the next block has After 0 instead of X. It also repeats some earlier commits.
type boundsRepairer struct {
	// knownAfter is 0, or a version at or above the true After of a block with After 0 at the current position.
	knownAfter keyspace.Version
}

// repairBounds leaves a block whose true After is unknown with an empty interval, so that nothing relies on its commits.
func (r *boundsRepairer) repairBounds(block *Block, hasCommits bool) error {
	switch {
	case block.Through == 0 && !hasCommits:
		block.Through, r.knownAfter = block.After, block.After
	case block.hasZeroAfter && r.knownAfter == 0:
		block.After = block.Through
	case block.hasZeroAfter:
		block.After = min(r.knownAfter, block.Through)
	default:
		r.knownAfter = 0
	}
	return validateStoredBlock(*block)
}
