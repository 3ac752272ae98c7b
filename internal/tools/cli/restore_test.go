package cli

import (
	"path/filepath"
	"regexp"
	"testing"

	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

func TestRestoreDestroysNothingWithoutConfirmation(t *testing.T) {
	t.Parallel()
	cluster, err := devcluster.Start(t.Context(), devcluster.Options{Binary: testBinary, Directory: t.TempDir(), NodeCount: 1, Progress: t.Output()})
	requireNoError(t, err)
	defer func() { requireNoError(t, cluster.Close()) }()
	endpoint, directory := "--endpoint="+cluster.GetEndpoints()[0], filepath.Join(t.TempDir(), "backup")
	putBody := func(key, body string) { runCommandWithInput(t, body, "put", key, "-", endpoint).requireExitCode(0) }
	putBody("acme/key", "saved")
	putBody("globex/key", "saved")
	runJSON(t, "backup", directory, endpoint)

	requireContains(t, runCommand(t, "restore", directory, "--into=acme/", "--overwrite", endpoint).requireExitCode(2).stderr, "--prefix", "--all")
	requireEqual(t, "object_count", runJSON(t, "restore", directory, "--into=copy/", "--all", endpoint).ObjectCount, 2)

	inPlaceArgs := []string{"restore", directory, "--prefix=acme/", "--overwrite", endpoint}
	runJSON(t, inPlaceArgs...)
	putBody("acme/key", "later")
	refusal := runCommand(t, inPlaceArgs...).requireExitCode(4)
	requireEqual(t, "body", getText(t, "acme/key", endpoint), "later")
	runJSON(t, append(inPlaceArgs, "--repeat-after", regexp.MustCompile(`--repeat-after (\d+)`).FindStringSubmatch(refusal.stderr)[1])...)
	requireEqual(t, "body", getText(t, "acme/key", endpoint), "saved")

	runJSON(t, "retention", "set", "acme/", "30d", endpoint)
	runJSON(t, "rm", "--recursive", "--all", "", endpoint)
	requireContains(t, runCommandWithInput(t, "no\n", "restore", directory, endpoint).requireExitCode(4).stderr, "retained history")
	requireContains(t, runCommand(t, "retention", "list", endpoint).stdout, "acme/")
	runCommandWithInput(t, "yes\n", "restore", directory, endpoint).requireExitCode(0)
	requireEqual(t, "body", getText(t, "acme/key", endpoint), "saved")
}
