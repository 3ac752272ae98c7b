// Package healtest tests how a simulated cluster repairs itself, grows and shrinks. A scenario runs
// under recorded load, and its history is checked, unless it drops commits on purpose or needs empty
// blob groups. The package has no code besides its tests.
package healtest
