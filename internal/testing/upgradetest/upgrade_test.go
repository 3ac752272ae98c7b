package upgradetest

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

var (
	previousRelease = release.Support{Release: "previous", Min: release.GetSupport().Max, Max: release.GetSupport().Max}
	nextRelease     = release.Support{Release: "next", Min: previousRelease.Max, Max: previousRelease.Max + 1}
)

func requireNoError(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

func requireMessage(t *testing.T, err error, expected string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), expected) {
		t.Fatalf("got error %v, expected one with %q", err, expected)
	}
}

type upgradeFixture struct {
	*testcluster.Cluster
	t        *testing.T
	releases []release.Support
	failures chan error
	// isReadOnly makes each write of a node that starts fail the test.
	isReadOnly bool
}

func startUpgradeFixture(t *testing.T, releases ...release.Support) *upgradeFixture {
	f := &upgradeFixture{t: t, releases: releases, failures: make(chan error, 8)}
	f.Cluster = testcluster.Start(t, testcluster.Options{
		NodeCount: len(releases), OnNodeFailure: func(_ int, err error) { f.failures <- err },
		ConfigureNode: func(index int, config *node.Config) {
			if config.Support = f.releases[index]; f.isReadOnly {
				config.FS = errorfs.Wrap(config.FS, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
						t.Errorf("node %d wrote %s", index, operation.Path)
					}
					return nil
				}))
			}
		},
	})
	return f
}

func (f *upgradeFixture) restartOnRelease(index int, support release.Support) {
	f.releases[index] = support
	f.Restart(index)
	f.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool {
		return status.Healthy && status.Nodes[index].Release == support.Release
	})
	_, err := f.Connect(index).Put(f.t.Context(), fmt.Sprint(index), []byte(support.Release))
	requireNoError(f.t, err)
}

func (f *upgradeFixture) waitForClusterVersion(version release.ClusterVersion, expectedNotice string) {
	f.t.Helper()
	f.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool {
		return status.ClusterVersion == int(version) && strings.Contains(strings.Join(status.Notices, "\n"), expectedNotice)
	})
}

func TestNodeCanGoBackUntilTheUpgradeIsFinalized(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startUpgradeFixture(t, nextRelease, previousRelease, previousRelease)
		client := f.Connect()
		f.waitForClusterVersion(previousRelease.Max, "nodes [2 3] still run the earlier release")
		_, err := client.FinalizeUpgrade(t.Context())
		requireMessage(t, err, "nodes [2 3] run a release without")
		f.restartOnRelease(1, nextRelease)
		f.restartOnRelease(2, nextRelease)
		f.waitForClusterVersion(previousRelease.Max, "finalize-upgrade")
		f.restartOnRelease(2, previousRelease)
		f.restartOnRelease(2, nextRelease)

		f.Stop(2)
		oldImage := f.CopyDisk(2)
		_, err = client.FinalizeUpgrade(t.Context())
		requireMessage(t, err, "nodes [3] are down")
		f.restartOnRelease(2, nextRelease)
		for range 2 {
			if version, err := client.FinalizeUpgrade(t.Context()); err != nil || version != int(nextRelease.Max) {
				t.Fatalf("FinalizeUpgrade returned version %d and error %v, expected %d", version, err, nextRelease.Max)
			}
		}

		f.CutPower(0, 1, 2)
		for index := range f.releases {
			f.releases[index], f.isReadOnly = previousRelease, true
			f.Restart(index)
			requireMessage(t, <-f.failures, fmt.Sprintf("requires cluster version %d, but release previous implements at most", nextRelease.Max))
			f.releases[index], f.isReadOnly = nextRelease, false
			f.Restart(index)
		}
		f.WaitUntilHealthy(time.Minute)
		f.waitForClusterVersion(nextRelease.Max, "")

		f.ReplaceDisk(2, oldImage)
		f.releases[2] = previousRelease
		f.Restart(2)
		f.WaitForStatus(time.Minute, func(status *quire.ClusterStatus) bool {
			return len(status.Problems) > 0 && strings.Contains(status.Problems[0], "runs release previous, which cannot serve")
		})
		f.restartOnRelease(2, nextRelease)
		if len(f.failures) > 0 {
			t.Errorf("a node failed: %v", <-f.failures)
		}
	})
}

func TestInterruptedFinalizationActivatesNothingEarly(t *testing.T) {
	for _, delay := range []time.Duration{20 * time.Millisecond, 150 * time.Millisecond, 300 * time.Millisecond, time.Second} {
		synctest.Test(t, func(t *testing.T) {
			f := startUpgradeFixture(t, nextRelease, nextRelease, previousRelease)
			f.restartOnRelease(2, nextRelease)
			client := f.Connect()
			ctx, cancel := context.WithTimeout(t.Context(), delay)
			defer cancel()
			if _, err := client.FinalizeUpgrade(ctx); err != nil && !errors.Is(err, quire.ErrOutcomeUnknown) {
				t.Fatalf("an interrupt after %v returned error %v, expected outcome_unknown", delay, err)
			}
			f.CutPower(2)
			f.releases[2] = previousRelease
			f.Restart(2)
			if len(f.failures) == 0 {
				if _, err := client.FinalizeUpgrade(t.Context()); err == nil {
					t.Fatalf("after an interrupt at %v, the upgrade was finalized although the previous release could start", delay)
				}
			}
			f.restartOnRelease(2, nextRelease)
			_, err := client.FinalizeUpgrade(t.Context())
			requireNoError(t, err)
			f.waitForClusterVersion(nextRelease.Max, "")
		})
	}
}

