// Package scenario is the common fixture of the fault tests: a simulated cluster with faulty disks,
// under the recorded load of package chaos. Only tests import it.
//
// Its windows are seconds long, so every kind of reclamation runs many times during a scenario.
package scenario
