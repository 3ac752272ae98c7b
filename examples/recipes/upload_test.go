//go:build unix

package recipes

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"net/http/httptest"
	"net/url"
	"os"
	"os/exec"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/gateway/publicapi"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
)

const uploadPageFormat = `<script type="module">
import { uploadFile } from "/upload.js";
const file = new Blob(["0123456789".repeat(500_000)], { type: "text/csv" });
await fetch("/result", { method: "POST", body: await uploadFile(%q, "acme/table.csv", file).catch(String) });
</script>`

// startBrowser opens pageURL in headless Chromium until the test ends, and sends the browser's output to results if it exits.
func startBrowser(t *testing.T, browserPath, pageURL string, results chan<- string) {
	// A killed browser's children may still write here, which would fail the cleanup of t.TempDir.
	directory, err := os.MkdirTemp("", "browser") //nolint:usetesting // See above.
	requireNoError(t, err)
	command, exited := exec.CommandContext(t.Context(), browserPath, "--headless", "--disable-gpu", "--disable-dev-shm-usage", "--disable-background-networking",
		"--disable-component-update", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+directory, pageURL), make(chan struct{})
	if os.Geteuid() == 0 {
		command.Args = append(command.Args, "--no-sandbox")
	}
	command.Env, command.SysProcAttr = append(os.Environ(), "TMPDIR="+directory, "HOME="+directory), &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	go func() {
		defer close(exited)
		output, _ := command.CombinedOutput()
		results <- "the browser has exited: " + string(output)
	}()
	t.Cleanup(func() {
		<-exited
		_ = os.RemoveAll(directory)
	})
}

// findBrowser returns the path of Chromium, or skips the test.
func findBrowser(t *testing.T) string {
	browserPath, err := exec.LookPath("chromium")
	if err != nil || testing.Short() {
		t.Skip("requires chromium on PATH, and no -short")
	}
	return browserPath
}

// addUploadPage serves a page that uploads a file with credential. The returned channel receives its result.
func addUploadPage(mux *http.ServeMux, credential string) chan string {
	results := make(chan string, 2)
	mux.Handle("GET /upload.js", http.FileServer(http.Dir(".")))
	mux.HandleFunc("GET /{$}", func(writer http.ResponseWriter, _ *http.Request) {
		fmt.Fprintf(writer, uploadPageFormat, credential)
	})
	mux.HandleFunc("POST /result", func(_ http.ResponseWriter, request *http.Request) {
		result, _ := io.ReadAll(request.Body)
		results <- string(result)
	})
	return results
}

func TestBrowserUploadResendsAfterAnUnknownOutcomeButNotAtAQuota(t *testing.T) {
	browserPath, mux := findBrowser(t), http.NewServeMux()
	results := addUploadPage(mux, "token")
	var commitCount atomic.Int64
	refusals := []errcode.Code{errcode.OutcomeUnknown, errcode.Overloaded, errcode.QuotaExceeded}
	mux.HandleFunc("POST /", func(writer http.ResponseWriter, request *http.Request) {
		_, _ = io.Copy(io.Discard, request.Body)
		if request.URL.Path == "/quire.v1.StoreService/Commit" {
			if index := int(commitCount.Add(1)) - 1; index < len(refusals) {
				publicapi.WriteError(writer, request, errcode.New(refusals[index], "injected %s", refusals[index]))
				return
			}
		}
		fmt.Fprint(writer, `{"part": "part", "outcome": {"committed": true}}`)
	})
	server := httptest.NewServer(mux)
	t.Cleanup(server.Close)
	startBrowser(t, browserPath, server.URL, results)
	if result := <-results; !strings.Contains(result, "injected quota_exceeded") {
		t.Fatalf("the page reported %q after %d commits, expected quota_exceeded after %d", result, commitCount.Load(), len(refusals))
	}
}

func TestBrowserUploadResumesThroughAnotherGateway(t *testing.T) {
	browserPath := findBrowser(t)
	cluster, err := devcluster.Start(context.WithoutCancel(t.Context()), devcluster.Options{Binary: os.Args[0], Directory: t.TempDir(), Progress: io.Discard})
	requireNoError(t, err)
	defer cluster.Close()
	client, err := quire.Connect(t.Context(), quire.Config{Endpoints: cluster.GetEndpoints(), Timeout: 2 * time.Minute})
	requireNoError(t, err)
	defer client.Close()
	token, err := client.CreateToken(t.Context(), quire.TokenOptions{Prefix: "acme/", TTL: time.Hour, Separate: true})
	requireNoError(t, err)

	var nodes []*url.URL
	for _, endpoint := range cluster.GetEndpoints() {
		nodes = append(nodes, &url.URL{Scheme: "http", Host: endpoint})
	}
	mux := NewUploadProxy(nodes, &http.Transport{})
	results := addUploadPage(mux, token.GetCredential())
	var partCount, commitCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == "/v1/uploads/parts" && partCount.Add(1) == 2 {
			// The node with index 1 has received the first part.
			if err := cluster.Kill(1); err != nil {
				t.Error(err)
			}
			panic(http.ErrAbortHandler)
		}
		if request.URL.Path == "/quire.v1.StoreService/Commit" && commitCount.Add(1) == 1 {
			// A node gives this answer to a commit that was delayed beyond the conflict window.
			fmt.Fprint(writer, `{"outcome": {"reason": "snapshot_too_old"}}`)
			return
		}
		mux.ServeHTTP(writer, request)
	}))
	t.Cleanup(server.Close)
	startBrowser(t, browserPath, server.URL, results)

	result := <-results
	stored, err := client.Get(t.Context(), "acme/table.csv")
	if err != nil || result != fmt.Sprint(stored.Version) || stored.ContentType != "text/csv" || !bytes.Equal(stored.Body, bytes.Repeat([]byte("0123456789"), 500_000)) {
		t.Fatalf("the page reported %q, and the object is absent or differs: %v", result, err)
	}
}
