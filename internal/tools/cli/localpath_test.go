package cli

import (
	"os"
	"strings"
	"testing"
)

func TestLocalPathArgumentsRefuseURLs(t *testing.T) {
	t.Chdir(t.TempDir())
	for _, commandLine := range []string{
		"backup URL", "backup --verify URL", "restore URL", "export acme/ URL", "import URL acme/", "put key URL", "txn URL",
		"cluster keygen URL", "dev --dir URL", "server --data-dir URL", "server --data-dir data --cluster-key URL",
		"ls --token-file URL", "--ca-file URL ls", "cluster status --cluster-key URL",
	} {
		for _, url := range []string{"gs://bucket/path", "file:///backups", "sftp:/host/path", "ops@host:/backups", "192.0.2.15:22/backups", "s3:bucket/x", `\\host\share`} {
			args := strings.Fields(strings.ReplaceAll(commandLine, "URL", url))
			requireContains(t, runCommand(t, args...).requireExitCode(2).stderr, "URL")
		}
	}
	request := `{"writes": [{"op": "put", "key": "key", "file": "s3://bucket/key"}]}`
	requireContains(t, runCommandWithInput(t, request, "txn").stderr, "writes[0].file", "found a URL")
	entries, err := os.ReadDir(".")
	requireNoError(t, err)
	requireEqual(t, "count of created files", len(entries), 0)

	requireNoError(t, os.Mkdir("gs:", 0o700))
	for _, path := range []string{"./gs://key", "./notes: draft", "key-2027-01-09T07:30:00+01:00"} {
		runCommand(t, "cluster", "keygen", path).requireExitCode(0)
	}
	runJSON(t, "put", getNamespace(t), "notes: draft")
}
