// Package knownissue marks a test as expected to fail. It shows a bug of docs/known-issues.md, or a limit that its own page documents.
//
// Such a test has a name that starts with TestKnownIssue, and asserts the right behavior like any other:
//
//	func TestKnownIssueDeleteOnFullDisk(t *testing.T) {
//		knownissue.ExpectFailure(t, "the delete returned no_space")
//		...
//	}
//
// Its body runs in a child process, and must fail there with the expected message, on every run. If it passes, or
// fails with another message or panic, the test fails. With QUIRE_KNOWN_ISSUES=run the body runs as an ordinary
// test, which shows the bug.
//
// If QUIRE_KNOWN_ISSUES_REPORT names a file, each test appends its result to it.
package knownissue
