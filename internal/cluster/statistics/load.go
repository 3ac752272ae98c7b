package statistics

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/cluster/statistics/statisticspb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// loadIntervalCount is the number of complete intervals that a response sums.
	loadIntervalCount  = 5
	maxListedLoadCount = 10
)

// loadTable sums requests by folder, tenant or node.
type loadTable[Key cmp.Ordered] map[Key]*statisticspb.Load

func sumLoads(sum, load *statisticspb.Load) {
	sum.CommitCount += load.GetCommitCount()
	sum.ReadCount += load.GetReadCount()
	sum.FailureCount += load.GetFailureCount()
	sum.RequestSeconds += load.GetRequestSeconds()
	sum.TurnCount += load.GetTurnCount()
	sum.TurnWaitSeconds += load.GetTurnWaitSeconds()
}

func (t *loadTable[Key]) addLoad(key Key, load *statisticspb.Load) {
	if *t == nil {
		*t = loadTable[Key]{}
	}
	if (*t)[key] == nil {
		(*t)[key] = &statisticspb.Load{}
	}
	sumLoads((*t)[key], load)
}

// listTopKeys returns at most limit keys. Those whose requests took at least window in total are first, by that time.
// The others follow by request count, so one delayed request does not rank an idle key. A node that
// serves forwarded requests has only their turns.
func (t loadTable[Key]) listTopKeys(limit int, window time.Duration) []Key {
	type entry struct {
		key            Key
		seconds, count float32
	}
	top := make([]entry, 0, limit+1)
	for key, load := range t {
		added := entry{key, max(load.RequestSeconds, load.TurnWaitSeconds), max(load.CommitCount+load.ReadCount, load.TurnCount)}
		if added.seconds < float32(window.Seconds()) {
			added.seconds = 0
		}
		index, _ := slices.BinarySearchFunc(top, added, func(a, b entry) int {
			return cmp.Or(cmp.Compare(b.seconds, a.seconds), cmp.Compare(b.count, a.count), cmp.Compare(a.key, b.key))
		})
		top = slices.Insert(top, index, added)[:min(len(top)+1, limit)]
	}
	keys := make([]Key, len(top))
	for index, listed := range top {
		keys[index] = listed.key
	}
	return keys
}

func (t loadTable[Key]) selectTop(limit int) loadTable[Key] {
	top := loadTable[Key]{}
	for _, key := range t.listTopKeys(limit, reportInterval) {
		top[key] = t[key]
	}
	return top
}

// mergeTable keeps at most twice maxTrackedNameCount keys.
func (t *loadTable[Key]) mergeTable(other loadTable[Key]) {
	for key, load := range other {
		t.addLoad(key, load)
	}
	if len(*t) > 2*maxTrackedNameCount {
		*t = t.selectTop(maxTrackedNameCount)
	}
}

// loadTables sums the reports that arrived in one interval.
type loadTables struct {
	tenants, folders loadTable[string]
	nodes            loadTable[uint64]
}

func (t *loadTables) addReport(report *statisticspb.Report) {
	t.tenants.mergeTable(report.TenantLoads)
	t.folders.mergeTable(report.FolderLoads)
	t.nodes.addLoad(report.NodeId, report.TotalLoad)
}

// fillLoads sets the load fields of response.
func (h *history) fillLoads(response *quirev1.GetStatisticsResponse, now time.Duration) {
	var sum loadTables
	endNumber := getIntervalNumber(now)
	startNumber := max(endNumber-loadIntervalCount, 0)
	for number := startNumber; number < endNumber; number++ {
		if found := h.findInterval(number); found != nil {
			sum.tenants.mergeTable(found.loads.tenants)
			sum.folders.mergeTable(found.loads.folders)
			for id, load := range found.loads.nodes {
				sum.nodes.addLoad(id, load)
			}
		}
	}
	window := time.Duration(endNumber-startNumber) * sampleInterval
	listNames := func(table loadTable[string]) (listed []*quirev1.PrefixLoad) {
		for _, name := range table.listTopKeys(maxListedLoadCount, window) {
			listed = append(listed, &quirev1.PrefixLoad{Prefix: &name, Load: computeRates(table[name], window)})
		}
		return listed
	}
	response.LoadWindowMs, response.Tenants, response.Folders = uint32(window.Milliseconds()), listNames(sum.tenants), listNames(sum.folders)
	for _, id := range slices.Sorted(maps.Keys(sum.nodes)) {
		response.Nodes = append(response.Nodes, &quirev1.NodeLoad{NodeId: id, Load: computeRates(sum.nodes[id], window)})
	}
}

func computeRates(load *statisticspb.Load, window time.Duration) *quirev1.RequestLoad {
	seconds := float32(window.Seconds())
	return &quirev1.RequestLoad{
		CommitsPerSecond: load.CommitCount / seconds, ReadsPerSecond: load.ReadCount / seconds, FailuresPerSecond: load.FailureCount / seconds,
		MeanLatencyMs:  1000 * load.RequestSeconds / max(load.CommitCount+load.ReadCount, 1),
		MeanTurnWaitMs: 1000 * load.TurnWaitSeconds / max(load.TurnCount, 1),
	}
}
