package api

import "slices"

// SuspensionPage is the last page of ExportOutcomes while the cluster refuses chosen ids for lack of outcomes.
// Importing it ends the import, and starts that refusal. No other page has its first byte.
const SuspensionPage = "\x03"

// A page of decisions is DecisionPageFormat and up to MaxPageDecisionCount decisions of PagedDecisionBytes each.
const (
	DecisionPageFormat   = 1
	PagedDecisionBytes   = 16 + 8 + 1
	MaxPageDecisionCount = 8192
)

// SelectDecisions returns page with only its commits, or only its other decisions. It returns nil if none remains.
func SelectDecisions(page []byte, selectsCommits bool) (selected []byte) {
	for decision := range slices.Chunk(page[1:], PagedDecisionBytes) {
		// The last byte is the reason of an abort.
		if (decision[len(decision)-1] == 0) == selectsCommits {
			selected = append(selected, decision...)
		}
	}
	if selected == nil {
		return nil
	}
	return append([]byte{DecisionPageFormat}, selected...)
}

// OwnerPageCursor follows the last page of decisions, and NoDecisionsCursor does if there is none, so that an empty
// list of owners can be omitted. No cursor of those pages has their lengths.
const (
	OwnerPageCursor   = "owners"
	NoDecisionsCursor = "no-decisions"
)

// OwnerPageFormat is the first byte of the page of ExportOutcomes that lists the principals.
const OwnerPageFormat = 2

// UnknownOwnersPage stands for that page if the source, a cluster of release 0.3.0, exported only decisions.
const UnknownOwnersPage = "\x04"

// UnknownFormerOwnersPage is UnknownOwnersPage for a restore into the source, which knows the owners that are still valid.
const UnknownFormerOwnersPage = "\x05"
