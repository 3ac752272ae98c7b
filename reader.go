package quire

import (
	"context"
	"io"
	"iter"
	"slices"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Reader holds the read methods of *Client, *Snapshot and *Tx.
type Reader interface {
	Get(ctx context.Context, key string) (*Object, error)
	Stat(ctx context.Context, key string) (ObjectInfo, error)
	List(ctx context.Context, prefix string, options ...ListOption) (*Listing, error)
	Scan(ctx context.Context, prefix string, options ...ListOption) iter.Seq2[ListItem, error]
	Open(ctx context.Context, key string) (*BodyReader, error)
	OpenRange(ctx context.Context, key string, offset, length int64) (*BodyReader, error)
	Read(ctx context.Context, reads Reads) (*ReadResults, error)
}

// sessionSource gives each read the session in which it runs.
type sessionSource interface {
	openSession(ctx context.Context) (*session, error)
}

// reader implements Reader for the type that embeds it.
type reader struct {
	source sessionSource
}

// Get returns the object at key with its whole body in memory, or ErrNotFound.
func (r reader) Get(ctx context.Context, key string) (*Object, error) {
	session, found, err := r.findValue(ctx, lookup{key: key, withBody: true})
	if err != nil {
		return nil, err
	}
	return session.loadObject(ctx, found)
}

// Stat describes the object at key, or returns ErrNotFound.
func (r reader) Stat(ctx context.Context, key string) (ObjectInfo, error) {
	_, found, err := r.findValue(ctx, lookup{key: key})
	if err != nil {
		return ObjectInfo{}, err
	}
	return found.info, nil
}

// Open streams the body of the object at key, or returns ErrNotFound. ctx governs the BodyReader
// until it is closed.
func (r reader) Open(ctx context.Context, key string) (*BodyReader, error) {
	return r.OpenRange(ctx, key, 0, -1)
}

// OpenRange is Open for length bytes from offset. A negative length reads to the end. The range is
// clipped to the body.
func (r reader) OpenRange(ctx context.Context, key string, offset, length int64) (*BodyReader, error) {
	if offset < 0 {
		return nil, newError(CodeInvalidArgument, "offset %d is negative", offset)
	}
	session, found, err := r.findValue(ctx, lookup{key: key, withBody: offset == 0 && length < 0})
	if err != nil {
		return nil, err
	}
	return session.openBody(ctx, found, offset, length)
}

// List returns the objects and the child prefixes directly under prefix, from all pages at one
// snapshot. A key with a further "/" after prefix belongs to a child prefix.
func (r reader) List(ctx context.Context, prefix string, options ...ListOption) (*Listing, error) {
	session, query, err := r.prepareListing(ctx, prefix, options)
	if err != nil {
		return nil, err
	}
	firstPage, err := session.fetchPage(ctx, query.buildRequest(query.start, maxPageItemCount))
	if err != nil {
		return nil, err
	}
	return session.collectListing(ctx, query, firstPage)
}

// Scan is List as an iterator that fetches pages on demand. An error ends the iteration. In a
// transaction it sees the writes made before the iteration began, and a loop that ends early
// depends only on the keys up to the last item.
func (r reader) Scan(ctx context.Context, prefix string, options ...ListOption) iter.Seq2[ListItem, error] {
	return func(yield func(ListItem, error) bool) {
		session, query, err := r.prepareListing(ctx, prefix, options)
		if err == nil {
			err = session.scanListing(ctx, query, func(item ListItem) bool { return yield(item, nil) })
		}
		if err != nil {
			yield(ListItem{}, err)
		}
	}
}

// Read performs several reads at one snapshot. It takes one round trip, and more only for bodies
// over 1 MiB, long listings or over 1,000 reads.
func (r reader) Read(ctx context.Context, reads Reads) (*ReadResults, error) {
	lookups, lists, err := buildReadOperations(reads)
	if err != nil {
		return nil, convertError(err)
	}
	session, err := r.source.openSession(ctx)
	if err != nil {
		return nil, err
	}
	values, pages, err := session.readValues(ctx, lookups, lists)
	if err != nil {
		return nil, err
	}
	results := &ReadResults{
		Version: session.version,
		Gets:    make([]*Object, len(reads.Gets)),
		Stats:   make([]*ObjectInfo, len(reads.Stats)),
		Lists:   make([]*Listing, len(reads.Lists)),
	}
	for index := range values {
		switch found := &values[index]; {
		case !found.isPresent():
		case index >= len(reads.Gets):
			results.Stats[index-len(reads.Gets)] = &found.info
		default:
			if results.Gets[index], err = session.loadObject(ctx, found); err != nil {
				return nil, err
			}
		}
	}
	for index, prefix := range reads.Lists {
		if results.Lists[index], err = session.collectListing(ctx, listQuery{prefix: prefix, start: prefix}, pages[index]); err != nil {
			return nil, err
		}
	}
	return results, nil
}

func buildReadOperations(reads Reads) ([]lookup, []*quirev1.List, error) {
	lookups := make([]lookup, 0, len(reads.Gets)+len(reads.Stats))
	for index, key := range slices.Concat(reads.Gets, reads.Stats) {
		if err := keyspace.ValidateKey(key); err != nil {
			return nil, nil, err
		}
		lookups = append(lookups, lookup{key: key, withBody: index < len(reads.Gets)})
	}
	lists := make([]*quirev1.List, len(reads.Lists))
	for index, prefix := range reads.Lists {
		if err := keyspace.ValidatePrefix(prefix); err != nil {
			return nil, nil, err
		}
		lists[index] = listQuery{prefix: prefix}.buildRequest(prefix, maxPageItemCount)
	}
	return lookups, lists, nil
}

// findValue reads one key, which must be present.
func (r reader) findValue(ctx context.Context, target lookup) (*session, *value, error) {
	if err := keyspace.ValidateKey(target.key); err != nil {
		return nil, nil, convertError(err)
	}
	session, err := r.source.openSession(ctx)
	if err != nil {
		return nil, nil, err
	}
	values, _, err := session.readValues(ctx, []lookup{target}, nil)
	if err != nil {
		return nil, nil, err
	}
	if !values[0].isPresent() {
		failure := newError(CodeNotFound, "key %q does not exist at version %d", target.key, session.version)
		failure.Snapshot = session.version
		return nil, nil, failure
	}
	return session, &values[0], nil
}

func (r reader) prepareListing(ctx context.Context, prefix string, options []ListOption) (*session, listQuery, error) {
	query := applyOptions(options)
	query.prefix, query.start = prefix, max(prefix, query.start)
	if err := keyspace.ValidatePrefix(prefix); err != nil {
		return nil, query, convertError(err)
	}
	if len(query.start) > MaxKeyBytes+1 {
		return nil, query, newError(CodeInvalidArgument, "listing start has %d bytes; the limit is %d", len(query.start), MaxKeyBytes+1)
	}
	if query.limit < 0 {
		return nil, query, newError(CodeInvalidArgument, "limit %d is negative", query.limit)
	}
	session, err := r.source.openSession(ctx)
	return session, query, err
}

// loadObject returns found with its whole body.
func (s *session) loadObject(ctx context.Context, found *value) (*Object, error) {
	object := &Object{ObjectInfo: found.info, Body: found.body}
	if found.hasWholeBody() {
		return object, nil
	}
	body, err := s.openBody(ctx, found, 0, -1)
	if err != nil {
		return nil, err
	}
	defer body.Close()
	object.Body = make([]byte, found.info.Size)
	if _, err := io.ReadFull(body, object.Body); err != nil {
		return nil, err
	}
	return object, nil
}
