package historyservice

import (
	"cmp"
	"context"
	"slices"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	eventsPerQuery = 32
	// maxCursorCount bounds the objects that existed at the same time, and were later moved onto one key.
	maxCursorCount = 1000
	// A page ends after maxSkippedEventCount erased writes, even if it is empty.
	maxSkippedEventCount = 2048
	// maxEventsPerQuery bounds the queries of a page, which grow with the writes that it has skipped.
	maxEventsPerQuery = 1024
)

// eventCursor reads the writes of one key, newest first.
type eventCursor struct {
	key string
	// events are loaded and not yet returned. The next query reads through nextVersion, unless that is 0.
	events      []*retentionpb.Event
	nextVersion keyspace.Version
}

// getVersion returns a version at or above that of the next write, or 0 at the end.
func (c *eventCursor) getVersion() keyspace.Version {
	if len(c.events) > 0 {
		return c.events[0].Version
	}
	return c.nextVersion
}

// versionMerger merges the writes of key with those of each object that was moved onto it, back to the creation of that object.
type versionMerger struct {
	*Service
	key      string
	snapshot keyspace.Version
	cursors  []*eventCursor
	// skippedCount counts the erased writes so far.
	skippedCount int
}

// ListVersions returns one page of the writes of a key.
func (s *Service) ListVersions(ctx context.Context, request *quirev1.ListVersionsRequest) (*quirev1.ListVersionsResponse, error) {
	merger, err := s.newVersionMerger(ctx, request)
	if err != nil {
		return nil, err
	}
	response, byteCount := &quirev1.ListVersionsResponse{}, 0
	for len(response.Versions) < cmp.Or(int(request.Limit), maxPageItemCount) && byteCount < maxPageBytes && merger.skippedCount < maxSkippedEventCount {
		event, err := merger.takeEvent(ctx)
		if event == nil && err == nil && len(request.Cursors) == 0 && len(response.Versions) == 0 && merger.skippedCount == 0 {
			response.Versions, err = merger.describeSnapshotObject(ctx)
		}
		if event == nil || err != nil {
			return response, err
		} else if event.IsErased && !event.IsDelete {
			merger.skippedCount++
			continue
		}
		described, err := describeEvent(ctx, event)
		if err != nil {
			return nil, err
		}
		response.Versions, byteCount = append(response.Versions, described), byteCount+described.SizeVT()
	}
	for _, cursor := range merger.cursors {
		if version := cursor.getVersion(); version > 0 {
			response.NextCursors = append(response.NextCursors, &quirev1.VersionCursor{Key: cursor.key, Version: version})
		}
	}
	return response, nil
}

func (s *Service) newVersionMerger(ctx context.Context, request *quirev1.ListVersionsRequest) (*versionMerger, error) {
	if err := validateKey(request.Key); err != nil {
		return nil, err
	}
	if request.Limit > maxPageItemCount {
		return nil, errcode.New(errcode.TooLarge, "limit is %d; the maximum is %d", request.Limit, maxPageItemCount)
	}
	snapshot, err := s.gateway.ChooseSnapshot(ctx, 0)
	merger := &versionMerger{Service: s, key: request.Key, snapshot: snapshot}
	for _, cursor := range request.Cursors {
		merger.cursors, err = append(merger.cursors, &eventCursor{key: cursor.GetKey(), nextVersion: min(cursor.GetVersion(), snapshot)}), cmp.Or(err, validateKey(cursor.GetKey()))
	}
	if len(request.Cursors) == 0 {
		merger.cursors = []*eventCursor{{key: request.Key, nextVersion: snapshot}}
	}
	return merger, err
}

// describeSnapshotObject returns the object of m.key at m.snapshot, if it has one. The history lacks that object
// if a later commit has replaced it, and no retention keeps it.
func (m *versionMerger) describeSnapshotObject(ctx context.Context) ([]*quirev1.ObjectVersion, error) {
	entries, err := m.shards.Get(ctx, m.snapshot, []string{m.key})
	if err != nil || !entries[0].Exists() {
		return nil, err
	}
	return describeEvents(ctx, []*retentionpb.Event{{Key: m.key, Version: entries[0].GetOriginalVersion(), Header: object.GetHeader(entries[0].Descriptor)}})
}

// takeEvent returns the newest remaining write, or nil. Two cursors of one key follow different objects, or else one
// is that of m.key, which ends only with the history.
func (m *versionMerger) takeEvent(ctx context.Context) (*retentionpb.Event, error) {
	for {
		m.cursors = slices.DeleteFunc(m.cursors, func(cursor *eventCursor) bool { return cursor.getVersion() == 0 })
		if len(m.cursors) == 0 {
			return nil, nil
		} else if len(m.cursors) > maxCursorCount {
			return nil, errcode.New(errcode.TooLarge, "over %d objects that existed together were moved onto key %q; list the versions of their sources", maxCursorCount, m.key)
		}
		newest := slices.MaxFunc(m.cursors, func(a, b *eventCursor) int { return cmp.Compare(a.getVersion(), b.getVersion()) })
		if len(newest.events) == 0 {
			if err := m.loadEvents(ctx, newest); err != nil {
				return nil, err
			}
			continue
		}
		event := newest.events[0]
		if newest.events = newest.events[1:]; newest.key != m.key && (!event.WasPresent || event.MovedFrom != "") {
			newest.events, newest.nextVersion = nil, 0
		}
		if source := getVisibleSource(ctx, event); source != "" && source != m.key {
			m.cursors = append(m.cursors, &eventCursor{key: source, nextVersion: event.Version - 1})
		}
		return event, nil
	}
}

func (m *versionMerger) loadEvents(ctx context.Context, cursor *eventCursor) error {
	result, err := m.shards.QueryHistory(ctx, &retentionpb.Query{
		Range: topology.EncodeRange(retention.GetKeyRange(cursor.key)), Through: cursor.nextVersion, HistorySnapshot: m.snapshot,
		Kind: &retentionpb.Query_EventLimit{EventLimit: uint32(max(1, min(eventsPerQuery+m.skippedCount, maxEventsPerQuery)/len(m.cursors)))},
	})
	cursor.events, cursor.nextVersion = result.GetEvents(), result.GetVersion()
	return err
}
