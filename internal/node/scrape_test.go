package node_test

import (
	"context"
	"net"
	"net/http"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// sendWithToken is sendRequest for the first node of cluster, with Prometheus's default scrape_timeout.
func sendWithToken(t *testing.T, cluster *testcluster.Cluster, path, body, secret string) (statusCode int, text string) {
	t.Helper()
	dial := cluster.Network.NewDialer(testcluster.ClientAddress)
	client := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{
		DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}}
	return sendRequest(t, client, "http://"+cluster.GetAddress(0)+path, body, func(request *http.Request) { request.Header.Set("Authorization", "Bearer "+secret) })
}

func TestNodeWithoutQuorumServesOnlyMetricsToKnownTokens(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		root := cluster.Connect()
		createToken := func(rights ...quire.Right) quire.Token {
			token, err := root.CreateToken(t.Context(), quire.TokenOptions{Rights: rights})
			requireNoError(t, err)
			return token
		}
		metricsToken, revokedToken, readToken := createToken(quire.RightMetrics), createToken(quire.RightMetrics), createToken(quire.RightRead)
		operatorToken := createToken(quire.RightMetrics, quire.RightRead, quire.RightPprof)
		requireNoError(t, root.RevokeToken(t.Context(), revokedToken.AccessKeyID))
		time.Sleep(2 * time.Second)
		cluster.Kill(1)
		cluster.Kill(2)

		for _, shouldRestart := range []bool{false, true} {
			if shouldRestart {
				cluster.Restart(0)
			}
			time.Sleep(4 * time.Second)
			for index, test := range []struct {
				path, secret string
				statusCode   int
			}{
				{"/metrics", metricsToken.Secret, http.StatusOK},
				{"/metrics", operatorToken.Secret, http.StatusOK},
				{"/metrics", metricsToken.Secret + "0", http.StatusUnauthorized},
				{"/metrics", revokedToken.Secret, http.StatusServiceUnavailable},
				{"/metrics", readToken.Secret, http.StatusServiceUnavailable},
				{"/debug/pprof/", operatorToken.Secret, http.StatusServiceUnavailable},
				{"/v1/objects/a", operatorToken.Secret, http.StatusServiceUnavailable},
			} {
				statusCode, text := sendWithToken(t, cluster, test.path, "", test.secret)
				if statusCode != test.statusCode || strings.Contains(text, "\nquire_node_is_leader 0\n") != (statusCode == http.StatusOK) {
					t.Errorf("request %d for %s with shouldRestart %v returned %d %.200s, expected %d", index, test.path, shouldRestart, statusCode, text, test.statusCode)
				}
			}
		}
	})
}

func TestReadsWithUnconfirmedTokensCountAsFailed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		token, err := cluster.Connect().CreateToken(t.Context(), quire.TokenOptions{ReadOnly: true, Rights: []quire.Right{quire.RightMetrics}})
		requireNoError(t, err)
		config := cluster.GetClientConfig(0)
		config.Token = token.Secret
		client, err := quire.Connect(t.Context(), config)
		requireNoError(t, err)
		defer client.Close()
		cluster.Kill(1)
		cluster.Kill(2)
		time.Sleep(4 * time.Second)

		sendWithToken(t, cluster, "/v1/objects/a", "", token.Secret)
		sendWithToken(t, cluster, "/quire.v1.SearchService/Search", "{}", token.Secret)
		sendWithToken(t, cluster, "/quire.v1.StoreService/Commit", "{}", token.Secret)
		sendWithToken(t, cluster, "/v1/objects/a", "", token.Secret+"0")
		const expectedLine = "\nquire_gateway_failed_reads_total 2\n"
		if _, text := sendWithToken(t, cluster, "/metrics", "", token.Secret); !strings.Contains(text, expectedLine) {
			t.Errorf("the metrics lack the line %q", expectedLine)
		}
		_, err = client.List(t.Context(), "acme/")
		if statusCode, text := sendWithToken(t, cluster, "/metrics", "", token.Secret); statusCode != http.StatusOK || strings.Contains(text, expectedLine) {
			t.Errorf("/metrics has status %d and does not count the listing that returned %v", statusCode, err)
		}
	})
}

func TestSuspendedTokenCannotScrape(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		root := cluster.Connect(0)
		token, err := root.CreateToken(t.Context(), quire.TokenOptions{Rights: []quire.Right{quire.RightMetrics}})
		requireNoError(t, err)
		time.Sleep(2 * time.Second)
		cluster.CutPower(0, 1, 2)
		cluster.Restart(0)
		cluster.Restart(1)
		time.Sleep(5 * time.Second)
		plan, err := root.PlanRecovery(t.Context())
		requireNoError(t, err)
		requireNoError(t, root.ForceRecovery(t.Context(), plan, plan.SilentEndpoints...))
		time.Sleep(5 * time.Second)
		if statusCode, text := sendWithToken(t, cluster, "/metrics", "", token.Secret); statusCode != http.StatusServiceUnavailable || !strings.Contains(text, "is suspended") {
			t.Errorf("the scrape returned %d %.200s, expected 503 for a suspended token", statusCode, text)
		}
		requireNoError(t, root.ConfirmTokens(t.Context()))
		if statusCode, text := sendWithToken(t, cluster, "/metrics", "", token.Secret); statusCode != http.StatusOK {
			t.Errorf("the scrape after ConfirmTokens returned %d %.200s, expected 200", statusCode, text)
		}
	})
}
