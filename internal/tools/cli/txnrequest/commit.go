package txnrequest

import (
	"context"
	"fmt"
	"io"
	"os"
	"strings"
	"unicode"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

const (
	maxParallelUploads = 8
)

// Commit uploads the files that the request names, relative to the working directory, and then
// commits it at most once.
func (r *Request) Commit(ctx context.Context, client *quire.Client) (quire.Result, error) {
	uploads := make([]*quire.Upload, len(r.Writes))
	defer func() {
		for _, upload := range uploads {
			if upload != nil {
				upload.Release()
			}
		}
	}()
	err := r.uploadFiles(ctx, uploads, func(ctx context.Context, body io.Reader) (*quire.Upload, error) { return client.Upload(ctx, body) })
	if err != nil && r.ID != "" {
		// The resend of a decided transaction needs only the digests of its files.
		if _, lookupErr := client.GetOutcome(ctx, r.ID); lookupErr == nil {
			err = r.uploadFiles(ctx, uploads, func(_ context.Context, body io.Reader) (*quire.Upload, error) { return quire.DescribeBody(body) })
		}
	}
	if err != nil {
		return quire.Result{}, err
	}

	if r.ID == "" && len(r.Writes) > 0 {
		if r.Snapshot != 0 {
			return r.commitGuardedAtSnapshot(ctx, client, uploads)
		}
		return RunGuardedTransaction(ctx, client, func(tx *quire.Tx) error {
			r.addOperationsTo(tx, uploads)
			return nil
		})
	}
	var options []quire.TxOption
	if r.ID != "" {
		options = append(options, quire.WithID(r.ID))
	}
	if r.Snapshot != 0 && keyspace.GetEmbeddedSnapshot(r.ID) > r.Snapshot {
		if err := r.validateResendOfRetry(ctx, client); err != nil {
			return quire.Result{}, err
		}
	} else if r.Snapshot != 0 {
		options = append(options, quire.AtSnapshot(r.Snapshot))
	}
	return r.commitOnce(ctx, client, uploads, options...)
}

func (r *Request) commitOnce(ctx context.Context, client *quire.Client, uploads []*quire.Upload, options ...quire.TxOption) (quire.Result, error) {
	tx := client.Begin(options...)
	defer tx.Rollback()
	r.addOperationsTo(tx, uploads)
	return tx.Commit(ctx)
}

func (r *Request) addOperationsTo(tx *quire.Tx, uploads []*quire.Upload) {
	for _, read := range r.Reads {
		read.addTo(tx)
	}
	for index, write := range r.Writes {
		write.addTo(tx, uploads[index])
	}
}

func (r Read) addTo(tx *quire.Tx) {
	if r.IsPrefix {
		tx.DependOnPrefix(r.Key)
	} else {
		tx.DependOnKey(r.Key)
	}
}

type uploadFunc func(context.Context, io.Reader) (*quire.Upload, error)

// uploadFiles sets uploads[i], if it is nil, for each write i that has a file.
func (r *Request) uploadFiles(ctx context.Context, uploads []*quire.Upload, upload uploadFunc) error {
	group, ctx := errgroup.WithContext(ctx)
	group.SetLimit(maxParallelUploads)
	for index, write := range r.Writes {
		if write.File == "" || uploads[index] != nil {
			continue
		}
		group.Go(func() (err error) {
			if uploads[index], err = uploadFile(ctx, upload, write.File); err != nil {
				return fmt.Errorf("writes[%d].file: %w", index, err)
			}
			return nil
		})
	}
	return group.Wait()
}

func uploadFile(ctx context.Context, upload uploadFunc, path string) (*quire.Upload, error) {
	file, err := os.Open(path)
	switch {
	case err != nil && strings.ContainsFunc(path, unicode.IsControl):
		return nil, fmt.Errorf(`%q has a control character; write a backslash as \\, or use /: %w`, path, err)
	case err != nil && strings.HasPrefix(path, "~/"):
		return nil, fmt.Errorf("%w (~ is not expanded; give the whole path)", err)
	case err != nil:
		return nil, err
	}
	defer file.Close()
	return upload(ctx, filetree.DetectModification(ctx, file))
}

func (w Write) addTo(tx *quire.Tx, upload *quire.Upload) {
	switch w.Operation {
	case OperationPut:
		w.addPutTo(tx, upload)
	case OperationDelete:
		if w.IsRecursive {
			tx.DeletePrefix(filetree.NormalizePrefix(w.Key), w.listTransferOptions()...)
		} else {
			tx.Delete(w.Key)
		}
	case OperationMove:
		w.addTransferTo(tx.Move, tx.MovePrefix)
	case OperationCopy:
		w.addTransferTo(tx.Copy, tx.CopyPrefix)
	}
}

func (w Write) addPutTo(tx *quire.Tx, upload *quire.Upload) {
	options := []quire.PutOption{quire.WithContentType(w.ContentType), quire.WithMetadata(w.Metadata)}
	if w.SHA256 != nil {
		options = append(options, quire.WithSHA256(*w.SHA256))
	}
	if upload != nil {
		tx.PutUpload(w.Key, upload, options...)
	} else {
		tx.Put(w.Key, []byte(w.Text), options...)
	}
}

func (w Write) listTransferOptions() (options []quire.TransferOption) {
	if w.CanOverwrite {
		options = append(options, quire.Overwrite())
	}
	if w.AllowsWholeStore {
		options = append(options, quire.AllowWholeStore())
	}
	return options
}

func (w Write) addTransferTo(transferKey, transferPrefix func(from, to string, options ...quire.TransferOption)) {
	if w.IsRecursive {
		transferPrefix(filetree.NormalizePrefix(w.From), filetree.NormalizePrefix(w.To), w.listTransferOptions()...)
	} else {
		transferKey(w.From, w.To, w.listTransferOptions()...)
	}
}
