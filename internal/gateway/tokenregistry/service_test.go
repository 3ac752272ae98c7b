package tokenregistry

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/environment/environmenttest"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/ordering/sequencer/sequencerpb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// startLeader serves a table of tokens on one node, and returns another node and its client.
func startLeader(t *testing.T, tokens ...*topologypb.AccessToken) (environment.Environment, *sequencer.Client) {
	clusterMap := &topologypb.ClusterMap{ClusterId: "test", Epoch: 1, Nodes: []*topologypb.Node{{Id: 1, IsVoter: true}, {Id: 2}}}
	environments := environmenttest.NewCluster(t, clusterMap).Environments
	findLeaderMethod := transport.NewMethod[sequencerpb.FindLeaderRequest, sequencerpb.FindLeaderResponse]("sequencer.FindLeader", transport.LaneCommit)
	findLeaderMethod.Handle(environments[1].Server, func(context.Context, *sequencerpb.FindLeaderRequest) (*sequencerpb.FindLeaderResponse, error) {
		return &sequencerpb.FindLeaderResponse{LeaderId: 1, Term: 1, WallTimeMs: time.Now().UnixMilli()}, nil
	})
	for index, token := range tokens {
		token.Revision, token.CreationRevision = uint64(index+1), uint64(index+1)
	}
	var mutex sync.Mutex
	table := tokentable.Decode(&topologypb.TokenTable{Revision: uint64(len(tokens)), Tokens: tokens})
	Leader{
		ReadTable: func(context.Context) (*tokentable.Table, error) {
			mutex.Lock()
			defer mutex.Unlock()
			return table, nil
		},
		ApplyChange: func(_ context.Context, change *topologypb.TokenChange) (_ *tokentable.Table, err error) {
			mutex.Lock()
			defer mutex.Unlock()
			table, err = table.ApplyChange(change, clusterMap, 0)
			return table, err
		},
		GetMemoryLimits:  func() topology.MemoryLimits { return topology.MemoryLimits{} },
		GetSuspensionEnd: func() uint64 { return 0 },
		GetWatermarks:    func() *topologypb.Watermarks { return &topologypb.Watermarks{} },
	}.Serve(environments[1].Server)
	client := sequencer.NewClient(environments[2])
	t.Cleanup(client.Close)
	return environments[2], client
}

func newSecretSource(key string) func() auth.Secrets {
	return func() auth.Secrets { return auth.Secrets{AccessTokens: []auth.SigningKey{auth.SigningKey(key)}} }
}

func TestCreateTokenIsRefusedExactlyAboveTheLimit(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		tokens := make([]*topologypb.AccessToken, tokentable.MaxTokenCount-1)
		for index := range tokens {
			id := fmt.Sprintf("%06d", index)
			tokens[index] = &topologypb.AccessToken{AccessKeyId: id, RequestId: id}
		}
		_, leader := startLeader(t, tokens...)
		registry, request := &Registry{leader: leader, getSecrets: newSecretSource("key")}, &quirev1.CreateTokenRequest{Rights: []string{"read"}}
		if _, err := registry.CreateToken(t.Context(), request); err != nil {
			t.Fatalf("the last token within the limit was refused: %v", err)
		}
		if _, err := registry.CreateToken(t.Context(), request); !errcode.Has(err, errcode.TooLarge) {
			t.Errorf("a token above the limit returned %v, expected too_large", err)
		}
	})
}

func TestTokenOfAnEarlierReleaseBelongsToTheKeyThatVerifiesIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accessKeyID := auth.GenerateAccessKeyID()
		env, leader := startLeader(t, &topologypb.AccessToken{AccessKeyId: accessKeyID, Rights: uint32(auth.RightRead)})
		for index, step := range []struct {
			key           string
			expectedCount int
		}{{"other", 1}, {"other", 1}, {"own", 1}, {"other", 0}, {"own", 1}} {
			registry := Start(env.View, env.Clock, leader, OpenRevocationLog(env.FS, "/tokens", env.Logger), newSecretSource(step.key), env.Logger)
			if _, err := registry.Authenticate(t.Context(), auth.SigningKey("own").DeriveTokenSecret(accessKeyID)); (err == nil) != (step.key == "own") {
				t.Errorf("start %d with key %q: Authenticate returned %v", index, step.key, err)
			}
			time.Sleep(2 * adoptionInterval)
			if response, err := registry.ListTokens(t.Context(), &quirev1.ListTokensRequest{}); err != nil || len(response.Tokens) != step.expectedCount {
				t.Errorf("start %d with key %q: ListTokens returned %v and error %v, expected %d tokens", index, step.key, response, err, step.expectedCount)
			}
			registry.Close()
		}
	})
}

