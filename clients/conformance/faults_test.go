package conformance

import (
	"fmt"
	"path"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func (s scenario) buildProxyConfig(proxy *faultProxy) clientConfig {
	config := s.config
	config.Endpoints, config.UseDiscovery = []string{proxy.address}, false
	return config
}

func testLostResponse(t *testing.T, s scenario) {
	proxy := startProxy(t, s.config.Endpoints[0])
	d := connectDriver(t, s.language, s.buildProxyConfig(proxy))
	d.runCommand(s.newTransaction("increment ~/counter"))
	var fault sync.WaitGroup
	defer fault.Wait()
	startFault := sync.OnceFunc(func() {
		proxy.setMode(dropResponses)
		fault.Go(func() {
			// The fault ends with the commit. The deadline covers a busy node that has refused the request.
			for deadline := time.Now().Add(10 * time.Second); s.checkBody(t, s.prefix+"counter", "2") != nil && time.Now().Before(deadline); {
				time.Sleep(pollInterval)
			}
			proxy.resetConnections()
		})
	})
	result := d.runCommand(s.newTransaction("increment ~/counter", "pause").withPauseHandler(startFault))
	info, err := s.rootClient.Stat(t.Context(), s.prefix+"counter")
	requireNoError(t, err)
	requireEqual(t, "version", result.Version, info.Version)
	requireNoError(t, s.checkBody(t, s.prefix+"counter", "2"))
}

func testUnresponsiveNode(t *testing.T, s scenario) {
	proxy := startProxy(t, s.config.Endpoints[0])
	config := s.buildProxyConfig(proxy)
	config.UseDiscovery = true
	d := connectDriver(t, s.language, config)
	d.runCommand(s.newTransaction("increment ~/counter", "pause").withPauseHandler(func() { proxy.setMode(holdRequests) }))
	requireNoError(t, s.checkBody(t, s.prefix+"counter", "1"))
}

// The other cluster accepts the root token, and refuses the other one.
func testForeignNode(t *testing.T, s scenario) {
	token, err := s.rootClient.CreateToken(t.Context(), quire.TokenOptions{Prefix: s.prefix, Separate: true})
	requireNoError(t, err)
	for index, credential := range []string{s.config.Token, token.GetCredential()} {
		proxy := startProxy(t, s.config.Endpoints[0])
		config := s.buildProxyConfig(proxy)
		config.Token, config.UseDiscovery = credential, true
		d := connectDriver(t, s.language, config)
		proxy.setTarget(s.foreignCluster.config.Endpoints[0])
		// A client that sees the connection close only during its next request checks the cluster for that reason.
		time.Sleep(100 * time.Millisecond)
		d.runCommand(s.newTransaction("increment ~/counter"))
		requireNoError(t, s.checkBody(t, s.prefix+"counter", strconv.Itoa(index+1)))
	}

	config := s.config
	config.Token, config.Endpoints = token.GetCredential(), []string{s.foreignCluster.config.Endpoints[0], s.config.Endpoints[0]}
	// The order of the seeds is random.
	for range 4 {
		requireValues(t, connectDriver(t, s.language, config).runCommand(s.newTransaction("get ~/counter")), "2")
	}
}

// abandonCommit returns a driver whose put of ~/d/key has failed with outcome_unknown under mode. On a busy
// machine the client's timeout may pass before it sends the commit, so the setup is repeated with a longer one.
func (s scenario) abandonCommit(t *testing.T, mode proxyMode) (*driver, *faultProxy, reply) {
	for timeoutMs := 3000; ; timeoutMs *= 2 {
		proxy := startProxy(t, s.config.Endpoints[0])
		config := s.buildProxyConfig(proxy)
		config.TimeoutMs = timeoutMs
		d, result := startDriver(t, s.language, config)
		if result.Code == "" {
			// This commit opens the connections that the next one uses.
			result = d.tryCommand(s.newTransaction("increment ~/setup"))
		}
		if result.Code == "" {
			result = d.tryCommand(s.newTransaction("get ~/other", "put ~/d/key abandoned", "pause").withPauseHandler(func() { proxy.setMode(mode) }))
			if result.Code == "outcome_unknown" {
				return d, proxy, result
			}
			if proxy.deliverHeldRequests(); s.checkBody(t, s.prefix+"d/key", "abandoned") == nil {
				t.Fatalf("a commit without a response took effect, and its code is %q (%s)", result.Code, result.Message)
			}
		}
		if timeoutMs > s.config.TimeoutMs/4 {
			t.Fatalf("the setup failed with code %q (%s)", result.Code, result.Message)
		}
	}
}

func testUnknownOutcome(t *testing.T, s scenario) {
	_, _, failure := s.abandonCommit(t, dropResponses)
	d := connectDriver(t, s.language, s.config)
	outcome := d.runCommand(command{Operation: "resolve", ID: failure.ID, Version: failure.Version})
	listing, err := s.rootClient.List(t.Context(), s.prefix+"d/")
	requireNoError(t, err)
	var commitVersion uint64
	for _, entry := range listing.Entries {
		commitVersion = entry.Version
	}
	requireEqual(t, "resolved version", outcome.Version, commitVersion)
}

func testCloseDuringCommit(t *testing.T, s scenario) {
	proxy := startProxy(t, s.config.Endpoints[0])
	d := connectDriver(t, s.language, s.buildProxyConfig(proxy))
	d.runCommand(s.newTransaction("increment ~/setup"))
	requireEqual(t, "IsPaused", d.exchangeMessage(s.newTransaction("get ~/other", "put ~/key body", "pause", "close")).IsPaused, true)
	proxy.setMode(dropResponses)
	requireNoError(t, d.encoder.Encode(struct{}{}))
	// The deadline covers a busy node that has refused the request.
	isCommitted := false
	for deadline := time.Now().Add(10 * time.Second); !isCommitted && time.Now().Before(deadline); time.Sleep(pollInterval) {
		isCommitted = s.checkBody(t, s.prefix+"key", "body") == nil
	}
	if result := d.exchangeMessage(struct{}{}); isCommitted {
		requireCode(t, result, "outcome_unknown")
		outcome, err := s.rootClient.ResolveOutcome(t.Context(), result.ID, result.Version)
		requireNoError(t, err)
		requireEqual(t, "Committed", outcome.Committed, true)
	}
}

func testLateCommit(t *testing.T, s scenario) {
	_, proxy, failure := s.abandonCommit(t, holdRequests)
	s.putObject(t, s.prefix+"d/key", "newer")
	proxy.deliverHeldRequests()
	outcome := connectDriver(t, s.language, s.config).runCommand(command{Operation: "resolve", ID: failure.ID, Version: failure.Version})
	requireEqual(t, "resolved version", outcome.Version, 0)
	requireNoError(t, s.checkBody(t, s.prefix+"d/key", "newer"))
}

// A recursive delete does not write an absent key, so the guard version alone would admit the late put.
func testLateCommitAfterOwnDelete(t *testing.T, s scenario) {
	d, proxy, _ := s.abandonCommit(t, holdRequests)
	proxy.setMode(forwardAll)
	waitUntil(t, func() error {
		if result := d.tryCommand(s.newTransaction("delete-r ~/d/")); result.Code != "" {
			return fmt.Errorf("%s: %s", result.Code, result.Message)
		}
		return nil
	})
	proxy.deliverHeldRequests()
	listing, err := s.rootClient.List(t.Context(), s.prefix+"d/")
	requireNoError(t, err)
	requireEqual(t, "entry count", len(listing.Entries), 0)
}

// All clients know only the leader's address. They increment and watch one counter while the leader is killed.
func testLeaderKill(t *testing.T, c *cluster) {
	const prefix, key, incrementCount = "kill/", "kill/counter", 20
	config, leader := c.config, c.waitForHealthyLeader(t)
	config.Endpoints = []string{leader}
	startVersion, totalCount := c.putObject(t, key, "0"), 2*incrementCount*len(driverCommands)
	var (
		mutex                  sync.Mutex
		versions               []uint64
		watches                []reply
		workers, beforeFailure sync.WaitGroup
	)
	// Each worker calls markReady once the leader may be killed.
	startWorker := func(name string, runWorker func(d *driver, markReady func())) {
		beforeFailure.Add(1)
		markReady := sync.OnceFunc(beforeFailure.Done)
		workers.Go(func() {
			defer markReady()
			t.Run(name, func(t *testing.T) { runWorker(connectDriver(t, path.Dir(name), config), markReady) })
		})
	}
	killLeader := sync.OnceFunc(func() { killProcess(c.processes[leader]) })
	beforeFailure.Add(1)
	for language := range driverCommands {
		startWorker(language+"/watch", func(d *driver, markReady func()) {
			markReady()
			events := d.runCommand(command{Operation: "watch", Prefix: prefix, Version: startVersion, Count: totalCount})
			mutex.Lock()
			defer mutex.Unlock()
			watches = append(watches, events)
		})
		for _, hasKey := range []bool{false, true} {
			startWorker(fmt.Sprintf("%s/hasIdempotencyKey=%t", language, hasKey), func(d *driver, markReady func()) {
				index := 0
				// After a failure, the watches still need their events to end.
				defer func() {
					for ; index < incrementCount; index++ {
						c.putObject(d.t, prefix+"padding", "")
					}
				}()
				for ; index < incrementCount; index++ {
					if index == incrementCount/2 {
						markReady()
						beforeFailure.Wait()
					}
					request := newTransaction("increment " + key)
					if hasKey {
						request.IdempotencyKey = fmt.Sprintf("%s-%d", language, index)
					}
					result := d.runCommand(request)
					if index == incrementCount/2 {
						// The commits of the other writers are in flight.
						killLeader()
					}
					mutex.Lock()
					versions = append(versions, result.Version)
					mutex.Unlock()
				}
			})
		}
	}
	beforeFailure.Done()
	workers.Wait()
	requireNoError(t, c.checkBody(t, key, strconv.Itoa(totalCount)))
	slices.Sort(versions)
	var expected []string
	for _, version := range versions {
		expected = append(expected, formatEvent(version, 1))
	}
	for _, events := range watches {
		requireValues(t, events, expected...)
	}
}
