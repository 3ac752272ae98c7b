package quire

import (
	"cmp"
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Retention keeps every state of the keys under Prefix readable for Duration after it was replaced.
// A key under several retentions is kept as long as any of them says.
type Retention struct {
	Prefix string
	// Duration is that of SetRetention, and VersioningDuration that of an S3 bucket's versioning, which the
	// bucket's tokens can shorten. One of them may be 0, and the longer applies.
	Duration, VersioningDuration time.Duration
	// OldestTime is that of the oldest readable state. A purge of a part of Prefix is not reflected.
	OldestTime time.Time
}

// RetentionOption is an option of SetRetention.
type RetentionOption func(*retentionOptions)

type retentionOptions struct{ allowsErasure bool }

// AllowErasure lets SetRetention shorten or remove a retention, which erases the history beyond the new duration.
func AllowErasure() RetentionOption {
	return func(options *retentionOptions) { options.allowsErasure = true }
}

// SetRetention sets the retention of prefix, and returns a version at which it is in effect. A duration of 0 removes it.
// Without AllowErasure, a shorter duration than the current one fails with ErrPreconditionFailed. It needs the right admin.
func (c *Client) SetRetention(ctx context.Context, prefix string, duration time.Duration, options ...RetentionOption) (Version, error) {
	if duration != 0 && duration < time.Millisecond {
		return 0, newError(CodeInvalidArgument, "duration is %v; expected at least 1ms, or 0 to remove the retention", duration)
	}
	snapshot, err := c.readRetentionSnapshot(ctx, prefix)
	if err != nil {
		return 0, err
	}
	response, err := invokeChange(ctx, c, api.SetRetention.Call, &quirev1.SetRetentionRequest{
		Prefix: &prefix, DurationMs: uint64(duration.Milliseconds()), AllowErasure: applyOptions(options).allowsErasure, Snapshot: snapshot,
	})
	return response.GetVersion(), err
}

// Purge erases the history under prefix: every deleted or replaced object, and who wrote what. Current objects and
// the retention stay. Earlier states of prefix, and listings that include it, become unreadable. It needs the right admin.
//
// prefix ends with "/", unless AllowPartialName or AllowWholeStore is given. If it has no object, its unfinished S3 uploads are deleted too.
func (c *Client) Purge(ctx context.Context, prefix string, options ...TransferOption) (Version, error) {
	scope := applyOptions(options).scope
	if err := scope.ValidatePrefix("prefix of a purge", prefix); err != nil {
		return 0, convertError(err)
	}
	snapshot, err := c.readRetentionSnapshot(ctx, prefix)
	if err != nil {
		return 0, err
	}
	response, err := invokeChange(ctx, c, api.PurgeHistory.Call, &quirev1.PurgeHistoryRequest{
		Prefix: &prefix, Snapshot: snapshot, AllowPartialName: scope.AllowsPartialName, AllowWholeStore: scope.AllowsWholeStore,
	})
	return response.GetVersion(), err
}

// erasurePollInterval is the pause between the requests of WaitForErasure.
const erasurePollInterval = 5 * time.Second

// WaitForErasure returns once every node has erased the bytes of all purges so far from its files. That takes about half an hour
// with default settings, and has no limit while a node is down or an earlier snapshot is open. It outlasts outages, and needs the right status.
//
// onProgress, unless it is nil, is called with each new reason for the wait.
func (c *Client) WaitForErasure(ctx context.Context, onProgress func(waitingFor string)) error {
	var first *quirev1.GetErasureStatusResponse
	for reported := ""; ; lifetime.Sleep(ctx, erasurePollInterval) {
		response, err := sendRequest(ctx, c, &routing.Options{}, api.GetErasureStatus.Call, &quirev1.GetErasureStatusRequest{})
		waitingFor := response.GetWaitingFor()
		switch first = cmp.Or(first, response); {
		case err == nil && response.ErasedTimeMs >= first.LastPurgeTimeMs:
			return nil
		case err == nil:
		case convertError(err).Code == CodeUnknownEndpoint:
			return newError(CodePreconditionFailed, "a node of release 0.6.0 or earlier has answered, which cannot confirm an erasure; upgrade every node, and wait again")
		case ctx.Err() != nil || !errors.Is(err, ErrUnavailable) && !errors.Is(err, ErrOverloaded):
			return err
		default:
			waitingFor = "an answer of the cluster"
		}
		if onProgress != nil && waitingFor != reported {
			onProgress(waitingFor)
		}
		reported = waitingFor
	}
}

// readRetentionSnapshot returns a fresh version, without the right read.
func (c *Client) readRetentionSnapshot(ctx context.Context, prefix string) (Version, error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.ListRetentions.Call, &quirev1.ListRetentionsRequest{Prefix: prefix})
	return response.GetSnapshot(), err
}

// ListRetentions returns, in prefix order, the retentions that apply to any key under prefix.
func (c *Client) ListRetentions(ctx context.Context, prefix string) (retentions []Retention, err error) {
	for start := ""; ; {
		response, err := sendRequest(ctx, c, &routing.Options{}, api.ListRetentions.Call, &quirev1.ListRetentionsRequest{Prefix: prefix, Start: start})
		if err != nil {
			return nil, err
		}
		for _, message := range response.Retentions {
			retentions = append(retentions, Retention{
				Prefix: message.Prefix, Duration: convertMilliseconds(message.DurationMs), OldestTime: time.UnixMilli(int64(message.OldestTimeMs)).UTC(),
				VersioningDuration: convertMilliseconds(message.VersioningDurationMs),
			})
		}
		if start = response.NextStart; start == "" {
			return retentions, nil
		}
	}
}
