// Package node wires the components of one server process together. It holds no logic of the
// store: it opens the data directory, serves the one port, and starts and stops everything in
// dependency order.
package node
