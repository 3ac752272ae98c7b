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

		dial := cluster.Network.NewDialer(testcluster.ClientAddress)
		// The timeout is Prometheus's default scrape_timeout.
		client := &http.Client{Timeout: 10 * time.Second, Transport: &http.Transport{
			DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		}}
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
				statusCode, text := sendRequest(t, client, "http://"+cluster.GetAddress(0)+test.path, "", func(request *http.Request) {
					request.Header.Set("Authorization", "Bearer "+test.secret)
				})
				if statusCode != test.statusCode || strings.Contains(text, "\nquire_node_is_leader 0\n") != (statusCode == http.StatusOK) {
					t.Errorf("request %d for %s with shouldRestart %v returned %d %.200s, expected %d", index, test.path, shouldRestart, statusCode, text, test.statusCode)
				}
			}
		}
	})
}
