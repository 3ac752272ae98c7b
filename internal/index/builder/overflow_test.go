package builder

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/index/builder/coverage"
)

func TestQueueCountIsIndependentOfTenantCount(t *testing.T) {
	l := &lineage{host: &Host{deferredSlots: newTenantSlots(2)}, mutex: make(channelMutex, 1), tasks: lifetime.NewGroup(), tracker: coverage.NewTracker(nil), deferred: newDeferredDocuments()}
	l.tasks.Stop() // No worker starts, so every job stays queued.
	for document := range uint32(20_000) {
		if !l.deferJobLocked(tokenizerJob{document: document, tenant: fmt.Sprint(document, "/")}) {
			t.Fatalf("the job of document %d was rejected with %d bytes queued", document, l.deferred.queuedBytes)
		}
	}
	if count, expected := len(l.deferred.queues), maxTenantQueueCount+overflowQueueCount; count != expected {
		t.Errorf("the lineage has %d queues, expected %d", count, expected)
	}
}
