package quire_test

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"slices"
	"strings"
	"testing"
	"testing/synctest"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// modelStore is the reference for a transaction's view: a plain map with each write applied.
type modelStore map[string][]byte

// operation is one step of a generated transaction.
type operation struct {
	Name             string
	Key, Destination string
	IsRecursive      bool
	// Limit is passed to WithLimit. A scan also stops after StopCount items, unless that is 0.
	Limit, StopCount int
}

// The alphabet has a byte below "/" and the byte after it, and is small so that keys collide.
func generateText(minLength, maxLength int) *rapid.Generator[string] {
	return rapid.StringOfN(rapid.RuneFrom([]rune("a/.0")), minLength, maxLength, -1)
}

func generateOperation(t *rapid.T) operation {
	next := operation{Name: rapid.SampledFrom([]string{
		"put", "upload", "delete", "delete", "move", "copy", "deletePrefix", "movePrefix", "copyPrefix",
		"get", "stat", "open", "read", "list", "list", "scan", "scan",
	}).Draw(t, "name")}
	switch {
	case next.Name == "list" || next.Name == "scan":
		next.Key = generateText(0, 2).Draw(t, "prefix")
		next.Destination = next.Key + generateText(0, 3).Draw(t, "start")
		next.IsRecursive = rapid.Bool().Draw(t, "isRecursive")
		next.Limit, next.StopCount = rapid.IntRange(0, 4).Draw(t, "limit"), rapid.IntRange(0, 4).Draw(t, "stopCount")
	case strings.HasSuffix(next.Name, "Prefix"):
		next.Key = generateText(1, 2).Draw(t, "from")
		next.Destination = generateText(1, 2).Filter(func(text string) bool { return text != next.Key }).Draw(t, "to")
	default:
		next.Key = generateText(1, 4).Draw(t, "key")
		next.Destination = generateText(1, 4).Filter(func(text string) bool { return text != next.Key }).Draw(t, "to")
	}
	return next
}

func generateStore(t *rapid.T) modelStore {
	store := modelStore{}
	for _, key := range rapid.SliceOfN(generateText(1, 4), 10, 60).Draw(t, "keys") {
		store[key] = []byte("stored " + key)
	}
	return store
}

func formatObject(key string, size int64, digest [sha256.Size]byte) string {
	return fmt.Sprintf("%q:%d:%x", key, size, digest[:4])
}

func (m modelStore) describeKey(key string) string {
	if body, isPresent := m[key]; isPresent {
		return formatObject(key, int64(len(body)), sha256.Sum256(body))
	}
	return "absent"
}

func (m modelStore) listItems(query operation) (items []string) {
	for _, key := range slices.Sorted(maps.Keys(m)) {
		if !strings.HasPrefix(key, query.Key) || key < query.Destination {
			continue
		}
		if prefix, isNested := keyspace.GetChildPrefix(query.Key, key); isNested && !query.IsRecursive {
			items = slices.Compact(append(items, prefix))
		} else {
			items = append(items, m.describeKey(key))
		}
	}
	if query.Limit > 0 {
		items = items[:min(len(items), query.Limit)]
	}
	if query.Name == "scan" && query.StopCount > 0 {
		items = items[:min(len(items), query.StopCount)]
	}
	if query.Name == "list" {
		slices.Sort(items)
	}
	return items
}

// applyOperation returns what a read sees, or "" for a write.
func (m modelStore) applyOperation(next operation, body []byte) string {
	switch next.Name {
	case "put", "upload":
		m[next.Key] = body
	case "get", "open":
		return string(m[next.Key])
	case "stat":
		return m.describeKey(next.Key)
	case "read":
		return fmt.Sprint(string(m[next.Key]), m.describeKey(next.Destination), m.listItems(operation{Name: "list", Key: next.Key[:1]}))
	case "list", "scan":
		return fmt.Sprint(m.listItems(next))
	default:
		sources := maps.Clone(m)
		maps.DeleteFunc(sources, func(key string, _ []byte) bool {
			return key != next.Key && (!strings.HasSuffix(next.Name, "Prefix") || !strings.HasPrefix(key, next.Key))
		})
		if !strings.HasPrefix(next.Name, "copy") {
			maps.DeleteFunc(m, func(key string, _ []byte) bool { return sources[key] != nil })
		}
		for key, sourceBody := range sources {
			if !strings.HasPrefix(next.Name, "delete") {
				m[next.Destination+key[len(next.Key):]] = sourceBody
			}
		}
	}
	return ""
}

