// Package cli implements the quire command, with one file for each subcommand.
//
// Flag names, JSON fields and exit codes are a public contract, which docs/cli.md describes.
// Standard output carries only results, and with --json exactly one JSON object. Progress, warnings
// and human-readable errors go to standard error. Human-readable output never contains a control
// character from a key or file name.
package cli
