package query

import (
	"cmp"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/index/attributes"
	"github.com/palisade-docs/quire/internal/index/glob"
	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/index/textquery"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Defaults and limits of a request. A larger value is lowered to the limit.
const (
	defaultPageSize = 100
	maxPageSize     = 10_000
	defaultWaitMs   = 5_000
	maxWaitMs       = 30_000
)

// plan is a validated request.
type plan struct {
	// keyRange contains every key that can match. It may be empty.
	keyRange keyspace.Range
	// At most one of glob and text is set. textQuery is the parsed text.
	glob, text string
	textQuery  *textquery.Query
	// filter is nil if it has no condition.
	filter *quirev1.SearchFilter
	order  quirev1.SearchOrder

	limit                 int
	minVersion, maxWaitMs uint64
	// token is nil for the first page.
	token *querypb.PageToken
}

func newPlan(request *quirev1.SearchRequest) (*plan, error) {
	if err := keyspace.ValidatePrefix(request.Scope); err != nil {
		return nil, err
	}
	p := &plan{
		keyRange: keyspace.NewPrefixRange(request.Scope), limit: int(min(cmp.Or(request.Limit, defaultPageSize), maxPageSize)),
		minVersion: request.MinVersion, maxWaitMs: request.MaxWaitMs,
	}
	if request.ExactScope {
		if err := keyspace.ValidateKey(request.Scope); err != nil {
			return nil, err
		}
		p.keyRange = keyspace.Range{Start: request.Scope, End: keyspace.GetSuccessor(request.Scope)}
	}
	if err := cmp.Or(p.parseQuery(request), p.parseFilterAndOrder(request)); err != nil {
		return nil, err
	}
	if len(request.PageToken) == 0 {
		return p, nil
	}
	var err error
	if p.token, err = p.decodeToken(request.PageToken); err != nil {
		return nil, err
	}
	if p.token.Version < p.minVersion {
		return nil, errcode.New(errcode.InvalidArgument, "min_version %d is above the version %d of page_token", p.minVersion, p.token.Version)
	}
	return p, nil
}

func (p *plan) parseQuery(request *quirev1.SearchRequest) error {
	switch query := request.Query.(type) {
	case *quirev1.SearchRequest_Path:
		pattern, err := glob.Compile(query.Path)
		if err != nil {
			return err
		}
		p.glob, p.keyRange = query.Path, p.keyRange.Intersect(pattern.GetRange())
	case *quirev1.SearchRequest_Prefix:
		if err := keyspace.ValidatePrefix(query.Prefix); err != nil {
			return err
		}
		p.keyRange = p.keyRange.Intersect(keyspace.NewPrefixRange(query.Prefix))
	case *quirev1.SearchRequest_Text:
		parsed, err := textquery.Parse(query.Text)
		if err != nil {
			return err
		}
		p.text, p.textQuery = query.Text, parsed
	default:
		return errcode.New(errcode.InvalidArgument, "a search needs one of path, prefix and text")
	}
	return nil
}

func (p *plan) parseFilterAndOrder(request *quirev1.SearchRequest) error {
	if p.order = request.Order; quirev1.SearchOrder_name[int32(p.order)] == "" {
		return errcode.New(errcode.InvalidArgument, "order %d is not a value of SearchOrder", p.order)
	}
	filter, err := attributes.NewFilter(request.Filter)
	if filter != nil {
		p.filter = request.Filter
	}
	return err
}

// isRanked reports whether the hits are in another order than that of their keys.
func (p *plan) isRanked() bool { return p.textQuery != nil || p.order != defaultOrder }

func getMaxWait(requestedMs uint64) time.Duration {
	return time.Duration(min(cmp.Or(requestedMs, defaultWaitMs), maxWaitMs)) * time.Millisecond
}
