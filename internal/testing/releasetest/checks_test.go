package releasetest

import (
	"bytes"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
)

var finishedCyclePattern = regexp.MustCompile(`(?m)^quire_collector_cycles_total [1-9]`)

// checkAttributes compares the listing of node index with that of the earlier release, except for ignoredFields.
func checkAttributes(c *cluster, index int, expected attributes, ignoredFields ...string) {
	actual := listAttributes(c, index)
	for key := range actual {
		if expected[key] == nil && !strings.HasPrefix(key, loadPrefix) {
			c.t.Fatalf("node %d lists the unexpected key %q", index, key)
		}
	}
	for key, fields := range expected {
		for name, value := range fields {
			if !slices.Contains(ignoredFields, name) && !reflect.DeepEqual(actual[key][name], value) {
				c.t.Fatalf("node %d lists key %q with %s %v, expected %v", index, key, name, actual[key][name], value)
			}
		}
	}
}

func checkBodies(c *cluster, client *quire.Client, expectedBodies map[string][]byte) {
	var readers errgroup.Group
	readers.SetLimit(16)
	for key, expected := range expectedBodies {
		readers.Go(func() error {
			stored, err := client.Get(c.t.Context(), key)
			if err == nil && !bytes.Equal(stored.Body, expected) {
				return fmt.Errorf("key %q has the body %.40q, expected %.40q", key, stored.Body, expected)
			}
			return err
		})
	}
	requireNoError(c.t, readers.Wait())
}

func checkSearches(c *cluster, client *quire.Client, bodies map[string][]byte) {
	listing, err := client.List(c.t.Context(), "")
	requireNoError(c.t, err)
	for _, search := range []struct {
		query quire.Query
		isHit func(key string) bool
	}{
		{quire.MatchText(searchWord), func(key string) bool { return bytes.Contains(bodies[key], []byte(searchWord)) }},
		{quire.MatchPrefix("tree/"), func(key string) bool { return strings.HasPrefix(key, "tree/") }},
		{quire.MatchPath("**/large*"), func(key string) bool { return strings.Contains(key, "/large") }},
	} {
		answer, err := client.Search(c.t.Context(), search.query, quire.WithMinVersion(listing.Version), quire.WithMaxWait(waitTimeout), quire.WithPageSize(10_000))
		requireNoError(c.t, err)
		var keys []string
		for _, hit := range answer.Hits {
			if !strings.HasPrefix(hit.Key, recorderPrefix) {
				keys = append(keys, hit.Key)
			}
		}
		slices.Sort(keys)
		if expected := slices.DeleteFunc(slices.Sorted(maps.Keys(bodies)), func(key string) bool { return !search.isHit(key) }); !slices.Equal(keys, expected) {
			c.t.Errorf("the %d hits of %+v differ from the %d expected keys", len(keys), search.query, len(expected))
		}
	}
}

// checkOutcomes resends both transactions with the programs of the earlier and of the current release. A second
// effect would fail the move, or change the body of idempotentKey. A restore gives the outcomes new versions.
func checkOutcomes(c *cluster, written *contents, tenantToken quire.Token, isRestored bool) {
	for _, release := range []string{written.release, currentRelease} {
		version := decodeJSON[quire.Result](c.t, c.runProgram(release, "quire", "txn", "request.json", "--json")).Version
		output := c.runProgram(release, "idempotentwrite", tenantToken.Secret, idempotentKey)
		if !isRestored && (version != written.chosenVersion || string(output) != written.idempotentOutput) {
			c.t.Errorf("the resends by release %s returned versions %d and %q, expected %d and %q", release, version, output, written.chosenVersion, written.idempotentOutput)
		}
	}
}

