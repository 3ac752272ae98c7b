package quire

import (
	"cmp"
	"context"
	"iter"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// sortedWriteCount is the size of a window of ListWrites, apart from the rest of its last commit.
const sortedWriteCount = 100_000

// WriteFilter selects the writes of ListWrites.
type WriteFilter struct {
	Prefix string
	// After and Through bound the versions. The defaults are all retained writes, and a fresh snapshot.
	After, Through Version
	// Principal is "root", an access key id, or "" for all. A token and its replacements are one principal.
	Principal string
}

// AuditedWrite is one write of one key. A move is a delete, and a write with MovedFrom.
type AuditedWrite struct {
	Version   Version   `json:"version"`
	Time      time.Time `json:"time"`
	Principal string    `json:"principal"`
	// Operation is "create", "overwrite" or "delete".
	Operation string `json:"operation"`
	Key       string `json:"key"`
	// MovedFrom is like that of an ObjectVersion.
	MovedFrom string `json:"moved_from"`
}

// ListWrites yields the audit log of a prefix, in the order of the commits and then of the keys. Unless one retention
// covers the prefix, from filter.After on if that is set, it fails with ErrSnapshotTooOld.
func (c *Client) ListWrites(ctx context.Context, filter WriteFilter) iter.Seq2[AuditedWrite, error] {
	return sortWrites(filter, sortedWriteCount, func(request *quirev1.ListWritesRequest) (*quirev1.ListWritesResponse, error) {
		return sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ListWrites.Call, request)
	})
}

type writePageReader func(*quirev1.ListWritesRequest) (*quirev1.ListWritesResponse, error)

// sortWrites turns pages in key order into the order of versions, one window of about windowCount writes at a time.
func sortWrites(filter WriteFilter, windowCount int, readPage writePageReader) iter.Seq2[AuditedWrite, error] {
	return func(yield func(AuditedWrite, error) bool) {
		window := writeWindow{filter: filter, through: filter.Through, targetCount: windowCount}
		for {
			if err := window.loadWrites(readPage); err != nil {
				yield(AuditedWrite{}, err)
				return
			}
			for _, written := range window.writes {
				if !yield(written, nil) {
					return
				}
			}
			if window.through == window.filter.Through {
				return
			}
			window.advanceBounds()
		}
	}
}

// writeWindow has the writes of filter in (after, through].
type writeWindow struct {
	filter         WriteFilter
	targetCount    int
	after, through Version
	writes         []AuditedWrite
	// laterEnds are the descending values that through had before it was lowered. They end the following windows.
	laterEnds []Version
}

func (w *writeWindow) advanceBounds() {
	lastIndex := len(w.laterEnds) - 1
	w.after, w.through, w.laterEnds, w.writes = w.through, w.laterEnds[lastIndex], w.laterEnds[:lastIndex], w.writes[:0]
}

func (w *writeWindow) loadWrites(readPage writePageReader) (err error) {
	for page := new(quirev1.ListWritesResponse); ; {
		if page, err = readPage(&quirev1.ListWritesRequest{
			Prefix: w.filter.Prefix, After: w.filter.After, Principal: w.filter.Principal,
			SkipThrough: w.after, Through: w.through, Start: page.NextStart, StartAfter: page.NextStartAfter,
		}); err != nil {
			return err
		}
		w.through, w.filter.Through = page.Through, cmp.Or(w.filter.Through, page.Through)
		for _, message := range page.Writes {
			// The strings of message share their memory with the whole page.
			w.writes = append(w.writes, AuditedWrite{
				Version: message.Version, Time: time.UnixMilli(int64(message.TimeMs)).UTC(), Principal: strings.Clone(message.Principal),
				Operation: strings.Clone(message.Operation), Key: strings.Clone(message.Key), MovedFrom: strings.Clone(message.MovedFrom),
			})
		}
		if len(page.NextStart) == 0 || len(w.writes) > 2*w.targetCount {
			slices.SortFunc(w.writes, func(a, b AuditedWrite) int {
				return cmp.Or(cmp.Compare(a.Version, b.Version), strings.Compare(a.Key, b.Key))
			})
			if len(page.NextStart) == 0 {
				return nil
			}
			w.lowerEnd(w.writes[w.targetCount].Version)
		}
	}
}

func (w *writeWindow) lowerEnd(through Version) {
	if through < w.through {
		w.through, w.laterEnds = through, append(w.laterEnds, w.through)
		w.writes = slices.DeleteFunc(w.writes, func(written AuditedWrite) bool { return written.Version > through })
	}
}

// ActionFilter selects the actions of ListAdminActions. A zero field selects all, and both times are inclusive.
type ActionFilter struct {
	From, To  time.Time
	Principal string
}

// AdminAction is an administrative call that its principal was allowed to make.
type AdminAction struct {
	Time      time.Time `json:"time"`
	Principal string    `json:"principal"`
	// Method names the RPC, and Request is its message in JSON, truncated to 7 KiB.
	Method  string `json:"method"`
	Request string `json:"request"`
	// Result is "ok", the access key id of a created token, or an error code. It is "outcome_unknown" until the call has returned.
	Result string `json:"result"`
}

// ListAdminActions yields the administrative calls since the cluster's first retention, oldest first. It needs the right admin.
func (c *Client) ListAdminActions(ctx context.Context, filter ActionFilter) iter.Seq2[AdminAction, error] {
	return func(yield func(AdminAction, error) bool) {
		for start := []byte(nil); ; {
			request := &quirev1.ListAdminActionsRequest{FromTimeMs: uint64(max(filter.From.UnixMilli(), 0)), Principal: filter.Principal, Start: start}
			if !filter.To.IsZero() {
				request.ToTimeMs = uint64(max(filter.To.UnixMilli(), 1))
			}
			page, err := sendRequest(ctx, c, &routing.Options{HedgeDelay: routing.BulkHedgeDelay}, api.ListAdminActions.Call, request)
			if err != nil {
				yield(AdminAction{}, err)
				return
			}
			for _, message := range page.Actions {
				if !yield(AdminAction{Time: time.UnixMilli(int64(message.TimeMs)).UTC(), Principal: message.Principal, Method: message.Method, Request: message.Request, Result: message.Result}, nil) {
					return
				}
			}
			if start = page.NextStart; len(start) == 0 {
				return
			}
		}
	}
}
