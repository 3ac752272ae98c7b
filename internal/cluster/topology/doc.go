// Package topology describes which node holds which role and data.
//
// Map is the immutable, indexed form of the replicated cluster map. View is one node's latest copy
// of the map and the watermarks; it may lag the log but never moves backward. Placement is a pure
// function of the map.
package topology
