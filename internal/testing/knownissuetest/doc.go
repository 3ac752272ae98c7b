// Package knownissuetest shows the open bugs that need a whole cluster. Each test asserts the correct
// behavior, and is marked as an expected failure by package knownissue.
package knownissuetest
