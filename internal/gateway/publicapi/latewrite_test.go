package publicapi_test

import (
	"encoding/base64"
	"errors"
	"io"
	"maps"
	"net/http"
	"regexp"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// The node is cut off at each stage of a write. Its caller's connection stays open, as behind a proxy.
func TestStalledWriteUndoesNoNewerWrite(t *testing.T) {
	for _, test := range [][3]string{{http.MethodDelete, "", "new"}, {http.MethodPut, "late", "new"}, {http.MethodPut, "late", ""}, {http.MethodPost, `{"writes": [{"delete": {"key": "acme/b"}}, {"delete": {"key": "acme/a"}}]}`, "new"}} {
		method, body, expected := test[0], test[1], test[2]
		runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			f.root = f.cluster.Connect(1, 2)
			f.cluster.Network.SetDelay(2*time.Millisecond, 0)
			for delay := time.Millisecond; delay < 24*time.Millisecond; delay += 4 * time.Millisecond {
				f.cluster.WaitUntilHealthy(time.Minute)
				var request sync.WaitGroup
				request.Go(func() { f.sendRequest(f.newWriteRequest(method, body)) })
				time.Sleep(delay)
				f.cluster.Partition([]int{0}, []int{1, 2})
				time.Sleep(1100 * time.Millisecond)
				f.putText("acme/a", "new")
				if expected == "" {
					_, err := f.root.Delete(f.Context(), "acme/a")
					f.requireNoError(err)
				}
				f.cluster.Heal()
				request.Wait()
				if object, err := f.root.Get(f.Context(), "acme/a"); err == nil && string(object.Body) != expected || err != nil && (expected != "" || !errors.Is(err, quire.ErrNotFound)) {
					f.Errorf("%s that stalled after %v: the object is %v with error %v, expected %q", method, delay, object, err, expected)
				}
			}
		})
	}
}

func TestWriteThatStallsAtAStartingNodeUndoesNoNewerWrite(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.root = f.cluster.Connect(1, 2)
		for _, test := range []struct{ method, body string }{{http.MethodPut, "late"}, {http.MethodDelete, ""}} {
			f.cluster.WaitUntilHealthy(time.Minute)
			f.http.CloseIdleConnections()
			f.cluster.Kill(0)
			f.cluster.Partition([]int{0}, []int{1, 2})
			f.cluster.Restart(0)
			var request sync.WaitGroup
			request.Go(func() { f.expectStatus(http.StatusServiceUnavailable, test.method, objects+"acme/a", test.body) })
			time.Sleep(1100 * time.Millisecond)
			f.putText("acme/a", "new")
			f.cluster.Heal()
			request.Wait()
			f.expectStored("acme/a", "new")
			f.expectStatus(http.StatusOK, test.method, objects+"acme/a", test.body)
		}
	})
}

func TestConcurrentUnconditionalWritesOfOneKeyAllCommit(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		var requests sync.WaitGroup
		for range 100 {
			requests.Go(func() { f.expectStatus(http.StatusOK, http.MethodPut, "/v1/objects/acme/a", "body") })
		}
		requests.Wait()
	})
}

// putWithPause calls duringPause between the two halves of the body of a PUT, and returns the status.
func (f *fixture) putWithPause(key string, duringPause func()) int {
	body, sender := io.Pipe()
	go func() {
		_, _ = io.WriteString(sender, "la")
		duringPause()
		_, _ = io.WriteString(sender, "te")
		_ = sender.Close()
	}()
	return f.sendRequest(f.newRequest(http.MethodPut, objects+key, body)).status
}

func TestPutWithADelayedBodyUndoesNoNewerWrite(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for _, delay := range []time.Duration{0, 45 * time.Second} {
			status := f.putWithPause("acme/a", func() {
				time.Sleep(2 * time.Second)
				f.putText("acme/a", "new")
				time.Sleep(delay)
			})
			if f.expectStored("acme/a", "new"); status != http.StatusServiceUnavailable {
				f.Errorf("the status after a delay of %v is %d, expected 503", delay, status)
			}
		}
	})
}

func TestPutWithADelayedBodyUndoesNoPartialNameDeleteOfAToken(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		tenant := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "acme", AllowPartialName: true}))
		for _, test := range []struct {
			key            string
			expectedStatus int
		}{{"ace/a", http.StatusOK}, {"acme/a", http.StatusServiceUnavailable}} {
			status := f.putWithPause(test.key, func() {
				time.Sleep(2 * time.Second)
				tx := tenant.Begin()
				tx.DeletePrefix("acme", quire.AllowPartialName())
				if _, err := tx.Commit(f.Context()); err != nil {
					f.Error(err)
				}
			})
			if status != test.expectedStatus {
				f.Errorf("the status of the put of %q is %d, expected %d", test.key, status, test.expectedStatus)
			}
		}
	})
}

