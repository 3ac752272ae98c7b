package s3gateway_test

import (
	"bytes"
	"encoding/pem"
	"io/fs"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

// tool runs a real S3 client, which sees only the environment given here.
type tool struct {
	*fixture
	path, directory string
	environment     []string
}

var treeFiles = map[string][]byte{
	"empty": {}, "notes/a b+c&é.txt": []byte("annual budget"), "notes/deep/100%.md": []byte("# title"), "video.bin": createRandomBody(11 << 20),
}

// startTool creates the tree "source" in the tool's working directory.
func startTool(t *testing.T, name string, options ...fixtureOption) *tool {
	path, err := exec.LookPath(name)
	if err != nil || testing.Short() {
		t.Skipf("the test needs %s on PATH, and is not short", name)
	}
	f := startFixture(t, options...)
	client := &tool{fixture: f, path: path, directory: t.TempDir()}
	client.environment = []string{
		"PATH=" + os.Getenv("PATH"), "HOME=" + client.directory, "LC_ALL=C.UTF-8", "AWS_EC2_METADATA_DISABLED=true", "AWS_PAGER=",
		"AWS_DEFAULT_REGION=us-east-1", "AWS_ACCESS_KEY_ID=" + f.token.AccessKeyID, "AWS_SECRET_ACCESS_KEY=" + f.token.Secret,
	}
	for name, content := range treeFiles {
		client.writeFile("source/"+name, content)
	}
	if f.certificateSource != nil {
		client.writeFile("ca.pem", pem.EncodeToMemory(&pem.Block{Type: "CERTIFICATE", Bytes: f.certificateSource.Certificate().Raw}))
	}
	return client
}

func (c *tool) writeFile(name string, content []byte) {
	path := filepath.Join(c.directory, name)
	c.requireNoError(os.MkdirAll(filepath.Dir(path), 0o700))
	c.requireNoError(os.WriteFile(path, content, 0o600))
}

func (c *tool) runCommand(arguments ...string) string {
	c.Helper()
	command := exec.CommandContext(c.ctx, c.path, arguments...)
	var stderr bytes.Buffer
	command.Dir, command.Env, command.Stderr = c.directory, c.environment, &stderr
	output, err := command.Output()
	if err != nil || strings.Contains(stderr.String(), "ERROR") {
		c.Fatalf("%v: %v\n%s%s", command.Args, err, output, &stderr)
	}
	return string(output)
}

func (c *tool) requireTree(name string) {
	c.Helper()
	for path, expected := range treeFiles {
		content, err := fs.ReadFile(os.DirFS(filepath.Join(c.directory, name)), path)
		if err != nil || !bytes.Equal(content, expected) {
			c.Fatalf("%s/%s has %d bytes and error %v, expected the %d source bytes", name, path, len(content), err, len(expected))
		}
	}
}

func TestRclone(t *testing.T) {
	client := startTool(t, "rclone")
	configureRemote := func(name string, token quire.Token) {
		for _, setting := range []string{
			"TYPE=s3", "PROVIDER=Other", "ENDPOINT=" + client.url, "ACCESS_KEY_ID=" + token.AccessKeyID, "SECRET_ACCESS_KEY=" + token.Secret,
			"UPLOAD_CUTOFF=5M", "COPY_CUTOFF=6M",
		} {
			client.environment = append(client.environment, "RCLONE_CONFIG_"+name+"_"+setting)
		}
	}
	configureRemote("QUIRE", client.token)
	configureRemote("TEAM", client.createToken(quire.TokenOptions{Prefix: "tree/team/"}))
	client.environment = append(client.environment, "RCLONE_RETRIES=1", "RCLONE_LOW_LEVEL_RETRIES=1")

	client.runCommand("copy", "source", "quire:tree")
	client.requireNativeKeys("acme/", "tree/empty", "tree/notes/a b+c&é.txt", "tree/notes/deep/100%.md", "tree/video.bin")
	client.runCommand("check", "source", "quire:tree")
	// A changed modification time makes rclone copy the object onto itself with new metadata.
	client.requireNoError(os.Chtimes(filepath.Join(client.directory, "source/notes/deep/100%.md"), time.Time{}, time.Date(2020, 1, 2, 0, 0, 0, 0, time.Local)))
	client.runCommand("sync", "source", "quire:tree")
	if listing := client.runCommand("lsl", "quire:tree/notes/deep"); !strings.Contains(listing, "2020-01-0") {
		t.Fatalf("the listing %q lacks the new modification time", listing)
	}
	client.runCommand("move", "quire:tree", "quire:acme/moved")
	client.putNativeObjects("acme/moved/native")
	client.runCommand("copy", "quire:acme/moved", "downloaded")
	client.requireTree("downloaded")
	client.runCommand("copy", "source", "team:tree/team")
	client.runCommand("check", "source", "team:tree/team")
	client.putNativeObjects("acme/doc", "acme/doc?versionId=null")
	client.runCommand("moveto", "quire:acme/doc?versionId=null", "quire:acme/renamed")
	client.requireBody(newGetInput("renamed"), []byte("acme/doc?versionId=null"))
	client.runCommand("backend", "versioning", "quire:acme", "Enabled")
	client.putObject("moved/last", nil)
	last, err := client.native.Stat(client.ctx, "acme/moved/last")
	client.requireNoError(err)
	client.runCommand("delete", "quire:acme/moved")
	client.putObject("moved/empty", []byte("overwritten"))
	client.runCommand("copy", "quire:acme/moved", "earlier", "--s3-version-at", last.ChangeTime.Format(time.RFC3339Nano))
	client.requireTree("earlier")
	client.runCommand("purge", "quire:acme")
	client.runCommand("purge", "quire:tree")
	client.requireOnlyAuditRecords()
}

func TestAWSCLI(t *testing.T) {
	for name, options := range map[string][]fixtureOption{"HTTP": nil, "HTTPS": {withTLS}} {
		t.Run(name, func(t *testing.T) {
			client := startTool(t, "aws", options...)
			if client.certificateSource != nil {
				client.environment = append(client.environment, "AWS_CA_BUNDLE=ca.pem")
			}
			client.environment = append(client.environment, "AWS_MAX_ATTEMPTS=1")
			// Version 1 of the CLI presigns with Signature Version 2 unless told otherwise.
			client.writeFile(".aws/config", []byte("[default]\ns3 =\n  signature_version = s3v4\n"))
			runS3 := func(arguments ...string) string {
				t.Helper()
				return client.runCommand(append([]string{"--endpoint-url", client.url, "s3"}, arguments...)...)
			}
			runS3("mb", "s3://tree")
			// The CLI compares whole seconds with a file's exact time.
			for name := range treeFiles {
				client.requireNoError(os.Chtimes(filepath.Join(client.directory, "source", name), time.Time{}, time.Now().Add(-time.Minute)))
			}
			runS3("sync", "source", "s3://tree")
			client.requireEqual("output of a second sync", runS3("sync", "source", "s3://tree"), "")
			runS3("cp", "--recursive", "s3://tree", "s3://acme/copied")
			client.putNativeObjects("acme/copied/native")
			runS3("sync", "s3://acme/copied", "downloaded")
			client.requireTree("downloaded")
			_, content := client.sendRequest(http.MethodGet, strings.TrimSpace(runS3("presign", "s3://tree/notes/a b+c&é.txt")), nil, "")
			client.requireEqual("presigned body", content, "annual budget")
			client.putNativeObjects("tree/doc", "tree/doc?versionId=null")
			runS3("mv", "s3://tree/doc?versionId=null", "s3://acme/moved")
			client.requireBody(newGetInput("moved"), []byte("tree/doc?versionId=null"))

			client.putObject("archive/key", []byte("older"))
			client.putObject("live/key", []byte("newer"))
			runS3("sync", "s3://acme/live", "s3://acme/mirror")
			waitForNextSecond()
			runS3("cp", "s3://acme/archive/key", "s3://acme/live/key")
			runS3("sync", "s3://acme/live", "s3://acme/mirror")
			client.requireBody(newGetInput("mirror/key"), []byte("older"))
			client.requireEqual("output of a sync to a current mirror", runS3("sync", "s3://acme/live", "s3://acme/mirror"), "")
			runS3("rb", "--force", "s3://tree")
			client.requireBuckets(client.client, bucket)
		})
	}
}
