package main

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"

	"go.etcd.io/etcd/api/v3/mvccpb"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/palisade-docs/quire/bench/peers/internal/driver"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

// TransactFolder takes one range read and one guarded Txn per attempt. Every change of a folder
// rewrites its manifest or its guard key, so two comparisons validate the whole listing. The read
// can therefore skip the quorum round of a linearizable read: a stale one fails the comparisons.
func (b *backend) TransactFolder(ctx context.Context, transaction *workload.FolderTransaction) (revision uint64, err error) {
	guardKey := getGuardKey(transaction.Source)
	manifestKey := guardKey + workload.ManifestName
	attempt := func(ctx context.Context) error {
		listing, err := b.pickReadClient().Get(ctx, guardKey, clientv3.WithPrefix(), clientv3.WithSerializable())
		if err != nil {
			return err
		}
		contents := decodeFolder(transaction.Source, listing.Kvs, transaction.EntryBuffer[:0])
		transaction.EntryBuffer = contents.Entries
		plan, err := transaction.BuildPlan(contents)
		if err != nil {
			return err
		}
		operations := []clientv3.Op{
			clientv3.OpPut(manifestKey, encodeValue(plan.Manifest, string(plan.Manifest))),
			clientv3.OpPut(getGuardKey(transaction.Destination), ""),
		}
		for _, move := range plan.Moves {
			sourceKey := encodeKey(move.From)
			index := slices.IndexFunc(listing.Kvs, func(pair *mvccpb.KeyValue) bool { return string(pair.Key) == sourceKey })
			if index < 0 {
				return fmt.Errorf("move source %q is not in the listing", move.From)
			}
			operations = append(operations, clientv3.OpDelete(sourceKey), clientv3.OpPut(encodeKey(move.To), string(listing.Kvs[index].Value)))
		}
		response, err := b.commitOperations(ctx, operations,
			clientv3.Compare(clientv3.ModRevision(guardKey), "<", listing.Header.Revision+1),
			clientv3.Compare(clientv3.ModRevision(manifestKey), "<", listing.Header.Revision+1))
		if err == nil {
			revision = uint64(response.Header.Revision)
		}
		return err
	}
	err = driver.RetryConflicts(ctx, func() error { return b.runAttempt(ctx, attempt) })
	return revision, err
}

// Write takes one Txn, and a second one to delete the bodies that it has replaced.
func (b *backend) Write(ctx context.Context, writes []workload.Write) (revision uint64, err error) {
	err = b.runAttempt(ctx, func(ctx context.Context) error {
		response, err := b.commitOperations(ctx, buildOperations(writes))
		if err != nil {
			return err
		}
		revision = uint64(response.Header.Revision)
		if deletions := buildBodyDeletions(response); len(deletions) > 0 {
			_, _ = b.commitOperations(ctx, deletions) // A failure only leaves unreferenced bodies.
		}
		return nil
	})
	return revision, err
}

func buildOperations(writes []workload.Write) (operations []clientv3.Op) {
	isGuardWritten := map[string]bool{}
	for _, write := range writes {
		if prefix, _ := driver.SplitKey(write.Key); !isGuardWritten[prefix] {
			isGuardWritten[prefix] = true
			operations = append(operations, clientv3.OpPut(getGuardKey(prefix), ""))
		}
		switch key := encodeKey(write.Key); {
		case write.IsDelete:
			operations = append(operations, clientv3.OpDelete(key, clientv3.WithPrevKV()))
		case isManifestKey(write.Key):
			operations = append(operations, clientv3.OpPut(key, encodeValue(write.Body, string(write.Body))))
		default:
			bodyKey := string(binary.BigEndian.AppendUint64([]byte(bodyKeyPrefix), rand.Uint64()))
			operations = append(operations,
				clientv3.OpPut(bodyKey, string(write.Body)), clientv3.OpPut(key, encodeValue(write.Body, bodyKey), clientv3.WithPrevKV()))
		}
	}
	return operations
}

func buildBodyDeletions(response *clientv3.TxnResponse) (deletions []clientv3.Op) {
	for _, result := range response.Responses {
		for _, previous := range append(result.GetResponseDeleteRange().GetPrevKvs(), result.GetResponsePut().GetPrevKv()) {
			if previous == nil {
				continue
			}
			if _, name := decodeKey(previous.Key); name != workload.ManifestName {
				deletions = append(deletions, clientv3.OpDelete(string(previous.Value[headerBytes:])))
			}
		}
	}
	return deletions
}

// runAttempt calls attempt once fewer than maxInFlightCount are running. Only that wait observes ctx.
func (b *backend) runAttempt(ctx context.Context, attempt func(context.Context) error) error {
	select {
	case b.inFlight <- struct{}{}:
		defer func() { <-b.inFlight }()
	case <-ctx.Done():
		return ctx.Err()
	}
	ctx, cancel := driver.DetachAttempt(ctx)
	defer cancel()
	return attempt(ctx)
}

// commitOperations returns workload.ErrConflict if one of comparisons is false.
func (b *backend) commitOperations(ctx context.Context, operations []clientv3.Op, comparisons ...clientv3.Cmp) (*clientv3.TxnResponse, error) {
	response, err := b.pickLeaderClient().Txn(ctx).If(comparisons...).Then(operations...).Commit()
	switch {
	case errors.Is(err, rpctypes.ErrTooManyRequests):
		return nil, err
	case err != nil:
		return nil, driver.NewUnknownOutcome(err)
	case !response.Succeeded:
		return nil, workload.ErrConflict
	}
	return response, nil
}
