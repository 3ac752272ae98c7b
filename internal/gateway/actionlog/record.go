package actionlog

import (
	"context"
	"crypto/rand"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"sync"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	retentionMs = 400 * 24 * 60 * 60 * 1000
	// intentResult is the result of a call until that has returned.
	intentResult = string(errcode.OutcomeUnknown)
)

// The names of a record's metadata.
const principalName, methodName, requestName, resultName = "principal", "method", "request", "result"

// record is the intent or the result of one call.
type record struct {
	key       *recordKey
	Principal string `json:"principal"`
	Method    string `json:"method"`
	Request   string `json:"request"`
	Result    string `json:"result"`
	// StartsLog commits the record in spite of errUnused.
	StartsLog bool `json:"starts_log"`
}

// recordKey orders the calls by their times, and within one millisecond by a version.
type recordKey struct {
	timeMs uint64
	once   sync.Once
	text   string
}

// assignOnce returns the key. Only the first call uses version.
func (k *recordKey) assignOnce(version keyspace.Version) string {
	k.once.Do(func() {
		if k.text == "" {
			k.text = fmt.Sprintf("%s-%020d-%.8s", formatTimeBound(k.timeMs), version, rand.Text())
		}
	})
	return k.text
}

// formatTimeBound returns the common prefix of the keys of the records with timeMs.
func formatTimeBound(timeMs uint64) string {
	return fmt.Sprintf("%s%020d", keyspace.ActionPrefix, timeMs)
}

func parseTimeMs(key string) uint64 {
	digits, _, _ := strings.Cut(key[len(keyspace.ActionPrefix):], "-")
	timeMs, _ := strconv.ParseUint(digits, 10, 64)
	return timeMs
}

// commitBatch also deletes up to twice as many expired records.
func (l *ActionLog) commitBatch(ctx context.Context, batch []record) error {
	ctx, cancel := context.WithTimeout(auth.WithPrincipal(ctx, auth.Root), attemptTimeout)
	defer cancel()
	oldest, err := l.gateway.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: keyspace.ActionPrefix, Recursive: true, Limit: uint32(2 * len(batch))}}})
	if err != nil {
		return err
	} else if len(oldest.Lists[0].Entries) == 0 && !slices.ContainsFunc(batch, func(next record) bool { return next.StartsLog }) {
		if table, err := l.shards.ListRetentions(ctx, &retentionpb.RulesRequest{Through: oldest.Snapshot, Limit: 1}); err != nil {
			return err
		} else if len(table.Rules) == 0 {
			return errUnused
		}
	}
	request, err := l.planWrites(ctx, batch, oldest.Snapshot)
	if err != nil || len(request.Writes) == 0 {
		return err
	}
	marks := l.env.View.GetState().Watermarks
	for _, stored := range oldest.Lists[0].Entries {
		if parseTimeMs(stored.Key) < topology.TimeJumps(marks.TimeJumps).SubtractDuration(marks.CommitTimeMs, retentionMs) {
			request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: stored.Key}}})
		}
	}
	response, err := l.gateway.Commit(ctx, request)
	if err == nil && !response.GetOutcome().GetCommitted() {
		return fmt.Errorf("the commit of %d audit records was aborted: %s", len(batch), response.GetOutcome().GetReason())
	}
	return err
}

// planWrites omits the records that are stored at snapshot, and the intents whose results are stored or in batch.
func (l *ActionLog) planWrites(ctx context.Context, batch []record, snapshot keyspace.Version) (*quirev1.CommitRequest, error) {
	read, latest := &quirev1.ReadRequest{Snapshot: snapshot}, map[string]record{}
	for _, next := range batch {
		key := next.key.assignOnce(snapshot)
		if _, isRead := latest[key]; !isRead {
			read.Gets, latest[key] = append(read.Gets, &quirev1.Get{Key: key}), next
		} else if next.Result != intentResult {
			latest[key] = next
		}
	}
	stored, err := l.gateway.Read(ctx, read)
	if err != nil {
		return nil, err
	}
	request := &quirev1.CommitRequest{Snapshot: snapshot, IgnoresRestore: true}
	for index, get := range read.Gets {
		next, previous := latest[get.Key], stored.Gets[index].Object
		metadata := map[string]string{principalName: next.Principal, methodName: next.Method, requestName: next.Request, resultName: next.Result}
		if previous != nil {
			if next.Result == intentResult || previous.Metadata[resultName] != intentResult {
				continue
			}
			metadata[keyspace.ActionIntentName] = strconv.FormatUint(previous.Version, 10)
		}
		request.Reads = append(request.Reads, &quirev1.ReadDependency{Target: &quirev1.ReadDependency_Key{Key: get.Key}})
		request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: get.Key, Metadata: metadata}}})
	}
	return request, nil
}
