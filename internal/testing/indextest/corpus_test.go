package indextest

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"maps"
	"math/rand/v2"
	"os"
	"path"
	"reflect"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/synctest"
	"time"
	"unicode/utf8"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/index/analysis"
	"github.com/palisade-docs/quire/internal/index/textquery"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	corpusVariable   = "QUIRE_TEXT_CORPUS"
	corpusSampleSize = 40
	importBatchSize  = 64
)

// samplePatterns find a word between spaces, or a run of Han characters, without the tokenizer.
var samplePatterns = []*regexp.Regexp{
	regexp.MustCompile(` (\p{Latin}{4,20}) (\p{Latin}{3,20}) `),
	regexp.MustCompile(` (\p{Cyrillic}{4,20}) (\p{Cyrillic}{3,20}) `),
	regexp.MustCompile(`([\x{4e00}-\x{9fff}]{2})([\x{4e00}-\x{9fff}]{2})`),
}

// corpusObject is the expected state of one key.
type corpusObject struct {
	body []byte
	// terms is nil unless isText.
	terms  []string
	isText bool
}

// corpusQuery is a query with the keys that a scan finds, in key order.
type corpusQuery struct {
	description  string
	query        quire.Query
	scope        string
	expectedKeys []string
}

// corpus is a cluster and a copy of its objects.
type corpus struct {
	*testing.T
	client  *quire.Client
	objects map[string]*corpusObject
	random  *rand.Rand
	version uint64
}

func TestRealTextAgreesWithScan(t *testing.T) {
	directory := os.Getenv(corpusVariable)
	if directory == "" {
		t.Skipf("set %s to a directory of plain text files", corpusVariable)
	}
	synctest.Test(t, func(t *testing.T) {
		client := testcluster.Start(t, testcluster.Options{NodeCount: 3}).Connect()
		c := &corpus{T: t, client: client, objects: map[string]*corpusObject{}, random: rand.New(rand.NewPCG(1, 1))}
		c.importFiles(os.DirFS(directory))
		c.changeObjects()
		c.tokenizeObjects()
		queries := c.generateQueries()
		incremental := c.checkQueries("incremental", queries)
		for _, replacement := range []struct {
			name         string
			startRebuild func(context.Context) error
		}{{"rebuilt", client.RebuildIndexes}, {"dropped", client.DropIndexes}} {
			c.requireNoError(replacement.startRebuild(t.Context()))
			c.waitUntilFollowing()
			if !reflect.DeepEqual(c.checkQueries(replacement.name, queries), incremental) {
				t.Errorf("the %s indexes differ from the incremental ones in order, scores or snippets", replacement.name)
			}
		}
	})
}

func (c *corpus) requireNoError(err error) {
	c.Helper()
	if err != nil {
		c.Fatal(err)
	}
}

func (c *corpus) commitWrites(addWrites func(*quire.Tx)) {
	result, err := c.client.Transact(c.Context(), func(tx *quire.Tx) error {
		addWrites(tx)
		return nil
	})
	c.requireNoError(err)
	c.version = result.Version
	time.Sleep(100 * time.Millisecond) // Each transaction gets its own round of the builders.
}

// importFiles stores each file under a random initial, so that all partitions have some.
func (c *corpus) importFiles(files fs.FS) {
	c.requireNoError(fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil || !entry.Type().IsRegular() {
			return err
		}
		body, err := fs.ReadFile(files, name)
		c.objects[c.drawInitial()+name] = &corpusObject{body: body}
		return err
	}))
	for keys := range slices.Chunk(c.shuffleKeys(), importBatchSize) {
		c.commitWrites(func(tx *quire.Tx) {
			for _, key := range keys {
				tx.Put(key, c.objects[key].body)
			}
		})
	}
}

func (c *corpus) drawInitial() string { return string(rune('a'+c.random.IntN(26))) + "/" }

func (c *corpus) shuffleKeys() []string {
	keys := slices.Sorted(maps.Keys(c.objects))
	c.random.Shuffle(len(keys), func(a, b int) { keys[a], keys[b] = keys[b], keys[a] })
	return keys
}

// changeObjects moves, copies, truncates or deletes a fifth of the objects, but none above 1 MiB.
func (c *corpus) changeObjects() {
	keys := slices.DeleteFunc(c.shuffleKeys(), func(key string) bool { return len(c.objects[key].body) > 1<<20 })
	for batch := range slices.Chunk(keys[:len(keys)/20*4], 4) {
		moved, copied := c.drawInitial()+"moved/"+batch[0], c.drawInitial()+"copied/"+batch[1]
		body := c.objects[batch[2]].body
		c.objects[moved], c.objects[copied], c.objects[batch[2]] = c.objects[batch[0]], c.objects[batch[1]], &corpusObject{body: body[:len(body)/2]}
		delete(c.objects, batch[0])
		delete(c.objects, batch[3])
		c.commitWrites(func(tx *quire.Tx) {
			tx.Move(batch[0], moved)
			tx.Copy(batch[1], copied)
			tx.Put(batch[2], c.objects[batch[2]].body)
			tx.Delete(batch[3])
		})
	}
}

