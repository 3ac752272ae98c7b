// Package placement decides which nodes hold which roles and data. Everything here is a pure
// function of a cluster map and of the nodes' reports; the controller proposes the results.
//
// With fault tolerance f there are 2f+1 voters, and each shard and blob group has max(3, f+1)
// members, on distinct hosts and spread over zones where the nodes allow it. A write is
// acknowledged at f+1 copies, and never at one unless the cluster has one storage node.
package placement
