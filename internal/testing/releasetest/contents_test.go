package releasetest

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"net/http"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/palisade-docs/quire"
)

const (
	// loadPrefix has the keys that are written while the earlier release stops.
	loadPrefix    = "load/"
	searchWord    = "budget"
	idempotentKey = "acme/idempotent"
	chosenRequest = `{"id": "chosen", "writes": [{"op": "move", "from": "acme/draft", "to": "acme/final"},
		{"op": "copy", "from": "tree/large", "to": "zoë/large copy"}, {"op": "delete", "key": "tree/00/", "recursive": true}]}`
)

// attributes maps each key to the JSON fields of its ObjectInfo.
type attributes map[string]map[string]any

// contents is what an earlier release acknowledged.
type contents struct {
	release                               string
	bodies, loadBodies                    map[string][]byte
	attributes                            attributes
	storeToken, tenantToken, revokedToken quire.Token
	// chosenVersion is the version of chosenRequest, and idempotentOutput the output of idempotentwrite.
	chosenVersion    quire.Version
	idempotentOutput string
	s3               s3Contents
}

// hasHistory reports whether release, which is an earlier one, has retentions.
func hasHistory(release string) bool {
	return !slices.Contains([]string{"0.1.0", "0.2.0", "0.3.0", "0.4.0"}, release)
}

func generateBody(seed byte, size int) []byte {
	body := make([]byte, size)
	_, _ = rand.NewChaCha8([32]byte{seed}).Read(body)
	return body
}

// generateTree returns empty, inline, single-chunk and multi-chunk bodies under "tree/".
func generateTree() map[string][]byte {
	bodies := map[string][]byte{"tree/empty": {}, "tree/large": generateBody(3, 9<<20)}
	for index := range 1500 {
		key := fmt.Sprintf("tree/%02d/%s %d", index%20, strings.Repeat("résumé ", index%20), index)
		switch index % 3 {
		case 0:
			bodies[key] = fmt.Appendf(nil, "%s %d", searchWord, index)
		case 1:
			bodies[key] = []byte(strings.Repeat(fmt.Sprintf("word%d ", index), index/3) + searchWord)
		default:
			bodies[key] = generateBody(byte(index), index*index/100)
		}
	}
	return bodies
}

func listAttributes(c *cluster, index int) attributes {
	all := attributes{}
	for start := ""; ; {
		encoded, err := c.sendHTTP(index, http.MethodPost, "/quire.v1.StoreService/Read", fmt.Sprintf(`{"lists": [{"recursive": true, "limit": 10000, "start": %q}]}`, start))
		requireNoError(c.t, err)
		page := decodeJSON[struct {
			Lists []struct {
				Entries   []map[string]any
				NextStart string `json:"next_start"`
			}
		}](c.t, encoded).Lists[0]
		for _, entry := range page.Entries {
			all[entry["key"].(string)] = entry
		}
		if start = page.NextStart; start == "" {
			return all
		}
	}
}

// writeContents initializes c, fills it, and leaves an updated backup in the subdirectory "backup".
func writeContents(c *cluster) *contents {
	c.startNodes()
	c.runCLI("cluster", "init", "--timeout", "1m", "--max-shard-bytes", "65536", "--max-index-partition-objects", "500", "--read-window", "10m")
	c.waitUntilBalanced(1)
	createToken := func(arguments ...string) quire.Token {
		return decodeJSON[quire.Token](c.t, c.runCLI(append([]string{"token", "create", "--json"}, arguments...)...))
	}
	written := &contents{
		release: c.release, bodies: generateTree(),
		storeToken: createToken(), tenantToken: createToken("--prefix", "acme/"), revokedToken: createToken("--read-only"),
	}
	for key, body := range written.bodies {
		c.writeFile(key, body)
	}
	c.runCLI("import", "tree", "tree/")
	// The metadata makes more shards than the current release keeps.
	var puts []string
	for index := range 400 {
		puts = append(puts, fmt.Sprintf(`{"op": "put", "key": "metadata/%d/a", "text": "", "metadata": {"note": "%x"}}`, index, generateBody(byte(index), 4000)))
	}
	c.writeFile("request.json", []byte(`{"writes": [`+strings.Join(puts, ",")+`]}`))
	c.runCLI("txn", "request.json")
	if hasHistory(c.release) {
		c.runCLI("retention", "set", "acme/", "24h")
	}
	c.writeFile("draft", []byte("first draft"))
	c.runCLI("put", "acme/draft", "draft", "--metadata", "owner=Zoë", "--content-type", "text/markdown")
	c.runCLI("backup", "backup")
	c.writeFile("request.json", []byte(chosenRequest))
	written.chosenVersion = decodeJSON[quire.Result](c.t, c.runCLI("txn", "request.json", "--json")).Version
	maps.DeleteFunc(written.bodies, func(key string, _ []byte) bool { return strings.HasPrefix(key, "tree/00/") })
	written.idempotentOutput = string(c.runProgram(c.release, "idempotentwrite", written.tenantToken.Secret, idempotentKey))
	maps.Copy(written.bodies, map[string][]byte{"acme/final": c.readFile("draft"), "zoë/large copy": written.bodies["tree/large"], idempotentKey: []byte("line\n")})
	written.s3 = writeS3Contents(c, written.storeToken)
	minShardCount := uint64(28)
	if hasHistory(c.release) {
		// These releases keep as few shards as the current one.
		minShardCount = 6
	}
	c.t.Logf("release %s has %d shards", c.release, c.waitUntilBalanced(minShardCount).ShardCount)
	c.runCLI("token", "revoke", written.revokedToken.AccessKeyID)
	c.runCLI("backup", "backup", "--replace")
	written.attributes = listAttributes(c, 0)
	return written
}

// stopUnderLoad stops all nodes with signal while each receives puts, and returns the acknowledged bodies.
func stopUnderLoad(c *cluster, signal syscall.Signal) map[string][]byte {
	var mutex sync.Mutex
	var writers sync.WaitGroup
	var isStopped atomic.Bool
	bodies := map[string][]byte{}
	for index := range c.roles {
		writers.Go(func() {
			for sequence := 0; !isStopped.Load(); sequence++ {
				key := fmt.Sprintf("%s%d/%d", loadPrefix, index, sequence)
				body := strings.Repeat(key+" ", 1+sequence%2*500)
				if _, err := c.sendHTTP(index, http.MethodPut, "/v1/objects/"+key, body); err != nil {
					time.Sleep(100 * time.Millisecond)
					continue
				}
				mutex.Lock()
				bodies[key] = []byte(body)
				mutex.Unlock()
			}
		})
	}
	defer writers.Wait()
	defer isStopped.Store(true)
	waitForPuts := func(putCount int) {
		waitUntilNoError(c.t, func() error {
			mutex.Lock()
			defer mutex.Unlock()
			if len(bodies) < putCount {
				return fmt.Errorf("%d puts have committed, expected %d", len(bodies), putCount)
			}
			return nil
		})
	}
	if waitForPuts(20); signal == syscall.SIGKILL {
		// This node must fetch commits of the earlier release from nodes of the current one.
		c.stopNodes(signal, len(c.roles)-1)
	}
	mutex.Lock()
	putCount := len(bodies)
	mutex.Unlock()
	waitForPuts(putCount + 30)
	c.stopNodes(signal)
	return bodies
}
