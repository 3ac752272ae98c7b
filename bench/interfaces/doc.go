// Command interfaces times the put and get of a small and a large object through each interface: the Go client, gRPC,
// JSON, plain HTTP, S3 and the CLI. It starts three nodes and an S3 gateway on loopback, verifies every body, and prints a
// Markdown table of medians. The last row is the machine's limit: three synced files, and one loopback connection.
package main
