package main

import (
	"context"
	"errors"
	"maps"
	"slices"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"

	"github.com/palisade-docs/quire/bench/peers/internal/driver"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

// With folder locks, a transaction locks the folder that it lists exclusively. It locks a folder
// that it only writes in shared mode, because writes of different keys commute. Locks are acquired
// in the order of the folder ids, so they cannot deadlock.
const (
	lockShared              = `SELECT pg_advisory_xact_lock_shared($1)`
	lockExclusiveThenShared = `SELECT pg_advisory_xact_lock($1), pg_advisory_xact_lock_shared($2)`
	lockSharedThenExclusive = `SELECT pg_advisory_xact_lock_shared($1), pg_advisory_xact_lock($2)`

	moveFiles = `UPDATE objects SET folder_id = $2, name = ($4::text[])[array_position($3::text[], name)]
		WHERE folder_id = $1 AND name = ANY ($3::text[])`
	updateManifest = `UPDATE manifests SET checksum = $2, body = $3 WHERE folder_id = $1`
	putManifest    = `INSERT INTO manifests VALUES ($1, $2, $3)
		ON CONFLICT (folder_id) DO UPDATE SET checksum = excluded.checksum, body = excluded.body`
	deleteManifest = `DELETE FROM manifests WHERE folder_id = $1`
	putFolder      = `INSERT INTO folders VALUES ($1, $2) ON CONFLICT DO NOTHING`
	putObject      = `WITH object AS (
			INSERT INTO objects (folder_id, name, checksum, size) VALUES ($1, $2, $3, $4)
			ON CONFLICT (folder_id, name) DO UPDATE SET checksum = excluded.checksum, size = excluded.size RETURNING body_id)
		INSERT INTO bodies SELECT body_id, coalesce($5::bytea, '') FROM object ON CONFLICT (id) DO UPDATE SET body = excluded.body`
	deleteObject = `WITH object AS (DELETE FROM objects WHERE folder_id = $1 AND name = $2 RETURNING body_id)
		DELETE FROM bodies WHERE id = (SELECT body_id FROM object)`

	codeSerializationFailure = "40001"
	codeDeadlockDetected     = "40P01"
)

// TransactFolder takes two round trips per attempt: begin, lock and read; then write and commit.
func (b *backend) TransactFolder(ctx context.Context, transaction *workload.FolderTransaction) (uint64, error) {
	sourceID, destinationID := getFolderID(transaction.Source), getFolderID(transaction.Destination)
	return 0, b.runTransaction(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		reads := b.beginBatch()
		switch {
		case b.isSerializable:
		case sourceID <= destinationID:
			reads.Queue(lockExclusiveThenShared, sourceID, destinationID)
		default:
			reads.Queue(lockSharedThenExclusive, destinationID, sourceID)
		}
		contents := workload.FolderContents{Entries: transaction.EntryBuffer[:0]}
		queueFolderRead(reads, transaction.Source, &contents)
		if err := connection.SendBatch(ctx, reads).Close(); err != nil {
			return err
		}
		transaction.EntryBuffer = contents.Entries
		plan, err := transaction.BuildPlan(contents)
		if err != nil {
			return err
		}

		// The manifest is written first, so two SERIALIZABLE transactions on one folder conflict
		// on its row instead of deadlocking on the files.
		writes, manifestStatement := &pgx.Batch{}, updateManifest
		if contents.Manifest == nil {
			manifestStatement = putManifest
		}
		writes.Queue(manifestStatement, sourceID, int64(workload.GetChecksum(plan.Manifest)), plan.Manifest)
		oldNames, newNames := make([]string, len(plan.Moves)), make([]string, len(plan.Moves))
		for index, move := range plan.Moves {
			oldNames[index], newNames[index] = move.From[len(transaction.Source):], move.To[len(transaction.Destination):]
		}
		writes.Queue(moveFiles, sourceID, destinationID, oldNames, newNames)
		return commitBatch(ctx, connection, writes)
	})
}

// Write takes one round trip.
func (b *backend) Write(ctx context.Context, writes []workload.Write) (uint64, error) {
	prefixes := map[int64]string{}
	for _, write := range writes {
		prefix, _ := driver.SplitKey(write.Key)
		prefixes[getFolderID(prefix)] = prefix
	}
	return 0, b.runTransaction(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		batch := b.beginBatch()
		for _, folderID := range slices.Sorted(maps.Keys(prefixes)) {
			if !b.isSerializable {
				batch.Queue(lockShared, folderID)
			}
			batch.Queue(putFolder, folderID, prefixes[folderID])
		}
		for _, write := range writes {
			queueWrite(batch, write)
		}
		return commitBatch(ctx, connection, batch)
	})
}

func queueWrite(batch *pgx.Batch, write workload.Write) {
	prefix, name := driver.SplitKey(write.Key)
	folderID, checksum := getFolderID(prefix), int64(workload.GetChecksum(write.Body))
	switch isManifest := name == workload.ManifestName; {
	case isManifest && write.IsDelete:
		batch.Queue(deleteManifest, folderID)
	case isManifest:
		batch.Queue(putManifest, folderID, checksum, write.Body)
	case write.IsDelete:
		batch.Queue(deleteObject, folderID, name)
	default:
		batch.Queue(putObject, folderID, name, checksum, len(write.Body), write.Body)
	}
}

// runTransaction repeats attempt after a serialization failure or a deadlock.
func (b *backend) runTransaction(ctx context.Context, attempt func(context.Context, *pgx.Conn) error) error {
	return driver.RetryConflicts(ctx, func() error {
		err := b.runOnConnection(ctx, attempt)
		if failure, isFromServer := errors.AsType[*pgconn.PgError](err); isFromServer &&
			(failure.Code == codeSerializationFailure || failure.Code == codeDeadlockDetected) {
			return workload.ErrConflict
		}
		return err
	})
}

func (b *backend) beginBatch() *pgx.Batch {
	batch := &pgx.Batch{}
	if b.isSerializable {
		batch.Queue("BEGIN ISOLATION LEVEL SERIALIZABLE")
	} else {
		batch.Queue("BEGIN ISOLATION LEVEL READ COMMITTED")
	}
	return batch
}

func commitBatch(ctx context.Context, connection *pgx.Conn, batch *pgx.Batch) error {
	batch.Queue("COMMIT")
	err := connection.SendBatch(ctx, batch).Close()
	if failure, isFromServer := errors.AsType[*pgconn.PgError](err); err == nil || isFromServer && failure.SeverityUnlocalized == "ERROR" {
		return err
	}
	return driver.NewUnknownOutcome(err)
}
