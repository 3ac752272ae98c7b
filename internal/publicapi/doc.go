// Package publicapi serves the public schema over its three protocols: the framed protocol of the
// Go client, gRPC, and JSON over HTTP. Each method is routed once and behaves the same on all three.
// Callers are authenticated before they reach this package.
package publicapi
