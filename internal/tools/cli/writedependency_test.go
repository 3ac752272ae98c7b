package cli

import (
	"bytes"
	"context"
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/commitdelay"
)

func connectToNewNode(t *testing.T, listener *commitdelay.Listener) *quire.Client {
	client, err := quire.Connect(t.Context(), startNodeWithListener(t, listener))
	requireNoError(t, err)
	t.Cleanup(func() { client.Close() })
	return client
}

func formatKeys(format string, count int) (keys []string) {
	for index := range count {
		keys = append(keys, fmt.Sprintf(format, index))
	}
	return keys
}

func putEmptyObjects(t *testing.T, client *quire.Client, keys []string) quire.Version {
	result, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
		for _, key := range keys {
			tx.Put(key, nil)
		}
		return nil
	})
	requireNoError(t, err)
	return result.Version
}

func writeRequestFile(t *testing.T, request string) string {
	path := filepath.Join(t.TempDir(), "request.json")
	requireNoError(t, os.WriteFile(path, []byte(request), 0o666))
	return path
}

// requireCommit runs a command on the node of listener, and returns its commit version.
func requireCommit(t *testing.T, listener *commitdelay.Listener, args ...string) quire.Version {
	t.Helper()
	var output bytes.Buffer
	if exitCode := Run(t.Context(), append(args, "--json", "--endpoint", listener.Addr().String()), strings.NewReader(""), &output, t.Output()); exitCode != exitSuccess {
		t.Fatalf("quire %q: exit code %d, expected %d: %s", args, exitCode, exitSuccess, &output)
	}
	var result struct{ Version quire.Version }
	requireNoError(t, json.Unmarshal(output.Bytes(), &result))
	return result.Version
}

// wideFolderCount makes a commit depend on ranges of tombstones.
const wideFolderCount = 2000

type indexedWriteFunc func(ctx context.Context, client *quire.Client, index int) (quire.Result, error)

// startWriter calls writeOnce once before it returns, and then until the test ends, with indexes below wideFolderCount.
func startWriter(t *testing.T, client *quire.Client, writeOnce indexedWriteFunc) {
	ctx := t.Context()
	_, err := writeOnce(ctx, client, 0)
	requireNoError(t, err)
	var writer sync.WaitGroup
	t.Cleanup(writer.Wait)
	writer.Go(func() {
		for index := 0; ctx.Err() == nil; index += 37 {
			if _, err := writeOnce(ctx, client, index%wideFolderCount); err != nil && ctx.Err() == nil {
				t.Errorf("the concurrent write failed: %v", err)
			}
		}
	})
}

func TestCopiesWithoutACommonPrefixCommitBesideUnrelatedDeletes(t *testing.T) {
	listener := &commitdelay.Listener{}
	client := connectToNewNode(t, listener)
	putEmptyObjects(t, client, formatKeys("source/%03d/"+strings.Repeat("nested/", 10)+"key", 100))
	startWriter(t, client, func(ctx context.Context, client *quire.Client, _ int) (quire.Result, error) {
		return client.DeletePrefix(ctx, "unrelated/")
	})
	requireCommit(t, listener, "txn", writeRequestFile(t, `{"writes": [`+formatCopy("source", "a")+","+formatCopy("source", "b")+`]}`))
}

func TestLargeCopyCommitsBesideWritersOfItsDestination(t *testing.T) {
	for name, writeOnce := range map[string]indexedWriteFunc{
		"puts": func(ctx context.Context, client *quire.Client, index int) (quire.Result, error) {
			return client.Put(ctx, fmt.Sprintf("parent/target/%04d/key", index), nil)
		},
		"deletes of the parent": func(ctx context.Context, client *quire.Client, _ int) (quire.Result, error) {
			return client.DeletePrefix(ctx, "parent/")
		},
		"deletes of empty subfolders": func(ctx context.Context, client *quire.Client, index int) (quire.Result, error) {
			return client.DeletePrefix(ctx, fmt.Sprintf("parent/target/%04d/empty/", index))
		},
	} {
		t.Run(name, func(t *testing.T) {
			listener := &commitdelay.Listener{}
			client := connectToNewNode(t, listener)
			snapshot := putEmptyObjects(t, client, formatKeys("source/%04d/key", wideFolderCount))
			startWriter(t, client, writeOnce)
			request := fmt.Sprintf(`{"snapshot": %d, "writes": [%s]}`, snapshot, formatCopy("source", "parent/target"))
			for _, args := range [][]string{{"cp", "--recursive", "--overwrite", "source", "parent/target"}, {"txn", writeRequestFile(t, request)}} {
				version := requireCommit(t, listener, args...)
				info, err := client.Begin(quire.AtSnapshot(version)).Stat(t.Context(), "parent/target/1999/key")
				requireNoError(t, err)
				requireEqual(t, "version of the last destination", info.Version, version)
			}
		})
	}
}

