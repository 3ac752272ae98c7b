// Package knownissue marks a test of an open bug as expected to fail.
//
// Such a test has a name that starts with TestKnownIssue, and asserts the right behavior like any other:
//
//	func TestKnownIssueDeleteOnFullDisk(t *testing.T) {
//		knownissue.ExpectFailure(t, "the delete returned no_space")
//		...
//	}
//
// Its body runs in a child process, so that no failure, panic or hang of it fails the package. The environment
// variable QUIRE_KNOWN_ISSUES selects another mode:
//
//	run     runs the body as an ordinary test, which shows the bug
//	strict  fails unless the body fails with the expected message
//
// If QUIRE_KNOWN_ISSUES_REPORT names a file, each test appends its result to it.
package knownissue
