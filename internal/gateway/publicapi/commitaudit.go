package publicapi

import (
	"cmp"
	"context"
	"encoding/json"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// One record covers the erasures of a principal in the same buckets, through one node, for up to erasureAuditInterval.
	erasureAuditInterval = time.Minute
	// maxAuditedErasureBytes bounds the names of auditedErasures.
	maxAuditedErasureBytes = 1 << 20
)

// historyChange is the request of the audit record of a commit that can destroy history. It has no key, since no purge erases it.
type historyChange struct {
	// ErasureBuckets are those in which the commit erases versions.
	ErasureBuckets []string `json:"erases_versions_in,omitempty"`
	// DurationsMs are those of the versioning rules that it writes, by bucket.
	DurationsMs map[string]uint64 `json:"versioning_duration_ms,omitempty"`
}

func describeHistoryChange(writes []*quirev1.Write) (change historyChange) {
	for _, write := range writes {
		key := cmp.Or(write.GetPut().GetKey(), write.GetDelete().GetKey())
		if write.GetDelete().GetVersion() != 0 {
			change.ErasureBuckets = append(change.ErasureBuckets, key[:strings.Index(key, "/")+1])
		} else if bucketPrefix, isRule := keyspace.ParseVersioningRuleKey(key); isRule {
			if change.DurationsMs == nil {
				change.DurationsMs = map[string]uint64{}
			}
			change.DurationsMs[bucketPrefix], _ = retention.ParseRuleMetadata(write.GetPut().GetMetadata())
		}
	}
	slices.Sort(change.ErasureBuckets)
	change.ErasureBuckets = slices.Compact(change.ErasureBuckets)
	return change
}

// auditedErasures has the principals and requests of the records since startTime. It is safe for concurrent use.
type auditedErasures struct {
	mutex      sync.Mutex
	startTime  time.Time
	isRecorded map[string]bool
	byteCount  int
}

func (a *auditedErasures) containsName(name string) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.isRecorded[name] && time.Since(a.startTime) < erasureAuditInterval
}

func (a *auditedErasures) addName(name string) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.byteCount += len(name); a.isRecorded == nil || time.Since(a.startTime) >= erasureAuditInterval || a.byteCount > maxAuditedErasureBytes {
		a.startTime, a.isRecorded, a.byteCount = time.Now(), map[string]bool{}, len(name)
	}
	a.isRecorded[name] = true
}

// commitWithAudit is Commit with an audit record if request erases versions or writes the versioning rule of a bucket.
func (b *Backend) commitWithAudit(ctx context.Context, request *quirev1.CommitRequest) (response *quirev1.CommitResponse, err error) {
	change := describeHistoryChange(request.Writes)
	if len(change.ErasureBuckets)+len(change.DurationsMs) == 0 {
		return b.Commit(ctx, request)
	}
	encoded, _ := json.Marshal(change) // Strings and numbers cannot fail.
	name := getPrincipalName(ctx) + " " + string(encoded)
	if change.DurationsMs == nil && b.auditedErasures.containsName(name) {
		return b.Commit(ctx, request)
	}
	failedName := "failed " + name
	if change.DurationsMs == nil && b.auditedErasures.containsName(failedName) {
		// One record without a result precedes the retries of the interval, and that of a success follows it.
		if retriedName := "retried " + name; !b.auditedErasures.containsName(retriedName) {
			if refusal := b.RunAction(ctx, "Commit", string(encoded), false, func() string { return string(errcode.OutcomeUnknown) }); refusal != nil {
				return nil, refusal
			}
			b.auditedErasures.addName(retriedName)
		}
		if response, err = b.Commit(ctx, request); response.GetOutcome().GetCommitted() {
			_ = b.RunAction(ctx, "Commit", string(encoded), false, func() string { return b.recordErasureResult(ctx, name, response, err) })
		}
		return response, err
	}
	if refusal := b.RunAction(ctx, "Commit", string(encoded), false, func() string {
		if response, err = b.Commit(ctx, request); !response.GetOutcome().GetCommitted() {
			b.auditedErasures.addName(failedName)
		}
		return b.recordErasureResult(ctx, name, response, err)
	}); refusal != nil {
		return nil, refusal
	}
	return response, err
}

// recordErasureResult returns the result for the audit record, which covers the later commits of name if this one succeeded.
func (b *Backend) recordErasureResult(ctx context.Context, name string, response *quirev1.CommitResponse, err error) string {
	if err == nil && !response.GetOutcome().GetCommitted() {
		return "aborted"
	} else if err == nil {
		b.auditedErasures.addName(name)
	}
	return describeResult(ctx, response, err)
}
