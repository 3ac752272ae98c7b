package chaos

import (
	"context"
	"errors"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/history"
)

var (
	// errReadFailed ends a transaction whose read has failed. The history has the cause.
	errReadFailed = errors.New("a read of the transaction failed")
	// errApplication is an error that a transaction's function derives from its reads.
	errApplication = errors.New("the function of the transaction returned an error")
)

// Transaction is a quire.Tx that records its reads and its commit. It must be dropped after a read
// has failed.
type Transaction struct {
	client *Client
	tx     *quire.Tx
	// snapshot is 0 until it is known.
	snapshot uint64
	// freshSince, unless it is 0, replaces the start of the first read. A retry of Transact takes its
	// snapshot from the reply to the preceding commit request.
	freshSince   time.Duration
	reads        []history.Read
	dependencies []history.Query
	writes       []history.Write
}

// Begin starts a transaction. An empty id is generated, and a snapshot of 0 is fresh.
func (c *Client) Begin(id string, snapshot uint64) *Transaction {
	var options []quire.TxOption
	if id != "" {
		options = append(options, quire.WithID(id))
	}
	if snapshot != 0 {
		options = append(options, quire.AtSnapshot(snapshot))
	}
	return &Transaction{client: c, tx: c.store.Begin(options...), snapshot: snapshot}
}

// Read is Client.Read at the transaction's snapshot. Without queries it only fixes the snapshot.
func (t *Transaction) Read(ctx context.Context, queries ...history.Query) *history.Operation {
	operation := t.client.beginOperation(history.KindRead)
	operation.Snapshot, operation.IsFresh = t.snapshot, t.snapshot == 0
	if operation.IsFresh && t.freshSince != 0 {
		operation.Start = t.freshSince
	}
	err := performQueries(ctx, t.tx, operation, queries)
	t.snapshot, t.dependencies = operation.Snapshot, append(t.dependencies, queries...)
	t.reads = append(t.reads, operation.Reads...)
	return t.client.recorder.recordOperation(operation, err)
}

// addDependency depends on a key, or on every key under a prefix, without reading it.
func (t *Transaction) addDependency(key string, isPrefix bool) {
	if isPrefix {
		t.tx.DependOnPrefix(key)
	} else {
		t.tx.DependOnKey(key)
	}
	t.dependencies = append(t.dependencies, history.Query{Key: key, IsListing: isPrefix, IsRecursive: isPrefix})
}

func (t *Transaction) addWrites(writes []Write) {
	for _, write := range writes {
		write.addToTransaction(t.tx)
	}
	t.writes = append(t.writes, describeWrites(writes)...)
}

// Commit adds writes and commits. Calling it again without writes resends the request. If no
// snapshot can be obtained, it sends nothing and returns the failed read.
func (t *Transaction) Commit(ctx context.Context, writes ...Write) *history.Operation {
	if t.snapshot == 0 {
		if read := t.Read(ctx); read.Error != "" {
			return read
		}
	}
	t.addWrites(writes)
	operation := t.client.beginOperation(history.KindCommit)
	result, err := t.tx.Commit(ctx)
	return t.recordCommit(operation, result, err)
}

func (t *Transaction) recordCommit(operation *history.Operation, result quire.Result, err error) *history.Operation {
	operation.ID, operation.Snapshot, operation.Dependencies, operation.Writes = t.tx.ID(), t.snapshot, t.dependencies, t.writes
	if err == nil {
		operation.Outcome = &history.Outcome{Version: result.Version}
	}
	return t.client.recorder.recordOperation(operation, err)
}

// recordReturn records that a call of Transact that began at startTime returned from this attempt
// without a commit. It records nothing for other results, which the attempt's own operations show.
func (t *Transaction) recordReturn(startTime time.Duration, result quire.Result, err error) {
	operation := &history.Operation{Client: t.client.name, Start: startTime}
	switch {
	case errors.Is(err, errApplication) || errors.Is(err, quire.ErrNotFound) || errors.Is(err, quire.ErrAlreadyExists):
		operation.Kind, operation.Message = history.KindRollback, err.Error()
		operation.Snapshot, operation.Dependencies, operation.Writes = t.snapshot, t.dependencies, t.writes
		t.client.recorder.recordOperation(operation, nil)
	case len(t.writes) == 0 && !errors.Is(err, errReadFailed):
		// A read-only call equals a fresh read at the version of its result.
		operation.Kind, operation.IsFresh, operation.Snapshot, operation.Reads = history.KindRead, true, result.Version, t.reads
		t.client.recorder.recordOperation(operation, err)
	}
}

// transact records each attempt of a quire.Client.Transact, and its return. prepare performs the reads
// of an attempt and returns its writes, errReadFailed or errApplication. With an idempotency key it must
// read, and return the same writes for every caller.
func (c *Client) transact(ctx context.Context, idempotencyKey string, prepare func(*Transaction) ([]Write, error)) {
	var options []quire.TransactOption
	if idempotencyKey != "" {
		options = append(options, quire.WithIdempotencyKey(idempotencyKey))
	}
	var attempt *Transaction
	// request is the commit of attempt, from its start until it is recorded.
	var request *history.Operation
	finishAttempt := func(result quire.Result, err error) {
		// An attempt without an id failed before it had a snapshot, and sent nothing.
		if request != nil && attempt.tx.ID() != "" {
			attempt.snapshot, _ = attempt.tx.GetSnapshot(ctx)
			attempt.recordCommit(request, result, err)
		}
		request = nil
	}
	startTime := c.recorder.GetTime()
	result, err := c.store.Transact(ctx, func(tx *quire.Tx) error {
		next := &Transaction{client: c, tx: tx}
		if request != nil {
			next.freshSince = request.Start
		}
		finishAttempt(quire.Result{}, &quire.Error{Code: history.ErrorRetried})
		attempt = next
		writes, err := prepare(attempt)
		if len(writes) == 0 {
			return err
		}
		attempt.addWrites(writes)
		request = c.beginOperation(history.KindCommit)
		request.IdempotencyKey = idempotencyKey
		return nil
	}, options...)

	isEarlierResult := err == nil && result.Snapshot == 0
	if idempotencyKey != "" && (isEarlierResult || err != nil) {
		// The result may be that of a lookup or a resolve that followed the last attempt.
		finishAttempt(quire.Result{}, &quire.Error{Code: quire.CodeOutcomeUnknown})
	}
	finishAttempt(result, err)
	if isEarlierResult {
		lookup := &history.Operation{Kind: history.KindLookup, Client: c.name, Start: startTime, ID: result.ID, Outcome: &history.Outcome{Version: result.Version}}
		c.recorder.recordOperation(lookup, nil)
	} else if attempt != nil && idempotencyKey == "" {
		attempt.recordReturn(startTime, result, err)
	}
}
