// Package placement decides which nodes hold which roles and data. Everything here is a pure
// function of a cluster map and of the nodes' reports; the controller proposes the results.
//
// With fault tolerance f there are 2f+1 voters, and each shard and blob group has max(3, f+1)
// members, on distinct hosts and spread over zones where the nodes allow it. A write is
// acknowledged at f+1 copies, and never at one unless the cluster has one storage node.
//
// PlanNextMap takes one step toward that state. All progress is in the map, so any leader continues
// where another one stopped.
//
// Invariants:
//   - Copy first, delete last. A move names its joining and leaving nodes, and the leaving ones stay
//     members until the joining ones have reported their copies.
//   - A stripe changes its shard only to one with the same replicas, while neither has a move.
//   - Each acknowledged write of a blob group is on write_quorum of its members. If the end of a move
//     does not prove that, the leaving members count as holders until they have handed off their items.
//   - Each write quorum spans f+1 hosts, and no f hosts have a majority of the votes, as far as the members allow
//     that. A node that is down keeps its copy or its vote if the only successors would break this.
//   - The map's fault tolerance rises only after every shard, blob group and voter provides it.
//   - No move starts on the last writable blob group.
//   - A mass failure delays only the repairs that leave two running copies, and by a bounded time.
//   - A blob group leaves the map only if it is sealed, has no pending handoff, and all members report it
//     empty at its epoch.
//   - A fragment holder is replaced only by a successor that has reported all fragments. A coding ends only when all members
//     report their replicas at the group's epoch.
//   - A node that is down for less than the repair delay loses no data and no vote.
//   - The planner changes nothing unless a majority of all members is up and none is undecided, and never removes a member.
package placement
