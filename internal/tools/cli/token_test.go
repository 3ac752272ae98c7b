package cli

import (
	"crypto/rand"
	"encoding/json"
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
)

func TestTokenLifecycle(t *testing.T) {
	putText(t, "token/a", "text")
	var token struct {
		AccessKeyID string `json:"access_key_id"`
		Secret      string `json:"secret"`
	}
	created := runCommand(t, "token", "create", "--prefix", "token/", "--read-only", "--json").requireExitCode(0)
	requireNoError(t, json.Unmarshal([]byte(created.stdout), &token))
	t.Setenv("QUIRE_TOKEN", token.Secret)
	requireEqual(t, "body", getText(t, "token/a"), "text")
	runCommand(t, "rm", "token/a", "--json").requireError(4, "permission_denied", "write")
	runCommand(t, "ls", "other/", "--json").requireError(4, "permission_denied", `"token/"`)

	t.Setenv("QUIRE_TOKEN", "")
	listed := runCommand(t, "token", "list").requireExitCode(0).stdout + runCommand(t, "token", "list", "--json").requireExitCode(0).stdout
	requireContains(t, listed, token.AccessKeyID, `"read_only":true`)
	requireEqual(t, "the listing has the secret", strings.Contains(listed, token.Secret), false)

	runJSON(t, "token", "revoke", token.AccessKeyID)
	runCommand(t, "token", "revoke", token.AccessKeyID, "--json").requireError(4, "not_found", token.AccessKeyID)
	runCommand(t, "token", "create", "--allow", "everything", "--json").requireError(4, "invalid_argument", "metrics")
	runCommand(t, "token", "create", "--prefix", "").requireExitCode(2)
}

func TestResendUnderAReplacementTokenCommitsOnce(t *testing.T) {
	prefix := getNamespace(t) + "/"
	createToken := func(flags ...string) (token quire.Token) {
		created := runCommand(t, append([]string{"token", "create", "--json"}, flags...)...).requireExitCode(0)
		requireNoError(t, json.Unmarshal([]byte(created.stdout), &token))
		return token
	}
	sendRequest := func(token quire.Token) commandResult {
		t.Setenv("QUIRE_TOKEN", token.Secret)
		defer t.Setenv("QUIRE_TOKEN", "")
		return runCommandWithInput(t, `{"id": "order-1", "writes": [{"op": "put", "key": "`+prefix+`a", "text": "a"}]}`, "txn", "--json")
	}
	getCommitVersion := func(token quire.Token) uint64 { return sendRequest(token).requireExitCode(0).decodeJSON().Version }

	first := createToken("--prefix", prefix, "--description", "billing")
	version := getCommitVersion(first)
	second := createToken("--replaces", first.AccessKeyID)
	requireEqual(t, "inherited prefix and description", second.Prefix+second.Description, prefix+"billing")
	requireEqual(t, "version under the replacement", getCommitVersion(second), version)

	runJSON(t, "token", "revoke", second.AccessKeyID)
	third := createToken("--replaces", second.AccessKeyID, "--prefix", prefix)
	runJSON(t, "token", "revoke", first.AccessKeyID)
	requireEqual(t, "version under the replacement of a revoked replacement", getCommitVersion(third), version)
	runCommand(t, "token", "create", "--prefix", prefix, "--json").requireError(4, "already_exists", first.AccessKeyID)
	requireEqual(t, "an unrelated token has its own ids", getCommitVersion(createToken("--prefix", prefix, "--separate")) > version, true)
	for _, revoked := range []quire.Token{first, second} {
		waitUntil(t, "the revoked token is refused", func() bool { return sendRequest(revoked).exitCode != 0 })
	}

	reader := createToken("--read-only", "--allow", "metrics")
	requireEqual(t, "inherited rights", fmt.Sprint(createToken("--replaces", reader.AccessKeyID).Rights), fmt.Sprint(reader.Rights))
	monitor := createToken("--replaces", reader.AccessKeyID, "--allow", "status")
	requireEqual(t, "rights after --allow", fmt.Sprint(monitor.Rights), "[status]")
	runJSON(t, "token", "revoke", reader.AccessKeyID)
	runCommand(t, "token", "create", "--replaces", reader.AccessKeyID, "--json").requireExitCode(4)
	runCommand(t, "token", "create", "--replaces", reader.AccessKeyID, "--whole-store", "--json").requireError(4, "invalid_argument", "rights")
	runCommand(t, "token", "create", "--replaces", third.AccessKeyID, "--prefix", "other/", "--json").requireError(4, "invalid_argument", prefix)
	refused := runCommand(t, "token", "create", "--replaces", third.Secret).requireExitCode(4)
	requireEqual(t, "the error has the secret", strings.Contains(refused.stderr, third.Secret), false)
}

