package quire

import (
	"context"
	"iter"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// VersionGap is a jump of the cluster's version from LastAssigned to End. The cluster refuses the versions
// above LastShared and below End, because another history may have assigned them.
type VersionGap struct {
	LastShared   Version `json:"last_shared"`
	LastAssigned Version `json:"last_assigned"`
	End          Version `json:"end"`
	// Time is that of the restore or recovery by the leader's clock, or zero.
	Time time.Time `json:"time,omitzero"`
}

// ListVersionGaps returns ClusterStatus.VersionGaps as one node knows them, which may lack the newest. It needs a token
// that can read every key.
func (c *Client) ListVersionGaps(ctx context.Context) ([]VersionGap, error) {
	response, err := sendRequest(ctx, c, &routing.Options{}, api.ListRepeatedTimes.Call, &quirev1.ListRepeatedTimesRequest{})
	return convertVersionGaps(response.GetVersionGaps()), err
}

func convertVersionGaps(messages []*quirev1.VersionGap) (gaps []VersionGap) {
	for _, message := range messages {
		gaps = append(gaps, VersionGap{LastShared: message.LastShared, LastAssigned: message.LastAssigned, End: message.End})
		if message.TimeMs != 0 {
			gaps[len(gaps)-1].Time = time.UnixMilli(int64(message.TimeMs)).UTC()
		}
	}
	return gaps
}

// GetClusterID returns the id of the cluster. A Client never connects to another one.
func (c *Client) GetClusterID() string { return c.router.ClusterID }

// BeginHistory prepares an empty cluster for a copy of another cluster's objects, as `quire restore` does.
// foreignVersion is the version of that copy. The cluster continues at the returned version, and refuses
// the other cluster's versions and its own earlier ones. It drops its outcomes, and accepts ImportOutcomes until
// FinishOutcomeImport. It fails with ErrAlreadyExists if it has an object. If it has a retention or a quota, the call
// needs AllowErasure and the right admin.
func (c *Client) BeginHistory(ctx context.Context, foreignVersion Version, options ...RetentionOption) (Version, error) {
	return c.beginHistory(ctx, &quirev1.BeginHistoryRequest{ForeignVersion: foreignVersion}, options)
}

// BeginRestore is BeginHistory that keeps resends from committing again: chosen ids and idempotency keys without a
// decision get ErrUnavailable until FinishOutcomeImport. Unless the copy hasOutcomes, no page is accepted.
func (c *Client) BeginRestore(ctx context.Context, foreignVersion Version, hasOutcomes bool, options ...RetentionOption) (Version, error) {
	return c.beginHistory(ctx, &quirev1.BeginHistoryRequest{ForeignVersion: foreignVersion, AwaitsOutcomes: hasOutcomes, LacksOutcomes: !hasOutcomes}, options)
}

func (c *Client) beginHistory(ctx context.Context, request *quirev1.BeginHistoryRequest, options []RetentionOption) (Version, error) {
	request.Id, request.AllowErasure = rand.Uint64()|1, applyOptions(options).allowsErasure
	response, err := invokeChange(ctx, c, api.BeginHistory.Call, request)
	c.versions.ForgetRecentVersion()
	return response.GetVersion(), err
}

// ExportOutcomes yields the decisions through version of all chosen transaction ids and idempotency keys, as
// opaque pages of usually up to 200 KiB. It needs a token that can read every key.
func (c *Client) ExportOutcomes(ctx context.Context, version Version) iter.Seq2[[]byte, error] {
	return func(yield func([]byte, error) bool) {
		for cursor := []byte(nil); ; {
			request := &quirev1.ExportOutcomesRequest{Version: version, Cursor: cursor}
			response, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ExportOutcomes.Call, request)
			if err != nil {
				yield(nil, err)
				return
			}
			if cursor = response.NextCursor; len(response.Page) > 0 && !yield(response.Page, nil) || len(cursor) == 0 {
				return
			}
		}
	}
}

// RecentOutcomes has the decisions of chosen ids in an interval of versions.
type RecentOutcomes struct {
	// Pages are like those of ExportOutcomes. Versions has, for each of their decisions, the newest commit just after it.
	Pages    [][]byte
	Versions []Version
	// OwnerPages list all principals, unless there is no decision or TokenRevision is the known one.
	OwnerPages    [][]byte
	TokenRevision uint64
}

// ExportRecentOutcomes is ExportOutcomes for the decisions since the commit after, which is not 0. knownRevision is nil,
// or the TokenRevision of an earlier result with OwnerPages. The result is nil if a node of release 0.5.0 has answered.
func (c *Client) ExportRecentOutcomes(ctx context.Context, after, through Version, knownRevision *uint64) (*RecentOutcomes, error) {
	recent, cursor := &RecentOutcomes{}, ""
	fetchPage := func() (*quirev1.ExportOutcomesResponse, error) {
		request := &quirev1.ExportOutcomesRequest{Version: through, After: after, Cursor: []byte(cursor)}
		response, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ExportOutcomes.Call, request)
		cursor = string(response.GetNextCursor())
		return response, err
	}
	for cursor != api.OwnerPageCursor && cursor != api.NoDecisionsCursor {
		response, err := fetchPage()
		if err != nil || response.After == 0 {
			return nil, err
		} else if recent.TokenRevision = response.TokenRevision; len(response.Page) > 0 {
			recent.Pages, recent.Versions = append(recent.Pages, response.Page), append(recent.Versions, response.Versions...)
		}
	}
	for len(recent.Pages) > 0 && (knownRevision == nil || *knownRevision != recent.TokenRevision) && cursor != "" {
		response, err := fetchPage()
		if err != nil {
			return nil, err
		} else if len(response.Page) > 0 && response.Page[0] == api.OwnerPageFormat {
			recent.OwnerPages = append(recent.OwnerPages, response.Page)
		}
	}
	return recent, nil
}

// ImportOutcomes adopts a page of another cluster's ExportOutcomes, so that a resent transaction does not commit
// again here. Call it after copying the objects: a committed id gets a new version, and an aborted one the
// reason "resolved". It needs root or the token that called BeginHistory, and is safe to repeat.
func (c *Client) ImportOutcomes(ctx context.Context, page []byte) error {
	_, err := invokeChange(ctx, c, api.ImportOutcomes.Call, &quirev1.ImportOutcomesRequest{Page: page})
	return err
}

// FinishOutcomeImport makes the cluster refuse further pages, and treat every id without a decision as new.
// It needs root or the token that called BeginHistory, and is safe to repeat.
func (c *Client) FinishOutcomeImport(ctx context.Context) error {
	_, err := invokeChange(ctx, c, api.ImportOutcomes.Call, &quirev1.ImportOutcomesRequest{IsLast: true})
	return err
}
