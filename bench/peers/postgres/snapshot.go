package main

import (
	"context"

	"github.com/jackc/pgx/v5"

	"github.com/palisade-docs/quire/internal/tools/workload"
)

const selectKeys = `SELECT prefix || name FROM folders
	JOIN (SELECT folder_id, name FROM objects UNION ALL SELECT folder_id, '` + workload.ManifestName + `' FROM manifests) AS keys
	ON folder_id = id WHERE starts_with(prefix || name, $1)`

// snapshot is a REPEATABLE READ transaction.
type snapshot struct {
	// idleTransaction holds the transaction while no read is using its connection.
	idleTransaction chan pgx.Tx
}

func (b *backend) OpenSnapshot(ctx context.Context) (workload.Snapshot, error) {
	// The first query of a transaction acquires its snapshot.
	transaction, err := b.controlPool.BeginTx(ctx, pgx.TxOptions{BeginQuery: "BEGIN ISOLATION LEVEL REPEATABLE READ READ ONLY; SELECT 1"})
	if err != nil {
		return nil, err
	}
	s := snapshot{idleTransaction: make(chan pgx.Tx, 1)}
	s.idleTransaction <- transaction
	return s, nil
}

func (s snapshot) runBatch(ctx context.Context, batch *pgx.Batch) error {
	transaction := <-s.idleTransaction
	defer func() { s.idleTransaction <- transaction }()
	return transaction.SendBatch(ctx, batch).Close()
}

func (s snapshot) ReadFolders(ctx context.Context, prefixes []string) ([]workload.FolderContents, error) {
	folders, batch := make([]workload.FolderContents, len(prefixes)), &pgx.Batch{}
	for index, prefix := range prefixes {
		queueFolderRead(batch, prefix, &folders[index])
	}
	return folders, s.runBatch(ctx, batch)
}

func (s snapshot) VisitKeys(ctx context.Context, prefix string, visit func(key string)) error {
	batch := &pgx.Batch{}
	batch.Queue(selectKeys, prefix).Query(func(rows pgx.Rows) error {
		var key string
		_, err := pgx.ForEachRow(rows, []any{&key}, func() error {
			visit(key)
			return nil
		})
		return err
	})
	return s.runBatch(ctx, batch)
}

func (s snapshot) Close() {
	_ = (<-s.idleTransaction).Rollback(context.Background()) // The transaction wrote nothing.
}
