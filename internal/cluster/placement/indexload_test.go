package placement

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sort"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

const (
	loadObjectsPerTenant = 2000
	loadObjectsPerFolder = 5000
	// A builder has measured the growth of a partition after loadMeasurementSeconds.
	loadMeasurementSeconds = 4
)

// indexLoad is a fleet that receives tenants of Zipf sizes in random order, at a constant rate.
type indexLoad struct {
	*fleet
	// folderOffsets has the final number of objects before each of folders, and their total.
	folders                   []string
	folderOffsets             []float64
	startSecond, totalSeconds int
	// tokenizedCounts has the bodies that each node has received as a builder, of predecessors too.
	tokenizedCounts map[topology.NodeID]float64
	maxPassDuration time.Duration
}

func newIndexLoad(t testing.TB, nodeCount, objectCount, totalSeconds int) *indexLoad {
	l := &indexLoad{fleet: newFleet(t, 1, nodeCount, 16, 0), totalSeconds: totalSeconds, folderOffsets: []float64{0}, tokenizedCounts: map[topology.NodeID]float64{}}
	random, weights, totalWeight := rand.New(rand.NewPCG(1, 1)), map[string]float64{}, 0.0
	for rank := range objectCount / loadObjectsPerTenant {
		// As in the benchmark, names alternate vowels and consonants, and so leave most initial partitions empty.
		letters := []byte{"aeiou"[random.IntN(5)], "bcdfghjklmnprstvwxz"[random.IntN(19)]}
		if random.IntN(2) == 0 {
			slices.Reverse(letters)
		}
		tenant := fmt.Sprintf("%s%x-%d/", letters, random.Uint32(), rank)
		l.folders, weights[tenant], totalWeight = append(l.folders, tenant), 1/float64(rank+1), totalWeight+1/float64(rank+1)
	}
	tenants := slices.Sorted(slices.Values(l.folders))
	l.folders = nil
	for _, tenant := range tenants {
		tenantCount := weights[tenant] / totalWeight * float64(objectCount)
		for index, folderCount := 0, int(tenantCount/loadObjectsPerFolder)+1; index < folderCount; index++ {
			l.folders = append(l.folders, strings.TrimSuffix(fmt.Sprintf("%s%06d/", tenant, index), "000000/"))
			l.folderOffsets = append(l.folderOffsets, l.folderOffsets[len(l.folders)-1]+tenantCount/float64(folderCount))
		}
	}
	p := newPlanner(l.annotateInput(), topology.CloneMap(l.input.Map))
	p.createPools()
	p.next.IndexPartitions, p.next.ClusterVersion = nil, uint32(release.ClusterVersion7)
	p.placeInitialIndexPartitions()
	l.input.Map, l.startSecond = p.next, l.second
	return l
}

// describePartition follows the contract of a builder that keeps up. It also returns the partition's final number of objects.
func (l *indexLoad) describePartition(partition *topologypb.IndexPartition, elapsedSeconds int) (_ *topologypb.IndexPartitionReport, finalCount float64) {
	keyRange, ageSeconds := topology.DecodeRange(partition.Range), l.second-l.builderSeconds[[2]uint64{partition.Id, partition.Builder}]
	first, end := sort.SearchStrings(l.folders, keyRange.Start), sort.SearchStrings(l.folders, keyRange.End)
	finalCount = l.folderOffsets[end] - l.folderOffsets[first]
	countAt := func(second int) uint64 {
		return uint64(finalCount * float64(min(max(second, 0), l.totalSeconds)) / float64(l.totalSeconds))
	}
	report := &topologypb.IndexPartitionReport{Id: partition.Id}
	if ageSeconds < fleetCopySeconds {
		return report, finalCount
	}
	report.IsCurrent, report.ObjectCount, report.AddedObjectCount = true, countAt(elapsedSeconds), countAt(elapsedSeconds)-countAt(elapsedSeconds-3)
	if ageSeconds >= loadMeasurementSeconds {
		report.EvenGrowthPerSecond = new(report.AddedObjectCount / 3)
	}
	// findPoint moves to the nearer bound of a tenant if that is within maxDistance of all objects.
	findPoint := func(fraction, maxDistance float64) *topologypb.IndexSplitPoint {
		offset := l.folderOffsets[first] + fraction*finalCount
		index := min(max(sort.SearchFloat64s(l.folderOffsets, offset), first+1), end-1)
		tenant := keyspace.NewPrefixRange(l.folders[index][:strings.IndexByte(l.folders[index], '/')+1])
		for _, bound := range []int{sort.SearchStrings(l.folders, tenant.Start), sort.SearchStrings(l.folders, tenant.End)} {
			if distance := max(l.folderOffsets[bound]-offset, offset-l.folderOffsets[bound]) / finalCount; distance <= maxDistance && first < bound && bound < end {
				index, maxDistance = bound, distance
			}
		}
		return &topologypb.IndexSplitPoint{Key: []byte(l.folders[index]), LowerFraction: float32((l.folderOffsets[index] - l.folderOffsets[first]) / finalCount)}
	}
	if end-first > 1 {
		middle := findPoint(0.5, 0.45)
		report.SplitKey, report.SplitFraction = middle.Key, middle.LowerFraction
		for index := 1.0; index < 32 && report.GetEvenGrowthPerSecond() > 3000; index++ {
			report.SplitPoints = append(report.SplitPoints, findPoint(index/32, 1.0/64))
		}
	}
	return report, finalCount
}

