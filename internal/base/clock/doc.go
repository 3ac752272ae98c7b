// Package clock measures ages that include the time for which the machine was suspended.
//
// The monotonic clock stops during a suspend, and the wall clock can step back. An age is the larger of
// the two differences, so use it only where an age that is too high is safe, as for a lease.
package clock
