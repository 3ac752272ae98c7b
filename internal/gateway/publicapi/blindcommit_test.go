package publicapi_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"net/http/httptrace"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// commitAfterStall cuts node 0 off while it has a JSON commit, calls duringStall, and returns the commit's status.
func (f *fixture) commitAfterStall(body string, duringStall func()) (status int) {
	f.root = f.cluster.Connect(1, 2)
	f.cluster.WaitUntilHealthy(time.Minute)
	f.cluster.Partition([]int{0}, []int{1, 2})
	var request sync.WaitGroup
	request.Go(func() { status = f.sendRequest(f.newWriteRequest(http.MethodPost, body)).status })
	time.Sleep(1100 * time.Millisecond)
	duringStall()
	f.cluster.Heal()
	request.Wait()
	return status
}

func TestStalledMoveLeavesANewerSource(t *testing.T) {
	for _, canOverwrite := range []bool{false, true} {
		runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			body := fmt.Sprintf(`{"writes": [{"move": {"from": "acme/a", "to": "acme/b", "overwrite": %v}}]}`, canOverwrite)
			f.commitAfterStall(body, func() { f.putText("acme/a", "new") })
			f.expectStored("acme/a", "new")
		})
	}
}

func TestStalledCopyIsNotRefusedAtAStaleSnapshot(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		const body = `{"writes": [{"copy": {"from": "acme/source", "to": "acme/b", "overwrite": true}}]}`
		if status := f.commitAfterStall(body, func() { f.putText("acme/source", "new") }); status != http.StatusOK && status != http.StatusServiceUnavailable {
			f.Errorf("the status is %d, expected 200 or 503", status)
		}
	})
}

func TestBlindCommitsWithOneSharedKeyFormNoQueue(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		var writers sync.WaitGroup
		const writerCount = 400
		for index := range writerCount {
			body := fmt.Sprintf(`{"writes": [{"put": {"key": "acme/%d"}}, {"put": {"key": "acme/manifest"}}]}`, index)
			writers.Go(func() { f.sendRequest(f.newWriteRequest(http.MethodPost, body)) })
		}
		// Each caller times out, and writes its key again.
		time.Sleep(1500 * time.Millisecond)
		newer := f.root.Begin()
		for index := range writerCount {
			newer.Put(fmt.Sprint("acme/", index), []byte("new"))
		}
		_, err := newer.Commit(f.Context())
		f.requireNoError(err)
		writers.Wait()
		for index := 0; index < writerCount && !f.Failed(); index++ {
			f.expectStored(fmt.Sprint("acme/", index), "new")
		}
	})
}

func TestCommitWithAStalledBodyIsRefusedOnlyForANewerWrite(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for _, test := range []struct {
			newerKey, expectedBody string
			expectedStatus         int
		}{{"acme/a", "new", http.StatusServiceUnavailable}, {"acme/b", "old", http.StatusOK}} {
			body, sender := io.Pipe()
			go func() {
				defer sender.Close()
				_, _ = io.WriteString(sender, `{"writes": [{"put": {"key": "acme/a", "body": "b2xk"}}`)
				time.Sleep(2 * time.Second)
				f.putText(test.newerKey, "new")
				_, _ = io.WriteString(sender, "]}")
			}()
			status := f.sendRequest(f.newRequest(http.MethodPost, "/quire.v1.StoreService/Commit", body, "Content-Type: application/json")).status
			if f.expectStored("acme/a", test.expectedBody); status != test.expectedStatus {
				f.Errorf("the status after a put of %q is %d, expected %d", test.newerKey, status, test.expectedStatus)
			}
		}
	})
}

