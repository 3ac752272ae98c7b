// Package healtest tests how a simulated cluster repairs itself, grows and shrinks. Each scenario runs
// under recorded load, and its history is checked. The package has no code besides its tests.
package healtest
