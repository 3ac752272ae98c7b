package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// runTransaction sends the formatted request, with each "$" replaced by the namespace of the test.
func runTransaction(t *testing.T, format string, arguments ...any) commandResult {
	return runCommandWithInput(t, fmt.Sprintf(strings.ReplaceAll(format, "$", getNamespace(t)), arguments...), "txn", "--json")
}

func TestFolderTransactionAndResend(t *testing.T) {
	t.Parallel()
	prefix, body := getNamespace(t)+"/", generateBody(5<<20)
	path := filepath.Join(t.TempDir(), "b.mp4")
	requireNoError(t, os.WriteFile(path, []byte(body), 0o644))
	putText(t, prefix+"inbox/a.txt", "a")
	putText(t, prefix+"inbox/c.txt", "c")
	snapshot := runJSON(t, "ls", prefix+"inbox/").Version
	const request = `{"id": "$", "snapshot": %d,
		"reads": [{"prefix": "$/inbox/"}, {"key": "$/inbox.manifest"}],
		"writes": [{"op": "move", "from": "$/inbox/a.txt", "to": "$/archive/a.txt"},
			{"op": "put", "key": "$/inbox.manifest", "text": "5 files"},
			{"op": "put", "key": "$/inbox/b.mp4", "file": %q},
			{"op": "delete", "key": "$/inbox/c.txt"}]}`

	first := runTransaction(t, request, snapshot, path).requireExitCode(0)
	output := first.decodeJSON()
	requireEqual(t, "id", output.ID, getNamespace(t))
	requireEqual(t, "outcome", output.Outcome, "committed")
	requireEqual(t, "version", output.Version, runJSON(t, "stat", prefix+"inbox.manifest").Version)
	requireEqual(t, "keys", listKeys(t, prefix), "archive/a.txt inbox.manifest inbox/b.mp4")
	requireEqual(t, "body", getText(t, prefix+"inbox/b.mp4"), body)

	requireEqual(t, "resend output", runTransaction(t, request, snapshot, path).requireExitCode(0).stdout, first.stdout)
	requireEqual(t, "lookup output", runCommand(t, "outcome", getNamespace(t), "--json").requireExitCode(0).stdout, first.stdout)
}

func TestResendWithoutSnapshotDoesNotRunAgain(t *testing.T) {
	t.Parallel()
	putText(t, getNamespace(t)+"/a", "a")
	const request = `{"id": "$", "writes": [{"op": "move", "from": "$/a", "to": "$/b"}]}`
	first := runTransaction(t, request).requireExitCode(0)
	requireEqual(t, "resend output", runTransaction(t, request).requireExitCode(0).stdout, first.stdout)

	runTransaction(t, `{"id": "$", "writes": [{"op": "delete", "key": "$/b"}]}`).requireError(4, "id_reused")
	requireEqual(t, "keys", listKeys(t, getNamespace(t)+"/"), "b")
}

func TestPrefixReadCoversNestedKeys(t *testing.T) {
	t.Parallel()
	snapshot := putText(t, getNamespace(t)+"/inbox/sub/a", "a")
	putText(t, getNamespace(t)+"/inbox/sub/z", "z")
	const request = `{"id": "$", "snapshot": %d, "reads": [{"prefix": "$/inbox/"}], "writes": [{"op": "put", "key": "$/manifest", "text": ""}]}`

	first := runTransaction(t, request, snapshot).requireExitCode(3)
	output := first.decodeJSON()
	requireEqual(t, "outcome", output.Outcome, "aborted")
	requireEqual(t, "reason", output.Reason, "conflict")
	requireEqual(t, "error.code", output.Error.Code, "aborted")
	requireContains(t, first.stderr, getNamespace(t)+"/inbox/")
	requireEqual(t, "resend output", runTransaction(t, request, snapshot).requireExitCode(3).stdout, first.stdout)
	requireEqual(t, "lookup output", runCommand(t, "outcome", getNamespace(t), "--json").requireExitCode(3).stdout, first.stdout)
	runCommand(t, "stat", getNamespace(t)+"/manifest").requireExitCode(4)
}