func TestOvertakenPutsLeaveTheQueueOfTheirKeyWithoutAnAttempt(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.putText("acme/a", "old")
		time.Sleep(5 * time.Second)
		var requests sync.WaitGroup
		resumed := make(chan struct{})
		for range 10 {
			requests.Go(func() {
				if status := f.putWithPause("acme/a", func() { <-resumed }); status != http.StatusServiceUnavailable {
					f.Errorf("the status is %d, expected 503", status)
				}
			})
		}
		time.Sleep(2 * time.Second)
		f.putText("acme/a", "new")
		// An attempt would wait for this turn.
		f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/TakeTurn", `{"name": "acme/", "hold_ms": 2000}`, "Content-Type: application/json")
		startTime := time.Now()
		close(resumed)
		if requests.Wait(); time.Since(startTime) > time.Second {
			f.Errorf("the refusals took %v of simulated time, expected at most 1s", time.Since(startTime))
		}
	})
}

func TestStalledPutOutlastsTheConflictWindow(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		status := f.putWithPause("acme/b", func() {
			for range 45 {
				time.Sleep(time.Second)
				f.putText("acme/b2", "unrelated")
			}
		})
		if f.expectStored("acme/b", "late"); status != http.StatusOK {
			f.Errorf("the status is %d, expected 200", status)
		}
	})
}

// countRefusedPuts sends putCount consecutive puts of one key from each of writerCount writers, through nodeCount nodes.
func (f *fixture) countRefusedPuts(nodeCount, writerCount, putCount int) int64 {
	f.cluster.Network.SetDelay(2*time.Millisecond, 0)
	var writers sync.WaitGroup
	var refusedCount atomic.Int64
	for index := range writerCount {
		writers.Go(func() {
			for range putCount {
				request := f.newRequest(http.MethodPut, objects+"acme/a", strings.NewReader("body"))
				if request.URL.Host = f.cluster.GetAddress(index % nodeCount); f.sendRequest(request).status != http.StatusOK {
					refusedCount.Add(1)
				}
			}
		})
	}
	writers.Wait()
	return refusedCount.Load()
}

func TestQueueOfOneKeyIsNoStall(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		if refusedCount := f.countRefusedPuts(1, 200, 1); refusedCount > 0 {
			f.Errorf("%d puts were refused, expected 0", refusedCount)
		}
	})
}

func TestNoNodeLosesEveryConflictOnOneKey(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		if refusedCount := f.countRefusedPuts(3, 6, 100); refusedCount > 0 {
			f.Errorf("%d puts were refused, expected 0", refusedCount)
		}
	})
}

func TestBurstOfPutsOfOneKeyThroughSeveralNodesCommits(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		if refusedCount := f.countRefusedPuts(3, 200, 1); refusedCount > 0 {
			f.Errorf("%d puts were refused, expected 0", refusedCount)
		}
	})
}

func TestSlowPutAfterAStallIsRefusedOnlyForANewerWrite(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{JournalRetention: 20 * time.Second}}, func(f *fixture) {
		for expectedStatus, expectedBody := range map[int]string{http.StatusOK: strings.Repeat("x", 150), http.StatusServiceUnavailable: "new"} {
			body, sender := io.Pipe()
			go func() {
				defer sender.Close()
				for index := range 150 {
					_, _ = io.WriteString(sender, "x")
					if index == 0 {
						if time.Sleep(2 * time.Second); expectedStatus != http.StatusOK {
							f.putText("acme/a", "new")
						}
					}
					time.Sleep(500 * time.Millisecond)
					f.putText("acme/b", "unrelated")
				}
			}()
			status := f.sendRequest(f.newRequest(http.MethodPut, objects+"acme/a", body)).status
			if f.expectStored("acme/a", expectedBody); status != expectedStatus {
				f.Errorf("the status is %d, expected %d", status, expectedStatus)
			}
		}
	})
}

func TestStalledPutOfANewKeyUndoesNoRecursiveDelete(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		f.putText("acme/directory/sibling", "text")
		if status := f.putWithPause("acme/directory/a", func() {
			time.Sleep(2 * time.Second)
			_, err := f.root.DeletePrefix(f.Context(), "acme/directory/")
			f.requireNoError(err)
		}); status != http.StatusServiceUnavailable {
			f.Errorf("the status is %d, expected 503", status)
		}
	})
}

