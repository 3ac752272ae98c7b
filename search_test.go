package quire_test

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"iter"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestWatchResumesAcrossFailover(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		getNext, stop := iter.Pull2(client.Watch(t.Context(), "watched/", quire.AfterVersion(putText(t, client, "watched/old", "").Version)))
		defer stop()
		for round := range 6 {
			key := fmt.Sprintf("watched/%d", round)
			versions := make(chan quire.Version, 1)
			// The node fails while the watch has waited for much longer than Config.Timeout.
			go func() {
				time.Sleep(time.Minute)
				cluster.Kill(round % 3)
				result, _ := client.Put(t.Context(), key, nil)
				cluster.Restart(round % 3)
				versions <- result.Version
			}()
			event, err, _ := getNext()
			if version := <-versions; err != nil || event.Version != version || len(event.Changes) != 1 || event.Changes[0].Key != key {
				t.Fatalf("got event %+v and error %v, expected %q at version %d", event, err, key, version)
			}
		}
	})
}

func TestIdleWatchLeavesAnIsolatedNode(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		getNext, stop := iter.Pull2(client.Watch(t.Context(), "watched/", quire.AfterVersion(putText(t, client, "watched/old", "").Version)))
		defer stop()
		for round := range 6 {
			isolated, others := round%3, []int{(round + 1) % 3, (round + 2) % 3}
			writer, partitionTimes := cluster.Connect(others...), make(chan time.Time, 1)
			go func() {
				time.Sleep(10 * time.Second)
				partitionTime := time.Now()
				cluster.Partition([]int{isolated}, others)
				// In the first three rounds the node still answers the client.
				cluster.Network.SetBlocked(cluster.GetAddress(isolated), testcluster.ClientAddress, round >= 3)
				if _, err := writer.Put(t.Context(), "watched/key", nil); err != nil {
					t.Error(err)
				}
				partitionTimes <- partitionTime
			}()
			_, err, _ := getNext()
			if elapsed := time.Since(<-partitionTimes); err != nil || elapsed > 6*time.Second {
				t.Fatalf("round %d: the watch returned error %v after %v, expected an event long before an idle poll ends", round, err, elapsed)
			}
			cluster.Network.SetBlocked(cluster.GetAddress(isolated), testcluster.ClientAddress, false)
			cluster.Heal()
		}
	})
}

func TestIdleWatchIsNotHedged(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		var requestCount atomic.Int64
		const prefix, duration = "a prefix that only the watch sends", 20 * time.Second
		cluster.Network.SetTap(func(from, _ string, _ uint64, data []byte) {
			if from == testcluster.ClientAddress {
				requestCount.Add(int64(bytes.Count(data, []byte(prefix))))
			}
		})
		ctx, cancel := context.WithTimeout(t.Context(), duration)
		defer cancel()
		for _, err := range client.Watch(ctx, prefix) {
			if !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("the watch ended with %v, expected the deadline", err)
			}
		}
		if count := requestCount.Load(); count < 2 || count > 4 {
			t.Errorf("the watch sent %d requests in %v, expected one for the start, a short poll and up to two long ones", count, duration)
		}
	})
}

func TestWatchPastRetentionNamesOldestVersion(t *testing.T) {
	options := testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ConflictWindow: time.Second, ReadWindow: 2 * time.Second, JournalRetention: 5 * time.Second}}
	runWithCluster(t, options, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		first, second := putText(t, client, "a", ""), putText(t, client, "b", "")
		time.Sleep(time.Minute)
		third := putText(t, client, "c", "")
		for _, err := range client.Watch(t.Context(), "", quire.AfterVersion(first.Version)) {
			if failure, _ := errors.AsType[*quire.Error](err); !errors.Is(err, quire.ErrJournalTruncated) || failure.OldestVersion != second.Version {
				t.Fatalf("got error %#v, expected journal_truncated with oldest version %d", err, second.Version)
			}
		}
		for event, err := range client.Watch(t.Context(), "", quire.AfterVersion(second.Version)) {
			if err != nil || event.Version != third.Version {
				t.Fatalf("got event %+v and error %v, expected version %d", event, err, third.Version)
			}
			break
		}
	})
}

func TestMinVersionOutwaitsTimeout(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		// Every node builds a partition, and none takes over another's within this outage.
		const outage = 2 * time.Second
		config := cluster.GetClientConfig(1, 2)
		config.Timeout = outage / 4
		shortClient, err := quire.Connect(t.Context(), config)
		requireNoError(t, err)
		defer shortClient.Close()
		version := putText(t, client, "a", "word").Version
		time.Sleep(time.Second)
		cluster.Kill(0)
		if _, err := shortClient.Search(t.Context(), quire.MatchText("word"), quire.WithMaxWait(100*time.Millisecond)); !errors.Is(err, quire.ErrIndexUnavailable) {
			t.Errorf("a search without one builder returned error %v, expected index_unavailable", err)
		}
		restart := time.AfterFunc(outage, func() { cluster.Restart(0) })
		defer restart.Stop()
		if result, err := shortClient.Search(t.Context(), quire.MatchText("word"), quire.WithMinVersion(version)); err != nil || result.Total != 1 {
			t.Errorf("got result %+v and error %v, expected one hit", result, err)
		}
	})
}
