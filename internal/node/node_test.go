package node_test

import (
	"bytes"
	"errors"
	"io"
	"log/slog"
	"net/http"
	"os"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"connectrpc.com/connect"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

func startNode(t *testing.T, key *auth.ClusterKey) *node.Node {
	t.Helper()
	started, err := node.Start(node.Config{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", ClusterKey: key})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() {
		if err := started.Close(); err != nil {
			t.Error(err)
		}
	})
	return started
}

// initCluster makes a cluster and puts "docs/a".
func initCluster(t *testing.T, config quire.Config) {
	t.Helper()
	if _, err := quire.InitCluster(t.Context(), config, quire.InitOptions{CountFromOne: true}); err != nil {
		t.Fatal(err)
	}
	client, err := quire.Connect(t.Context(), config)
	if err != nil {
		t.Fatal(err)
	}
	defer client.Close()
	if _, err := client.Put(t.Context(), "docs/a", bytes.Repeat([]byte("note "), 400)); err != nil {
		t.Fatal(err)
	}
}

func generateKey(t *testing.T) *auth.ClusterKey {
	t.Helper()
	key, err := auth.GenerateClusterKey()
	if err != nil {
		t.Fatal(err)
	}
	return key
}

// sendRequest posts body as JSON, or sends a GET if body is empty.
func sendRequest(t *testing.T, client *http.Client, url, body string, configure func(*http.Request)) (statusCode int, text string) {
	t.Helper()
	method := http.MethodPost
	if body == "" {
		method = http.MethodGet
	}
	request, err := http.NewRequestWithContext(t.Context(), method, url, strings.NewReader(body))
	if err != nil {
		t.Fatal(err)
	}
	request.Header.Set("Content-Type", "application/json")
	if configure != nil {
		configure(request)
	}
	response, err := client.Do(request)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	content, err := io.ReadAll(response.Body)
	if err != nil {
		t.Fatal(err)
	}
	return response.StatusCode, string(content)
}

func TestJSONOverHTTP(t *testing.T) {
	address := startNode(t, nil).GetAddress()
	initCluster(t, quire.Config{Endpoints: []string{address}})
	const service = "/quire.v1.StoreService/"
	for _, test := range []struct {
		path, body string
		statusCode int
		pattern    string
	}{
		{service + "Commit", `{"snapshot": 2, "reads": [{"listing": "docs/"}], "writes": [{"move": {"from": "docs/a", "to": "docs/b"}}]}`, 200, `"committed":\s*true`},
		{service + "Read", `{"lists": [{"prefix": "docs/"}]}`, 200, `"key":\s*"docs/b"`},
		{service + "Commit", `{"raeds": []}`, 400, `unknown field .*raeds`},
		{service + "Commit", `{"writes": [`, 400, `invalid_argument`},
		{service + "ReadBody", `{"key": "absent"}`, 404, `not_found: key .*absent`},
		{service + "Read", `{"snapshot": 99}`, 400, `in the future`},
		{service + "Absent", `{}`, 501, `unknown_endpoint`},
		{"/metrics", "", 200, `quire_gateway_stage_seconds_count\{stage="certify"\} 2`},
		{"/debug/pprof/heap?debug=1", "", 200, `heap profile`},
	} {
		statusCode, text := sendRequest(t, http.DefaultClient, "http://"+address+test.path, test.body, nil)
		if statusCode != test.statusCode || !regexp.MustCompile(test.pattern).MatchString(text) {
			t.Errorf("%s %s returned %d %.300s, expected %d with %s", test.path, test.body, statusCode, text, test.statusCode, test.pattern)
		}
	}
	statusCode, _ := sendRequest(t, http.DefaultClient, "http://"+address+service+"Read", "{}", func(request *http.Request) { request.Host = "site.example" })
	if statusCode != http.StatusForbidden {
		t.Errorf("a request for a foreign host name returned %d", statusCode)
	}
}

func TestGRPC(t *testing.T) {
	address := startNode(t, nil).GetAddress()
	initCluster(t, quire.Config{Endpoints: []string{address}})
	httpTransport := &http.Transport{Protocols: &http.Protocols{}}
	httpTransport.Protocols.SetUnencryptedHTTP2(true)
	store := quirev1connect.NewStoreServiceClient(&http.Client{Transport: httpTransport}, "http://"+address, connect.WithGRPC())
	body, err := store.ReadBody(t.Context(), &quirev1.ReadBodyRequest{Key: "docs/a", Offset: 5, Length: 4})
	if err != nil || string(body.Data) != "note" {
		t.Fatalf("got %v and error %v", body, err)
	}
	_, err = store.GetOutcome(t.Context(), &quirev1.GetOutcomeRequest{Id: "absent"})
	failure, isTyped := errors.AsType[*connect.Error](err)
	if !isTyped || len(failure.Details()) != 1 || failure.Meta().Get("Quire-Error-Code") != "outcome_unknown" {
		t.Fatalf("got error %v, expected outcome_unknown with a detail", err)
	}
}

func TestClusterKeySecuresClientsAndPeers(t *testing.T) {
	key := generateKey(t)
	config := quire.Config{Token: key.GetRootToken(), CACertificate: key.GetCertificatePEM()}
	for range 3 {
		config.Endpoints = append(config.Endpoints, startNode(t, key).GetAddress())
	}
	initCluster(t, config)
	if _, err := quire.InitCluster(t.Context(), config, quire.InitOptions{}); !errors.Is(err, quire.ErrAlreadyExists) {
		t.Errorf("a second initialization returned %v", err)
	}
	wrongToken := config
	wrongToken.Token = generateKey(t).GetRootToken()
	if _, err := quire.Connect(t.Context(), wrongToken); !errors.Is(err, quire.ErrUnauthenticated) {
		t.Errorf("a token of another cluster returned %v", err)
	}

	clientTLS, err := auth.NewClientTLS(key.GetCertificatePEM())
	if err != nil {
		t.Fatal(err)
	}
	client := &http.Client{Transport: &http.Transport{TLSClientConfig: clientTLS}}
	addToken := func(request *http.Request) { request.Header.Set("Authorization", "Bearer "+config.Token) }
	for _, test := range []struct {
		path       string
		configure  func(*http.Request)
		statusCode int
	}{{"/metrics", addToken, 200}, {"/metrics", nil, 401}, {"/debug/pprof/", nil, 401}, {transport.PeerPath, addToken, 401}} {
		if statusCode, _ := sendRequest(t, client, "https://"+config.Endpoints[0]+test.path, "", test.configure); statusCode != test.statusCode {
			t.Errorf("%s returned %d, expected %d", test.path, statusCode, test.statusCode)
		}
	}
	if statusCode, _ := sendRequest(t, client, "http://"+config.Endpoints[0]+"/metrics", "", addToken); statusCode != http.StatusBadRequest {
		t.Errorf("a request without TLS returned status %d, expected 400", statusCode)
	}
}

func TestPeerOfAnotherReleaseIsRefusedAndLoggedOnce(t *testing.T) {
	var output bytes.Buffer
	started, err := node.Start(node.Config{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", Logger: slog.New(slog.NewTextHandler(&output, nil))})
	requireNoError(t, err)
	// Release 0.1.0 connects to PeerPathPrefix.
	for _, suffix := range []string{"", "/2", "/3", "/4", "/5"} {
		statusCode, _ := sendRequest(t, http.DefaultClient, "http://"+started.GetAddress()+transport.PeerPathPrefix+suffix, "", nil)
		if statusCode != http.StatusServiceUnavailable {
			t.Errorf("got status %d, expected %d", statusCode, http.StatusServiceUnavailable)
		}
	}
	requireNoError(t, started.Close())
	if count := strings.Count(output.String(), "runs release 0.4.0 or earlier"); count != 1 {
		t.Errorf("the log has %d reports, expected 1:\n%s", count, &output)
	}
}

func TestStartRefusesUnsafeConfigurations(t *testing.T) {
	expectRefusal := func(config node.Config, cause string) {
		t.Helper()
		if _, err := node.Start(config); err == nil || !strings.Contains(err.Error(), cause) {
			t.Errorf("Start returned %v, expected %q", err, cause)
		}
	}
	config := node.Config{DataDirectory: t.TempDir(), ListenAddress: ":0"}
	expectRefusal(config, "needs TLS")
	config.ListenAddress = "127.0.0.1:0"
	first, err := node.Start(config)
	if err != nil {
		t.Fatal(err)
	}
	initCluster(t, quire.Config{Endpoints: []string{first.GetAddress()}})
	expectRefusal(config, "in use")
	if err := first.Close(); err != nil {
		t.Fatal(err)
	}
	config.AdvertiseAddress = "127.0.0.1:1"
	expectRefusal(config, "belongs to node 1 at "+first.GetAddress())
}

func TestNodeWithoutAnIdentityRefusesTheCopyOfAnInterruptedRewind(t *testing.T) {
	directory := t.TempDir()
	if err := os.Mkdir(filepath.Join(directory, "shard.rewound"), 0o700); err != nil {
		t.Fatal(err)
	}
	started, err := node.Start(node.Config{DataDirectory: directory, ListenAddress: "127.0.0.1:0"})
	if err == nil {
		_ = started.Close()
	}
	if err == nil || !strings.Contains(err.Error(), `"shard.rewound" but no identity file`) {
		t.Errorf("Start returned %v, expected a refusal that names shard.rewound", err)
	}
}
