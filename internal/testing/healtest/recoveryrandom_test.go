package healtest

import (
	"context"
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire"
)

var recoverySeedCount = flag.Uint64("healtest.recoveryseeds", 6, "number of seeds of TestRandomForcedRecoveries")

// markerPrefix holds one key for each transaction of a randomRecovery.
const markerPrefix = "m/"

// randomRecovery is one run of TestRandomForcedRecoveries. Each transaction has a unique token, which it
// writes to spreadKeys and uses as the name of its marker.
type randomRecovery struct {
	*unrecordedFixture
	random     *rand.Rand
	tokenCount atomic.Uint64

	mutex sync.Mutex
	// acknowledged has the commits that must survive, and answered what nodes have returned since the last check.
	acknowledged, answered []tokenAnswer
}

// tokenAnswer states that the transaction with token has version.
type tokenAnswer struct {
	version       uint64
	token, source string
}

func (r *randomRecovery) recordAnswer(answers *[]tokenAnswer, version uint64, token, source string) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	*answers = append(*answers, tokenAnswer{version, strings.TrimPrefix(token, markerPrefix), source})
}

func (r *randomRecovery) sleepUpTo(limit time.Duration) {
	time.Sleep(time.Duration(r.random.Int64N(int64(limit))))
}

// startLoad calls operation repeatedly with a client of each node, until the returned function is called.
func (r *randomRecovery) startLoad(interval time.Duration, operation func(context.Context, *quire.Client, int)) (stopLoad func()) {
	ctx, cancel := context.WithCancel(r.t.Context())
	var workers sync.WaitGroup
	for index := range r.GetNodeCount() {
		workers.Go(func() {
			config := r.GetClientConfig(index)
			config.Timeout = time.Second
			for ; ctx.Err() == nil; time.Sleep(interval) {
				if client, err := quire.Connect(ctx, config); err == nil {
					operation(ctx, client, index)
					_ = client.Close()
				}
			}
		})
	}
	stopLoad = func() {
		cancel()
		workers.Wait()
	}
	r.t.Cleanup(stopLoad)
	return stopLoad
}

func (r *randomRecovery) commitToken(ctx context.Context, client *quire.Client, index int) {
	token, transaction := fmt.Sprint("t", r.tokenCount.Add(1)), client.Begin()
	for _, key := range append(slices.Clone(spreadKeys), markerPrefix+token) {
		transaction.Put(key, []byte(token))
	}
	if result, err := transaction.Commit(ctx); err == nil {
		r.recordAnswer(&r.acknowledged, result.Version, token, fmt.Sprint("a commit on node ", index))
	}
}

// probeNode reads at version, searches and watches.
func (r *randomRecovery) probeNode(ctx context.Context, client *quire.Client, index int, version uint64) {
	ctx, cancel := context.WithTimeout(ctx, time.Second)
	defer cancel()
	var probes sync.WaitGroup
	defer probes.Wait()
	probes.Go(func() {
		transaction := client.Begin(quire.AtSnapshot(version))
		defer transaction.Rollback()
		for _, key := range spreadKeys {
			if object, err := transaction.Get(ctx, key); err == nil {
				r.recordAnswer(&r.answered, version, string(object.Body), fmt.Sprint("a read on node ", index))
			}
		}
	})
	probes.Go(func() {
		if result, err := client.Search(ctx, quire.MatchPrefix(markerPrefix), quire.WithPageSize(1000)); err == nil {
			for _, hit := range result.Hits {
				r.recordAnswer(&r.answered, hit.Version, hit.Key, fmt.Sprint("a search on node ", index))
			}
		}
	})
	for event, err := range client.Watch(ctx, markerPrefix, quire.AfterVersion(version-1)) {
		if err == nil {
			r.recordAnswer(&r.answered, event.Version, event.Changes[0].Key, fmt.Sprint("a watch on node ", index))
		}
	}
}

// listMarkers returns the token of each version, by the markers that the node at index lists.
func (r *randomRecovery) listMarkers(index int) (tokens map[uint64]string, err error) {
	tokens = map[uint64]string{}
	for item, err := range r.Connect(index).Scan(r.t.Context(), markerPrefix) {
		if err != nil {
			return nil, err
		}
		tokens[item.Version] = strings.TrimPrefix(item.Key, markerPrefix)
	}
	return tokens, nil
}

// checkAnswers compares the recorded answers with the token of each version.
func (r *randomRecovery) checkAnswers(tokens map[uint64]string) {
	for _, answer := range slices.Concat(r.acknowledged, r.answered) {
		if expected := tokens[answer.version]; answer.token != expected {
			r.t.Fatalf("%s gave token %q for version %d, expected %q", answer.source, answer.token, answer.version, expected)
		}
	}
}

func (r *randomRecovery) requireEveryKindOfAnswer() {
	for _, kind := range []string{"a read", "a search", "a watch"} {
		if !slices.ContainsFunc(r.answered, func(answer tokenAnswer) bool { return strings.HasPrefix(answer.source, kind) }) {
			r.t.Fatalf("no node answered %s after the recovery", kind)
		}
	}
}