func TestTokenPrefixWithoutASlashNeedsAFlag(t *testing.T) {
	prefix := getNamespace(t)
	runCommand(t, "token", "create", "--prefix", prefix, "--json").requireError(4, "invalid_argument", "--allow-partial-name")
	var token quire.Token
	created := runCommand(t, "token", "create", "--prefix", prefix, "--allow-partial-name", "--json").requireExitCode(0)
	requireNoError(t, json.Unmarshal([]byte(created.stdout), &token))
	runCommand(t, "token", "create", "--replaces", token.AccessKeyID).requireExitCode(0)
}

func TestTxnCopiesTheDirectoryOfItsTokenWithoutAFinalSlash(t *testing.T) {
	prefix := getNamespace(t) + "/"
	putText(t, prefix+"a", "text")
	var token quire.Token
	created := runCommand(t, "token", "create", "--prefix", prefix, "--json").requireExitCode(0)
	requireNoError(t, json.Unmarshal([]byte(created.stdout), &token))
	t.Setenv("QUIRE_TOKEN", token.Secret)
	runTransaction(t, `{"writes": [{"op": "copy", "recursive": true, "from": "$", "to": "$/copy"}]}`).requireExitCode(0)
	requireEqual(t, "keys", listKeys(t, prefix), "a copy/a")
}

func TestReplacementOfAnUnknownTokenNeedsAnExplicitScope(t *testing.T) {
	replaceUnknownToken := func(flags ...string) commandResult {
		return runCommand(t, append([]string{"token", "create", "--json", "--replaces", "QK" + rand.Text()[:18]}, flags...)...)
	}
	for _, flags := range [][]string{nil, {"--read-only"}, {"--allow", "status"}} {
		replaceUnknownToken(flags...).requireError(4, "not_found")
	}
	for _, flags := range [][]string{{"--prefix", getNamespace(t) + "/"}, {"--whole-store", "--read-only"}, {"--no-objects", "--allow", "metrics"}} {
		replaceUnknownToken(flags...).requireExitCode(0)
	}
	replaceUnknownToken("--whole-store", "--prefix", "acme/").requireExitCode(2)
}

func TestTokenHasOnlyTheStatedRights(t *testing.T) {
	var writer quire.Token
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, "token", "create", "--separate", "--json").requireExitCode(0).stdout), &writer))
	for _, test := range []struct{ flags, expectedScope, expectedRights string }{
		{"--allow metrics", "no objects", "metrics"},
		{"--allow status,pprof", "no objects", "status,pprof"},
		{"--allow metrics --replaces " + writer.AccessKeyID, "no objects", "metrics"},
		{"--allow metrics --read-only", "every key", "read,metrics"},
		{"--allow read,write,metrics --separate", "every key", "read,write,metrics"},
		{"--allow read --prefix stated/", `keys that start with "stated/"`, "read"},
		{"--prefix stated/", `keys that start with "stated/"`, "read,write"},
	} {
		arguments := strings.Fields("token create " + test.flags)
		var token struct{ Rights []string }
		requireNoError(t, json.Unmarshal([]byte(runCommand(t, append(arguments, "--json")...).requireExitCode(0).stdout), &token))
		requireEqual(t, "rights after "+test.flags, strings.Join(token.Rights, ","), test.expectedRights)
		requireContains(t, runCommand(t, arguments...).requireExitCode(0).stdout, "scope:         "+test.expectedScope+"\n", "rights:        "+test.expectedRights+"\n")
	}
}
