package history

import (
	"encoding/json"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/knownissue"
)

const missedViolationMessage = "the checker reports no violation"

// A page token is valid while its version is in the read window, unless its scope exceeds the limits of a restore.
func TestKnownIssueCheckerAcceptsAnEarlyExpiryOfAPageToken(t *testing.T) {
	knownissue.ExpectFailure(t, missedViolationMessage)
	s := newIndexScript()
	s.header.SnapshotWindow, s.byName["text"].Error = time.Minute, ErrorSnapshotTooOld
	if s.checkFile(t).ViolationCount == 0 {
		t.Errorf("%s for snapshot_too_old at the latest version, in a scope of 5 objects", missedViolationMessage)
	}
}

func TestKnownIssueCheckerIgnoresTheUnindexedCount(t *testing.T) {
	knownissue.ExpectFailure(t, missedViolationMessage)
	s := newIndexScript()
	// SearchPage lacks the field, so the count is stated as in a search response.
	if err := json.Unmarshal([]byte(`{"unindexed": 99}`), &s.byName["text"].Search.Pages[0]); err != nil {
		t.Fatal(err)
	}
	if s.checkFile(t).ViolationCount == 0 {
		t.Errorf("%s for 99 unindexed objects in a scope of 5 objects", missedViolationMessage)
	}
}
