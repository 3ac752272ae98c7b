package cli

import (
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"strings"
	"testing"
	"time"
)

func TestHistoryCommands(t *testing.T) {
	prefix := getNamespace(t) + "/"
	runCommand(t, "ls", prefix, "--at", "2001-01-01T00:00:00Z", "--json").requireError(4, "snapshot_too_old", "no retention")
	runJSON(t, "retention", "set", prefix, "30d")
	requireContains(t, runCommand(t, "retention", "list", "--json").stdout, `{"prefix":"`+prefix+`","duration":"30d"`)
	first := fmt.Sprint(putText(t, prefix+"a", "first"))
	var output struct{ Versions, Changes []objectVersionJSON }
	decodeOutput := func(args ...string) {
		requireNoError(t, json.Unmarshal([]byte(runCommand(t, append(args, "--json")...).requireExitCode(0).stdout), &output))
	}
	decodeOutput("versions", prefix+"a")
	requireEqual(t, "principal", output.Versions[0].Principal, "root")
	// This also waits until later commits get a later time.
	firstTime := output.Versions[0].Time
	requireEqual(t, "body", getText(t, prefix+"a", "--at", firstTime), "first")

	putText(t, prefix+"a", "second")
	runJSON(t, "mv", prefix+"a", prefix+"b")
	decodeOutput("versions", prefix+"b")
	requireEqual(t, "version count", len(output.Versions), 3)
	decodeOutput("changes", prefix, "--from", first)
	requireEqual(t, "changes", fmt.Sprint(len(output.Changes), output.Changes[0].IsDeleted, output.Changes[1].MovedFrom), "2 true"+prefix+"a")
	requireContains(t, runCommand(t, "audit", prefix, "--from", firstTime).stdout, "root  create     "+prefix+"b  moved from "+prefix+"a\n")
	requireContains(t, runCommand(t, "audit", "--admin", "--json").stdout, `"principal":"root","method":"SetRetention","request":"{\"prefix\":\"`+prefix)
	runCommand(t, "audit", "--admin", "--from", first, "--json").requireError(2, "usage", "RFC 3339")
	endpoint, _, _ := strings.Cut(os.Getenv("QUIRE_ENDPOINT"), ",")
	response, err := http.Get("http://" + endpoint + "/v1/objects/" + prefix + "a?snapshot=" + firstTime)
	requireNoError(t, err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	requireNoError(t, err)
	requireEqual(t, "HTTP body", string(body), "first")

	requireEqual(t, "object_count", runJSON(t, "revert", prefix, "--recursive", "--at", firstTime).ObjectCount, 1)
	runJSON(t, "revert", prefix+"a", "--at", first, "--into", prefix+"restored")
	requireEqual(t, "keys", listKeys(t, prefix), "a restored/a")
	requireEqual(t, "body", getText(t, prefix+"a"), "first")
	runCommand(t, "revert", prefix, "--json").requireError(2, "usage", "--at")
	runCommand(t, "revert", prefix, "-r", "--batched", "--at", first, "--json").requireError(2, "usage", "quire mv COPY DIRECTORY -r --batched")

	runCommand(t, "purge", prefix, "--json").requireError(4, "precondition_failed", "not confirmed")
	runCommandWithInput(t, "no\n", "purge", prefix, "--json").requireError(4, "precondition_failed", "not confirmed")
	runJSON(t, "versions", prefix+"b")
	runJSON(t, "purge", prefix, "--yes")
	runCommand(t, "versions", prefix+"b", "--json").requireError(4, "not_found")
	unconfirmed := runCommand(t, "retention", "set", prefix, "1d", "--json")
	unconfirmed.requireError(4, "precondition_failed", "not confirmed")
	requireContains(t, unconfirmed.stderr, "This erases")
	runCommandWithInput(t, "yes\n", "retention", "set", prefix, "0").requireExitCode(0)
	requireEqual(t, "retentions", runCommand(t, "retention", "list", prefix, "--json").stdout, "{\"retentions\":[]}\n")
}

func TestParseRetentionDuration(t *testing.T) {
	for text, expected := range map[string]time.Duration{"30d": 720 * time.Hour, "1d6h": 30 * time.Hour, "90s": 90 * time.Second, "0": 0} {
		actual, err := parseRetentionDuration(text)
		requireNoError(t, err)
		requireEqual(t, text, actual, expected)
	}
	for _, text := range []string{"", "30", "d", "-1h", "1d-1h", "99999d", "1w"} {
		if _, err := parseRetentionDuration(text); err == nil {
			t.Errorf("duration %q was accepted", text)
		}
	}
}

// The time resolves to the version of the other key's write, or to a later one.
func TestAuditFromATimeAfterTheLastWriteOfThePrefixIsEmpty(t *testing.T) {
	prefix := getNamespace(t) + "/"
	runJSON(t, "retention", "set", prefix, "30d")
	version := fmt.Sprint(putText(t, prefix+"idle/a", "body"))
	putText(t, prefix+"other", "body")
	var output struct{ Versions []objectVersionJSON }
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, "versions", prefix+"other", "--json").requireExitCode(0).stdout), &output))
	requireEqual(t, "audit", runCommand(t, "audit", prefix+"idle/", "--from", output.Versions[0].Time, "--to", version).requireExitCode(0).stdout, "")
}

// Only a node can tell whether a version belongs to the retained history.
func TestAuditSendsAStatedVersionBelowTheResolvedTime(t *testing.T) {
	prefix := getNamespace(t) + "/"
	unretainedVersion := fmt.Sprint(putText(t, prefix+"a", "first"))
	putText(t, prefix+"a", "second")
	runJSON(t, "retention", "set", prefix, "30d")
	putText(t, prefix+"a", "third")
	var output struct{ Versions []objectVersionJSON }
	requireNoError(t, json.Unmarshal([]byte(runCommand(t, "versions", prefix+"a", "--json").requireExitCode(0).stdout), &output))
	runCommand(t, "audit", prefix, "--from", output.Versions[0].Time, "--to", unretainedVersion, "--json").requireError(4, "snapshot_too_old")
}
