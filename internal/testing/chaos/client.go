package chaos

import (
	"bytes"
	"context"
	"crypto/sha256"
	"io"
	"strings"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/history"
)

// tagName is the metadata entry that holds history.Content.Tag.
const tagName = "tag"

// Client is a Go client that records each call. Its methods return the recorded operation, which
// holds any error. It is safe for concurrent use.
type Client struct {
	name     string
	store    *quire.Client
	recorder *recorder
}

func (c *Client) beginOperation(kind history.Kind) *history.Operation {
	return &history.Operation{Kind: kind, Client: c.name, Start: c.recorder.GetTime()}
}

// Read performs queries at a fresh snapshot. A listing with options must be the only query.
func (c *Client) Read(ctx context.Context, queries ...history.Query) *history.Operation {
	operation := c.beginOperation(history.KindRead)
	operation.IsFresh = true
	return c.recorder.recordOperation(operation, performQueries(ctx, c.store, operation, queries))
}

// OpenSnapshot returns the snapshot at version, or a fresh one for 0. It returns nil on an error.
func (c *Client) OpenSnapshot(ctx context.Context, version uint64) *quire.Snapshot {
	operation := c.beginOperation(history.KindRead)
	operation.Snapshot, operation.IsFresh = version, version == 0
	var snapshot *quire.Snapshot
	var err error
	if version != 0 {
		snapshot, err = c.store.SnapshotAt(ctx, version)
	} else if snapshot, err = c.store.Snapshot(ctx); err == nil {
		operation.Snapshot = snapshot.Version()
	}
	c.recorder.recordOperation(operation, err)
	return snapshot
}

// ReadSnapshot performs queries at snapshot.
func (c *Client) ReadSnapshot(ctx context.Context, snapshot *quire.Snapshot, queries ...history.Query) *history.Operation {
	operation := c.beginOperation(history.KindRead)
	operation.Snapshot = snapshot.Version()
	return c.recorder.recordOperation(operation, performQueries(ctx, snapshot, operation, queries))
}

// readAllObjects records a final read of every key and body under prefix.
func (c *Client) readAllObjects(ctx context.Context, prefix string, isRetained bool) *history.Operation {
	operation := c.beginOperation(history.KindFinalRead)
	operation.IsFresh = true
	snapshot, err := c.store.Snapshot(ctx, quire.PinOnlyPrefix(prefix))
	if err != nil {
		return c.recorder.recordOperation(operation, err)
	}
	defer snapshot.Close()
	if err = performQueries(ctx, snapshot, operation, []history.Query{{Key: prefix, IsListing: true, IsRecursive: true}}); err == nil {
		var gets []history.Query
		for _, object := range operation.Reads[0].Objects {
			gets = append(gets, history.Query{Key: object.Key, WithBody: true})
		}
		err = performQueries(ctx, snapshot, operation, gets)
	}
	if err == nil && isRetained {
		operation.ActionVersions, err = c.listActionVersions(ctx)
	}
	return c.recorder.recordOperation(operation, err)
}

// performQueries appends the answers to operation.Reads. It sets operation.Snapshot only if that is
// 0, so that the answers are checked at the version that the caller asked for.
func performQueries(ctx context.Context, reader quire.Reader, operation *history.Operation, queries []history.Query) error {
	read := readTogether
	if len(queries) == 1 && queries[0].IsListing {
		read = readListing
	}
	reads, version, err := read(ctx, reader, queries)
	operation.Reads = append(operation.Reads, reads...)
	if operation.Snapshot == 0 {
		operation.Snapshot = version
	}
	return err
}

func readListing(ctx context.Context, reader quire.Reader, queries []history.Query) ([]history.Read, uint64, error) {
	query := queries[0]
	options := []quire.ListOption{quire.WithLimit(query.Limit), quire.StartingAt(query.StartKey)}
	if query.IsRecursive {
		options = append(options, quire.Recursive())
	}
	listing, err := reader.List(ctx, query.Key, options...)
	if err != nil {
		return nil, 0, err
	}
	return []history.Read{convertListing(query, listing)}, listing.Version, nil
}

func readTogether(ctx context.Context, reader quire.Reader, queries []history.Query) ([]history.Read, uint64, error) {
	var request quire.Reads
	for _, query := range queries {
		switch {
		case query.IsListing:
			request.Lists = append(request.Lists, query.Key)
		case query.WithBody:
			request.Gets = append(request.Gets, query.Key)
		default:
			request.Stats = append(request.Stats, query.Key)
		}
	}
	results, err := reader.Read(ctx, request)
	if err != nil {
		return nil, 0, err
	}
	reads := make([]history.Read, len(queries))
	for index, query := range queries {
		reads[index].Query = query
		switch {
		case query.IsListing:
			reads[index], results.Lists = convertListing(query, results.Lists[0]), results.Lists[1:]
		case query.WithBody:
			if object := results.Gets[0]; object != nil {
				reads[index].Objects = []history.Object{convertObject(object.ObjectInfo)}
				reads[index].BodyHash = history.FormatHash(sha256.Sum256(object.Body))
			}
			results.Gets = results.Gets[1:]
		default:
			if info := results.Stats[0]; info != nil {
				reads[index].Objects = []history.Object{convertObject(*info)}
			}
			results.Stats = results.Stats[1:]
		}
	}
	return reads, results.Version, nil
}

func convertListing(query history.Query, listing *quire.Listing) history.Read {
	read := history.Read{Query: query, Prefixes: listing.Prefixes, NextStart: listing.NextStart}
	for _, entry := range listing.Entries {
		read.Objects = append(read.Objects, convertObject(entry))
	}
	return read
}

func convertObject(info quire.ObjectInfo) history.Object {
	content := history.Content{
		Size: info.Size, Hash: history.FormatHash(info.SHA256), Tag: info.Metadata[tagName], IsText: strings.HasPrefix(info.ContentType, "text/"),
	}
	return history.Object{Key: info.Key, Version: info.Version, Content: content}
}

// uploadBody makes put refer to an upload of its body, which the caller must release.
func (c *Client) uploadBody(ctx context.Context, put *Write) (isUploaded bool) {
	upload, _ := c.UploadFrom(ctx, put, bytes.NewReader(put.body))
	return upload != nil
}

// UploadFrom makes put refer to an upload from source, which supplies the body of put. The upload
// is nil after an error.
func (c *Client) UploadFrom(ctx context.Context, put *Write, source io.Reader) (*quire.Upload, *history.Operation) {
	operation := c.beginOperation(history.KindUpload)
	var err error
	put.upload, err = c.store.Upload(ctx, source)
	return put.upload, c.recorder.recordOperation(operation, err)
}

// LookupOutcome looks id up.
func (c *Client) LookupOutcome(ctx context.Context, id string) *history.Operation {
	operation := c.beginOperation(history.KindLookup)
	operation.ID = id
	outcome, err := c.store.GetOutcome(ctx, id)
	if err == nil {
		operation.Outcome = convertOutcome(outcome)
	}
	return c.recorder.recordOperation(operation, err)
}

// ResolveOutcome obtains the decision of id, which is an abort if there was none.
func (c *Client) ResolveOutcome(ctx context.Context, id string, snapshot uint64) *history.Operation {
	operation := c.beginOperation(history.KindResolve)
	operation.ID, operation.Snapshot = id, snapshot
	outcome, err := c.store.ResolveOutcome(ctx, id, snapshot)
	if err == nil {
		operation.Outcome = convertOutcome(outcome)
	}
	return c.recorder.recordOperation(operation, err)
}
