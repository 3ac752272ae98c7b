package statistics_test

import (
	"errors"
	"math"
	"net/http"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// getStatistics calls a node as root if credential is empty.
func getStatistics(t *testing.T, cluster *testcluster.Cluster, nodeIndex int, credential string) *quirev1.GetStatisticsResponse {
	t.Helper()
	header := http.Header{}
	if credential != "" {
		header.Set("Authorization", "Bearer "+credential)
	}
	pool := transport.NewPool(transport.PoolConfig{Dial: cluster.GetClientConfig().Dial, Path: transport.ClientPath, Header: header})
	defer pool.Close()
	response, err := api.GetStatistics.Call(t.Context(), pool.GetPeer(transport.Target{Address: cluster.GetAddress(nodeIndex)}), &quirev1.GetStatisticsRequest{})
	requireNoError(t, err)
	return response
}

// causeConflict makes one commit and one abort on the folder "acme/".
func causeConflict(t *testing.T, client *quire.Client) {
	t.Helper()
	transaction := client.Begin()
	_, err := transaction.List(t.Context(), "acme/")
	requireNoError(t, err)
	_, err = client.Put(t.Context(), "acme/a", nil)
	requireNoError(t, err)
	transaction.Put("acme/b", nil)
	if _, err := transaction.Commit(t.Context()); !errors.Is(err, quire.ErrConflict) {
		t.Fatalf("the commit returned %v, expected a conflict", err)
	}
}

func TestHistorySumsGatewaysAndOutlivesTheLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: 1})
		token, err := cluster.Connect().CreateToken(t.Context(), quire.TokenOptions{NoObjects: true, Rights: []quire.Right{quire.RightStatus}})
		requireNoError(t, err)
		time.Sleep(5 * time.Second)
		for nodeIndex := range 3 {
			causeConflict(t, cluster.Connect(nodeIndex))
		}
		time.Sleep(5 * time.Second)
		checkHistory := func(nodeIndex int) {
			t.Helper()
			response := getStatistics(t, cluster, nodeIndex, "")
			var abortCount float64
			for _, sample := range response.Samples {
				abortCount += float64(sample.AbortsPerSecond) * float64(response.SampleIntervalMs) / 1000
			}
			if names := response.ContendedNames; math.Round(abortCount) != 3 || len(names) != 1 || names[0].GetName() != "acme/" || names[0].ConflictCount != 3 {
				t.Fatalf("node index %d has %v aborts and the names %v, expected 3 on acme/", nodeIndex, abortCount, names)
			}
		}
		leader := cluster.FindLeader()
		checkHistory(leader)
		if names := getStatistics(t, cluster, leader, token.Secret).ContendedNames; len(names) != 1 || names[0].Name != nil {
			t.Errorf("a token without the right read got the names %v", names)
		}
		cluster.Kill(leader)
		checkHistory((leader + 1) % 3)
		cluster.Restart(leader)
		time.Sleep(10 * time.Second)
		checkHistory(leader)
	})
}
