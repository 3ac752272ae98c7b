package actionlog

import (
	"context"
	"errors"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/gateway"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// A record that has not committed after recordTimeout goes to the spool.
	recordTimeout   = time.Second
	attemptTimeout  = 10 * time.Second
	retryDelay      = time.Second
	maxBatchCount   = 128
	maxRequestBytes = keyspace.MaxMetadataBytes - 1024
)

// errUnused reports that the cluster has neither a retention nor a record.
var errUnused = errors.New("the audit log has not begun")

// ActionLog is safe for concurrent use.
type ActionLog struct {
	gateway *gateway.Gateway
	shards  *shard.Router
	env     environment.Environment
	spool   *Spool
	queue   chan queuedRecord
}

type queuedRecord struct {
	record
	outcome chan error
}

// New returns an ActionLog, which commits nothing outside RunCommits.
func New(commitGateway *gateway.Gateway, shards *shard.Router, env environment.Environment, spool *Spool) *ActionLog {
	l := &ActionLog{gateway: commitGateway, shards: shards, env: env, spool: spool, queue: make(chan queuedRecord, maxBatchCount)}
	spoolActionMethod.Handle(env.Server, l.handleSpoolAction)
	return l
}

// RunAction makes the intent of a call durable, calls run, and records its result. After an error, it has not called run.
func (l *ActionLog) RunAction(ctx context.Context, method, request string, startsLog bool, run func() (result string)) error {
	intentContext, cancel := context.WithTimeout(ctx, recordTimeout)
	defer cancel()
	principal, _ := auth.GetPrincipal(ctx)
	request = redactSecrets(request)
	intent := record{
		key: &recordKey{timeMs: l.gateway.GetWallTimeMs(intentContext)}, Principal: principal.Name, Method: method, StartsLog: startsLog,
		Request: strings.ToValidUTF8(request[:min(len(request), maxRequestBytes)], ""), Result: intentResult,
	}
	isSpooled, err := l.storeRecord(intentContext, intent)
	if errors.Is(err, errUnused) {
		run()
		return nil
	} else if err != nil {
		return errcode.New(errcode.Unavailable, "%s has not run, because neither the cluster nor this node can store its audit record: %v", method, err)
	}
	var holders []topology.NodeID
	if isSpooled {
		holders = l.listCopyHolders()
		l.copySpoolChange(ctx, holders, intent, false)
	}
	final := intent
	if final.Result = run(); final.Result == intentResult {
		return nil
	}
	switch {
	case !isSpooled:
		resultContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), recordTimeout)
		defer cancel()
		if isSpooled, err = l.storeRecord(resultContext, final); isSpooled {
			l.copySpoolChange(ctx, l.listCopyHolders(), final, false)
		}
	case final.Result != string(errcode.Unavailable) || l.spool.removeRecord(intent) != nil:
		// Clients repeat a call for as long as it is unavailable, so those attempts leave the spool instead.
		err = l.spool.addRecord(final)
		l.copySpoolChange(ctx, holders, final, false)
	default:
		l.copySpoolChange(ctx, holders, intent, true)
	}
	if err != nil {
		l.env.Logger.Warn("the audit log lacks the result of an administrative call", "method", method, "result", final.Result, "error", err)
	}
	return nil
}

// storeRecord commits next before ctx ends, or else adds it to the spool.
func (l *ActionLog) storeRecord(ctx context.Context, next record) (isSpooled bool, err error) {
	queued := queuedRecord{next, make(chan error, 1)}
	select {
	case l.queue <- queued:
	case <-ctx.Done():
	}
	select {
	case err := <-queued.outcome:
		if err == nil || errors.Is(err, errUnused) {
			return false, err
		}
	case <-ctx.Done():
	}
	next.key.assignOnce(l.env.View.GetState().Watermarks.GetVersion())
	return true, l.spool.addRecord(next)
}

// RunCommits commits the queued and the spooled records until ctx ends.
func (l *ActionLog) RunCommits(ctx context.Context) {
	var replay sync.WaitGroup
	defer replay.Wait()
	replay.Go(func() { l.replaySpool(ctx) })
	for {
		select {
		case <-ctx.Done():
			return
		case first := <-l.queue:
			batch, outcomes := []record{first.record}, []chan error{first.outcome}
			for len(l.queue) > 0 && len(batch) < maxBatchCount {
				next := <-l.queue
				batch, outcomes = append(batch, next.record), append(outcomes, next.outcome)
			}
			err := l.commitBatch(ctx, batch)
			for _, outcome := range outcomes {
				outcome <- err
			}
		}
	}
}

func (l *ActionLog) replaySpool(ctx context.Context) {
	for ctx.Err() == nil {
		if err := l.spool.drainRecords(func(batch []record) error {
			if err := l.commitBatch(ctx, batch); !errors.Is(err, errUnused) {
				return err
			}
			return nil
		}); err == nil {
			l.spool.addedSignal.Wait(ctx)
		}
		lifetime.Sleep(ctx, retryDelay)
	}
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
				TimeMs: timeMs, Principal: metadata[principalName], Method: metadata[methodName], Result: metadata[resultName],
				// Release 0.5.0 stored requests unchanged.
				Request: redactSecrets(metadata[requestName]),
			})
		}
	}
	return response, nil
}