func TestStalledPutReplacesAnEarlierWriteThroughAnotherGateway(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 5}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		for index := range 5 {
			f.root = f.cluster.Connect((index + 1) % 5)
			f.putText("acme/a", "older")
			body, sender := io.Pipe()
			go func() {
				defer sender.Close()
				_, _ = io.WriteString(sender, "newer")
				time.Sleep(2 * time.Second)
			}()
			request := f.newRequest(http.MethodPut, objects+"acme/a", body)
			request.URL.Host = f.cluster.GetAddress(index)
			if status := f.sendRequest(request).status; status != http.StatusOK {
				f.Errorf("node %d: the status is %d, expected 200", index, status)
			}
		}
	})
}

func TestOnlyARemovalOfItsOwnPrefixRefusesALateWrite(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		const key = "acme/directory/a"
		for name, test := range map[string]struct {
			write     func(*quire.Tx)
			isRefused bool
		}{
			"delete of an ancestor": {func(tx *quire.Tx) { tx.DeletePrefix("acme/") }, true},
			"delete of the store":   {func(tx *quire.Tx) { tx.DeletePrefix("", quire.AllowWholeStore()) }, true},
			"delete of a name":      {func(tx *quire.Tx) { tx.DeletePrefix("acme/dir", quire.AllowPartialName()) }, true},
			"move":                  {func(tx *quire.Tx) { tx.MovePrefix("acme/directory/", "moved/") }, true},
			"copy":                  {func(tx *quire.Tx) { tx.CopyPrefix("acme/directory/", "copied/") }, false},
			"delete of a subfolder": {func(tx *quire.Tx) { tx.DeletePrefix("acme/directory/b/") }, false},
			"longest prefix":        {func(tx *quire.Tx) { tx.DeletePrefix("x/" + strings.Repeat("é", 510) + "x/") }, false},
		} {
			_, err := f.root.DeletePrefix(f.Context(), "", quire.AllowWholeStore())
			f.requireNoError(err)
			f.putText("acme/directory/sibling", "text")
			status := f.putWithPause(key, func() {
				time.Sleep(2 * time.Second)
				late := f.root.Begin()
				late.Put("acme/directory/other", nil, quire.WithKeyDependency())
				_, err := late.GetSnapshot(f.Context())
				f.requireNoError(err)
				newer := f.root.Begin()
				test.write(newer)
				_, err = newer.Commit(f.Context())
				f.requireNoError(err)
				_, err = late.Commit(f.Context())
				if failure, _ := errors.AsType[*quire.Error](err); test.isRefused != (err != nil) || err != nil && (failure.ConflictRange == nil || failure.ConflictRange.Start != "acme/directory/other") {
					f.Errorf("%s: the late commit returned %v, expected a conflict on its key: %v", name, err, test.isRefused)
				}
			})
			if (status != http.StatusOK) != test.isRefused {
				f.Errorf("%s: the status is %d, expected a refusal: %v", name, status, test.isRefused)
			}
		}
	})
}

// newWriteRequest returns a JSON commit for a POST, and otherwise a write of "acme/a".
func (f *fixture) newWriteRequest(method, body string) *http.Request {
	if method != http.MethodPost {
		return f.newRequest(method, objects+"acme/a", strings.NewReader(body))
	}
	request := f.newRequest(method, "/quire.v1.StoreService/Commit", strings.NewReader(body))
	request.Header.Set("Content-Type", "application/json")
	return request
}

func TestEachGroupedWriteIsATransactionOfItsOwn(t *testing.T) {
	const writerCount = 600
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		first, err := f.root.Put(f.Context(), "acme/a", nil)
		f.requireNoError(err)
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		var writers sync.WaitGroup
		var sizesByVersion sync.Map
		for index := range writerCount {
			writers.Go(func() {
				request := f.newWriteRequest(http.MethodPut, strings.Repeat("x", index))
				if index%2 == 0 {
					request = f.newWriteRequest(http.MethodPost, `{"writes": [{"put": {"key": "acme/a", "body": "`+base64.StdEncoding.EncodeToString(make([]byte, index))+`"}}]}`)
				}
				request.URL.Host = f.cluster.GetAddress(index % 3)
				response := f.sendRequest(request)
				if match := regexp.MustCompile(`"version": ?"(\d+)"`).FindStringSubmatch(response.body); match == nil {
					f.Errorf("write %d has status %d and body %q, expected a version", index, response.status, response.body)
				} else {
					sizesByVersion.Store(match[1], int64(index))
				}
			})
		}
		if writers.Wait(); f.Failed() {
			return
		}
		eventCount := 0
		for event, err := range f.root.Watch(f.Context(), "acme/a", quire.AfterVersion(first.Version)) {
			f.requireNoError(err)
			if expected, _ := sizesByVersion.Load(strconv.FormatUint(event.Version, 10)); expected != event.Changes[0].Object.Size {
				f.Errorf("version %d has size %d, expected %v", event.Version, event.Changes[0].Object.Size, expected)
			}
			if eventCount++; eventCount == writerCount {
				break
			}
		}
	})
}