func formatListing(listing *quire.Listing) []string {
	items := slices.Clone(listing.Prefixes)
	for _, entry := range listing.Entries {
		items = append(items, formatObject(entry.Key, entry.Size, entry.SHA256))
	}
	slices.Sort(items)
	return items
}

func formatInfo(info *quire.ObjectInfo) string {
	if info == nil || info.Key == "" {
		return "absent"
	}
	return formatObject(info.Key, info.Size, info.SHA256)
}

func formatBody(object *quire.Object) string {
	if object == nil {
		return ""
	}
	return string(object.Body)
}

// runOperation is applyOperation on a transaction.
func runOperation(t testingT, client *quire.Client, tx *quire.Tx, next operation, body []byte) string {
	switch next.Name {
	case "put":
		tx.Put(next.Key, body)
	case "upload":
		upload, err := client.Upload(context.Background(), strings.NewReader(string(body)))
		requireNoError(t, err)
		tx.PutUpload(next.Key, upload)
	case "delete":
		tx.Delete(next.Key)
	case "deletePrefix":
		tx.DeletePrefix(next.Key, quire.AllowPartialName(), quire.AllowWholeStore())
	case "move":
		tx.Move(next.Key, next.Destination, quire.Overwrite())
	case "copy":
		tx.Copy(next.Key, next.Destination, quire.Overwrite())
	case "movePrefix":
		tx.MovePrefix(next.Key, next.Destination, quire.Overwrite(), quire.AllowPartialName(), quire.AllowWholeStore())
	case "copyPrefix":
		tx.CopyPrefix(next.Key, next.Destination, quire.Overwrite(), quire.AllowPartialName(), quire.AllowWholeStore())
	default:
		result, err := runRead(context.Background(), tx, next)
		if !errors.Is(err, quire.ErrNotFound) {
			requireNoError(t, err)
		}
		return result
	}
	return ""
}

func runRead(ctx context.Context, reader quire.Reader, next operation) (string, error) {
	options := []quire.ListOption{quire.StartingAt(next.Destination), quire.WithLimit(next.Limit)}
	if next.IsRecursive {
		options = append(options, quire.Recursive())
	}
	switch next.Name {
	case "get":
		object, err := reader.Get(ctx, next.Key)
		return formatBody(object), err
	case "stat":
		info, err := reader.Stat(ctx, next.Key)
		return formatInfo(&info), err
	case "open":
		stream, err := reader.OpenRange(ctx, next.Key, 0, 1000)
		if err != nil {
			return "", err
		}
		defer stream.Close()
		body, err := io.ReadAll(stream)
		return string(body), err
	case "read":
		results, err := reader.Read(ctx, quire.Reads{Gets: []string{next.Key}, Stats: []string{next.Destination}, Lists: []string{next.Key[:1]}})
		if err != nil {
			return "", err
		}
		return fmt.Sprint(formatBody(results.Gets[0]), formatInfo(results.Stats[0]), formatListing(results.Lists[0])), nil
	case "list":
		listing, err := reader.List(ctx, next.Key, options...)
		if err != nil {
			return "", err
		}
		return fmt.Sprint(formatListing(listing)), nil
	}
	var items []string
	for item, err := range reader.Scan(ctx, next.Key, options...) {
		if err != nil {
			return "", err
		}
		if items = append(items, item.Key); !item.IsPrefix {
			items[len(items)-1] = formatInfo(&item.ObjectInfo)
		}
		if len(items) == next.StopCount {
			break
		}
	}
	return fmt.Sprint(items), nil
}

