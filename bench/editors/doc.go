// Command editors saturates one folder through the Go, Python and TypeScript clients and over HTTP. Each transaction lists the
// folder and increments the count in the metadata of its manifest. Every caller runs alone, and then with half of the editors
// beside Go's. It starts three nodes on loopback, verifies the final count, and prints a Markdown table.
//
// Run it in the repository's root, after `npm --prefix clients/typescript ci`.
package main
