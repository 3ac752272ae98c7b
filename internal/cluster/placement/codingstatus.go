package placement

import (
	"fmt"
	"slices"

	"github.com/palisade-docs/quire/internal/data/blob/erasure"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// measureCodedBytes returns the size of the chunks that are coded on the running member with the most replicas, so that no chunk is in both sizes.
func (set *replicaSet) measureCodedBytes() (codedBytes uint64) {
	for _, m := range set.members {
		if m.IsUp && m.Report.Coding != nil && m.Report.GroupBytes[set.id] == set.chunkBytes {
			codedBytes = max(codedBytes, m.Report.Coding.CodedGroupBytes[set.id])
		}
	}
	return codedBytes
}

// describeCoding returns the sizes and the progress of the coding.
func (p *planner) describeCoding() *quirev1.CodingStatus {
	status := &quirev1.CodingStatus{DelayMs: p.Map.CodingDelayMs}
	for _, m := range filterItems(p.members, (*member).isUp) {
		status.StoredBytes += m.Report.Coding.GetFragmentBytes()
		for _, byteCount := range m.Report.GroupBytes {
			status.StoredBytes += byteCount
		}
	}
	for _, set := range p.groups {
		status.CodedBytes += set.codedBytes
		status.BodyBytes += set.codedBytes + set.chunkBytes
		status.CodedGroupCount += uint64(convertBool(set.group.Coding != nil))
		status.DecodingGroupCount += uint64(convertBool(set.group.Coding.GetIsDecoding()))
	}
	return status
}

// assessCoding adds the groups whose fragments fall short to a, unless their replicas have been counted.
func (p *planner) assessCoding(a *Assessment) {
	a.Coding = p.describeCoding()
	var degradedCount, repairingCount, misplacedCount, unavailableCount int
	var firstUnavailable string
	maxZoneFragments := p.getMaxZoneFragments()
	for _, replicas := range filterItems(p.groups, func(set *replicaSet) bool { return set.group.Coding != nil }) {
		set, isMisplaced := p.newCodedSet(replicas.group), false
		for index, m := range set.holders {
			sharesHost, exceedsZone := findFragmentConflicts(set, index, m, maxZoneFragments)
			isMisplaced = isMisplaced || sharesHost || exceedsZone
		}
		isMoving, isDegraded, isUnavailable := len(set.group.Coding.Successors) > 0, !isEvery(set.holders, set.isCompleteOn), set.countToleratedHosts((*member).isUp) < 0
		degradedCount, misplacedCount = degradedCount+convertBool(isDegraded), misplacedCount+convertBool(isMisplaced && !isDegraded)
		repairingCount += convertBool(isDegraded && (isMoving || isEvery(set.holders, (*member).isUp)))
		if unavailableCount += convertBool(isUnavailable); isUnavailable && firstUnavailable == "" {
			absentIDs := getSortedIDs(filterItems(set.holders, func(m *member) bool { return !m.IsUp }))
			firstUnavailable = fmt.Sprintf("group %d without nodes %v", set.group.Id, slices.Compact(absentIDs))
		}
		hasReplicas := replicas.getMargin(replicas.members) >= 0
		a.Groups.UnavailableCount += convertBool(isUnavailable && hasReplicas)
		a.Groups.DegradedCount += convertBool((isDegraded || isMisplaced) && hasReplicas && p.isAtTarget(replicas))
		a.Groups.MovingCount += convertBool(isMoving && !replicas.isMoving())
	}
	if unavailableCount > 0 {
		a.addProblem("%d blob groups have fewer than %d running fragment holders, so their coded bodies are unavailable, such as %s; start those nodes on their current disks, "+
			"or run `quire cluster remove --accept-data-loss ID` for each whose disk is gone", unavailableCount, erasure.DataCount, firstUnavailable)
	}
	if degradedCount > 0 {
		a.addProblem("%d blob groups lack a complete fragment holder, and %d are being checked or repaired; wait for that, start the nodes that are down, or add nodes", degradedCount, repairingCount)
	}
	if misplacedCount > 0 {
		a.addProblem("%d blob groups have fragments that share a host, or more than %d in a zone; wait for the moves, or add nodes elsewhere", misplacedCount, erasure.ParityCount)
	}
	if cause := p.describeDecodingCause(); cause != "" && a.Coding.CodedGroupCount > 0 {
		a.Notices = append(a.Notices, fmt.Sprintf("%d blob groups are restoring the replicas of their coded bodies, which needs disk space and precedes the end of a drain, because %s", a.Coding.CodedGroupCount, cause))
	} else if cause != "" && p.Map.CodingDelayMs != 0 {
		a.Notices = append(a.Notices, "bodies stay replicated despite the coding delay, because "+cause)
	}
}