func getPutBody(operationIndex int) []byte { return fmt.Appendf(nil, "put %d", operationIndex) }

func runModel(store modelStore, program []operation) (results []string) {
	model := maps.Clone(store)
	for index, next := range program {
		results = append(results, model.applyOperation(next, getPutBody(index)))
	}
	return results
}

func isDependency(request *quirev1.CommitRequest, key string) bool {
	return slices.ContainsFunc(request.Reads, func(read *quirev1.ReadDependency) bool {
		return read.GetKey() == key || keyspace.Range{Start: string(read.GetRange().GetStart()), End: string(read.GetRange().GetEnd())}.Contains(key)
	})
}

// A transaction's reads equal the model's, and stay equal when any key outside its read set changes.
func TestOverlayAndReadSetMatchModel(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		store, program := generateStore(t), rapid.SliceOfN(rapid.Custom(generateOperation), 1, 30).Draw(t, "program")
		pageItemCount, otherStore := rapid.IntRange(0, 3).Draw(t, "pageItemCount"), generateStore(t)
		rapid.SyncTest(t, func(t *rapid.T) {
			mock := startMockCluster(t, 1)
			mock.setStore(store, pageItemCount)
			client := mock.connectClient(t)
			tx, expected := client.Begin(quire.WithID("model")), runModel(store, program)
			for index, next := range program {
				requireEqual(t, fmt.Sprintf("result of operation %d, %+v,", index, next), runOperation(t, client, tx, next, getPutBody(index)), expected[index])
			}
			_, err := tx.Commit(context.Background())
			requireNoError(t, err)

			request := selectRequests[quirev1.CommitRequest](mock.takeCalls())[0]
			changedStore := maps.Clone(store)
			maps.DeleteFunc(changedStore, func(key string, _ []byte) bool { return !isDependency(request, key) })
			for key := range otherStore {
				if !isDependency(request, key) {
					changedStore[key] = []byte("changed")
				}
			}
			if actual := runModel(changedStore, program); !slices.Equal(actual, expected) {
				t.Fatalf("reads depend on a key outside the read set %v:\n%q\n%q", request.Reads, actual, expected)
			}
		})
	})
}

func TestReadSetIsExact(t *testing.T) {
	for _, testCase := range []struct {
		name     string
		program  []operation
		expected string
	}{
		{"absent key", []operation{{Name: "stat", Key: "x"}, {Name: "get", Key: "x"}}, `x`},
		{"own write", []operation{{Name: "put", Key: "f/a"}, {Name: "get", Key: "f/a"}}, ``},
		{"delimited listing", []operation{{Name: "list", Key: "f/"}}, `f/b/1 ["f/", "f/b/") ["f/b0", "f0")`},
		{"recursive listing", []operation{{Name: "list", Key: "f/", IsRecursive: true}}, `["f/", "f0")`},
		{"limit", []operation{{Name: "list", Key: "f/", Limit: 1}}, `["f/", "f/a\x00")`},
		{"limit at the last item", []operation{{Name: "list", Key: "f/", Destination: "f/c", Limit: 1}}, `["f/c", "f/c\x00")`},
		{"abandoned scan", []operation{{Name: "scan", Key: "f/", StopCount: 2}}, `f/b/1 ["f/", "f/b/")`},
		{"deleted witness", []operation{{Name: "delete", Key: "f/b/1"}, {Name: "list", Key: "f/"}}, `f/b/2 ["f/", "f/b/") ["f/b0", "f0")`},
		{"own witness", []operation{{Name: "put", Key: "f/b/3"}, {Name: "list", Key: "f/"}}, `["f/", "f/b/") ["f/b0", "f0")`},
		{"emptied child prefix", []operation{{Name: "delete", Key: "f/b/1"}, {Name: "delete", Key: "f/b/2"}, {Name: "list", Key: "f/"}}, `["f/", "f0")`},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				mock := startMockCluster(t, 1)
				mock.setStore(modelStore{"f/a": {1}, "f/b/1": {1}, "f/b/2": {1}, "f/c": {1}}, 0)
				client := mock.connectClient(t)
				tx := client.Begin(quire.WithID("exact"))
				for _, next := range testCase.program {
					runOperation(t, client, tx, next, []byte("body"))
				}
				_, err := tx.Commit(t.Context())
				requireNoError(t, err)
				var reads []string
				for _, read := range selectRequests[quirev1.CommitRequest](mock.takeCalls())[0].Reads {
					if reads = append(reads, read.GetKey()); read.GetRange() != nil {
						reads[len(reads)-1] = keyspace.Range{Start: string(read.GetRange().Start), End: string(read.GetRange().End)}.String()
					}
				}
				requireEqual(t, "read set", strings.Join(reads, " "), testCase.expected)
			})
		})
	}
}