// tokenizeObjects takes the detected content types from a listing.
func (c *corpus) tokenizeObjects() {
	var textCount, byteCount int
	for item, err := range c.client.Scan(c.Context(), "", quire.Recursive()) {
		c.requireNoError(err)
		object := c.objects[item.Key]
		if object.isText = strings.HasPrefix(item.ContentType, "text/"); object.isText {
			object.terms = analysis.ListTerms(object.body, item.ContentType)
			textCount, byteCount = textCount+1, byteCount+len(object.body)
		}
	}
	c.Logf("%d objects, of which %d are text with %d bytes", len(c.objects), textCount, byteCount)
}

func (c *corpus) generateQueries() (queries []corpusQuery) {
	keys := c.shuffleKeys()
	sortedKeys := slices.Sorted(slices.Values(keys))
	addQuery := func(description string, query quire.Query, scope string, isMatch func(key string) bool) {
		expected := slices.DeleteFunc(slices.Clone(sortedKeys), func(key string) bool { return !strings.HasPrefix(key, scope) || !isMatch(key) })
		queries = append(queries, corpusQuery{description, query, scope, expected})
	}
	addTextQuery := func(text, scope, sourceKey string) {
		parsed, err := textquery.Parse(text)
		c.requireNoError(err)
		addQuery("text "+text, quire.MatchText(text), scope, func(key string) bool {
			// The empty term keeps a phrase from spanning the name and the body.
			return key == sourceKey || parsed.MatchTerms(slices.Concat(analysis.ListTerms([]byte(path.Base(key)), ""), []string{""}, c.objects[key].terms))
		})
	}
	largestKey := slices.MaxFunc(keys, func(a, b string) int { return len(c.objects[a].body) - len(c.objects[b].body) })
	for _, pattern := range samplePatterns {
		sampleCount, previous := 0, "the"
		for _, key := range append([]string{largestKey}, keys...) {
			// The sample comes from the end, which an index of only the start of a body would lack.
			body := c.objects[key].body
			found := pattern.FindSubmatch(body[max(0, len(body)-2000):])
			if found == nil || !c.objects[key].isText || !utf8.Valid(found[0]) {
				continue
			}
			first, second := strings.ToLower(string(found[1])), strings.ToLower(string(found[2]))
			addTextQuery(fmt.Sprintf(`"%s %s"`, first, second), "", key)
			addTextQuery(first, key[:2], key)
			addTextQuery(string([]rune(first)[:utf8.RuneCountInString(first)*3/4])+"*", "", key)
			addTextQuery(fmt.Sprintf("(%s OR %s) NOT %s", first, second, previous), "", "")
			addQuery("prefix "+path.Dir(key), quire.MatchPrefix(path.Dir(key)), "", func(other string) bool { return strings.HasPrefix(other, path.Dir(key)) })
			addQuery("name "+path.Base(key), quire.MatchPath("**/"+regexp.QuoteMeta(path.Base(key))), "", func(other string) bool { return path.Base(other) == path.Base(key) })
			if previous, sampleCount = second, sampleCount+1; sampleCount == corpusSampleSize {
				break
			}
		}
	}
	return queries
}

func (c *corpus) waitUntilFollowing() {
	for deadline := time.Now().Add(time.Hour); time.Now().Before(deadline); time.Sleep(time.Second) {
		status, err := c.client.GetIndexStatus(c.Context())
		c.requireNoError(err)
		if !slices.ContainsFunc(status.Partitions, func(partition quire.IndexPartitionStatus) bool { return partition.State != "following" }) {
			return
		}
	}
	c.Fatal("the indexes were not rebuilt within an hour of simulated time")
}

// checkQueries compares all pages of each query with the scan, and returns the hits.
func (c *corpus) checkQueries(stage string, queries []corpusQuery) (answers [][]quire.SearchHit) {
	hitCount, snippetCount := 0, 0
	for _, query := range queries {
		var hits []quire.SearchHit
		var keys []string
		options := []quire.SearchOption{quire.InScope(query.scope), quire.WithMinVersion(c.version), quire.WithPageSize(1000), quire.WithSnippets()}
		for page, err := range c.client.SearchPages(c.Context(), query.query, options...) {
			c.requireNoError(err)
			if hits = append(hits, page.Hits...); page.Version != c.version || page.Total != int64(len(query.expectedKeys)) {
				c.Errorf("%s: %s has a total of %d at version %d, expected %d at %d", stage, query.description, page.Total, page.Version, len(query.expectedKeys), c.version)
			}
		}
		for _, hit := range hits {
			if keys = append(keys, hit.Key); hit.Snippet != "" {
				snippetCount++
				c.checkSnippet(hit)
			}
		}
		if slices.Sort(keys); !slices.Equal(keys, query.expectedKeys) {
			c.Errorf("%s: %s has %d hits that differ from the %d of the scan", stage, query.description, len(keys), len(query.expectedKeys))
		}
		answers, hitCount = append(answers, hits), hitCount+len(hits)
	}
	c.Logf("%s: compared %d queries with %d hits and %d snippets", stage, len(queries), hitCount, snippetCount)
	return answers
}

func (c *corpus) checkSnippet(hit quire.SearchHit) {
	body := c.objects[hit.Key].body
	for _, highlight := range hit.Highlights {
		for _, field := range strings.Fields(hit.Snippet[highlight.Start:highlight.End]) {
			if !utf8.ValidString(field) || !bytes.Contains(body, []byte(field)) && utf8.Valid(body) {
				c.Errorf("snippet %q highlights %q, which is not in %q", hit.Snippet, field, hit.Key)
			}
		}
	}
}