func TestStalledCommitIsRefusedOnlyForANewerWriteOfItsKeys(t *testing.T) {
	var manyCopies strings.Builder
	for index := range 20 {
		fmt.Fprintf(&manyCopies, `{"copy": {"from": "source/a", "to": "acme/%d", "overwrite": true}},`, index)
	}
	for name, format := range map[string]string{
		"recursive delete": `{"writes": [{"delete": {"key": "acme/", "recursive": true}}]}`,
		"recursive copy":   `{"writes": [{"copy": {"from": "source/", "to": "acme/", "recursive": true, "overwrite": true}}]}`,
		"recursive move":   `{"writes": [{"move": {"from": "acme/", "to": "moved/", "recursive": true}}]}`,
		"last of 21 keys":  `{"writes": [` + manyCopies.String() + `{"put": {"key": "acme/a"}}]}`,
		"stated snapshot":  `{"snapshot": SNAPSHOT, "reads": [{"key": "source/a"}], "writes": [{"put": {"key": "acme/a"}}]}`,
	} {
		runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			for _, newerKey := range []string{"acme/a", "other/a"} {
				result, err := f.root.Put(f.Context(), "source/a", nil)
				f.requireNoError(err)
				time.Sleep(2 * time.Second)
				status := f.commitAfterStall(strings.Replace(format, "SNAPSHOT", fmt.Sprint(result.Version), 1), func() { f.putText(newerKey, "new") })
				if f.expectStored(newerKey, "new"); (status == http.StatusOK) != (newerKey == "other/a") {
					f.Errorf("%s: the status after a put of %q is %d", name, newerKey, status)
				}
			}
		})
	}
}

// Node 0 is partitioned at each stage of the commit.
func TestCommitThatStallsInFlightUndoesNoNewerWrite(t *testing.T) {
	for _, format := range []string{
		`{"writes": [{"copy": {"from": "source/", "to": "acme/", "recursive": true, "overwrite": true}}]}`,
		`{"snapshot": SNAPSHOT, "writes": [{"put": {"key": "acme/a"}}]}`,
	} {
		runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			f.root = f.cluster.Connect(1, 2)
			f.cluster.Network.SetDelay(2*time.Millisecond, 0)
			for delay := time.Millisecond; delay < 32*time.Millisecond && !f.Failed(); delay += 3 * time.Millisecond {
				f.cluster.WaitUntilHealthy(time.Minute)
				result, err := f.root.Put(f.Context(), "source/a", nil)
				f.requireNoError(err)
				var request sync.WaitGroup
				request.Go(func() {
					f.sendRequest(f.newWriteRequest(http.MethodPost, strings.Replace(format, "SNAPSHOT", fmt.Sprint(result.Version), 1)))
				})
				time.Sleep(delay)
				f.cluster.Partition([]int{0}, []int{1, 2})
				time.Sleep(1100 * time.Millisecond)
				f.putText("acme/a", "new")
				f.cluster.Heal()
				request.Wait()
				f.expectStored("acme/a", "new")
			}
		})
	}
}

func TestUnreadKeyOfACommitWithAStatedSnapshotCausesNoConflict(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		result, err := f.root.Put(f.Context(), "acme/b", nil)
		f.requireNoError(err)
		f.putText("acme/a", "old")
		f.sendRequest(f.newWriteRequest(http.MethodPost, fmt.Sprintf(`{"snapshot": %d, "writes": [{"put": {"key": "acme/a", "body": "bmV3"}}]}`, result.Version)))
		f.expectStored("acme/a", "new")
	})
}

// A put of "acme/b" aborts the first attempt, and node 0 is partitioned at each stage of the second.
func TestStalledRetryOfACommitUndoesNoNewerWrite(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.root = f.cluster.Connect(1, 2)
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		for delay := 9 * time.Millisecond; delay < 80*time.Millisecond && !f.Failed(); delay += 2 * time.Millisecond {
			f.cluster.WaitUntilHealthy(time.Minute)
			var requests sync.WaitGroup
			requests.Go(func() { _, _ = f.root.Put(f.Context(), "acme/b", nil) })
			requests.Go(func() {
				f.sendRequest(f.newWriteRequest(http.MethodPost, `{"writes": [{"put": {"key": "acme/a"}}, {"put": {"key": "acme/b"}}]}`))
			})
			time.Sleep(delay)
			f.cluster.Partition([]int{0}, []int{1, 2})
			time.Sleep(1100 * time.Millisecond)
			f.putText("acme/a", "new")
			f.cluster.Heal()
			requests.Wait()
			f.expectStored("acme/a", "new")
		}
	})
}

func TestCommitWithAStalledBodyReplacesAnEarlierWriteThroughAnotherNode(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.root = f.cluster.Connect(1, 2)
		// Node 0 returns as a follower, whose known version lags.
		f.cluster.Kill(0)
		time.Sleep(5 * time.Second)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		for index := range 8 {
			f.putText("acme/a", "old")
			body, sender := io.Pipe()
			go func() {
				defer sender.Close()
				_, _ = io.WriteString(sender, `{"writes": [{"put": {"key": "acme/a", "body": "bmV3"}}`)
				time.Sleep(1230 * time.Millisecond)
				_, _ = io.WriteString(sender, "]}")
			}()
			if status := f.sendRequest(f.newRequest(http.MethodPost, "/quire.v1.StoreService/Commit", body, "Content-Type: application/json")).status; status != http.StatusOK {
				f.Fatalf("the status of commit %d is %d, expected 200", index, status)
			}
			f.expectStored("acme/a", "new")
		}
	})
}