// countRefusedWrites sends 300 concurrent requests of newWriteRequest, with header, through three nodes.
func (f *fixture) countRefusedWrites(method, body string, header http.Header) int64 {
	f.putText("acme/a", "first")
	f.cluster.WaitUntilHealthy(time.Minute)
	f.cluster.Network.SetDelay(2*time.Millisecond, 0)
	var writers sync.WaitGroup
	var refusedCount atomic.Int64
	for index := range 300 {
		writers.Go(func() {
			request := f.newWriteRequest(method, body)
			maps.Copy(request.Header, header)
			if request.URL.Host = f.cluster.GetAddress(index % 3); !regexp.MustCompile(`"committed": ?true`).MatchString(f.sendRequest(request).body) {
				refusedCount.Add(1)
			}
		})
	}
	writers.Wait()
	return refusedCount.Load()
}

func TestBurstOfBlindCommitsOfTheSameKeysCommits(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		if refusedCount := f.countRefusedWrites(http.MethodPost, `{"writes": [{"put": {"key": "acme/a"}}, {"put": {"key": "acme/b"}}]}`, nil); refusedCount > 0 {
			f.Errorf("%d commits were refused, expected 0", refusedCount)
		}
	})
}

func TestGroupedConditionalPutNeverFollowsADelete(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		var writers sync.WaitGroup
		for index := range 60 {
			request := f.newRequest(http.MethodPut, objects+"acme/a", strings.NewReader("body"), "If-Match: *")
			if index == 30 {
				request = f.newRequest(http.MethodDelete, objects+"acme/a", nil, "If-Match: *")
			}
			writers.Go(func() { f.sendRequest(request) })
			time.Sleep(100 * time.Microsecond)
		}
		writers.Wait()
		_, err := f.root.Get(f.Context(), "acme/a")
		f.expectError("the read after the delete", err, quire.ErrNotFound)
	})
}

func TestBurstOfConditionalPutsThroughSeveralNodesCommits(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		if refusedCount := f.countRefusedWrites(http.MethodPut, "body", http.Header{"If-Match": {"*"}}); refusedCount > 0 {
			f.Errorf("%d puts were refused, expected 0", refusedCount)
		}
	})
}

func TestPutInFlightUndoesNoPartialNameDeleteOfANewToken(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		// The commit of the put waits for this turn.
		f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/TakeTurn", `{"name": "acme/ab/", "hold_ms": 2000}`, "Content-Type: application/json")
		var request sync.WaitGroup
		request.Go(func() { f.sendRequest(f.newRequest(http.MethodPut, objects+"acme/ab/key", strings.NewReader("late"))) })
		time.Sleep(1100 * time.Millisecond)
		tenant := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "acme/ab", AllowPartialName: true}))
		_, err := tenant.DeletePrefix(f.Context(), "acme/ab", quire.AllowPartialName())
		request.Wait()
		f.requireNoError(err)
		_, err = f.root.Get(f.Context(), "acme/ab/key")
		f.expectError("the read after the delete", err, quire.ErrNotFound)
	})
}

func TestLateCommitUndoesNoPartialNameDelete(t *testing.T) {
	checkLateCommitAfterPartialNameDelete(t, "acme/ab")
}

func TestLateCommitUndoesNoDeleteOfAOneCharacterPartialName(t *testing.T) {
	checkLateCommitAfterPartialNameDelete(t, "acme/a")
}

// checkLateCommitAfterPartialNameDelete expects ErrAborted for a put whose snapshot precedes a delete of tokenPrefix.
func checkLateCommitAfterPartialNameDelete(t *testing.T, tokenPrefix string) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		client := f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: tokenPrefix, AllowPartialName: true}))
		late := client.Begin()
		late.Put(tokenPrefix+"2", nil, quire.WithKeyDependency())
		_, err := late.GetSnapshot(f.Context())
		f.requireNoError(err)
		_, err = client.DeletePrefix(f.Context(), tokenPrefix, quire.AllowPartialName())
		f.requireNoError(err)
		_, err = late.Commit(f.Context())
		f.expectError("the late commit", err, quire.ErrAborted)
	})
}
