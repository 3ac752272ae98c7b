// Package quirebackend runs the benchmark on Quire. It uses only the public client.
package quirebackend