// checkEarlyTimeouts sends a commit of "acme/a" and "acme/b" to a follower with slow links, while another client keeps putting
// contendedKey. The caller times out at each stage within the first second, and then puts "acme/a".
func checkEarlyTimeouts(t *testing.T, hasSnapshot bool, contendedKey string) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.root = f.cluster.Connect(1, 2)
		f.cluster.Kill(0)
		time.Sleep(5 * time.Second)
		f.cluster.Restart(0)
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetSendDelay(f.cluster.GetAddress(0), 60*time.Millisecond)
		for putCount := 1; putCount < 30 && !f.Failed(); putCount++ {
			result, err := f.root.Put(f.Context(), "source/a", nil)
			if f.requireNoError(err); !hasSnapshot {
				result.Version = 0
			}
			body := fmt.Sprintf(`{"snapshot": %d, "writes": [{"put": {"key": "acme/a"}}, {"put": {"key": "acme/b"}}]}`, result.Version)
			ctx, cancel := context.WithCancel(f.Context())
			var request sync.WaitGroup
			request.Go(func() {
				if response, err := f.http.Do(f.newWriteRequest(http.MethodPost, body).WithContext(ctx)); err == nil {
					_ = response.Body.Close()
				}
			})
			for range putCount {
				f.putText(contendedKey, "concurrent")
				time.Sleep(23 * time.Millisecond)
			}
			cancel()
			request.Wait()
			f.putText("acme/a", "new")
			time.Sleep(time.Second)
			info, err := f.root.Stat(f.Context(), "acme/a")
			if f.requireNoError(err); info.Size == 0 {
				f.Errorf("the late commit replaced the newer put, after %d puts of %q", putCount, contendedKey)
			}
		}
	})
}

func TestCommitWithAnEarlyTimeoutUndoesNoNewerWrite(t *testing.T) {
	for _, hasSnapshot := range []bool{false, true} {
		for _, contendedKey := range []string{"other/a", "acme/a", "acme/b"} {
			t.Run(fmt.Sprint(hasSnapshot, " ", contendedKey), func(t *testing.T) { checkEarlyTimeouts(t, hasSnapshot, contendedKey) })
		}
	}
}

// All commits put one shared key. Every second one also reads and puts "acme/counter" at the same snapshot, so only one of those may commit.
func TestContendedCommitsWithoutAnIDConflictOnlyOnTheirReads(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		f.cluster.Network.SetDelay(2*time.Millisecond, 0)
		for _, read := range []string{`{"key": "acme/counter"}`, `{"range": {"start": "YWNtZS9j", "end": "YWNtZS9k"}}`} {
			result, err := f.root.Put(f.Context(), "acme/counter", nil)
			f.requireNoError(err)
			f.putText("acme/a", "aborts the first record of each commit")
			var writers sync.WaitGroup
			responses := make([]struct {
				Outcome struct{ Reason, Version string }
			}, 100)
			for index := range responses {
				body := fmt.Sprintf(`{"writes": [{"put": {"key": "acme/own/%d"}}, {"put": {"key": "acme/a"}}]}`, index)
				if index%2 == 0 {
					body = fmt.Sprintf(`{"snapshot": %d, "reads": [%s], "writes": [{"put": {"key": "acme/counter"}}, {"put": {"key": "acme/a"}}]}`, result.Version, read)
				}
				writers.Go(func() {
					_ = json.Unmarshal([]byte(f.sendRequest(f.newWriteRequest(http.MethodPost, body)).body), &responses[index])
				})
			}
			writers.Wait()
			versions, conflictCount := map[string]bool{}, 0
			for index, response := range responses {
				if response.Outcome.Version != "" {
					versions[response.Outcome.Version] = true
				} else if response.Outcome.Reason == "conflict" && index%2 == 0 {
					conflictCount++
				}
			}
			if len(versions) != 51 || conflictCount != 49 {
				f.Errorf("read %s gave %d versions and %d conflicts, expected 51 and 49", read, len(versions), conflictCount)
			}
		}
	})
}

