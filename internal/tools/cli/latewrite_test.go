package cli

import (
	"context"
	"fmt"
	"io"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/testing/commitdelay"
)

func startNodeWithListener(t *testing.T, listener *commitdelay.Listener) quire.Config {
	socket, err := net.Listen("tcp", "127.0.0.1:0")
	requireNoError(t, err)
	listener.Listener = socket
	config := quire.Config{Endpoints: []string{socket.Addr().String()}}
	started, err := node.Start(node.Config{DataDirectory: "/data", FS: vfs.NewMem(), Listener: listener})
	requireNoError(t, err)
	t.Cleanup(func() { _ = started.Close() })
	_, err = quire.InitCluster(t.Context(), config, quire.InitOptions{})
	requireNoError(t, err)
	return config
}

func interruptAtCommit(t *testing.T, listener *commitdelay.Listener, args ...string) (_ *commitdelay.Delay, exitCode int) {
	ctx, interrupt := context.WithCancel(t.Context())
	delay := listener.DelayNextCommit(t.Context())
	go func() {
		delay.WaitForCommit()
		interrupt()
	}()
	return delay, Run(ctx, append(args, "--endpoint", listener.Addr().String()), strings.NewReader("late"), io.Discard, io.Discard)
}

func TestImportWithAnUndecidedFenceExitsAsIncomplete(t *testing.T) {
	listener := &commitdelay.Listener{RequiredText: ".quire-import"}
	startNodeWithListener(t, listener)
	if _, exitCode := interruptAtCommit(t, listener, "import", t.TempDir(), "target"); exitCode != exitFailure {
		t.Errorf("exit code %d, expected %d", exitCode, exitFailure)
	}
}

func TestLateCommitOfAnInterruptedCommandUndoesNoNewerWrite(t *testing.T) {
	listener := &commitdelay.Listener{ExemptText: ".quire-import", RequiredText: "target/key"}
	config := startNodeWithListener(t, listener)
	client, err := quire.Connect(t.Context(), config)
	requireNoError(t, err)
	defer client.Close()
	_, err = client.Put(t.Context(), "source/key", []byte("source"))
	requireNoError(t, err)
	smallDirectory, largeDirectory := t.TempDir(), t.TempDir()
	requireNoError(t, os.WriteFile(filepath.Join(smallDirectory, "key"), []byte("small"), 0o666))
	requireNoError(t, os.WriteFile(filepath.Join(largeDirectory, "key"), make([]byte, 1<<20+1), 0o666))
	requestPath := filepath.Join(t.TempDir(), "request.json")
	requireNoError(t, os.WriteFile(requestPath, []byte(`{"writes": [{"op": "delete", "key": "target/key"}]}`), 0o666))
	recursiveRequestPath := filepath.Join(t.TempDir(), "recursive.json")
	requireNoError(t, os.WriteFile(recursiveRequestPath, []byte(`{"writes": [{"op": "copy", "from": "source", "to": "target/", "recursive": true, "overwrite": true}]}`), 0o666))

	interruptCommand := func(args ...string) *commitdelay.Delay {
		delay, exitCode := interruptAtCommit(t, listener, args...)
		if exitCode == exitSuccess {
			t.Fatalf("quire %q: exit code %d, expected a failure", args, exitCode)
		}
		return delay
	}
	for _, args := range [][]string{
		{"rm", "target/key"},
		{"txn", requestPath},
		{"txn", recursiveRequestPath},
		{"rm", "--recursive", "target"},
		{"put", "target/key", "-"},
		{"import", smallDirectory, "target"},
		{"import", largeDirectory, "target"},
		{"cp", "--overwrite", "source/key", "target/key"},
		{"cp", "--overwrite", "--recursive", "source", "target"},
		{"mv", "--overwrite", "source/key", "target/key"},
	} {
		delay := interruptCommand(args...)
		_, err := client.Put(t.Context(), "target/key", []byte("new"))
		requireNoError(t, err)
		if outcome, err := delay.DeliverCommit(client); err != nil || outcome.Committed {
			t.Errorf("quire %q: the late commit has outcome %v and error %v, expected an abort", args, outcome, err)
		}
	}

	delay := interruptCommand("import", smallDirectory, "target")
	requireNoError(t, os.WriteFile(filepath.Join(smallDirectory, "key"), []byte("new"), 0o666))
	exitCode := Run(t.Context(), []string{"import", smallDirectory, "target", "--endpoint", config.Endpoints[0]}, strings.NewReader(""), io.Discard, io.Discard)
	if outcome, err := delay.DeliverCommit(client); exitCode != exitSuccess || err != nil || outcome.Committed {
		t.Errorf("after an import without changes, with exit code %d, the late commit has outcome %v and error %v, expected an abort", exitCode, outcome, err)
	}
}

