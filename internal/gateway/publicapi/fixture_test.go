package publicapi_test

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// fixture is a simulated cluster without a key, which has "acme/a" and "other/a".
type fixture struct {
	*testing.T
	cluster *testcluster.Cluster
	root    *quire.Client
	http    *http.Client
}

func runWithCluster(t *testing.T, options testcluster.Options, test func(f *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{T: t, cluster: testcluster.Start(t, options)}
		f.root = f.cluster.Connect()
		dial := f.cluster.Network.NewDialer(testcluster.ClientAddress)
		f.http = &http.Client{Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		}}
		t.Cleanup(f.http.CloseIdleConnections)
		f.putText("acme/a", "shared word")
		f.putText("other/a", "shared word")
		test(f)
	})
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) expectError(description string, err, expected error) {
	f.Helper()
	if !errors.Is(err, expected) {
		f.Errorf("%s returned %v, expected %v", description, err, expected)
	}
}

func (f *fixture) putText(key, text string) {
	f.Helper()
	_, err := f.root.Put(f.Context(), key, []byte(text))
	f.requireNoError(err)
}

func (f *fixture) createToken(options quire.TokenOptions) quire.Token {
	f.Helper()
	token, err := f.root.CreateToken(f.Context(), options)
	f.requireNoError(err)
	return token
}

func (f *fixture) connectWithToken(token quire.Token, nodeIndexes ...int) *quire.Client {
	f.Helper()
	config := f.cluster.GetClientConfig(nodeIndexes...)
	config.Token = token.GetCredential()
	client, err := quire.Connect(api.WithHiddenWrites(f.Context()), config)
	f.requireNoError(err)
	f.Cleanup(func() { _ = client.Close() })
	return client
}

// newRequest addresses node 0. Each header has the form "Name: value".
func (f *fixture) newRequest(method, path string, body io.Reader, headers ...string) *http.Request {
	f.Helper()
	request, err := http.NewRequestWithContext(f.Context(), method, "http://"+f.cluster.GetAddress(0)+path, body)
	f.requireNoError(err)
	for _, header := range headers {
		name, value, _ := strings.Cut(header, ": ")
		request.Header.Add(name, value)
	}
	return request
}

type reply struct {
	status int
	header http.Header
	body   string
}

func (f *fixture) sendRequest(request *http.Request) reply {
	f.Helper()
	response, err := f.http.Do(request)
	f.requireNoError(err)
	defer response.Body.Close()
	body, err := io.ReadAll(response.Body)
	f.requireNoError(err)
	return reply{response.StatusCode, response.Header, string(body)}
}

func (f *fixture) expectStatus(expected int, method, path, body string, headers ...string) reply {
	f.Helper()
	actual := f.sendRequest(f.newRequest(method, path, strings.NewReader(body), headers...))
	if actual.status != expected {
		f.Errorf("%s %s with %.100q and %q returned %d %.300s, expected %d", method, path, body, headers, actual.status, actual.body, expected)
	}
	return actual
}

// expectCallStatus calls a JSON method such as "StoreService/Read".
func (f *fixture) expectCallStatus(expected int, token quire.Token, method, body string) reply {
	f.Helper()
	return f.expectStatus(expected, http.MethodPost, "/quire.v1."+method, body, "Content-Type: application/json", formatAuthorization(token))
}

func formatAuthorization(token quire.Token) string {
	return "Authorization: Bearer " + token.GetCredential()
}

func generateBody(size int) string {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{byte(size)}).Read(body)
	return string(body)
}

func (f *fixture) getField(response reply, name string) string {
	f.Helper()
	var fields map[string]any
	f.requireNoError(json.Unmarshal([]byte(response.body), &fields))
	text, isText := fields[name].(string)
	if !isText {
		f.Fatalf("%s has no string field %q", response.body, name)
	}
	return text
}