func TestWriteDependenciesDoNotExceedTheRecordLimit(t *testing.T) {
	listener := &commitdelay.Listener{}
	client := connectToNewNode(t, listener)
	// The keys take 3.4 MB of the record, and the tombstones of their 1,500 folders would take 1.4 MB.
	keys := make([]string, 3500)
	for index := range keys {
		key := []byte("source/")
		for part := range 15 {
			key = fmt.Appendf(key, "%x", sha256.Sum256(fmt.Append(nil, index, part)))
		}
		if keys[index] = string(key); index < 1500 {
			keys[index] += "/key"
		}
	}
	snapshot := putEmptyObjects(t, client, keys)
	requireCommit(t, listener, "cp", "--recursive", "source", "target")

	// The retry after the conflict on "blind" validates 6.8 MB of keys.
	putEmptyObjects(t, client, []string{"blind"})
	writes := []string{`{"op": "delete", "key": "blind"}`}
	for _, key := range keys {
		writes = append(writes, fmt.Sprintf(`{"op": "move", "from": %q, "to": %q}`, key, strings.Replace(key, "source", "moved", 1)))
	}
	requireCommit(t, listener, "txn", writeRequestFile(t, fmt.Sprintf(`{"snapshot": %d, "writes": [%s]}`, snapshot, strings.Join(writes, ","))))
}

func TestTxnWithASnapshotAbortsOnlyForItsReadsAndOperands(t *testing.T) {
	t.Parallel()
	const request = `{"id": %s, "snapshot": %d, "reads": [{"key": "$/read"}, {"prefix": "$/listed/"}], "writes": [
		{"op": "put", "key": "$/blind", "text": "txn"},
		{"op": "put", "key": "$/staged", "text": ""},
		{"op": "move", "from": "$/staged", "to": "$/replaced", "overwrite": true},
		{"op": "copy", "from": "$/source", "to": "$/created"},
		{"op": "copy", "from": "$/tree", "to": "$/new", "recursive": true},
		{"op": "copy", "from": "$/tree", "to": "$/old", "recursive": true, "overwrite": true},
		{"op": "delete", "key": "$/deleted", "recursive": true}]}`
	for changedKey, isAbortExpected := range map[string]bool{
		"staged": false, "replaced": false, "old/key": false, "new/other": false,
		"read": true, "listed/key": true, "source": true, "created": true, "tree/other": true, "new/key": true, "deleted/key": true,
	} {
		t.Run(strings.ReplaceAll(changedKey, "/", "-"), func(t *testing.T) {
			prefix := getNamespace(t) + "/"
			putText(t, prefix+"source", "")
			snapshot := putText(t, prefix+"tree/key", "")
			putText(t, prefix+"blind", "other")
			putText(t, prefix+changedKey, "other")
			expectedCode, expectedText := exitSuccess, "txn"
			if isAbortExpected {
				expectedCode, expectedText = exitAborted, "other"
			}
			first := runTransaction(t, request, "null", snapshot).requireExitCode(expectedCode)
			requireEqual(t, "body", getText(t, prefix+"blind"), expectedText)
			resend := runTransaction(t, request, `"`+first.decodeJSON().ID+`"`, snapshot).requireExitCode(expectedCode)
			requireEqual(t, "resend output", resend.stdout, first.stdout)
		})
	}
}

func TestUndecidedIDWithANewerSnapshotSkipsNoValidation(t *testing.T) {
	t.Parallel()
	snapshot := putText(t, getNamespace(t), "first")
	id := keyspace.FormatGeneratedID(putText(t, getNamespace(t), "second"), 1, 1)
	const request = `{"id": %q, "snapshot": %d, "reads": [{"key": "$"}], "writes": [{"op": "delete", "key": "$"}]}`
	requireEqual(t, "reason", runTransaction(t, request, id, snapshot).requireExitCode(exitAborted).decodeJSON().Reason, "resolved")
	requireEqual(t, "body", getText(t, getNamespace(t)), "second")

	validID := keyspace.FormatGeneratedID(putText(t, getNamespace(t)+"/other", ""), 1, 1)
	runTransaction(t, request, validID, keyspace.GetEmbeddedSnapshot(id)).requireExitCode(exitSuccess)
	runCommand(t, "stat", getNamespace(t), "--json").requireError(4, "not_found")
}
