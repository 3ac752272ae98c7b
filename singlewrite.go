package quire

import (
	"bytes"
	"context"
	"io"
	"os"

	"github.com/palisade-docs/quire/internal/client/uploadsource"
)

// Put commits a transaction with one Tx.Put.
func (c *Client) Put(ctx context.Context, key string, body []byte, options ...PutOption) (Result, error) {
	return c.commitWrite(ctx, newPutWrite(key, body, nil, options))
}

// PutStream reads body to its end, in bounded memory, and commits it at key. To verify the size or
// to combine the put with other writes, use Upload and Tx.PutUpload. After an error, a body that can seek
// is at its initial offset, and any other is refused by later calls.
func (c *Client) PutStream(ctx context.Context, key string, body io.Reader, options ...PutOption) (Result, error) {
	put := newPutWrite(key, nil, nil, options)
	checkpointPath := put.put.checkpointPath
	put.put.checkpointPath = ""
	if err := put.validateWrite(); err != nil {
		return Result{}, err
	}
	source, err := uploadsource.OpenSource(body, checkpointPath)
	if err != nil {
		return Result{}, convertError(err)
	}
	source.RefuseUncommittedRemainder()
	result, err := c.commitStream(ctx, put, source, checkpointPath)
	source.EndUpload(err)
	return result, err
}

func (c *Client) commitStream(ctx context.Context, put write, body io.Reader, checkpointPath string) (Result, error) {
	head, isEnd, err := readUpTo(body, nil, maxEmbeddedBodyBytes)
	if err != nil {
		return Result{}, err
	}
	if isEnd && checkpointPath == "" {
		put.put.body = head
		return c.commitWrite(ctx, put)
	}
	put.put.upload, err = c.uploadBody(ctx, io.MultiReader(bytes.NewReader(head), body), uploadOptions{expectedSHA256: put.put.expectedSHA256, checkpointPath: checkpointPath})
	if err != nil {
		return Result{}, err
	}
	defer put.put.upload.Release()
	result, err := c.commitWrite(ctx, put)
	if err == nil && checkpointPath != "" {
		_ = os.Remove(checkpointPath) // A remaining file is validated before its next use.
	}
	return result, err
}

// Delete commits a transaction with one Tx.Delete.
func (c *Client) Delete(ctx context.Context, key string) (Result, error) {
	return c.commitWrite(ctx, write{kind: writeDelete, key: key})
}

// DeletePrefix commits a transaction with one Tx.DeletePrefix.
func (c *Client) DeletePrefix(ctx context.Context, prefix string, options ...TransferOption) (Result, error) {
	return c.commitWrite(ctx, newTransferWrite(writeDelete, true, prefix, "", options))
}

// Move commits a transaction with one Tx.Move.
func (c *Client) Move(ctx context.Context, from, to string, options ...TransferOption) (Result, error) {
	return c.commitWrite(ctx, newTransferWrite(writeMove, false, from, to, options))
}

// Copy commits a transaction with one Tx.Copy.
func (c *Client) Copy(ctx context.Context, from, to string, options ...TransferOption) (Result, error) {
	return c.commitWrite(ctx, newTransferWrite(writeCopy, false, from, to, options))
}

// MovePrefix commits a transaction with one Tx.MovePrefix.
func (c *Client) MovePrefix(ctx context.Context, from, to string, options ...TransferOption) (Result, error) {
	return c.commitWrite(ctx, newTransferWrite(writeMove, true, from, to, options))
}

// CopyPrefix commits a transaction with one Tx.CopyPrefix.
func (c *Client) CopyPrefix(ctx context.Context, from, to string, options ...TransferOption) (Result, error) {
	return c.commitWrite(ctx, newTransferWrite(writeCopy, true, from, to, options))
}

// commitWrite depends on the keys that it writes. A request that arrives after the call has timed out
// then conflicts with a newer write instead of undoing it. Only a running call retries.
func (c *Client) commitWrite(ctx context.Context, only write) (Result, error) {
	run := &transactCall{client: c, function: func(tx *Tx) error {
		tx.dependsOnWrites = true
		tx.addWrite(only)
		return nil
	}}
	// A larger body is uploaded during the commit, which must not delay the queue.
	if only.isBlind() && (only.put == nil || len(only.put.body) <= maxEmbeddedBodyBytes) {
		return c.runQueuedWrite(ctx, run, only)
	}
	if _, hasDeadline := ctx.Deadline(); only.isRecursive && !hasDeadline {
		run.retries.Timeout = c.timeout
	}
	return c.runTransaction(ctx, run, nil)
}
