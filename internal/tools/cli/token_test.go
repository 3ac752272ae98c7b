package cli

import (
	"encoding/json"
	"strings"
	"testing"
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