func TestScanIgnoresWritesMadeDuringIt(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, 1)
		mock.setStore(modelStore{"a": {1}, "c": {1}}, 1)
		tx := mock.connectClient(t).Begin()
		tx.Put("b", nil)
		var keys []string
		for item, err := range tx.Scan(t.Context(), "") {
			requireNoError(t, err)
			keys = append(keys, item.Key)
			tx.Move(item.Key, "z"+item.Key)
			_, err = tx.Stat(t.Context(), "z"+item.Key)
			requireNoError(t, err)
		}
		requireEqual(t, "scanned keys", strings.Join(keys, " "), "a b c")
	})
}

func TestEmptyPrefixSelectsNoHiddenKeyInTheOverlay(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		const storedKey, ownKey = keyspace.HiddenPrefix + "stored", keyspace.HiddenPrefix + "own"
		putText(t, client, storedKey, "stored")
		tx := client.Begin()
		countEntries := func(prefix string) int {
			listing, err := tx.List(t.Context(), prefix, quire.Recursive())
			requireNoError(t, err)
			return len(listing.Entries)
		}
		tx.Put(ownKey, []byte("own"))
		requireEqual(t, "entries under the empty prefix", countEntries(""), 0)
		tx.DeletePrefix("", quire.AllowWholeStore())
		requireEqual(t, "stored body", getText(t, tx, storedKey), "stored")
		requireEqual(t, "hidden entries after the delete of the empty prefix", countEntries(keyspace.HiddenPrefix), 2)
		tx.DeletePrefix(keyspace.HiddenPrefix)
		requireEqual(t, "hidden entries after the delete of the hidden prefix", countEntries(keyspace.HiddenPrefix), 0)
	})
}

// A cost that is quadratic in the number of writes would exceed the timeout of the test run.
func TestReadsInterleavedWithMaximumWriteCount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		mock := startMockCluster(t, 1)
		tx := mock.connectClient(t).Begin()
		for index := range quire.MaxWriteCount {
			key := fmt.Sprintf("bulk/%d/%d", index%7, index)
			tx.Put(key, []byte("body"))
			_, err := tx.Get(t.Context(), key)
			requireNoError(t, err)
			if index%100 == 99 {
				listing, err := tx.List(t.Context(), "bulk/")
				requireNoError(t, err)
				requireEqual(t, "child prefix count", len(listing.Prefixes), 7)
			}
		}
		_, err := tx.Commit(t.Context())
		requireNoError(t, err)
		requireEqual(t, "write count", len(selectRequests[quirev1.CommitRequest](mock.takeCalls())[0].Writes), quire.MaxWriteCount)
	})
}

func TestTransactionReadsItsMoveAfterAnErasureOfTheSource(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		mock.setStore(map[string][]byte{"draft": []byte("text")}, 0)
		tx := client.Begin()
		tx.EraseVersion("draft", 7)
		tx.Move("draft", "final")
		_, err := tx.Get(t.Context(), "draft")
		requireError(t, err, quire.ErrNotFound)
		moved, err := tx.Get(t.Context(), "final")
		requireNoError(t, err)
		requireEqual(t, "body of the destination", string(moved.Body), "text")
	})
}