// checkLateTxnAborts interrupts a txn with writes on a store with 1,001 objects under "large/" and three others, and then puts "target/key".
func checkLateTxnAborts(t *testing.T, writes string, reads ...string) {
	listener := &commitdelay.Listener{RequiredText: "target/"}
	client, err := quire.Connect(t.Context(), startNodeWithListener(t, listener))
	requireNoError(t, err)
	defer client.Close()
	loaded, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
		for index := range 1000 {
			tx.Put(fmt.Sprint("large/", index), nil)
		}
		for _, key := range []string{"large/key", "small/a", "small/key", "single/key"} {
			tx.Put(key, nil)
		}
		return nil
	})
	requireNoError(t, err)
	requestPath := filepath.Join(t.TempDir(), "request.json")
	fields := `"writes": [` + writes + `]`
	if len(reads) > 0 {
		fields += fmt.Sprintf(`, "snapshot": %d, "reads": [%s]`, loaded.Version, strings.Join(reads, ","))
	}
	requireNoError(t, os.WriteFile(requestPath, []byte("{"+fields+"}"), 0o666))
	delay, _ := interruptAtCommit(t, listener, "txn", requestPath)
	_, err = client.Put(t.Context(), "target/key", []byte("new"))
	requireNoError(t, err)
	if outcome, err := delay.DeliverCommit(client); err != nil || outcome.Committed {
		t.Errorf("the late commit of %s has outcome %v and error %v, expected an abort", writes, outcome, err)
	}
}

func TestLateTxnWithSeveralWritesUndoesNoNewerWrite(t *testing.T) {
	checkLateTxnAborts(t, `{"op": "copy", "from": "large", "to": "copy", "recursive": true}, {"op": "put", "key": "target/key", "text": ""}`)
	checkLateTxnAborts(t, `{"op": "put", "key": "staging/key", "text": ""}, {"op": "move", "from": "staging", "to": "target", "recursive": true, "overwrite": true}`)
	checkLateTxnAborts(t, formatCopy("small", "staging")+","+formatCopy("staging", "target"))
	checkLateTxnAborts(t, formatCopy("small", "target")+strings.Repeat(","+formatCopy("single", "copy"), 500))
	checkLateTxnAborts(t, strings.Repeat(formatCopy("small", "copy")+",", 500)+formatCopy("small", "target"))
	checkLateTxnAborts(t, strings.Repeat(`{"op": "delete", "key": "a"},`, 1000)+`{"op": "delete", "key": "target/key"}`)
}

func formatCopy(from, to string) string {
	return fmt.Sprintf(`{"op": "copy", "from": %q, "to": %q, "recursive": true, "overwrite": true}`, from, to)
}

func TestLateLargeTxnUndoesNoNewerWrite(t *testing.T) {
	checkLateTxnAborts(t, formatCopy("large", "target"))
	var deletes strings.Builder
	for index := range 1000 {
		fmt.Fprintf(&deletes, `{"op": "delete", "key": "%d"},`, index)
	}
	checkLateTxnAborts(t, deletes.String()+`{"op": "delete", "key": "target/key"}`)
}

func TestLateTxnWithOverlappingTransfersUndoesNoNewerWrite(t *testing.T) {
	listener := &commitdelay.Listener{RequiredText: "target/"}
	client := connectToNewNode(t, listener)
	putEmptyObjects(t, client, append(formatKeys("first/%d", 600), append(formatKeys("second/%d", 600), "second/key")...))
	request := `{"writes": [` + strings.Repeat(formatCopy("first", "target")+",", 32) + formatCopy("second", "target") + `]}`
	delay, _ := interruptAtCommit(t, listener, "txn", writeRequestFile(t, request))
	putEmptyObjects(t, client, []string{"target/key"})
	if outcome, err := delay.DeliverCommit(client); err != nil || outcome.Committed {
		t.Errorf("the late commit has outcome %v and error %v, expected an abort", outcome, err)
	}
}

func TestLateLargeTransferUndoesNoNewerRecursiveDelete(t *testing.T) {
	listener := &commitdelay.Listener{RequiredText: "target/"}
	client := connectToNewNode(t, listener)
	putEmptyObjects(t, client, formatKeys("source/%04d/key", 2000))
	for _, command := range []string{"cp", "mv"} {
		delay, _ := interruptAtCommit(t, listener, command, "--recursive", "source", "target/"+command)
		_, err := client.DeletePrefix(t.Context(), "target/"+command+"/1999/")
		requireNoError(t, err)
		if outcome, err := delay.DeliverCommit(client); err != nil || outcome.Committed {
			t.Errorf("the late commit of %s has outcome %v and error %v, expected an abort", command, outcome, err)
		}
	}
}

func TestLateTxnWithASnapshotUndoesNoNewerWrite(t *testing.T) {
	checkLateTxnAborts(t, `{"op": "put", "key": "target/key", "text": ""}`, `{"key": "single/key"}`)
}
