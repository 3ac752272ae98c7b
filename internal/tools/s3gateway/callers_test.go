package s3gateway

import (
	"errors"
	"testing"
	"testing/synctest"
	"time"

	"github.com/versity/versitygw/auth"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestOnlyARevocationFailsTheTokenCheckOfADownload(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cluster := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1})
		requireNoError := func(err error) {
			t.Helper()
			if err != nil {
				t.Fatal(err)
			}
		}
		server, err := Connect(ctx, Config{Cluster: cluster.GetClientConfig()})
		requireNoError(err)
		defer server.Close()
		token, err := server.callers.root.CreateToken(ctx, quire.TokenOptions{Prefix: "acme/"})
		requireNoError(err)
		acquired, err := server.callers.acquireCaller(ctx, token.AccessKeyID)
		requireNoError(err)
		stream := bodyWriter{&request{server: server, response: response{stream: &quire.BodyReader{}}, resources: resources{caller: acquired}}}

		cluster.Kill(0)
		for range 15 {
			time.Sleep(tokenCacheDuration)
			startTime := time.Now()
			if err := stream.checkToken(); err != nil || time.Since(startTime) > time.Second {
				t.Fatalf("during an outage, checkToken returned %v after %v, expected nil within 1s", err, time.Since(startTime))
			}
		}
		cluster.Restart(0)
		cluster.WaitUntilHealthy(time.Minute)
		requireNoError(server.callers.root.RevokeToken(ctx, token.AccessKeyID))
		time.Sleep(10 * time.Second)
		if err := stream.checkToken(); !errors.Is(err, auth.ErrNoSuchUser) {
			t.Errorf("after the revocation, checkToken returned %v, expected ErrNoSuchUser", err)
		}
	})
}
