package gateway_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/cli/txnrequest"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// fillableFS reports less than the reserve as free while isFull is set.
type fillableFS struct {
	vfs.FS
	isFull *atomic.Bool
}

func (f fillableFS) GetDiskUsage(string) (vfs.DiskUsage, error) {
	if f.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 256 << 20, UsedBytes: 8<<30 - 256<<20}, nil
	}
	return vfs.DiskUsage{TotalBytes: 8 << 30, AvailBytes: 8 << 30}, nil
}

func requireErrorIs(t *testing.T, err, expected error) {
	t.Helper()
	if !errors.Is(err, expected) {
		t.Fatalf("error is %v, expected %v", err, expected)
	}
}

func TestResendOnFullDisksReturnsTheDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
			config.FS = fillableFS{config.FS, &isFull}
		}}).Connect()
		path := filepath.Join(t.TempDir(), "body")
		commitBytes := func(id string, body []byte) (quire.Result, error) {
			tx := client.Begin(quire.WithID(id))
			tx.Put("key", body)
			return tx.Commit(t.Context())
		}
		commitFile := func(id string, body []byte) (quire.Result, error) {
			requireErrorIs(t, os.WriteFile(path, body, 0o600), nil)
			request, err := txnrequest.Parse(strings.NewReader(fmt.Sprintf(`{"id": %q, "writes": [{"op": "put", "key": "key", "file": %q}]}`, id, path)))
			requireErrorIs(t, err, nil)
			return request.Commit(t.Context(), client)
		}
		bodies, versions := map[string][]byte{"embedded": []byte("text"), "uploaded": bytes.Repeat([]byte("text"), 100_000)}, map[string]quire.Version{}
		for id, body := range bodies {
			result, err := commitBytes(id, body)
			requireErrorIs(t, err, nil)
			versions[id] = result.Version
		}
		isFull.Store(true)
		time.Sleep(10 * time.Second)
		for id, body := range bodies {
			for _, commit := range []func(string, []byte) (quire.Result, error){commitBytes, commitFile} {
				_, err := commit("new", body)
				requireErrorIs(t, err, quire.ErrNoSpace)
				if result, err := commit(id, body); result.Version != versions[id] {
					t.Fatalf("the resend of id %q has version %d and error %v, expected version %d", id, result.Version, err, versions[id])
				}
				_, err = commit(id, bytes.ToUpper(body))
				requireErrorIs(t, err, quire.ErrIDReused)
			}
		}
	})
}

func TestResendWithAnUploadHandleOfAnotherClusterReturnsTheDecision(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		source, destination := testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		commitUpload := func(client *quire.Client, id, body string) (quire.Result, error) {
			upload, err := source.Upload(t.Context(), strings.NewReader(body))
			requireErrorIs(t, err, nil)
			defer upload.Release()
			tx := client.Begin(quire.WithID(id))
			tx.PutUpload("key", upload)
			return tx.Commit(t.Context())
		}
		result, err := commitUpload(source, "id", "body")
		requireErrorIs(t, err, nil)
		_, err = destination.BeginHistory(t.Context(), result.Version)
		requireErrorIs(t, err, nil)
		for page, err := range source.ExportOutcomes(t.Context(), result.Version) {
			requireErrorIs(t, errors.Join(err, destination.ImportOutcomes(t.Context(), page)), nil)
		}
		_, err = commitUpload(destination, "id", "body")
		requireErrorIs(t, err, nil)
		_, err = commitUpload(destination, "id", "BODY")
		requireErrorIs(t, err, quire.ErrIDReused)
		_, err = commitUpload(destination, "new", "body")
		requireErrorIs(t, err, quire.ErrInvalidArgument)
	})
}

func TestTokenChangeWithoutAReplyHasAnUnknownOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1})
		client := cluster.Connect()
		token, err := client.CreateToken(t.Context(), quire.TokenOptions{})
		requireErrorIs(t, err, nil)
		cluster.Network.SetSendDelay(cluster.GetAddress(0), time.Second)
		for _, change := range []func(context.Context) error{
			func(ctx context.Context) error { return client.RevokeToken(ctx, token.AccessKeyID) },
			func(ctx context.Context) error { _, err := client.CreateToken(ctx, quire.TokenOptions{}); return err },
		} {
			ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
			err := change(ctx)
			cancel()
			requireErrorIs(t, err, quire.ErrOutcomeUnknown)
		}
	})
}

func TestUnknownOutcomeNamesTheGeneratedID(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		pool := transport.NewPool(transport.PoolConfig{Dial: cluster.Network.NewDialer(testcluster.ClientAddress), Path: transport.ClientPath})
		t.Cleanup(pool.Close)
		leader := cluster.FindLeader()
		peer := pool.GetPeer(transport.Target{Address: cluster.GetAddress(leader)})
		first, err := api.Commit.Call(t.Context(), peer, newRequest(newPut("key", "")))
		requireErrorIs(t, err, nil)
		// A request below the conflict floor needs no blob holder, so it reaches the log of the isolated leader.
		request := newRequest(newPut("key", ""))
		request.Snapshot = first.Snapshot
		time.Sleep(time.Minute)
		_, err = api.Commit.Call(t.Context(), peer, request)
		requireErrorIs(t, err, nil)
		for offset := 1; offset < 3; offset++ {
			cluster.Network.SetSendDelay(cluster.GetAddress((leader+offset)%3), 10*time.Second)
		}
		_, err = api.Commit.Call(t.Context(), peer, request)
		if !errcode.Has(err, errcode.OutcomeUnknown) || !regexp.MustCompile(`"v\d+\.[0-9a-f]{24}"`).MatchString(err.Error()) {
			t.Fatalf("error is %v, expected outcome_unknown with a generated id", err)
		}
	})
}

func TestRestoreOnFullDisksIsUnfinished(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var isFull atomic.Bool
		client := testcluster.Start(t, testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) {
			config.FS = fillableFS{config.FS, &isFull}
		}}).Connect()
		options := backup.Options{FS: vfs.NewMem(), Directory: "/backup", Warn: func(string) {}, Progress: &progress.Counters{}}
		_, err := backup.Create(t.Context(), client, options)
		requireErrorIs(t, err, nil)
		isFull.Store(true)
		time.Sleep(10 * time.Second)
		_, err = backup.Restore(t.Context(), client, options)
		requireErrorIs(t, err, backup.ErrUnfinished)
		isFull.Store(false)
		time.Sleep(10 * time.Second)
		_, err = backup.Restore(t.Context(), client, options)
		requireErrorIs(t, err, nil)
	})
}