// runLoad returns the largest of tokenizedCounts, relative to the mean number of objects.
func (l *indexLoad) runLoad() (maxTokenizedRatio float64) {
	for elapsedSeconds := 1; elapsedSeconds <= l.totalSeconds; elapsedSeconds++ {
		l.objectCount = uint64(l.folderOffsets[len(l.folders)]) * uint64(elapsedSeconds) / uint64(l.totalSeconds)
		l.advanceNodes()
		for _, health := range l.input.Health {
			health.Report.IndexPartitions = nil
		}
		isReported := map[uint64]bool{}
		for _, successor := range l.input.Map.IndexPartitions {
			for _, partition := range append([]*topologypb.IndexPartition{successor}, successor.Predecessors...) {
				if isReported[partition.Id] {
					continue
				}
				described, finalCount := l.describePartition(partition, elapsedSeconds)
				seconds, report := 1, l.input.Health[partition.Builder].Report
				if partition.IsBuiltFromStore && l.builderSeconds[[2]uint64{partition.Id, partition.Builder}] == l.second {
					seconds = elapsedSeconds
				}
				l.tokenizedCounts[partition.Builder] += finalCount * float64(seconds) / float64(l.totalSeconds)
				isReported[partition.Id], report.IndexPartitions = true, append(report.IndexPartitions, described)
			}
		}
		input, startTime := l.annotateInput(), time.Now()
		l.input.Map = PlanNextMap(input)
		l.maxPassDuration = max(l.maxPassDuration, time.Since(startTime))
		if l.input.Map != input.Map {
			l.epochSeconds[l.input.Map.Epoch] = l.second
		}
	}
	for _, count := range l.tokenizedCounts {
		maxTokenizedRatio = max(maxTokenizedRatio, count*float64(countIf(l.input.Map.Nodes, (*topologypb.Node).GetIsStorage))/l.folderOffsets[len(l.folders)])
	}
	return maxTokenizedRatio
}

func TestNoBuilderGetsMuchMoreThanItsShareOfALoad(t *testing.T) {
	if ratio := newIndexLoad(t, 300, 60_000_000, 70).runLoad(); ratio > 4 {
		t.Errorf("a builder has received %.1f times the mean number of bodies, expected at most 4", ratio)
	}
}

func BenchmarkIndexLoad(b *testing.B) {
	for _, objectCount := range []int{60_000_000, 250_000_000, 1_000_000_000} {
		b.Run(fmt.Sprint("objects=", objectCount), func(b *testing.B) {
			for b.Loop() {
				l := newIndexLoad(b, 300, objectCount, objectCount/860_000)
				firstID := l.input.Map.NextIndexPartitionId
				b.ReportMetric(l.runLoad(), "max-tokenized/mean")
				b.ReportMetric(float64(len(l.input.Map.IndexPartitions)), "partitions")
				b.ReportMetric(float64(l.input.Map.NextIndexPartitionId-firstID), "successors")
				b.ReportMetric(float64((&topologypb.ClusterMap{IndexPartitions: l.input.Map.IndexPartitions}).SizeVT())/1e3, "partition-KB")
				b.ReportMetric(float64(l.maxPassDuration.Milliseconds()), "max-pass-ms")
			}
		})
	}
}
