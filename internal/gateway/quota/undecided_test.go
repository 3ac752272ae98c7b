package quota

import (
	"testing"

	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

func TestCommitThatEndsBelowAConstantFloorIsNotRetained(t *testing.T) {
	const conflictFloor = 10
	target, growth := &account{undecided: map[certifier.TransactionID]undecidedCommit{}}, object.Usage{Bytes: 600, ObjectCount: 1}
	target.finishExpired(conflictFloor)
	target.retainGrowth(Commit{Snapshot: conflictFloor - 1}, growth)
	if target.finishExpired(conflictFloor); len(target.undecided) != 0 || target.finished != growth {
		t.Errorf("undecided is %v and finished %v, expected no commit and %v", target.undecided, target.finished, growth)
	}
}
