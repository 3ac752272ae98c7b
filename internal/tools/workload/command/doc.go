// Package command is the command line of the benchmark, for any workload.Backend.
//
// With --json, standard output holds exactly one JSON object, also after a failure. Progress goes
// to standard error.
package command