func TestReleaseCannotBeSkipped(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startUpgradeFixture(t, previousRelease)
		f.releases[0], f.isReadOnly = release.Support{Release: "after next", Min: nextRelease.Max, Max: nextRelease.Max + 1}, true
		f.Restart(0)
		requireMessage(t, <-f.failures, "upgrade one release at a time")
	})
}

// serveLegacyNode answers at address as a node of release 0.4.0 without a leader does.
func serveLegacyNode(t *testing.T, cluster *testcluster.Cluster, address string) {
	listener, err := cluster.Network.Listen(address)
	requireNoError(t, err)
	public := transport.NewServer(nil)
	api.GetEndpoints.Handle(public, func(context.Context, *quirev1.GetEndpointsRequest) (*quirev1.GetEndpointsResponse, error) {
		return nil, errcode.New(errcode.Unavailable, "the node is starting")
	})
	api.GetClusterStatus.Handle(public, func(context.Context, *quirev1.GetClusterStatusRequest) (*quirev1.GetClusterStatusResponse, error) {
		return nil, errcode.New(errcode.Unavailable, "the disk may be an old image; run `quire cluster recover`")
	})
	server := &http.Server{Handler: http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) {
		if request.URL.Path == transport.ClientPath {
			public.ServeHTTP(writer, request)
			return
		}
		transport.WriteRefusal(writer, errcode.New(errcode.Unavailable, "this node serves peers at /quire/peer/5, not %s; all nodes must run the same release", request.URL.Path))
	})}
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(func() {
		_ = server.Close()
		public.Close()
	})
}

func TestPartialUpgradeNamesItsCauseFirstAndOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		cluster.CutPower(0, 1, 2)
		serveLegacyNode(t, cluster, cluster.GetAddress(2))
		cluster.Restart(0)
		cluster.Restart(1)
		for _, client := range []*quire.Client{cluster.Connect(0), cluster.Connect(0, 1), cluster.Connect()} {
			_, statusErr := client.GetClusterStatus(t.Context())
			plan, err := client.PlanRecovery(t.Context())
			requireNoError(t, err)
			for _, message := range []string{fmt.Sprint(statusErr), plan.Obstacle} {
				const cause = "runs release 0.4.0 or earlier"
				if strings.Count(message, cause) != 1 || strings.Index(message, cause) > 60 || strings.Contains(message, "recover") || strings.Contains(message, "image") {
					t.Errorf("got message %q, expected only the cause %q and its step", message, cause)
				}
			}
			if !plan.HasReleaseMismatch || slices.ContainsFunc(plan.Voters, func(voter quire.VoterStatus) bool { return strings.Contains(voter.WaitReason, "recover") }) {
				t.Errorf("got plan %+v, expected a release mismatch and no advice to recover", plan)
			}
		}
	})
}

func TestOneCallFinalizesTheUpgrade(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		f := startUpgradeFixture(t, nextRelease, nextRelease, previousRelease)
		f.restartOnRelease(2, nextRelease)
		f.waitForClusterVersion(previousRelease.Max, "finalize-upgrade")
		dial := f.Network.NewDialer(testcluster.ClientAddress)
		httpClient := &http.Client{Transport: &http.Transport{
			DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		}}
		response, err := httpClient.Post("http://"+f.GetAddress(0)+"/quire.v1.ClusterService/FinalizeUpgrade", "application/json", strings.NewReader("{}"))
		requireNoError(t, err)
		defer response.Body.Close()
		if response.StatusCode != http.StatusOK {
			t.Fatalf("FinalizeUpgrade returned status %d", response.StatusCode)
		}
		f.waitForClusterVersion(nextRelease.Max, "")
	})
}

func TestNodeServesOnlyWithAnAdjacentRelease(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const step = "runs release 0.5.0, which cannot serve with release"
		skipped := release.Support{Release: "0.5.0", Min: release.BaseClusterVersion, Max: release.BaseClusterVersion}
		// A client refuses the skipped release, so its data is written by a node that allows a rollback to it.
		f := &upgradeFixture{t: t, releases: make([]release.Support, 3)}
		f.Cluster = testcluster.Start(t, testcluster.Options{NodeCount: len(f.releases), ConfigureNode: func(index int, config *node.Config) {
			config.Support, config.InitialClusterVersion = f.releases[index], release.BaseClusterVersion
		}})
		_, err := f.Connect().Put(t.Context(), "key", []byte("body"))
		requireNoError(t, err)
		f.CutPower(0, 1, 2)
		for index := range f.releases {
			f.releases[index] = skipped
			f.Restart(index)
		}
		time.Sleep(time.Minute)
		f.releases[0] = release.GetSupport()
		f.Restart(0)
		time.Sleep(10 * time.Second)
		_, err = f.Connect(0).GetClusterStatus(t.Context())
		requireMessage(t, err, step)
		requireMessage(t, err, "upgrade all nodes to the release in between first")

		f.CutPower(0, 1, 2)
		for index := range f.releases {
			f.releases[index] = release.GetSupport()
			f.Restart(index)
		}
		f.WaitUntilHealthy(time.Minute)
		_, err = f.Connect().Get(t.Context(), "key")
		requireNoError(t, err)
	})
}