func TestStalledCommitWithASnapshotConflictsOnlyOnItsReads(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		for earlierKey, expectedBody := range map[string]string{"other/a": "new", "source/a": "old"} {
			result, err := f.root.Put(f.Context(), "source/a", nil)
			f.requireNoError(err)
			f.putText("acme/a", "old")
			f.putText(earlierKey, "old")
			body, sender := io.Pipe()
			go func() {
				defer sender.Close()
				_, _ = fmt.Fprintf(sender, `{"snapshot": %d, "reads": [{"key": "source/a"}], `, result.Version)
				time.Sleep(2 * time.Second)
				_, _ = io.WriteString(sender, `"writes": [{"put": {"key": "acme/a", "body": "bmV3"}}, {"put": {"key": "source/a"}}]}`)
			}()
			response := f.sendRequest(f.newRequest(http.MethodPost, "/quire.v1.StoreService/Commit", body, "Content-Type: application/json"))
			if f.expectStored("acme/a", expectedBody); response.status != http.StatusOK || strings.Contains(response.body, "source/a") != (expectedBody == "old") {
				f.Errorf("the response after a put of %q is %d %s", earlierKey, response.status, response.body)
			}
		}
	})
}

func TestSlowCommitWithoutAnIDKeepsItsLease(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.cluster.WaitUntilHealthy(time.Minute)
		lockPrefix := func(prefix string, holdMs int) (turn struct{ Snapshot, Ticket string }) {
			body := fmt.Sprintf(`{"prefixes": [%q], "hold_ms": %d}`, prefix, holdMs)
			response := f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/TakeTurn", body, "Content-Type: application/json")
			f.requireNoError(json.Unmarshal([]byte(response.body), &turn))
			return turn
		}
		// The lease of the destination delays the move.
		source, destination := lockPrefix("acme/", 4000), lockPrefix("moved/", 8000)
		var writers sync.WaitGroup
		writers.Go(func() { _, _ = f.root.Put(f.Context(), "acme/b", nil) })
		writers.Go(func() {
			const format = `{"snapshot": %q, "turn_ticket": %q, "writes": [{"move": {"from": "acme/", "to": "moved/", "recursive": true}}]}`
			f.sendRequest(f.newWriteRequest(http.MethodPost, fmt.Sprintf(format, source.Snapshot, source.Ticket)))
		})
		time.Sleep(1300 * time.Millisecond)
		f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/EndTurn", fmt.Sprintf(`{"ticket": %q}`, destination.Ticket), "Content-Type: application/json")
		writers.Wait()
		f.expectStored("moved/a", "shared word")
	})
}

func TestPartialNameDeletesOfAnotherTenantRefuseNoCommit(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		var tenant *quire.Client
		// The deleting token is created during the first commit, and is older than the second.
		for index, format := range []string{
			`{"snapshot": %d, "writes": [{"put": {"key": "acme/a"}}, {"put": {"key": "acme/b"}}]}`,
			`{"snapshot": %d, "id": "second", "reads": [{"range": {"start": "YWNtZS9h", "end": "YWNtZS9hAA=="}}], "writes": [{"put": {"key": "acme/a"}}]}`,
		} {
			result, err := f.root.Put(f.Context(), "other/a", nil)
			f.requireNoError(err)
			// Each record of the commit waits for a turn, during which the tenant deletes.
			takeTurn := func() {
				f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/TakeTurn", `{"name": "acme/", "hold_ms": 300}`, "Content-Type: application/json")
			}
			takeTurn()
			responses := make(chan string, 1)
			go func() {
				responses <- f.sendRequest(f.newWriteRequest(http.MethodPost, fmt.Sprintf(format, result.Version))).body
			}()
			time.Sleep(100 * time.Millisecond)
			if token := f.createToken(quire.TokenOptions{Prefix: fmt.Sprint("zeta/job", index), AllowPartialName: true}); index == 0 {
				tenant = f.connectWithToken(token)
			}
			for ; len(responses) == 0; takeTurn() {
				time.Sleep(50 * time.Millisecond)
				_, err = tenant.DeletePrefix(f.Context(), "zeta/job0", quire.AllowPartialName())
				f.requireNoError(err)
			}
			var response struct{ Outcome struct{ Committed bool } }
			if body := <-responses; json.Unmarshal([]byte(body), &response) != nil || !response.Outcome.Committed {
				f.Errorf("commit %d returned %s, expected a success", index, body)
			}
		}
	})
}