func checkTokens(c *cluster, written *contents) {
	for _, access := range []struct {
		token    quire.Token
		expected error
	}{{written.storeToken, nil}, {written.tenantToken, quire.ErrPermissionDenied}, {written.revokedToken, quire.ErrUnauthenticated}} {
		config := c.config
		config.Token = access.token.Secret
		client, err := quire.Connect(c.t.Context(), config)
		if err == nil {
			_, err = client.Stat(c.t.Context(), "tree/empty")
			requireNoError(c.t, client.Close())
		}
		if !errors.Is(err, access.expected) {
			c.t.Errorf("a read with token %v returned %v, expected %v", access.token, err, access.expected)
		}
	}
}

// checkOldVersion reads the state before chosenRequest.
func checkOldVersion(c *cluster, written *contents) {
	if body := c.runCLI("get", "acme/draft", "--at", fmt.Sprint(written.chosenVersion-1)); !bytes.Equal(body, written.bodies["acme/final"]) {
		c.t.Errorf("acme/draft has the body %q at version %d", body, written.chosenVersion-1)
	}
}

// checkPast reads the state before chosenRequest, and its changes from the journal.
func checkPast(c *cluster, client *quire.Client, written *contents) {
	checkOldVersion(c, written)
	const expectedChangeCount = 3 + 1500/20
	for event, err := range client.Watch(c.t.Context(), "", quire.AfterVersion(written.chosenVersion-1)) {
		if err != nil || event.Version != written.chosenVersion || len(event.Changes) != expectedChangeCount {
			c.t.Errorf("the watch yielded %d changes of version %d with error %v, expected %d of version %d", len(event.Changes), event.Version, err, expectedChangeCount, written.chosenVersion)
		}
		break
	}
}

// checkNewFeatures applies usage and history to the objects of the earlier release. It leaves every body as it was.
func checkNewFeatures(c *cluster, client *quire.Client, written *contents) {
	var objectCount, byteCount int64
	for key, body := range written.bodies {
		if strings.HasPrefix(key, "tree/") {
			objectCount, byteCount = objectCount+1, byteCount+int64(len(body))
		}
	}
	if usage, err := client.GetUsage(c.t.Context(), "tree/", 0); err != nil || usage.ObjectCount != objectCount || usage.Bytes != byteCount {
		c.t.Errorf("the usage is %+v with error %v, expected %d objects and %d bytes", usage, err, objectCount, byteCount)
	}
	version, err := client.SetRetention(c.t.Context(), "tree/", time.Hour)
	requireNoError(c.t, err)
	c.runCLI("rm", "tree", "--recursive")
	c.runCLI("revert", "tree", "--recursive", "--at", fmt.Sprint(version))
}

// collectGarbage ends the upload leases of the earlier release, and waits for a collection cycle, which must spare every live chunk.
func collectGarbage(c *cluster) {
	c.runCLI("cluster", "configure", "--conflict-window", "3s", "--read-window", "3s", "--upload-lease", "3s")
	time.Sleep(5 * time.Second)
	// A new leader collects after a quarter of the read window.
	c.stopNodes(syscall.SIGKILL)
	c.startNodes()
	c.waitUntilBalanced(1)
	waitUntilNoError(c.t, func() error {
		for index := range c.roles {
			if metrics, err := c.sendHTTP(index, http.MethodGet, "/metrics", ""); err != nil || finishedCyclePattern.Match(metrics) {
				return err
			}
		}
		return errors.New("no node has finished a collection cycle")
	})
	c.runCLI("cluster", "configure", "--conflict-window", "30s", "--read-window", "2m", "--upload-lease", "10m")
}

// checkLogs detects a node that rejects a file and copies the data from its peers, which no read would reveal.
func checkLogs(c *cluster, releases ...string) {
	for _, release := range releases {
		for index := range c.roles {
			for line := range bytes.Lines(c.readFile(fmt.Sprintf("%s-node-%d.log", release, index))) {
				if bytes.Contains(line, []byte("level=ERROR")) {
					c.t.Errorf("node %d of release %s logged %s", index, release, line)
				}
			}
		}
	}
}
