package publicapi_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// commitLoad is a closed loop of commits without an id on all nodes, beside one Go client that keeps putting each of busyKeys.
type commitLoad struct {
	clientCount    int
	busyKeys       []string
	addedLinkDelay time.Duration
	// deletedPrefix, unless it is empty, is deleted in a closed loop too.
	deletedPrefix string
	// hasRead adds a snapshot, and a read of a key that nobody writes.
	hasRead      bool
	formatWrites func(clientIndex int) string
}

func (l commitLoad) sendCommit(f *fixture, clientIndex int) {
	body := fmt.Sprintf(`{"writes": [%s]`, l.formatWrites(clientIndex))
	if l.hasRead {
		snapshot, err := f.root.Begin().GetSnapshot(f.Context())
		f.requireNoError(err)
		body += fmt.Sprintf(`, "snapshot": %d, "reads": [{"key": "settings"}]`, snapshot)
	}
	request := f.newWriteRequest(http.MethodPost, body+"}")
	request.URL.Host = f.cluster.GetAddress(clientIndex % 3)
	var response struct{ Outcome struct{ Committed bool } }
	if result := f.sendRequest(request); json.Unmarshal([]byte(result.body), &response) != nil || !response.Outcome.Committed {
		f.Errorf("client %d got status %d and %s, expected a commit", clientIndex, result.status, result.body)
	}
}

func (l commitLoad) checkAllCommits(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetDelay(2*time.Millisecond+l.addedLinkDelay, 0)
		// The leader measures an added delay first, takes itself for slow, and hands over. Each node then finds its successor.
		for index := 0; l.addedLinkDelay > 0 && index < 12; index++ {
			l.sendCommit(f, index)
		}
		var clients sync.WaitGroup
		endTime := time.Now().Add(4 * time.Second)
		startLoop := func(write func()) {
			clients.Go(func() {
				for time.Now().Before(endTime) && !f.Failed() {
					write()
				}
			})
		}
		for _, key := range l.busyKeys {
			startLoop(func() { f.putText(key, "concurrent") })
		}
		if l.deletedPrefix != "" {
			startLoop(func() {
				_, err := f.root.DeletePrefix(f.Context(), l.deletedPrefix)
				f.requireNoError(err)
			})
		}
		for clientIndex := range l.clientCount {
			startLoop(func() { l.sendCommit(f, clientIndex) })
		}
		clients.Wait()
	})
}

func TestCommitsWithAReadAndASharedKeyAreNotRefused(t *testing.T) {
	commitLoad{clientCount: 12, hasRead: true, formatWrites: func(clientIndex int) string {
		return fmt.Sprintf(`{"put": {"key": "project/%d"}}, {"put": {"key": "project/manifest"}}`, clientIndex)
	}}.checkAllCommits(t)
}

func TestDeletesOfTheirFolderRefuseNoCommits(t *testing.T) {
	commitLoad{clientCount: 12, deletedPrefix: "project/", formatWrites: func(clientIndex int) string {
		return fmt.Sprintf(`{"put": {"key": "project/%d"}}, {"put": {"key": "project/manifest"}}`, clientIndex)
	}}.checkAllCommits(t)
}

func TestCommitOfTwoBusyKeysIsNotRefused(t *testing.T) {
	commitLoad{clientCount: 1, hasRead: true, busyKeys: []string{"acme/x/manifest", "acme/y/manifest"}, formatWrites: func(int) string {
		return `{"put": {"key": "acme/x/manifest"}}, {"put": {"key": "acme/y/manifest"}}`
	}}.checkAllCommits(t)
}

