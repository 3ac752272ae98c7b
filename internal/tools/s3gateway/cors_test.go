//go:build unix

package s3gateway_test

import (
	"context"
	"crypto/md5"
	"fmt"
	"html/template"
	"io"
	"net/http"
	"net/http/httptest"
	"os/exec"
	"strings"
	"syscall"
	"testing"

	"github.com/aws/aws-sdk-go-v2/service/s3"
	"github.com/aws/aws-sdk-go-v2/service/s3/types"
)

func (f *fixture) putCORSRules(rules ...types.CORSRule) error {
	_, err := f.client.PutBucketCors(f.ctx, &s3.PutBucketCorsInput{Bucket: new(bucket), CORSConfiguration: &types.CORSConfiguration{CORSRules: rules}})
	return err
}

// sendPreflight returns the allowed origin, or "" after a refusal.
func (f *fixture) sendPreflight(path, origin, method, headerList string) string {
	f.Helper()
	request, err := http.NewRequestWithContext(f.ctx, http.MethodOptions, f.url+path, nil)
	f.requireNoError(err)
	request.Header = http.Header{"Origin": {origin}, "Access-Control-Request-Method": {method}, "Access-Control-Request-Headers": {headerList}}
	response, err := f.httpClient.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	allowedOrigin := response.Header.Get("Access-Control-Allow-Origin")
	f.requireEqual("the status", response.StatusCode, map[bool]int{true: http.StatusOK, false: http.StatusForbidden}[allowedOrigin != ""])
	return allowedOrigin
}

func TestCORSRulesDecidePreflights(t *testing.T) {
	const origin = "https://app.example.com"
	f, get := startFixture(t), []string{"GET"}
	rules := []types.CORSRule{
		{AllowedOrigins: []string{"https://*.example.com"}, AllowedMethods: []string{"PUT"}, AllowedHeaders: []string{"Content-Type", "x-amz-meta-*"}, MaxAgeSeconds: new(int32(60))},
		{ID: new("public"), AllowedOrigins: []string{"*"}, AllowedMethods: get, ExposeHeaders: []string{"ETag"}},
	}
	f.requireEqual("the origin without rules", f.sendPreflight("/acme/key", origin, "GET", ""), "")
	f.requireNoError(f.putCORSRules(rules...))
	for _, rule := range []types.CORSRule{
		{AllowedOrigins: []string{origin}, AllowedMethods: []string{"PATCH"}}, {AllowedOrigins: []string{origin + "/"}, AllowedMethods: get},
		{AllowedOrigins: []string{"*.*"}, AllowedMethods: get}, {AllowedOrigins: []string{strings.Repeat("a", 7000)}, AllowedMethods: get},
		{AllowedOrigins: []string{origin}, AllowedMethods: get, ExposeHeaders: []string{"ETag\r\nSet-Cookie"}},
	} {
		f.requireCode(f.putCORSRules(rule), "InvalidArgument")
	}
	output, err := f.client.GetBucketCors(f.ctx, &s3.GetBucketCorsInput{Bucket: new(bucket)})
	f.requireNoError(err)
	f.requireEqual("the rules", output.CORSRules, rules)
	for _, test := range [][5]string{
		{"/acme/key", origin, "PUT", "content-type, X-Amz-Meta-Author", origin}, {"/acme", "http://other", "GET", "", "*"},
		{"/acme/key", origin, "PUT", "content-type,range"}, {"/acme/key", origin, "DELETE"}, {"/absent/key", origin, "GET"},
		{"/acme/key", origin + ".test", "PUT"}, {"/acme/key", "http://app.example.com", "PUT"}, {"/", origin, "GET"},
	} {
		f.requireEqual("the origin for "+strings.Join(test[:4], " "), f.sendPreflight(test[0], test[1], test[2], test[3]), test[4])
	}
	_, err = f.client.DeleteBucketCors(f.ctx, &s3.DeleteBucketCorsInput{Bucket: new(bucket)})
	f.requireNoError(err)
	_, err = f.client.GetBucketCors(f.ctx, &s3.GetBucketCorsInput{Bucket: new(bucket)})
	f.requireCode(err, "NoSuchCORSConfiguration")
	f.requireEqual("the origin after the delete", f.sendPreflight("/acme/key", origin, "GET", ""), "")
}

// uploadPage posts the results of its requests, and then opens NextURL.
var uploadPage = template.Must(template.New("").Parse(`<!doctype html><script type="module">
const describeFetch = (url, options) => fetch(url, options).then(
  async (response) => response.ok ? response.headers.get("ETag") + await response.text() : response.status, () => "blocked");
const put = { method: "PUT", body: {{.Body}}, headers: { "Content-Type": "application/json" } };
const results = [await describeFetch({{.PutURL}}, put), await describeFetch({{.GetURL}}), await describeFetch({{.GetURL}}, put)];
await fetch("/", { method: "POST", body: results.join(" ") });
location = {{.NextURL}};
</script>`))

func TestBrowserUsesPresignedURLsOnlyFromAnAllowedOrigin(t *testing.T) {
	browser := startTool(t, "chromium")
	presigner, results := s3.NewPresignClient(browser.client), make(chan string, 3)
	put, err := presigner.PresignPutObject(browser.ctx, &s3.PutObjectInput{Bucket: new(bucket), Key: new("key")})
	browser.requireNoError(err)
	get, err := presigner.PresignGetObject(browser.ctx, newGetInput("key"))
	browser.requireNoError(err)
	servePage := func(body, nextURL string) (origin string) {
		server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
			if result, _ := io.ReadAll(request.Body); request.Method == http.MethodPost {
				results <- string(result)
			}
			_ = uploadPage.Execute(writer, map[string]string{"Body": body, "PutURL": put.URL, "GetURL": get.URL, "NextURL": nextURL})
		}))
		t.Cleanup(server.Close)
		return server.URL
	}
	allowedOrigin := servePage("allowed", servePage("forbidden", "about:blank"))
	browser.requireNoError(browser.putCORSRules(types.CORSRule{
		AllowedOrigins: []string{allowedOrigin}, AllowedMethods: []string{"GET", "PUT"}, AllowedHeaders: []string{"content-type"}, ExposeHeaders: []string{"ETag"},
	}))

	ctx, cancel := context.WithCancel(browser.ctx)
	command, exited := exec.CommandContext(ctx, browser.path, "--headless", "--no-sandbox", "--disable-gpu", "--disable-dev-shm-usage", "--disable-background-networking",
		"--disable-component-update", "--host-resolver-rules=MAP * ~NOTFOUND, EXCLUDE 127.0.0.1", "--user-data-dir="+browser.directory, allowedOrigin), make(chan struct{})
	command.Env, command.SysProcAttr = browser.environment, &syscall.SysProcAttr{Setpgid: true}
	command.Cancel = func() error { return syscall.Kill(-command.Process.Pid, syscall.SIGKILL) }
	go func() {
		defer close(exited)
		output, _ := command.CombinedOutput()
		results <- "the browser has exited: " + string(output)
	}()
	defer func() { cancel(); <-exited }()
	allowedResults, etag := <-results, fmt.Sprintf(`"%x"`, md5.Sum([]byte("allowed")))
	browser.requireEqual("the results of the allowed origin", allowedResults, etag+" "+etag+"allowed 403")
	browser.requireEqual("the results of the other origin", <-results, "blocked blocked blocked")
	browser.requireBody(newGetInput("key"), []byte("allowed"))
}