// "acme/tmp-" and "acme/team/" have the same tombstone scope.
func TestSlowCommitIsRefusedOnlyByDeletesOfItsOwnPrefixes(t *testing.T) {
	t.Run("new connection", func(t *testing.T) { checkSlowCommitBesideDeletes(t, false) })
	t.Run("open connection", func(t *testing.T) { checkSlowCommitBesideDeletes(t, true) })
}

func checkSlowCommitBesideDeletes(t *testing.T, hasOpenConnection bool) {
	for _, delay := range []time.Duration{1100 * time.Millisecond, 1400 * time.Millisecond, 1700 * time.Millisecond, time.Hour} {
		runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
			f.root = f.cluster.Connect(1, 2)
			f.cluster.Kill(0)
			time.Sleep(5 * time.Second)
			f.cluster.Restart(0)
			f.cluster.WaitUntilHealthy(time.Minute)
			if hasOpenConnection {
				f.expectStatus(http.StatusOK, http.MethodGet, objects+"acme/a", "")
			}
			f.cluster.Network.SetSendDelay(f.cluster.GetAddress(0), 200*time.Millisecond)
			statuses, connected := make(chan int, 1), make(chan struct{})
			request := f.newWriteRequest(http.MethodPost, `{"writes": [{"put": {"key": "acme/team/a"}}, {"put": {"key": "acme/team/b"}}]}`)
			trace := &httptrace.ClientTrace{WroteHeaders: sync.OnceFunc(func() { close(connected) })}
			go func() {
				statuses <- f.sendRequest(request.WithContext(httptrace.WithClientTrace(request.Context(), trace))).status
			}()
			// The stall threshold counts from the request's arrival, which follows the dial over the slow link.
			<-connected
			isDeleted, deleteTime := false, time.Now().Add(delay)
			for ; len(statuses) == 0; time.Sleep(30 * time.Millisecond) {
				// A transaction that has its snapshot takes no lease.
				tx, prefix := f.root.Begin(), "acme/tmp-"
				if !isDeleted && time.Now().After(deleteTime) {
					prefix = "acme/tea"
				}
				_, err := tx.GetSnapshot(f.Context())
				f.requireNoError(err)
				tx.DeletePrefix(prefix, quire.AllowPartialName())
				if _, err = tx.Commit(f.Context()); err == nil && prefix == "acme/tea" {
					isDeleted = true
				}
			}
			if _, err := f.root.Stat(f.Context(), "acme/team/a"); isDeleted {
				f.expectError(fmt.Sprint("the read after the delete at ", delay), err, quire.ErrNotFound)
			} else if status := <-statuses; status != http.StatusOK {
				f.Errorf("the status during unrelated deletes is %d, expected 200", status)
			}
		})
	}
}

func TestStalledCommitWithAnIDUndoesNoNewerWrite(t *testing.T) {
	for name, fields := range map[string]string{
		"chosen id":                      `"id": "a"`,
		"stated snapshot":                `"id": "a", "snapshot": SNAPSHOT, "reads": [{"key": "source/a"}]`,
		"embedded snapshot":              `"id": "vSNAPSHOT.0123456789abcdef01234567"`,
		"guard version without snapshot": `"id": "a", "guard_version": SNAPSHOT`,
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
				result, err := f.root.Put(f.Context(), "source/a", nil)
				f.requireNoError(err)
				body := "{" + strings.ReplaceAll(fields, "SNAPSHOT", fmt.Sprint(result.Version)) + `, "writes": [{"put": {"key": "acme/a", "body": "b2xk"}}]}`
				status := f.commitAfterStall(body, func() { f.putText("acme/a", "new") })
				if f.expectStored("acme/a", "new"); status == http.StatusOK {
					f.Fatal("the status of the stalled commit is 200")
				}
				// The id is undecided. Its first resend commits, and the second only returns that outcome.
				f.cluster.WaitUntilHealthy(time.Minute)
				for _, expectedBody := range []string{"old", "newest"} {
					if response := f.sendRequest(f.newWriteRequest(http.MethodPost, body)); !strings.Contains(response.body, `"committed"`) {
						f.Errorf("the response to a resend is %s, expected a commit", response.body)
					}
					f.expectStored("acme/a", expectedBody)
					f.putText("acme/a", "newest")
				}
			})
		})
	}
}
