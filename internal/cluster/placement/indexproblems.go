package placement

import (
	"fmt"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// minObstacleDuration is how long an index may wait for its disk, for shards or for bodies before the status names it.
const minObstacleDuration = 30 * time.Second

type obstacleDescription struct {
	text        string
	minDuration time.Duration
	// isNotice is set if the partition's other searches advance.
	isNotice bool
}

var obstacleDescriptions = map[topologypb.IndexObstacle]obstacleDescription{
	topologypb.IndexObstacle_INDEX_OBSTACLE_MEMORY: {
		text: "have stopped advancing, since their node has too many objects for its memory; they move if another has room, and otherwise add memory or nodes",
	},
	topologypb.IndexObstacle_INDEX_OBSTACLE_DEFECT: {
		text: "failed because of a defect in Quire, and refuse searches until they are rebuilt; the node's log has the cause",
	},
	topologypb.IndexObstacle_INDEX_OBSTACLE_DISK: {
		text: "cannot advance until their files are written; check the node's disk, its free space and its index directory", minDuration: minObstacleDuration,
	},
	topologypb.IndexObstacle_INDEX_OBSTACLE_SHARDS: {
		text: "cannot advance, since they cannot read their shards; check the node's log, and start the nodes that are down", minDuration: minObstacleDuration,
	},
	topologypb.IndexObstacle_INDEX_OBSTACLE_BODIES: {
		text:        "have bodies that they cannot read or extract, which delay the text searches of their scopes; the node's log has the cause",
		minDuration: minObstacleDuration, isNotice: true,
	},
	topologypb.IndexObstacle_INDEX_OBSTACLE_REBUILD_MEMORY: {
		text: "have no memory for their rebuild, and answer from the old index; add memory or nodes, or run `quire index drop`", isNotice: true,
	},
}

// assessIndexes adds a sentence for each obstacle of the index partitions. None lowers ToleratedFailures.
func (p *planner) assessIndexes(a *Assessment) {
	partitionsByObstacle := make([][]*topologypb.IndexPartition, len(topologypb.IndexObstacle_name))
	for _, partition := range p.Map.IndexPartitions {
		report := p.findReport(partition)
		description, isKnown := obstacleDescriptions[report.GetObstacle()]
		if isKnown && p.getMember(partition.Builder).IsUp && report.ObstacleMs >= uint64(description.minDuration.Milliseconds()) {
			partitionsByObstacle[report.Obstacle] = append(partitionsByObstacle[report.Obstacle], partition)
		}
	}
	for obstacle, partitions := range partitionsByObstacle {
		if len(partitions) == 0 {
			continue
		}
		description := obstacleDescriptions[topologypb.IndexObstacle(obstacle)]
		sentence := fmt.Sprintf("%d of %d index partitions, such as %d on node %d, %s", len(partitions), len(p.Map.IndexPartitions), partitions[0].Id, partitions[0].Builder, description.text)
		if description.isNotice {
			a.Notices = append(a.Notices, sentence)
		} else {
			a.Problems = append(a.Problems, sentence)
		}
	}
	var notices []string
	for _, m := range p.members {
		if m.IsUp && m.Report.GetIsIndexUnwritable() && !m.isFull {
			notices = append(notices, fmt.Sprintf("node %d at %s cannot write index files, and receives no index partitions; check its log and its index directory", m.Id, m.Address))
		}
	}
	a.Notices = append(a.Notices, truncateSentences(notices)...)
}
