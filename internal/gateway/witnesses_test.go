package gateway_test

import (
	"context"
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// listingCaller lists folder, calls interfere, and reports whether its one attempt then commits.
type listingCaller func(f *fixture, folder string, interfere func() quire.Version) bool

func newKeyDelete(key string) *quirev1.Write {
	return newDelete(&quirev1.Delete{Key: key})
}

func (f *fixture) newListingRequest(folder, writtenKey string) *quirev1.CommitRequest {
	request := newRequest(newPut(writtenKey, ""))
	request.Id, request.Snapshot = rand.Text(), f.commitWrites(newPut("other", ""))
	request.Reads = []*quirev1.ReadDependency{{Target: &quirev1.ReadDependency_Listing{Listing: folder}}}
	return request
}

// newRawCaller passes its request and the version of the interfering commit to prepareRequest.
func newRawCaller(prepareRequest func(*quirev1.CommitRequest, quire.Version)) listingCaller {
	return func(f *fixture, folder string, interfere func() quire.Version) bool {
		request := f.newListingRequest(folder, "result")
		prepareRequest(request, interfere())
		firstGuardVersion, response := request.GuardVersion, f.decideRequest(1, request)
		if firstGuardVersion != 0 && response.HasNewerWrite {
			request.GuardVersion, request.GuardGroup, request.TurnTicket = response.GuardVersion, response.GuardGroup, response.TurnTicket
			response = f.decideRequest(1, request)
		}
		request.GuardVersion, request.GuardGroup, request.TurnTicket = firstGuardVersion, 0, 0
		if resent := f.decideRequest(2, request).Outcome; response.Outcome == nil || !proto.Equal(resent, response.Outcome) {
			f.Errorf("the response is %v, and the outcome of a resend is %v", response, resent)
		}
		return response.Outcome.GetCommitted()
	}
}

func newGoCaller(manifestKey func(folder string) string, options ...quire.TxOption) listingCaller {
	return func(f *fixture, folder string, interfere func() quire.Version) bool {
		tx := f.client.Begin(options...)
		if _, err := tx.List(f.Context(), folder); err != nil {
			f.Fatal(err)
		}
		interfere()
		tx.Put(manifestKey(folder), nil)
		_, err := tx.Commit(f.Context())
		if err != nil && !errors.Is(err, quire.ErrConflict) {
			f.Fatal(err)
		}
		return err == nil
	}
}

func getInnerManifestKey(folder string) string { return folder + "manifest" }
func getOuterManifestKey(string) string        { return "result" }

var listingCallers = map[string]listingCaller{
	"gateway guard":     newRawCaller(func(*quirev1.CommitRequest, quire.Version) {}),
	"guard at snapshot": newRawCaller(func(request *quirev1.CommitRequest, _ quire.Version) { request.GuardVersion = request.Snapshot }),
	"newer guard":       newRawCaller(func(request *quirev1.CommitRequest, version quire.Version) { request.GuardVersion = version }),
	"no writes":         newRawCaller(func(request *quirev1.CommitRequest, _ quire.Version) { request.Writes = nil }),
	"write dependency":  newRawCaller(func(request *quirev1.CommitRequest, _ quire.Version) { request.DependsOnWrites = true }),
	"Go, listed write":  newGoCaller(getInnerManifestKey),
	"Go, unread write":  newGoCaller(getOuterManifestKey),
}

// checkWitnessWrites runs one transaction for each change of a child prefix, which follows childCount others.
func (f *fixture) checkWitnessWrites(name string, runCaller listingCaller, childCount int, ignoresOverwrites bool) {
	folder := rand.Text() + "/"
	child := folder + "z/"
	f.commitWrites(generateWrites(childCount, func(index int) *quirev1.Write { return newPut(fmt.Sprint(folder, index, "/a"), "") })...)
	for _, test := range []struct {
		name       string
		writes     []*quirev1.Write
		isExpected bool
	}{
		{"overwrite", []*quirev1.Write{newPut(child+"a", "new")}, ignoresOverwrites},
		{"new sibling", []*quirev1.Write{newPut(child+"b", "")}, true},
		{"move of the child prefix", []*quirev1.Write{newMove(&quirev1.Transfer{From: child, To: "moved/", Recursive: true, Overwrite: true})}, false},
		{"deletion", []*quirev1.Write{newKeyDelete(child + "a")}, false},
		{"overwrite and deletion", []*quirev1.Write{newPut(child+"a", "new"), newKeyDelete(child + "a")}, false},
		{"overwrite and new child prefix", []*quirev1.Write{newPut(child+"a", "new"), newPut(folder+"y/a", "")}, false},
	} {
		f.commitWrites(newPut(child+"a", "old"))
		isCommitted := runCaller(f, folder, func() (version quire.Version) {
			for _, write := range test.writes {
				version = f.commitWrites(write)
			}
			return version
		})
		if isCommitted != test.isExpected {
			f.Errorf("%s, %d child prefixes, after %s: isCommitted is %t", name, childCount+1, test.name, isCommitted)
		}
	}
}

func TestListingDependsOnlyOnTheExistenceOfItsWitnesses(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		for name, runCaller := range listingCallers {
			// The second record is a large one.
			f.checkWitnessWrites(name, runCaller, 1, true)
			f.checkWitnessWrites(name, runCaller, 100, true)
		}
		f.checkWitnessWrites("several reads", listingCallers["newer guard"], 2100, true)
		f.checkWitnessWrites("future guard", newRawCaller(func(request *quirev1.CommitRequest, _ quire.Version) { request.GuardVersion = math.MaxUint64 }), 1, false)
	})
}

