package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

func TestBackupVerifyAndRestore(t *testing.T) {
	t.Parallel()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: testBinary, Directory: t.TempDir(), NodeCount: 1, Progress: t.Output()})
	requireNoError(t, err)
	defer func() { requireNoError(t, cluster.Close()) }()
	endpoint, directory, body := "--endpoint="+cluster.GetEndpoints()[0], filepath.Join(t.TempDir(), "backup"), generateBody(1<<20)
	version := runCommandWithInput(t, body, "put", "../key", "-", endpoint, "--json").requireExitCode(0).decodeJSON().Version

	runCommand(t, "restore", directory, endpoint, "--json").requireError(4, "invalid_argument", "not a backup directory")
	requireEqual(t, "version", runJSON(t, "backup", directory, endpoint).Version, version)
	requireEqual(t, "version", runJSON(t, "backup", "--verify", directory, "--endpoint=not an endpoint").Version, version)
	runCommand(t, "backup", directory, endpoint, "--json").requireError(4, "already_exists", directory)
	runCommand(t, "restore", directory, endpoint, "--json").requireError(4, "already_exists", `"../key"`)
	runJSON(t, "rm", "../key", endpoint)
	// Without endpoint, the command reaches the cluster that the other tests share.
	runCommand(t, "backup", "--replace", directory, "--json").requireError(4, "invalid_argument", "another cluster")
	runCommand(t, "backup", "--replace", "--keep=0", directory, endpoint).requireExitCode(2)
	requireContains(t, runCommand(t, "backup", "--prune", "--keep=1m", directory).requireExitCode(2).stderr, "months or minutes")
	requireContains(t, runCommand(t, "backup", "--replace", directory, endpoint).requireExitCode(0).stdout, fmt.Sprint([]uint64{version, version + 1}))
	runCommand(t, "restore", "--at=99", directory, endpoint, "--json").requireError(4, "not_found", "no version 99")
	versionFlag := fmt.Sprint("--at=", version)
	requireEqual(t, "object_count", runJSON(t, "restore", versionFlag, directory, endpoint).ObjectCount, 1)
	runCommand(t, "stat", "../key", versionFlag, endpoint, "--json").requireError(4, "snapshot_too_old", "another history")
	runCommand(t, "watch", "", fmt.Sprint("--from=", version), endpoint, "--json").requireError(4, "journal_truncated", "another history")
	requireEqual(t, "body", getText(t, "../key", endpoint), body)

	markerKey := fmt.Sprintf(".quire-restore-%064x", 1)
	runCommandWithInput(t, body, "put", markerKey, "-", endpoint).requireExitCode(0)
	runCommand(t, "outcome", "--accept-lost", endpoint, "--json").requireError(4, "invalid_argument", markerKey)
	runJSON(t, "rm", markerKey, endpoint)
	runJSON(t, "outcome", "--accept-lost", endpoint)

	requireNoError(t, os.RemoveAll(filepath.Join(directory, "bodies")))
	runCommand(t, "backup", "--verify", versionFlag, directory, "--json").requireError(4, "checksum_mismatch", "is missing", `"../key"`)
}

func TestVersionNamesTheBuild(t *testing.T) {
	t.Parallel()
	requireContains(t, runCommand(t, "version").requireExitCode(0).stdout, "quire ", runtime.Version())
	requireContains(t, runCommand(t, "version", "--json").requireExitCode(0).stdout, `"release":`, `"platform":"`+runtime.GOOS)
	requireContains(t, runCommand(t, "--version").requireExitCode(0).stdout, describeBuild().Release)
}

func TestCompletionListsKeysAndChildPrefixes(t *testing.T) {
	t.Parallel()
	prefix := getNamespace(t) + "/"
	for _, name := range []string{"inbox/a", "inbox.manifest", "in\nvalid", "other"} {
		putText(t, prefix+name, "")
	}
	requestCompletions := func(args ...string) string {
		return strings.ReplaceAll(runCommand(t, append([]string{"__complete"}, args...)...).requireExitCode(0).stdout, prefix, "")
	}
	requireEqual(t, "completions of KEY", requestCompletions("get", prefix+"in"), "inbox.manifest\ninbox/\n:6\n")
	requireEqual(t, "completions of PREFIX", requestCompletions("import", ".", prefix+"o"), "other\n:4\n")
	requireEqual(t, "completions of DIRECTORY", requestCompletions("import", ""), ":16\n")
}
