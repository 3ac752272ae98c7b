package store

import (
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// UsageReader is a Reader that sums a range faster than a scan does.
type UsageReader interface {
	// SumUsage has the results of ScanUsage.
	SumUsage(version keyspace.Version, keyRange keyspace.Range, deadline time.Time) (usage object.Usage, nextStart string, err error)
}

// ScanUsage sums the objects that DeadlineScanner.ScanUntil visits.
func ScanUsage(source DeadlineScanner, version keyspace.Version, keyRange keyspace.Range, deadline time.Time) (usage object.Usage, nextStart string, err error) {
	nextStart, err = source.ScanUntil(version, keyRange, deadline, func(entry object.Entry) string {
		usage = usage.Add(object.GetUsage(entry.Descriptor))
		return ""
	})
	return usage, nextStart, err
}
