package publicapi_test

import (
	"fmt"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestTokenExpiresOnEveryNode(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		token := f.createToken(quire.TokenOptions{Prefix: "acme/", TTL: 10 * time.Second})
		if remaining := time.Until(token.ExpiresAt); remaining < 9*time.Second || remaining > 10*time.Second {
			f.Fatalf("the token expires in %v, expected 10s", remaining)
		}
		clients := []*quire.Client{f.connectWithToken(token, 0), f.connectWithToken(token, 1), f.connectWithToken(token, 2)}
		for index, expected := range []error{nil, quire.ErrUnauthenticated} {
			time.Sleep(time.Until(token.ExpiresAt.Add(time.Duration(3*index-1) * time.Second)))
			for _, client := range clients {
				_, err := client.Get(f.Context(), "acme/a")
				f.expectError("a get", err, expected)
			}
		}
		_, err := f.root.LookupToken(f.Context(), token.AccessKeyID)
		f.expectError("LookupToken", err, quire.ErrNotFound)
		for _, ttl := range []time.Duration{-time.Second, 101 * 366 * 24 * time.Hour} {
			_, err := f.root.CreateToken(f.Context(), quire.TokenOptions{TTL: ttl})
			f.expectError("an invalid TTL", err, quire.ErrInvalidArgument)
		}
	})
}

func TestSeveralPagesOfTokensSurviveACheckpointWithoutAMapChange(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		getMapEpoch := func() uint64 {
			return f.cluster.WaitForStatus(time.Minute, func(*quire.ClusterStatus) bool { return true }).MapEpoch
		}
		tokens, firstEpoch := make([]quire.Token, 2100), getMapEpoch()
		var creations errgroup.Group
		creations.SetLimit(32)
		for index := range tokens {
			creations.Go(func() (err error) {
				tokens[index], err = f.root.CreateToken(f.Context(), quire.TokenOptions{Prefix: fmt.Sprint(index, "/")})
				return err
			})
		}
		f.requireNoError(creations.Wait())
		f.revokeToken(tokens[0])
		if epoch := getMapEpoch(); epoch > firstEpoch+10 {
			f.Errorf("the map epoch rose from %d to %d", firstEpoch, epoch)
		}
		time.Sleep(3 * time.Minute)
		f.cluster.CutPower(0, 1, 2)
		for index := range 3 {
			f.cluster.Restart(index)
		}
		f.cluster.WaitUntilHealthy(time.Minute)
		result, err := f.connectWithToken(tokens[2099], 2).Put(f.Context(), "2099/a", nil)
		f.requireNoError(err)
		if listed, err := f.root.ListTokens(f.Context()); len(listed) != len(tokens)-1 {
			f.Errorf("ListTokens returned %d tokens and %v, expected %d", len(listed), err, len(tokens)-1)
		}
		exported := &tokenregistrypb.TokenList{}
		for page, err := range f.root.ExportOutcomes(f.Context(), result.Version) {
			if f.requireNoError(err); page[0] == api.OwnerPageFormat {
				f.requireNoError(exported.UnmarshalVT(page[1:]))
			}
		}
		if len(exported.Tokens) != len(tokens) {
			f.Errorf("the export has %d principals, expected %d", len(exported.Tokens), len(tokens))
		}
	})
}