func TestTokenExpiresWhileCommitTimeStandsStill(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		accessKeyID, expiryTime := auth.GenerateAccessKeyID(), time.Now().Add(time.Minute)
		env, leader := startLeader(t, &topologypb.AccessToken{AccessKeyId: accessKeyID, Rights: uint32(auth.RightRead), ExpiresAtMs: uint64(expiryTime.UnixMilli())})
		registry := Start(env.View, env.Clock, leader, OpenRevocationLog(env.FS, "/tokens", env.Logger), newSecretSource("key"), env.Logger)
		defer registry.Close()
		for _, offset := range []time.Duration{-200 * time.Millisecond, 200 * time.Millisecond, time.Minute} {
			time.Sleep(time.Until(expiryTime.Add(offset)))
			if _, err := registry.CheckToken(t.Context(), accessKeyID); errcode.Has(err, errcode.Unauthenticated) != (offset > 0) || offset < 0 && err != nil {
				t.Errorf("%v after the expiry, CheckToken returned %v", offset, err)
			}
		}
	})
}

func TestClusterRightOfAnEarlierReleaseGivesNoUnstatedAccess(t *testing.T) {
	for _, test := range []struct {
		isFromMap        bool
		stored, expected auth.Rights
	}{
		{true, objectRights | auth.RightMetrics, auth.RightMetrics},
		{true, auth.RightRead | auth.RightStatus, auth.RightRead | auth.RightStatus},
		{true, objectRights, objectRights},
		{false, objectRights | auth.RightMetrics, objectRights | auth.RightMetrics},
	} {
		synctest.Test(t, func(t *testing.T) {
			accessKeyID := auth.GenerateAccessKeyID()
			env, leader := startLeader(t, &topologypb.AccessToken{AccessKeyId: accessKeyID, Rights: uint32(test.stored), IsFromMap: test.isFromMap})
			registry := Start(env.View, env.Clock, leader, OpenRevocationLog(env.FS, "/tokens", env.Logger), newSecretSource("key"), env.Logger)
			defer registry.Close()
			if principal, err := registry.Authenticate(t.Context(), auth.SigningKey("key").DeriveTokenSecret(accessKeyID)); err != nil || principal.Rights != test.expected {
				t.Errorf("%+v: Authenticate returned rights %v and error %v", test, principal.Rights.GetNames(), err)
			}
		})
	}
}

func TestReplacementOfAFormerReadOnlyTokenCannotWrite(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		writerID := auth.GenerateAccessKeyID()
		readerID := auth.GenerateReplacementID(writerID)
		_, leader := startLeader(t, &topologypb.AccessToken{AccessKeyId: writerID, Rights: uint32(objectRights), State: topologypb.AccessToken_REVOKED},
			&topologypb.AccessToken{AccessKeyId: readerID, Rights: uint32(auth.RightRead), State: topologypb.AccessToken_REVOKED})
		registry := &Registry{leader: leader, getSecrets: newSecretSource("key")}
		for _, replacedID := range []string{readerID, writerID} {
			_, err := registry.CreateToken(t.Context(), &quirev1.CreateTokenRequest{Rights: []string{"read", "write"}, Replaces: replacedID})
			if errcode.Has(err, errcode.InvalidArgument) != (replacedID == readerID) || replacedID == writerID && err != nil {
				t.Errorf("replacing %s returned %v; the read-only token is %s", replacedID, err, readerID)
			}
		}
	})
}
