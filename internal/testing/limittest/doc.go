// Package limittest checks on real processes with 1 GiB of memory each that one token's costliest
// requests, at and past each limit and on every interface, neither exhaust a process nor fail a neighbor.
//
// The tests run on Linux only, and not under the race detector, which multiplies resident memory.
package limittest
