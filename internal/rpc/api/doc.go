// Package api declares the public schema as methods of the framed protocol. The Go client calls
// them and a gateway handles them. A method's name is that of its RPC in proto/quire/v1.
package api