func TestTransactionWithoutWritesIsCertified(t *testing.T) {
	t.Parallel()
	snapshot := putText(t, getNamespace(t), "first")
	const request = `{"snapshot": %d, "reads": [{"key": "$"}], "writes": []}`
	id := runTransaction(t, request, snapshot).requireExitCode(0).decodeJSON().ID
	requireEqual(t, "outcome", runJSON(t, "outcome", id, "--resolve").Outcome, "committed")
	putText(t, getNamespace(t), "second")
	runTransaction(t, request, snapshot).requireExitCode(3)
}

func TestResolveAbortsAnUndecidedID(t *testing.T) {
	t.Parallel()
	snapshot := runJSON(t, "ls", getNamespace(t)).Version
	runCommand(t, "outcome", getNamespace(t), "--json").requireError(5, "outcome_unknown")
	resolved := runCommand(t, "outcome", getNamespace(t), "--resolve", "--snapshot", fmt.Sprint(snapshot), "--json").requireExitCode(3)
	requireEqual(t, "reason", resolved.decodeJSON().Reason, "resolved")

	late := runTransaction(t, `{"id": "$", "snapshot": %d, "writes": [{"op": "put", "key": "$", "text": ""}]}`, snapshot)
	requireEqual(t, "output", late.requireExitCode(3).stdout, resolved.stdout)
}

func TestTransactionOptions(t *testing.T) {
	t.Parallel()
	runTransaction(t, `{"writes": [
		{"op": "put", "key": "$/a/1", "text": "one", "content_type": "text/x-note", "metadata": {"author": "ada"}},
		{"op": "put", "key": "$/a.manifest", "text": ""},
		{"op": "put", "key": "$/b/1", "text": "replaced"},
		{"op": "copy", "from": "$/a", "to": "$/b", "recursive": true, "overwrite": true},
		{"op": "delete", "key": "$/a", "recursive": true}]}`).requireExitCode(0)
	requireEqual(t, "keys", listKeys(t, getNamespace(t)+"/"), "a.manifest b/1")
	info := runJSON(t, "stat", getNamespace(t)+"/b/1")
	requireEqual(t, "content_type", info.ContentType, "text/x-note")
	requireEqual(t, "metadata", info.Metadata["author"], "ada")
}

func TestRejectedTransactionChangesNothing(t *testing.T) {
	t.Parallel()
	const request = `{"writes": [{"op": "put", "key": "$/a", "text": ""}, %s]}`
	runTransaction(t, request, `{"op": "rename"}`).requireError(4, "invalid_argument", "writes[1].op")
	runTransaction(t, request, `{"op": "move", "from": "absent", "to": "other"}`).requireError(4, "not_found", "absent")
	missingFile := fmt.Sprintf(`{"op": "put", "key": "k", "file": %q}`, filepath.Join(t.TempDir(), "absent"))
	runTransaction(t, request, missingFile).requireError(1, "io_error", "writes[1].file")
	runTransaction(t, `{"snapshot": 999999999999, "writes": [{"op": "put", "key": "$/a", "text": ""}]}`).requireError(4, "invalid_argument")
	requireEqual(t, "keys", listKeys(t, getNamespace(t)+"/"), "")
}

func TestTransactionCopiesToTheTopLevelOnlyIfAllowed(t *testing.T) {
	prefix := getNamespace(t) + "/"
	putText(t, prefix+"source/"+prefix+"a", "text")
	request := `{"writes": [{"op": "copy", "from": "` + prefix + `source", "to": "", "recursive": true`
	runCommandWithInput(t, request+`}]}`, "txn", "--json").requireError(4, "invalid_argument", "allow_whole_store")
	runCommandWithInput(t, request+`, "allow_whole_store": true}]}`, "txn").requireExitCode(0)
	requireEqual(t, "body", getText(t, prefix+"a"), "text")
}
