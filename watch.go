package quire

import (
	"context"
	"iter"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	// watchPollWait is the wait of a request with hedging and failover, and the interval of progress events.
	watchPollWait = 2 * time.Second
	// maxIdlePollWait bounds the wait of a request that follows an empty response.
	maxIdlePollWait = 30 * time.Second
	// maxWatchResponseBytes is the size above which a transaction arrives in parts.
	maxWatchResponseBytes = 32 << 20
)

// WatchOption modifies Watch.
type WatchOption func(*watchOptions)

type watchOptions struct {
	after             Version
	hasProgressEvents bool
	includesHidden    bool
}

// AfterVersion starts with the first transaction above version. Pass the Version of a listing, of a
// search or of the last event that was processed. 0 means a fresh snapshot.
func AfterVersion(version Version) WatchOption {
	return func(options *watchOptions) { options.after = version }
}

// WithProgressEvents adds events without Changes: one with the fresh snapshot at which a watch
// starts, and one whenever it has advanced past transactions outside the prefix. A caller that stores
// their Version can resume a watch whose last transaction is past the journal's retention. Such a watch
// sends a request every 2 s while it is idle, ten times as often as others.
func WithProgressEvents() WatchOption {
	return func(options *watchOptions) { options.hasProgressEvents = true }
}

// WithHiddenKeys makes a watch of the empty prefix include the keys in which Quire's own tools keep records.
func WithHiddenKeys() WatchOption {
	return func(options *watchOptions) { options.includesHidden = true }
}

// WatchEvent is one committed transaction. Every earlier one under the prefix precedes it.
type WatchEvent struct {
	Version Version
	// Time is when the cluster ordered the transaction. It never decreases as Version rises, even if clocks step.
	// Time and Principal are zero in a progress event, and for a commit of release 0.4.0 or earlier.
	Time time.Time
	// Principal is "root", or the principal of the token that committed the transaction.
	Principal string
	// Changes holds all of the transaction's writes under the prefix, in key order.
	Changes []Change
}

// Change is the write of one key. A move is a delete and a put.
type Change struct {
	Key string
	// Object is nil for a delete, which may be of an absent key.
	Object *ObjectInfo
	// MovedFrom is the key that had the object before the transaction, if it was moved from under the watched prefix.
	MovedFrom string
}

// Watch yields each transaction that writes under prefix exactly once, in version order, and fails
// over between nodes by itself. Without AfterVersion it starts when the iteration does.
//
// The iteration ends only with an error: that of ctx, ErrUnavailable if no node answers within
// Config.Timeout, or ErrJournalTruncated if the next transaction may be past retention, or was purged before the watch began.
func (c *Client) Watch(ctx context.Context, prefix string, options ...WatchOption) iter.Seq2[WatchEvent, error] {
	return func(yield func(WatchEvent, error) bool) {
		settings := applyOptions(options)
		var call routing.Options
		isIdle, isFirstRequest := false, true
		template := &quirev1.WatchRequest{
			Prefix: prefix, MaxResponseBytes: maxWatchResponseBytes, IncludesHidden: settings.includesHidden, IgnoresRestore: c.ignoresRestores.Load(),
			ReadTicket: api.GetReadTicket(ctx),
		}
		for after, yielded := settings.after, Version(0); ; {
			// The start is fixed by a request that does not wait, so that a failover cannot skip a commit.
			// Nor does the first progress event wait.
			if after != 0 && (!isFirstRequest || !settings.hasProgressEvents) {
				call.ServerWait = watchPollWait
			}
			response, err := c.pollChanges(ctx, &call, template, after, isIdle)
			if err == nil {
				template.ReadTicket = response.ReadTicket
				err = c.fetchRemainingChanges(ctx, &call, template, response)
			}
			if err != nil {
				yield(WatchEvent{}, err)
				return
			}
			isFirstRequest = false
			isIdle = after != 0 && len(response.Transactions) == 0 && !settings.hasProgressEvents
			for _, transaction := range response.Transactions {
				if yielded = transaction.Version; !yield(convertTransaction(transaction), nil) {
					return
				}
			}
			if after = response.Through; settings.hasProgressEvents && after > yielded {
				if yielded = after; !yield(WatchEvent{Version: after}, nil) {
					return
				}
			}
		}
	}
}

// pollChanges sends one request of a watch. That of an idle watch first goes to the last gateway without
// hedging, whose timer would wake each watch five times a second. The connection detects a silent gateway.
func (c *Client) pollChanges(ctx context.Context, call *routing.Options, template *quirev1.WatchRequest, after Version, isIdle bool) (*quirev1.WatchResponse, error) {
	newRequest := func(wait time.Duration) *quirev1.WatchRequest {
		request := template.CloneVT()
		request.After, request.MaxWaitMs = after, uint64(wait.Milliseconds())
		return request
	}
	if isIdle && call.Gateway.IsUsable() {
		wait := lifetime.AddJitter(maxIdlePollWait)
		pollContext, cancel := context.WithTimeout(ctx, wait+watchPollWait)
		response, err := api.Watch.Call(pollContext, call.Gateway.GetPeer(), newRequest(wait))
		cancel()
		if err == nil {
			return response, nil
		}
		// Only a gateway with a quorum answers the request for a fresh snapshot.
		var probe routing.Options
		if _, err := sendRequest(ctx, c, &probe, api.Watch.Call, &quirev1.WatchRequest{Prefix: template.Prefix, IgnoresRestore: true}); err != nil {
			return nil, err
		}
		call.Gateway = probe.Gateway
	}
	return sendRequest(ctx, c, call, api.Watch.Call, newRequest(call.ServerWait))
}

// fetchRemainingChanges completes a response that holds the first part of a transaction.
func (c *Client) fetchRemainingChanges(ctx context.Context, call *routing.Options, template *quirev1.WatchRequest, response *quirev1.WatchResponse) error {
	for response.NextStartKey != "" && len(response.Transactions) == 1 {
		request := template.CloneVT()
		request.After, request.StartKey, request.MaxWaitMs = response.Through, response.NextStartKey, uint64(call.ServerWait.Milliseconds())
		part, err := sendRequest(ctx, c, call, api.Watch.Call, request)
		if err != nil {
			return err
		}
		transaction := response.Transactions[0]
		if len(part.Transactions) != 1 || part.Transactions[0].Version != transaction.Version {
			return newError(CodeInternal, "a watch did not get the changes of version %d from key %q on", transaction.Version, response.NextStartKey)
		}
		transaction.Changes = append(transaction.Changes, part.Transactions[0].Changes...)
		response.Through, response.NextStartKey = part.Through, part.NextStartKey
	}
	return nil
}

func convertTransaction(transaction *quirev1.WatchedTransaction) WatchEvent {
	event := WatchEvent{Version: transaction.Version, Principal: transaction.Principal, Changes: make([]Change, len(transaction.Changes))}
	if transaction.TimeMs != 0 {
		event.Time = time.UnixMilli(int64(transaction.TimeMs)).UTC()
	}
	for index, change := range transaction.Changes {
		event.Changes[index] = Change{Key: change.Key, MovedFrom: change.MovedFrom}
		if info := change.Object; info != nil {
			event.Changes[index].Object = new(convertObjectInfo(info))
		}
	}
	return event
}
