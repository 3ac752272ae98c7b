package gateway

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/retention/retentionpb"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Watches, exports and statistics have names that no purge removes at once, so each compares its answer with the
// replicas' purges. See journal/bugs/bug-W204-export-names-purged-keys.md.

// ChooseTicketVersion returns the version through which purges apply to a request with ticket. It is 0 before the cluster has tickets.
func (g *Gateway) ChooseTicketVersion(ctx context.Context, ticket []byte) (keyspace.Version, error) {
	if !g.hasTickets() {
		return 0, nil
	} else if version := g.openTicket(ticket, math.MaxUint64); version != 0 {
		return version, nil
	}
	return g.ChoosePurgeVersion(ctx)
}

// ListPurges returns the purges in (after, through] that overlap prefix. It rarely needs a call if after is recent.
func (g *Gateway) ListPurges(ctx context.Context, prefix string, after, through keyspace.Version) (*retention.PurgeSet, error) {
	if through <= after || keyspace.IsHidden(prefix) || g.hasNoRetentionChange(after, through) {
		return &retention.PurgeSet{}, nil
	}
	return g.config.Shards.ListPurges(ctx, prefix, through, &retentionpb.PurgeFilter{After: after})
}

// ListRecentPurges returns at least the purges of the last maxAge. If no leader answers within half of the time that
// ctx leaves, those are the purges through the last version that this node knows.
func (g *Gateway) ListRecentPurges(ctx context.Context, maxAge time.Duration) (*retention.PurgeSet, error) {
	deadline, _ := ctx.Deadline()
	roundContext, cancel := context.WithTimeout(ctx, time.Until(deadline)/2)
	defer cancel()
	through, err := g.ChoosePurgeVersion(roundContext)
	if err != nil {
		through = g.config.Sequencer.GetKnownVersion()
	}
	nowMs := g.config.View.GetState().Watermarks.CommitTimeMs
	return g.config.Shards.ListPurges(ctx, "", through, &retentionpb.PurgeFilter{MinTimeMs: nowMs - min(nowMs, uint64(maxAge.Milliseconds()))})
}

// Watch is ReadJournal for a client. It fails instead of returning a write that a purge covers, unless the request has
// a ticket from before that purge. Omitting the write would leave the client with an object that has been deleted.
func (g *Gateway) Watch(ctx context.Context, request *quirev1.WatchRequest) (*quirev1.WatchResponse, error) {
	if _, err := getWatchRange(request); err != nil {
		return nil, err
	}
	// A watch that starts at a fresh snapshot follows every acknowledged purge.
	var purgeVersion keyspace.Version
	var err error
	if request.After != 0 {
		if purgeVersion, err = g.ChooseTicketVersion(ctx, request.ReadTicket); err != nil {
			return nil, err
		}
	}
	response, err := g.ReadJournal(ctx, request)
	if err != nil {
		return nil, err
	}
	if len(response.Transactions) > 0 {
		purges, err := g.ListPurges(ctx, request.Prefix, response.Transactions[0].Version-1, purgeVersion)
		if err == nil {
			err = truncateAtPurgedWrite(response, purges)
		}
		if err != nil {
			return nil, err
		}
	}
	response.ReadTicket = g.issueTicket(max(purgeVersion, response.Through))
	return response, nil
}

// truncateAtPurgedWrite ends response before the first transaction that names a purged key, or fails if that is its first.
func truncateAtPurgedWrite(response *quirev1.WatchResponse, purges *retention.PurgeSet) error {
	for index, transaction := range response.Transactions {
		checkKey := func(key string) error {
			if key == "" {
				return nil
			}
			return purges.CheckWrite(errcode.JournalTruncated, key, transaction.Version)
		}
		// A response with a next_start_key has one transaction.
		err := checkKey(response.NextStartKey)
		for _, change := range transaction.Changes {
			if err == nil {
				err = cmp.Or(checkKey(change.Key), checkKey(change.MovedFrom))
			}
		}
		if err != nil && index == 0 {
			return err
		} else if err != nil {
			response.Transactions, response.Through = response.Transactions[:index], transaction.Version-1
			break
		}
	}
	return nil
}