func TestBusyKeysOfAnotherPrefixRefuseNoRecursiveCommit(t *testing.T) {
	commitLoad{clientCount: 12, busyKeys: []string{"other/x/manifest", "other/y/manifest"}, formatWrites: func(clientIndex int) string {
		prefix := "other"
		if clientIndex < 2 {
			prefix = "acme"
		}
		return fmt.Sprintf(`{"delete": {"key": "%[1]s/tmp/%[2]d/", "recursive": true}}, {"put": {"key": "%[1]s/x/manifest"}}, {"put": {"key": "%[1]s/y/manifest"}}`, prefix, clientIndex)
	}}.checkAllCommits(t)
}

// An aborted record takes a version too.
func TestConcurrentReplacementsOfAFolderRarelyAbort(t *testing.T) {
	const commitCount = 36
	load := commitLoad{clientCount: 12, formatWrites: func(clientIndex int) string {
		return fmt.Sprintf(`{"delete": {"key": "site/", "recursive": true}}, {"put": {"key": "site/%d"}}, {"put": {"key": "site/index"}}`, clientIndex)
	}}
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		first, err := f.root.Put(f.Context(), "site/index", nil)
		f.requireNoError(err)
		var clients sync.WaitGroup
		for clientIndex := range load.clientCount {
			clients.Go(func() {
				for range commitCount / load.clientCount {
					load.sendCommit(f, clientIndex)
				}
			})
		}
		clients.Wait()
		last, err := f.root.Put(f.Context(), "site/index", nil)
		f.requireNoError(err)
		if versionCount := int(last.Version - first.Version); versionCount > 2*commitCount {
			f.Errorf("%d commits took %d versions, expected at most 2 each", commitCount, versionCount)
		}
	})
}

func TestContendedCommitsWithoutAnIDAreNotRefusedOnSlowLinks(t *testing.T) {
	commitLoad{clientCount: 12, hasRead: true, addedLinkDelay: 50 * time.Millisecond, formatWrites: func(clientIndex int) string {
		return fmt.Sprintf(`{"put": {"key": "project/%d"}}, {"put": {"key": "project/manifest"}}`, clientIndex)
	}}.checkAllCommits(t)
}

func TestContendedCommitsWithoutAnIDSkipNoVersion(t *testing.T) {
	load := commitLoad{clientCount: 12, hasRead: true, formatWrites: func(int) string { return `{"put": {"key": "project/manifest"}}` }}
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		first, err := f.root.Put(f.Context(), "marker", nil)
		f.requireNoError(err)
		var clients sync.WaitGroup
		for clientIndex := range load.clientCount {
			clients.Go(func() { load.sendCommit(f, clientIndex) })
		}
		clients.Wait()
		last, err := f.root.Begin().GetSnapshot(f.Context())
		if f.requireNoError(err); int(last-first.Version) != load.clientCount {
			f.Errorf("%d commits took %d versions, expected one each", load.clientCount, last-first.Version)
		}
	})
}

func TestLeaseDoesNotWaitForASilentPeer(t *testing.T) {
	load := commitLoad{clientCount: 24, formatWrites: func(int) string { return `{"put": {"key": "project/a"}}, {"put": {"key": "project/manifest"}}` }}
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		leader := f.cluster.FindLeader()
		first, second := f.cluster.GetAddress((leader+1)%3), f.cluster.GetAddress((leader+2)%3)
		f.cluster.Network.SetBlocked(first, second, true)
		f.cluster.Network.SetBlocked(second, first, true)
		const roundCount, homeTimeout = 60, 300 * time.Millisecond
		slowCount := 0
		for range roundCount {
			var clients sync.WaitGroup
			startTime := time.Now()
			for clientIndex := range load.clientCount {
				request := f.newWriteRequest(http.MethodPost, `{"writes": [`+load.formatWrites(clientIndex)+`]}`)
				request.URL.Host = first
				clients.Go(func() { f.sendRequest(request) })
			}
			if clients.Wait(); time.Since(startTime) >= homeTimeout {
				slowCount++
			}
		}
		if slowCount > roundCount/2 {
			f.Errorf("%d of %d rounds took %v of simulated time, expected at most half", slowCount, roundCount, homeTimeout)
		}
	})
}
