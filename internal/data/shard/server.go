package shard

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/data/changejournal"
	"github.com/palisade-docs/quire/internal/data/shard/shardpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// maxResponseBytes is the size after which a response ends. The router asks again for the rest.
const maxResponseBytes = 4 << 20

var (
	getMethod = transport.NewMethod[shardpb.GetRequest, shardpb.GetResponse]("shard.Get", transport.LaneRead).WithResponseAdmission()
	// promptGetMethod is for commits. The read lane is paced once it is dense.
	promptGetMethod = transport.NewMethod[shardpb.GetRequest, shardpb.GetResponse]("shard.Get", transport.LaneCommit)
	listMethod      = transport.NewMethod[shardpb.ListRequest, shardpb.ListResponse]("shard.List", transport.LaneRead).WithResponseAdmission()
	probeMethod     = transport.NewMethod[shardpb.ProbeRequest, shardpb.ProbeResponse]("shard.Probe", transport.LaneRead)
	changesMethod   = transport.NewMethod[shardpb.ChangesRequest, shardpb.ChangesResponse]("shard.ReadChanges", transport.LaneBulk).AsLongPoll()
	exportMethod    = transport.NewMethod[shardpb.ExportRequest, shardpb.ExportResponse]("shard.Export", transport.LaneBulk)
)

func (r *Replica) registerHandlers() {
	getMethod.Handle(r.env.Server, r.handleGet)
	listMethod.Handle(r.env.Server, r.handleList)
	getMethod.EnableBatches(r.env.Server, func(request *shardpb.GetRequest) (transport.Prerequisite, bool) {
		return nil, request.AllowsOlderVersion || HistoryScope{request.HistorySnapshot, request.PurgeVersion}.getRequiredVersion(request.Version) <= r.progress.getApplied()
	})
	listMethod.EnableBatches(r.env.Server, func(request *shardpb.ListRequest) (transport.Prerequisite, bool) {
		return nil, HistoryScope{request.HistorySnapshot, request.PurgeVersion}.getRequiredVersion(request.Version) <= r.progress.getApplied()
	})
	usageMethod.Handle(r.env.Server, r.handleSumUsage)
	probeMethod.Handle(r.env.Server, r.handleProbe)
	changesMethod.Handle(r.env.Server, r.handleReadChanges)
	readJournalMethod.Handle(r.env.Server, r.handleReadJournal)
	transferMethod.Handle(r.env.Server, r.handleTransfer)
	exportMethod.Handle(r.env.Server, r.handleExport)
	readRetentionsMethod.Handle(r.env.Server, r.handleReadRetentions)
	queryHistoryMethod.Handle(r.env.Server, r.retained.handleQuery)
	listRulesMethod.Handle(r.env.Server, r.retained.handleListRules)
}

func (r *Replica) handleGet(ctx context.Context, request *shardpb.GetRequest) (*shardpb.GetResponse, error) {
	entries, startTime := newEntries(request.Keys), time.Now()
	scope, version, response := HistoryScope{request.HistorySnapshot, request.PurgeVersion}, request.Version, &shardpb.GetResponse{}
	if applied := r.progress.getApplied(); request.AllowsOlderVersion && applied != 0 && applied < version && !r.isBelowFeedFloor() {
		version, response.OlderVersion = applied, applied
	}
	if required := scope.getRequiredVersion(version); r.progress.getApplied() < required {
		// A replica that lacks a key refuses without the wait.
		if err := r.checkKeys(r.ranges.Load(), entries, version); errcode.Has(err, errcode.Unavailable) {
			return nil, err
		}
		if err := r.admitRead(ctx, required); err != nil {
			return nil, err
		}
	}
	entryCount := 0
	for byteCount := 0; entryCount < len(entries) && byteCount < maxResponseBytes; {
		// Each step may read a long history.
		if err := ctx.Err(); err != nil {
			return nil, err
		}
		step := entries[entryCount:min(entryCount+getStepKeyCount, len(entries))]
		if err := r.getEntries(version, scope, step); err != nil {
			return nil, err
		}
		entryCount, byteCount = entryCount+len(step), byteCount+sumDescriptorBytes(step)
	}
	for index := range entryCount {
		entries[index].Key = ""
	}
	r.observeRead(startTime)
	response.Entries = encodeEntries(entries[:entryCount])
	return response, nil
}

func newEntries(keys []string) []object.Entry {
	entries := make([]object.Entry, len(keys))
	for index, key := range keys {
		entries[index].Key = key
	}
	return entries
}

func (r *Replica) handleList(ctx context.Context, request *shardpb.ListRequest) (*shardpb.ListResponse, error) {
	options := ListOptions{
		Range:  keyspace.Range{Start: string(request.Start), End: string(request.End)},
		Prefix: string(request.Prefix), IsDelimited: request.IsDelimited, IsPacked: request.IsPacked, IncludesTails: request.IncludesTails, IsHistoryOnly: request.IsHistoryOnly,
		Limit: int(min(request.Limit, maxResponseBytes)), MaxBytes: int(min(request.MaxBytes, maxResponseBytes)),
	}
	if r.findHeldEnd(options.Range.Start) == "" {
		return nil, r.newNotHeldError(options.Range)
	}
	startTime, scope := time.Now(), HistoryScope{request.HistorySnapshot, request.PurgeVersion}
	if err := r.admitRead(ctx, scope.getRequiredVersion(request.Version)); err != nil {
		return nil, err
	}
	page, err := r.listEntries(request.Version, scope, options)
	if err != nil {
		return nil, err
	}
	r.observeRead(startTime)
	response := &shardpb.ListResponse{Entries: page.PackedEntries, Tails: page.Tails, Witnesses: page.Witnesses, NextStart: []byte(page.NextStart)}
	if !request.IsPacked {
		response.Entries = encodeEntries(page.Entries)
	}
	return response, nil
}

func (r *Replica) handleReadChanges(ctx context.Context, request *shardpb.ChangesRequest) (*shardpb.ChangesResponse, error) {
	page, err := r.readChanges(ctx, topology.DecodeRangeSet(request.Ranges), request.After, ChangeOptions{
		AwaitedVersion: request.AwaitedVersion, MaxWait: time.Duration(request.MaxWaitUs) * time.Microsecond, MaxBytes: int(min(request.MaxBytes, maxResponseBytes)),
		SizeLimit: int(request.SizeLimit), IsSpeculative: request.IsSpeculative,
	})
	if excess, ok := errors.AsType[*PageSizeError](err); ok {
		return &shardpb.ChangesResponse{OmittedBytes: uint64(excess.ByteCount)}, nil
	} else if err != nil {
		return nil, err
	}
	// Watches share the commits of page, and each response is a copy.
	if err := transport.ReserveResponse(ctx, changejournal.SumCommitBytes(page.Commits)); err != nil {
		return nil, err
	}
	return &shardpb.ChangesResponse{Commits: changejournal.AppendCommits(nil, page.Commits), Through: page.Through}, nil
}