// crashNodes ends a period of concurrent commits. The nodes in silent are partitioned or down afterwards. With
// isLossy, the nodes in reachable restart on images from that period. It returns a version from its end.
func (r *randomRecovery) crashNodes(reachable, silent, voters []int, isLossy bool) (version uint64) {
	stopCommits := r.startLoad(40*time.Millisecond, r.commitToken)
	time.Sleep(100 * time.Millisecond)
	r.sleepUpTo(300 * time.Millisecond)
	images := map[int]*vfs.MemFS{}
	if isLossy {
		synctest.Wait()
		for _, index := range reachable {
			images[index] = r.CopyDisk(index)
		}
	}
	r.mutex.Lock()
	survivorCount := len(r.acknowledged)
	version = r.acknowledged[survivorCount-1].version
	r.mutex.Unlock()
	r.sleepUpTo(300 * time.Millisecond)

	crashed := slices.DeleteFunc(slices.Concat(reachable, silent), func(index int) bool {
		mustCrash := slices.Contains(reachable, index) && (isLossy || slices.Contains(voters, index))
		return !mustCrash && r.random.IntN(2) == 0
	})
	r.isolateNodes(silent...)
	r.CutPower(crashed...)
	stopCommits()
	if isLossy {
		r.acknowledged = r.acknowledged[:survivorCount]
	}
	for _, index := range crashed {
		if image := images[index]; image != nil {
			r.ReplaceDisk(index, image)
		}
		r.Restart(index)
	}
	return version
}

// recoverCluster runs a recovery alone, concurrently with another, or after an interrupted one.
func (r *randomRecovery) recoverCluster(reachable []int) {
	time.Sleep(failoverTimeout)
	first, second := reachable[r.random.IntN(len(reachable))], reachable[r.random.IntN(len(reachable))]
	switch r.random.IntN(3) {
	case 0:
		if err := <-r.startRecovery(r.t.Context(), first); err != nil {
			r.t.Fatalf("the recovery through node %d failed: %v", first, err)
		}
	case 1:
		firstResult := r.startRecovery(r.t.Context(), first)
		r.sleepUpTo(3 * time.Second)
		secondResult := r.startRecovery(r.t.Context(), second)
		if firstErr, secondErr := <-firstResult, <-secondResult; firstErr != nil && secondErr != nil {
			r.t.Fatalf("both concurrent recoveries failed: %v; %v", firstErr, secondErr)
		}
	default:
		result := r.startRecovery(r.t.Context(), first)
		r.sleepUpTo(5 * time.Second)
		r.CutPower(first)
		r.t.Logf("the interrupted recovery returned: %v", <-result)
		r.Restart(first)
		r.forceRecovery(second)
	}
}

// runRound crashes the cluster under load, recovers it without a minority of its nodes, and lets those return.
// It returns a node that took part.
func (r *randomRecovery) runRound(isLossy bool) (survivor int) {
	voters, others := r.splitByRole()
	r.random.Shuffle(len(voters), func(i, j int) { voters[i], voters[j] = voters[j], voters[i] })
	missingCount, silentCount := 1+r.random.IntN(len(voters)/2), r.random.IntN(2)
	silent, reachable := slices.Concat(voters[:missingCount], others[:silentCount]), slices.Concat(voters[missingCount:], others[silentCount:])
	r.t.Logf("voters %v, silent nodes %v, isLossy %v", voters, silent, isLossy)
	version := r.crashNodes(reachable, silent, voters, isLossy)
	r.recoverCluster(reachable)

	var probeCount atomic.Uint64
	survivorCount := len(r.acknowledged)
	stopProbes := r.startLoad(100*time.Millisecond, func(ctx context.Context, client *quire.Client, index int) {
		r.probeNode(ctx, client, index, version+probeCount.Add(1)%8)
		r.mutex.Lock()
		newCommits := r.acknowledged[survivorCount:]
		r.mutex.Unlock()
		if len(newCommits) > 0 {
			r.probeNode(ctx, client, index, newCommits[len(newCommits)-1].version)
		}
	})
	stopCommits := r.startLoad(time.Second, r.commitToken)
	r.sleepUpTo(4 * time.Second)
	r.Heal()
	time.Sleep(3 * failoverTimeout)
	stopCommits()
	stopProbes()
	r.requireNoFailure()
	tokens, err := r.listMarkers(reachable[0])
	if err != nil {
		r.t.Fatalf("list the markers on node %d: %v", reachable[0], err)
	}
	r.checkAnswers(tokens)
	r.requireEveryKindOfAnswer()
	r.answered = nil
	return reachable[0]
}

// Each seed runs one or two recoveries, of which the last may drop commits. Then a node joins, and another
// returns on an image from before the first recovery.
func TestRandomForcedRecoveries(t *testing.T) {
	t.Parallel()
	for seed := range *recoverySeedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				faultTolerance, isLossy := 1+int(seed%2), seed/2%2 == 1
				r := &randomRecovery{unrecordedFixture: startUnrecordedWithTolerance(t, 2*faultTolerance+3, faultTolerance, seed), random: rand.New(rand.NewPCG(seed, 1))}
				var images []*vfs.MemFS
				for index := range r.GetNodeCount() {
					images = append(images, r.CopyDisk(index))
				}
				if seed%3 == 2 {
					r.runRound(false)
				}
				reverted := r.runRound(isLossy)
				added := r.AddNode()
				time.Sleep(failoverTimeout)
				r.ReplaceDisk(reverted, images[reverted])
				r.Restart(reverted)
				time.Sleep(failoverTimeout)
				r.WaitUntilHealthy(repairTimeout)
				version := r.putValues(r.Connect(added), "last")
				for index := range r.GetNodeCount() {
					if !r.requireValuesOrRefusal(index, version, "last") {
						t.Errorf("node %d does not answer at version %d", index, version)
					}
				}
			})
		})
	}
}
