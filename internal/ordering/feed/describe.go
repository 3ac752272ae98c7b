package feed

import (
	"context"
	"sort"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
)

// CommitDescription is what the log says about a commit.
type CommitDescription struct {
	Version, Snapshot keyspace.Version
	Batch             object.BatchRef
	// MayWriteInto reports whether the feed of the given ranges has the commit.
	MayWriteInto func(keyspace.RangeSet) bool
}

// DescribeCommits returns the commits in (after, through] that have not been trimmed, in version order.
func (s *Server) DescribeCommits(ctx context.Context, after, through keyspace.Version, log EntryReader) (commits []CommitDescription, err error) {
	s.mutex.Lock()
	batches := s.batches
	s.mutex.Unlock()
	for _, batch := range batches[findFirstAbove(batches, after):] {
		if batch.FirstVersion > through {
			break
		}
		parsed := batch.cached.Load()
		if parsed == nil {
			if parsed, err = s.reloaded.loadEntry(ctx, batch, log); err != nil {
				return nil, err
			}
		}
		decoded, err := parsed.getBatch()
		if err != nil {
			return nil, err
		}
		for position, recordIndex := range batch.Committed {
			if version := batch.FirstVersion + uint64(position); after < version && version <= through {
				commits = append(commits, CommitDescription{
					Version: version, Snapshot: decoded.Records[recordIndex].GetSnapshot(), Batch: decoded.Locations[recordIndex].Batch,
					MayWriteInto: func(ranges keyspace.RangeSet) bool {
						return len(ranges) > 0 && (ranges.Covers(keyspace.FullRange) || parsed.getSpans().isOverlapping(position, ranges))
					},
				})
			}
		}
	}
	return commits, nil
}

// FindVersionAt returns the version after the log entry logIndex, or 0 if the server retains no commit through that entry.
func (s *Server) FindVersionAt(logIndex uint64) keyspace.Version {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	count := sort.Search(len(s.batches), func(index int) bool { return s.batches[index].LogIndex > logIndex })
	if count == 0 {
		return 0
	}
	return s.batches[count-1].getLastVersion()
}
