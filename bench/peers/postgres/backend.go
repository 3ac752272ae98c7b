package main

import (
	"context"
	"errors"
	"fmt"
	"hash/fnv"
	"net"
	"strconv"

	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgxpool"

	"github.com/palisade-docs/quire/bench/peers/internal/driver"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

// pgx prepares each statement on its first use on a connection.
const (
	selectFiles    = `SELECT name, checksum FROM objects WHERE folder_id = $1`
	selectListing  = selectFiles + ` UNION ALL SELECT '` + workload.ManifestName + `', checksum FROM manifests WHERE folder_id = $1`
	selectManifest = `SELECT body FROM manifests WHERE folder_id = $1`
	selectBody     = `SELECT body FROM objects JOIN bodies ON id = body_id WHERE folder_id = $1 AND name = $2`
	selectSize     = `SELECT size FROM objects WHERE folder_id = $1 AND name = $2`
	// selectPositions returns the primary's WAL position, the slowest standby's replay position,
	// and the sum of the standbys' flush positions.
	selectPositions = `SELECT (pg_current_wal_lsn() - '0/0')::bigint, coalesce(min(replay_lsn) - '0/0', 0)::bigint,
		coalesce(sum(flush_lsn - '0/0'), 0)::bigint FROM pg_stat_replication`
)

// backend implements workload.Backend and workload.StatusSource. Its commit versions are 0.
type backend struct {
	options
	pool *pgxpool.Pool
	// controlPool serves status samples and snapshots, which must not queue behind the workload.
	controlPool *pgxpool.Pool
}

var _ interface {
	workload.StatusSource
	workload.AddressSource
} = (*backend)(nil)

func connectBackend(ctx context.Context, o options) (*backend, error) {
	pool, err := openPool(ctx, o.url, o.connectionCount)
	if err != nil {
		return nil, err
	}
	controlPool, err := openPool(ctx, o.url, 2)
	if err != nil {
		pool.Close()
		return nil, err
	}
	return &backend{options: o, pool: pool, controlPool: controlPool}, nil
}

func openPool(ctx context.Context, url string, connectionCount int32) (*pgxpool.Pool, error) {
	config, err := pgxpool.ParseConfig(url)
	if err != nil {
		return nil, err
	}
	config.MinConns, config.MaxConns = connectionCount, connectionCount
	// A ping of an idle connection would add a round trip.
	config.ShouldPing = func(context.Context, pgxpool.ShouldPingParams) bool { return false }
	return pgxpool.NewWithConfig(ctx, config)
}

func (b *backend) closePools() error {
	b.pool.Close()
	b.controlPool.Close()
	return nil
}

func getFolderID(prefix string) int64 {
	hash := fnv.New64a()
	hash.Write([]byte(prefix))
	return int64(hash.Sum64())
}

// runOnConnection calls attempt with a pooled connection. Only the wait for the connection observes
// ctx: canceling a statement closes its connection, so an overload would cause constant reconnects.
func (b *backend) runOnConnection(ctx context.Context, attempt func(context.Context, *pgx.Conn) error) error {
	pooled, err := b.pool.Acquire(ctx)
	if err != nil {
		return err
	}
	defer pooled.Release()
	ctx, cancel := driver.DetachAttempt(ctx)
	defer cancel()
	err = attempt(ctx, pooled.Conn())
	if pooled.Conn().PgConn().TxStatus() != 'I' {
		_, _ = pooled.Exec(ctx, "ROLLBACK") // If this fails, Release closes the connection.
	}
	return err
}

func (b *backend) readValue(ctx context.Context, value any, statement string, arguments ...any) error {
	err := b.runOnConnection(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		return connection.QueryRow(ctx, statement, arguments...).Scan(value)
	})
	if errors.Is(err, pgx.ErrNoRows) {
		return workload.ErrNotFound
	}
	return err
}

func (b *backend) Get(ctx context.Context, key string) (body []byte, err error) {
	if prefix, name := driver.SplitKey(key); name == workload.ManifestName {
		err = b.readValue(ctx, &body, selectManifest, getFolderID(prefix))
	} else {
		err = b.readValue(ctx, &body, selectBody, getFolderID(prefix), name)
	}
	return body, err
}

func (b *backend) Stat(ctx context.Context, key string) error {
	prefix, name := driver.SplitKey(key)
	if name == workload.ManifestName {
		return b.readValue(ctx, new([]byte), selectManifest, getFolderID(prefix))
	}
	return b.readValue(ctx, new(int32), selectSize, getFolderID(prefix), name)
}

func (b *backend) List(ctx context.Context, prefix string, entries []workload.Entry) ([]workload.Entry, error) {
	err := b.runOnConnection(ctx, func(ctx context.Context, connection *pgx.Conn) error {
		rows, err := connection.Query(ctx, selectListing, getFolderID(prefix))
		if err != nil {
			return err
		}
		return appendEntries(&entries, prefix, rows)
	})
	return entries, err
}

func appendEntries(entries *[]workload.Entry, prefix string, rows pgx.Rows) error {
	var name string
	var checksum int64
	_, err := pgx.ForEachRow(rows, []any{&name, &checksum}, func() error {
		*entries = append(*entries, workload.Entry{Key: prefix + name, Checksum: uint64(checksum)})
		return nil
	})
	return err
}

// queueFolderRead adds the statements that fill contents when batch runs.
func queueFolderRead(batch *pgx.Batch, prefix string, contents *workload.FolderContents) {
	folderID := getFolderID(prefix)
	batch.Queue(selectFiles, folderID).Query(func(rows pgx.Rows) error { return appendEntries(&contents.Entries, prefix, rows) })
	batch.Queue(selectManifest, folderID).QueryRow(func(row pgx.Row) error {
		if err := row.Scan(&contents.Manifest); !errors.Is(err, pgx.ErrNoRows) {
			return err
		}
		return nil
	})
}

// ListServerAddresses implements workload.AddressSource.
func (b *backend) ListServerAddresses(context.Context) ([]string, error) {
	config := b.pool.Config().ConnConfig
	return []string{net.JoinHostPort(config.Host, strconv.Itoa(int(config.Port)))}, nil
}

// GetStatus uses WAL positions as versions. That gives a correct apply lag, but not the costs of a
// split run, so it reports costs only for local servers.
func (b *backend) GetStatus(ctx context.Context) (workload.ServerStatus, error) {
	usage, err := b.servers.ReadUsage()
	if err != nil {
		return workload.ServerStatus{}, err
	}
	var position, standbyLogBytes uint64
	if err := b.controlPool.QueryRow(ctx, selectPositions).Scan(&position, &usage.AppliedVersion, &standbyLogBytes); err != nil {
		return workload.ServerStatus{}, fmt.Errorf("read the WAL positions: %w", err)
	}
	if usage.CPUSeconds > 0 {
		usage.LogBytes = position + standbyLogBytes
	}
	return workload.ServerStatus{Version: position, Nodes: []workload.NodeStatus{usage}}, nil
}
