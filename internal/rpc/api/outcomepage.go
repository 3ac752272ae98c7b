package api

// SuspensionPage is the last page of ExportOutcomes while the cluster refuses chosen ids for lack of outcomes.
// Importing it ends the import, and starts that refusal. No other page has its first byte.
const SuspensionPage = "\x03"

// A page of decisions is DecisionPageFormat and up to MaxPageDecisionCount decisions of PagedDecisionBytes each.
const (
	DecisionPageFormat   = 1
	PagedDecisionBytes   = 16 + 8 + 1
	MaxPageDecisionCount = 8192
)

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
