package statistics_test

import (
	"context"
	"errors"
	"io"
	"maps"
	"math"
	"net"
	"net/http"
	"slices"
	"strings"
	"sync"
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

func TestLoadIncludesNodesThatOnlyServeReads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const nodeCount = 5
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: nodeCount, Seed: 1, Init: quire.InitOptions{FaultTolerance: new(1)}})
		time.Sleep(2 * time.Second)
		for nodeIndex := range nodeCount {
			if _, err := cluster.Connect(nodeIndex).Stat(t.Context(), "acme/absent"); !errors.Is(err, quire.ErrNotFound) {
				t.Fatalf("Stat returned %v, expected not_found", err)
			}
		}
		time.Sleep(4 * time.Second)
		for nodeIndex := range nodeCount {
			if nodes := getStatistics(t, cluster, nodeIndex, "").Nodes; len(nodes) != nodeCount {
				t.Errorf("node index %d returned the loads %v, expected %d nodes", nodeIndex, nodes, nodeCount)
			}
		}
	})
}

func scrapeLeader(t *testing.T, cluster *testcluster.Cluster, options quire.TokenOptions) string {
	t.Helper()
	token, err := cluster.Connect().CreateToken(t.Context(), options)
	requireNoError(t, err)
	client := http.Client{Transport: &http.Transport{DialContext: func(ctx context.Context, _, address string) (net.Conn, error) {
		return cluster.GetClientConfig().Dial(ctx, address)
	}}}
	defer client.CloseIdleConnections()
	request, err := http.NewRequestWithContext(t.Context(), http.MethodGet, "http://"+cluster.GetAddress(cluster.FindLeader())+"/metrics", nil)
	requireNoError(t, err)
	request.Header.Set("Authorization", "Bearer "+token.Secret)
	response, err := client.Do(request)
	requireNoError(t, err)
	body, err := io.ReadAll(response.Body)
	requireNoError(t, errors.Join(err, response.Body.Close()))
	return string(body)
}

func TestLoadShowsAFolderWithLongWaitsOnlyToItsReaders(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const clientCount, holdTime = 20, 50 * time.Millisecond
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: 1})
		client, end := cluster.Connect(), time.Now().Add(20*time.Second)
		var writers sync.WaitGroup
		defer writers.Wait()
		for range clientCount {
			writer := cluster.Connect()
			writers.Go(func() {
				for time.Now().Before(end) {
					if _, err := writer.Transact(t.Context(), func(transaction *quire.Tx) error {
						_, err := transaction.List(t.Context(), "acme/inbox/")
						time.Sleep(holdTime)
						transaction.Put("acme/inbox/a", nil)
						return err
					}); err != nil {
						t.Error(err)
						return
					}
				}
			})
		}
		time.Sleep(15 * time.Second)
		if _, err := client.Move(t.Context(), "other/absent", "other/a"); !errors.Is(err, quire.ErrNotFound) {
			t.Errorf("the move returned %v, expected not_found", err)
		}
		time.Sleep(4 * time.Second)
		load, err := client.GetClusterLoad(t.Context())
		requireNoError(t, err)
		otherIndex := slices.IndexFunc(load.Folders, func(folder quire.PrefixLoad) bool { return folder.Prefix == "other/" })
		if otherIndex < 0 || load.Folders[0].Prefix != "acme/inbox/" || load.Tenants[0].Prefix != "acme/" || load.Folders[otherIndex].FailuresPerSecond != 0 {
			t.Fatalf("the load is %+v, expected acme/inbox/, and then other/ without failures", load)
		}
		expectedWaitMs := float64((clientCount - 1) * holdTime.Milliseconds())
		if folder := load.Folders[0]; math.Abs(float64(folder.MeanTurnWaitMs)/expectedWaitMs-1) > 0.2 || math.Abs(float64(folder.CommitsPerSecond)*holdTime.Seconds()-1) > 0.2 {
			t.Errorf("the folder's load is %+v, expected waits of %v ms and a commit every %v", folder, expectedWaitMs, holdTime)
		}
		for canRead, name := range map[bool]string{true: "acme/inbox/", false: "hidden-1"} {
			metrics := scrapeLeader(t, cluster, quire.TokenOptions{ReadOnly: canRead, Rights: []quire.Right{quire.RightMetrics}})
			if !strings.Contains(metrics, `quire_load_turn_wait_seconds{name="`+name+`",scope="folder"}`) || strings.Contains(metrics, "acme") != canRead {
				t.Errorf("with canRead = %t, the metrics do not name the folder as %s alone", canRead, name)
			}
		}
	})
}

func TestMoveCountsForBothOfItsFoldersAndOnceForItsNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 1, Seed: 1})
		client := cluster.Connect()
		_, err := client.Put(t.Context(), "acme/inbox/a", nil)
		requireNoError(t, err)
		time.Sleep(time.Minute)
		for _, move := range [][2]string{{"acme/inbox/a", "acme/archive/a"}, {"acme/archive/a", "globex/a"}} {
			_, err := client.Move(t.Context(), move[0], move[1])
			requireNoError(t, err)
		}
		time.Sleep(5 * time.Second)
		response := getStatistics(t, cluster, 0, "")
		countCommits := func(load *quirev1.RequestLoad) int {
			return int(math.Round(float64(load.CommitsPerSecond) * float64(response.LoadWindowMs) / 1000))
		}
		counts := map[string]int{"node": countCommits(response.Nodes[0].Load)}
		for kind, loads := range map[string][]*quirev1.PrefixLoad{"folder ": response.Folders, "tenant ": response.Tenants} {
			for _, listed := range loads {
				if count := countCommits(listed.Load); count > 0 {
					counts[kind+listed.GetPrefix()] = count
				}
			}
		}
		expected := map[string]int{"node": 2, "tenant acme/": 2, "tenant globex/": 1, "folder acme/inbox/": 1, "folder acme/archive/": 2, "folder globex/": 1}
		if !maps.Equal(counts, expected) {
			t.Errorf("the commit counts are %v, expected %v", counts, expected)
		}
	})
}

func TestStatisticsAndMetricsOmitPurgedNames(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, Seed: 1})
		client := cluster.Connect()
		time.Sleep(5 * time.Second)
		causeConflict(t, client)
		_, err := client.Put(t.Context(), "globex/a", nil)
		requireNoError(t, err)
		time.Sleep(4 * time.Second)
		requireNames := func(isExpected bool) {
			t.Helper()
			answers := []string{scrapeLeader(t, cluster, quire.TokenOptions{ReadOnly: true, Rights: []quire.Right{quire.RightMetrics}})}
			for nodeIndex := range 3 {
				answers = append(answers, getStatistics(t, cluster, nodeIndex, "").String())
			}
			for index, answer := range answers {
				if strings.Contains(answer, "acme") != isExpected || !strings.Contains(answer, "globex/") {
					t.Fatalf("answer %d is %.2000s; expected globex/, and acme/: %t", index, answer, isExpected)
				}
			}
		}
		requireNames(true)
		_, err = client.Purge(t.Context(), "acme/")
		requireNoError(t, err)
		requireNames(false)
		for range 70 {
			if time.Sleep(time.Second); strings.Contains(getStatistics(t, cluster, 0, "").String(), "acme") {
				t.Fatal("the statistics have the purged name again")
			}
		}
	})
}
