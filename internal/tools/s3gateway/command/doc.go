// Package command is the command line of quire-s3. It serves plain HTTP only on loopback, or behind a
// proxy that the operator has declared.
package command
