// Package plantedtest shows that the fault tests can fail. It plants one defect at a time, by a source
// substitution that `go test -overlay` compiles in, and requires that a named test catches it. No
// defect exists in the source or in any release binary. The package has no other code.
package plantedtest
