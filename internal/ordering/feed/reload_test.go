package feed

import (
	"context"
	"testing"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
)

type countingLog struct {
	testLog
	readCount int
}

func (l *countingLog) ReadEntry(index uint64) ([]byte, error) {
	l.readCount++
	return l.testLog.ReadEntry(index)
}

func TestLaggingPollsShareBoundedReloads(t *testing.T) {
	const entryCount = 3 * maxPageReloads
	server, log := NewServer(), &countingLog{testLog: testLog{}}
	server.Reset(keyspace.InitialVersion)
	for version := range keyspace.Version(entryCount) {
		log.publishCommit(server, keyspace.InitialVersion+1+version, "z/x")
		server.evictOldest()
	}
	ranges := topology.EncodeRangeSet(keyspace.NewRangeSet(keyspace.NewPrefixRange("a/")))
	request := &feedpb.FetchRequest{Ranges: ranges, After: keyspace.InitialVersion}

	abandoned, cancel := context.WithCancel(t.Context())
	cancel()
	if _, err := server.poll(abandoned, request, topology.DecodeRangeSet(ranges), log); err == nil || log.readCount != 0 {
		t.Errorf("an abandoned poll returned %v after %d reads, expected an error and no read", err, log.readCount)
	}
	if response, err := server.poll(t.Context(), request, topology.DecodeRangeSet(ranges), log); err != nil || response.Through != keyspace.InitialVersion+maxPageReloads {
		t.Errorf("the first poll returned %v and %v, expected a page of %d entries", response, err, maxPageReloads)
	}
	for range 10 {
		if _, err := server.poll(t.Context(), request, topology.DecodeRangeSet(ranges), log); err != nil {
			t.Fatal(err)
		}
	}
	if log.readCount != entryCount {
		t.Errorf("%d entries were read %d times", entryCount, log.readCount)
	}
	if server.Trim(keyspace.InitialVersion + entryCount); server.reloaded.byteCount != 0 {
		t.Errorf("%d reloaded bytes remain after Trim", server.reloaded.byteCount)
	}
}
