package outcomestore

// The archive is the leading runs, which end below the floor of generated ids. They are rewritten to
// hold only chosen ids. Up to maxMergeCount, each has more than archiveSizeRatio times the outcomes of
// the next, so their number and the rewrites of one outcome are logarithmic.
const archiveSizeRatio = 2

// compactArchive returns the archive that replaces the expired runs. merge writes the visible
// decisions of its inputs to a new run.
func compactArchive(expired []*run, floors Floors, merge func([]*run) (*run, error)) (archive []*run, err error) {
	for _, r := range expired {
		if r.info.ChosenIdCount == 0 || r.info.MaxVersion < floors.Chosen {
			continue
		}
		start, outcomeCount := len(archive), r.info.ChosenIdCount
		for ; start > 0; start-- {
			previousCount := archive[start-1].info.OutcomeCount
			if previousCount > archiveSizeRatio*outcomeCount || previousCount+outcomeCount > maxMergeCount {
				break
			}
			outcomeCount += previousCount
		}
		if start < len(archive) || r.info.OutcomeCount > r.info.ChosenIdCount {
			if r, err = merge(append(archive[start:], r)); err != nil {
				return nil, err
			}
		}
		archive = append(archive[:start], r)
	}
	return archive, nil
}