func TestGoClientSendsWitnessesAsKeysBeforeFinalization(t *testing.T) {
	configureNode := func(_ int, config *node.Config) { config.InitialClusterVersion = release.ClusterVersion6 }
	runWithOptions(t, testcluster.Options{NodeCount: 3, ConfigureNode: configureNode}, func(f *fixture) {
		f.checkWitnessWrites("Go", newGoCaller(getInnerManifestKey), 1, false)
		f.checkWitnessWrites("listing", listingCallers["gateway guard"], 1, true)
	})
}

func TestSlowListingCommitsAtOnceWhileItsWitnessIsOverwritten(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		writers := lifetime.NewGroup()
		defer writers.Stop()
		for range 4 {
			writers.Start(func(ctx context.Context) {
				for lifetime.Sleep(ctx, time.Millisecond) {
					_, _ = f.client.Put(f.Context(), "acme/project/logs/current", nil)
				}
			})
		}
		time.Sleep(50 * time.Millisecond)
		client := f.connectWithDelay(20 * time.Millisecond)
		for _, folder := range []string{"acme/project/", "acme/project/log"} {
			f.requireSlowCommit(client, 50*time.Millisecond, 1, func(tx *quire.Tx) error {
				_, err := tx.List(f.Context(), folder)
				return err
			})
		}
	})
}

func TestFollowerOfAWriteGroupAbortsWithoutItsWitness(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		f.commitWrites(newPut("d/sub/a", ""))
		follower := f.newListingRequest("d/", "result")
		leader := follower.CloneVT()
		leader.Id, leader.Reads = "leader", nil
		leader.WriteGroup, follower.WriteGroup = &quirev1.WriteGroup{Id: 1, Size: 2}, &quirev1.WriteGroup{Id: 1, Size: 2, Index: 1}
		f.commitWrites(newKeyDelete("d/sub/a"))
		tasks := lifetime.NewGroup()
		defer tasks.Stop()
		tasks.Start(func(ctx context.Context) { _, _ = api.Commit.Call(ctx, f.peers[0], leader) })
		if response := f.decideRequest(0, follower); response.Outcome == nil || response.Outcome.Committed {
			f.Errorf("the response is %v, expected an abort", response)
		}
	})
}
