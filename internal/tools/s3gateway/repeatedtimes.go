package s3gateway

import (
	"slices"
	"time"

	"github.com/palisade-docs/quire"
)

// repeatedTimes is a result of quire.Client.ListRepeatedTimes.
type repeatedTimes struct {
	times   []quire.RepeatedTime
	through quire.Version
}

// isWrittenAfterClockStep reports whether the cluster's clocks passed date, and stepped back, before the write of info.
// The log holds this evidence, so it exists also if no gateway could commit a record of date.
func (r *request) isWrittenAfterClockStep(info *quire.ObjectInfo, date time.Time) (bool, error) {
	known := r.server.repeatedTimes.Load()
	if known == nil || known.through < info.Version {
		times, through, err := r.server.callers.root.ListRepeatedTimes(r.ctx)
		if err != nil {
			return false, err
		}
		known = &repeatedTimes{times, through}
		r.server.repeatedTimes.Store(known)
	}
	return slices.ContainsFunc(known.times, func(repeated quire.RepeatedTime) bool {
		return repeated.LastVersion < info.Version && repeated.First.Unix() <= date.Unix() && !date.After(repeated.Last)
	}), nil
}
