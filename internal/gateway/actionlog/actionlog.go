package actionlog

import (
	"context"
	"crypto/rand"
	"fmt"
	"log/slog"
	"strconv"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	retentionMs     = 400 * 24 * 60 * 60 * 1000
	recordTimeout   = time.Second
	attemptTimeout  = 10 * time.Second
	retryDelay      = time.Second
	maxQueuedCount  = 4096
	maxBatchCount   = 128
	maxRequestBytes = keyspace.MaxMetadataBytes - 1024
)

// The names of a record's metadata.
const principalName, methodName, requestName, resultName = "principal", "method", "request", "result"

// ActionLog is safe for concurrent use.
type ActionLog struct {
	gateway *gateway.Gateway
	shards  *shard.Router
	view    *topology.View
	logger  *slog.Logger
	queue   chan *pendingAction
}

type pendingAction struct {
	*quirev1.AdminAction
	// key is empty before the first commit.
	key      string
	finished chan struct{}
}

// New returns an ActionLog, which commits nothing outside RunCommits.
func New(commitGateway *gateway.Gateway, shards *shard.Router, view *topology.View, logger *slog.Logger) *ActionLog {
	return &ActionLog{gateway: commitGateway, shards: shards, view: view, logger: logger, queue: make(chan *pendingAction, maxQueuedCount)}
}

// RecordAction sets the time and the principal of action. If its commit takes over recordTimeout, the node's log gets it too.
func (l *ActionLog) RecordAction(ctx context.Context, action *quirev1.AdminAction) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
	defer cancel()
	principal, _ := auth.GetPrincipal(ctx)
	action.TimeMs, action.Principal = l.gateway.GetWallTimeMs(ctx), principal.Name
	action.Request = strings.ToValidUTF8(action.Request[:min(len(action.Request), maxRequestBytes)], "")
	pending := &pendingAction{AdminAction: action, finished: make(chan struct{})}
	select {
	case l.queue <- pending:
	case <-ctx.Done():
	}
	select {
	case <-pending.finished:
	case <-ctx.Done():
		l.logger.Info("the audit log has not yet stored an administrative call", "principal", action.Principal, "method", action.Method, "request", action.Request, "result", action.Result)
	}
}

// RunCommits commits the recorded actions until ctx ends.
func (l *ActionLog) RunCommits(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-l.queue:
			batch := []*pendingAction{first}
			for len(l.queue) > 0 && len(batch) < maxBatchCount {
				batch = append(batch, <-l.queue)
			}
			for l.commitBatch(ctx, batch) != nil {
				if !lifetime.Sleep(ctx, retryDelay) {
					return
				}
			}
			for _, pending := range batch {
				close(pending.finished)
			}
		}
	}
}

// commitBatch also deletes up to twice as many expired records.
func (l *ActionLog) commitBatch(ctx context.Context, batch []*pendingAction) error {
	ctx, cancel := context.WithTimeout(auth.WithPrincipal(ctx, auth.Root), attemptTimeout)
	defer cancel()
	read := &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: keyspace.ActionPrefix, Recursive: true, Limit: uint32(2 * len(batch))}}}
	if batch[0].key != "" {
		read.Gets = []*quirev1.Get{{Key: batch[0].key}}
	}
	oldest, err := l.gateway.Read(ctx, read)
	if err != nil || len(oldest.Gets) > 0 && oldest.Gets[0].Object != nil {
		return err
	} else if len(oldest.Lists[0].Entries) == 0 {
		if table, err := l.shards.ListRetentions(ctx, &retentionpb.RulesRequest{Through: oldest.Snapshot, Limit: 1}); len(table.GetRules()) == 0 {
			return err
		}
	}
	request, marks := &quirev1.CommitRequest{Snapshot: oldest.Snapshot, IgnoresRestore: true}, l.view.GetState().Watermarks
	for _, record := range oldest.Lists[0].Entries {
		if parseTimeMs(record.Key) < topology.TimeJumps(marks.TimeJumps).SubtractDuration(marks.CommitTimeMs, retentionMs) {
			request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Delete{Delete: &quirev1.Delete{Key: record.Key}}})
		}
	}
	for index, pending := range batch {
		if pending.key == "" {
			pending.key = fmt.Sprintf("%s-%016d-%03d-%.8s", formatTimeBound(pending.TimeMs), oldest.Snapshot, index, rand.Text())
		}
		metadata := map[string]string{principalName: pending.Principal, methodName: pending.Method, requestName: pending.Request, resultName: pending.Result}
		request.Writes = append(request.Writes, &quirev1.Write{Operation: &quirev1.Write_Put{Put: &quirev1.Put{Key: pending.key, Metadata: metadata}}})
	}
	request.Reads = []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Key{Key: batch[0].key}}}
	response, err := l.gateway.Commit(ctx, request)
	if err == nil && !response.GetOutcome().GetCommitted() {
		return fmt.Errorf("the commit of %d actions was aborted: %s", len(batch), response.GetOutcome().GetReason())
	}
	return err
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

// ListAdminActions returns one page of the records.
func (l *ActionLog) ListAdminActions(ctx context.Context, request *quirev1.ListAdminActionsRequest) (*quirev1.ListAdminActionsResponse, error) {
	principal, err := auth.ParsePrincipalFilter(request.Principal)
	if err != nil {
		return nil, err
	}
	start := max(formatTimeBound(request.FromTimeMs), keyspace.ActionPrefix+string(request.Start))
	read, err := l.gateway.Read(ctx, &quirev1.ReadRequest{Lists: []*quirev1.List{{Prefix: keyspace.ActionPrefix, Recursive: true, Start: []byte(start)}}})
	if err != nil {
		return nil, err
	}
	response := &quirev1.ListAdminActionsResponse{NextStart: []byte(strings.TrimPrefix(string(read.Lists[0].NextStart), keyspace.ActionPrefix))}
	for _, record := range read.Lists[0].Entries {
		metadata, timeMs := record.Metadata, parseTimeMs(record.Key)
		if request.ToTimeMs != 0 && timeMs > request.ToTimeMs {
			response.NextStart = nil
			break
		} else if principal == "" || principal == metadata[principalName] {
			response.Actions = append(response.Actions, &quirev1.AdminAction{
				TimeMs: timeMs, Principal: metadata[principalName], Method: metadata[methodName], Request: metadata[requestName], Result: metadata[resultName],
			})
		}
	}
	return response, nil
}
