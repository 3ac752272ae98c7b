package quire_test

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"fmt"
	"io"
	"maps"
	"reflect"
	"slices"
	"strconv"
	"sync"
	"testing"
	"testing/iotest"
	"testing/synctest"
	"time"

	"pgregory.net/rapid"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// runWithCluster runs test in a synctest bubble, with a client of a real cluster.
func runWithCluster(t *testing.T, options testcluster.Options, test func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client)) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, options)
		test(t, cluster, cluster.Connect())
	})
}

var (
	oneNode    = testcluster.Options{NodeCount: 1}
	threeNodes = testcluster.Options{NodeCount: 3}
)

func putText(t *testing.T, client *quire.Client, key, text string) quire.Result {
	t.Helper()
	result, err := client.Put(t.Context(), key, []byte(text))
	requireNoError(t, err)
	return result
}

func getText(t *testing.T, reader quire.Reader, key string) string {
	t.Helper()
	object, err := reader.Get(t.Context(), key)
	requireNoError(t, err)
	return string(object.Body)
}

func TestBodiesOfEverySizeRoundTrip(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx, metadata := t.Context(), map[string]string{"owner": "ada"}
		for _, size := range []int{0, 1, 2 << 10, 256 << 10, 256<<10 + 1, 1<<20 + 1, 4 << 20, 21<<20 + 5} {
			body := createRandomBody(size)
			options := []quire.PutOption{quire.WithContentType("video/mp4"), quire.WithMetadata(metadata), quire.WithSHA256(sha256.Sum256(body))}
			result, err := client.PutStream(ctx, "streamed", iotest.HalfReader(bytes.NewReader(body)), options...)
			requireNoError(t, err)
			object, err := client.Get(ctx, "streamed")
			requireNoError(t, err)
			expected := quire.ObjectInfo{Key: "streamed", Size: int64(size), SHA256: sha256.Sum256(body), Version: result.Version, ContentType: "video/mp4", Metadata: metadata}
			expected.WriteTime, expected.ChangeTime, expected.IsTypeDeclared = object.WriteTime, object.WriteTime, true
			if !reflect.DeepEqual(object.ObjectInfo, expected) || !bytes.Equal(object.Body, body) {
				t.Fatalf("read %+v with %d bytes, expected %+v", object.ObjectInfo, len(object.Body), expected)
			}

			_, err = client.Put(ctx, "buffered", body)
			requireNoError(t, err)
			for _, part := range [][2]int{{0, size}, {size / 3, size / 2}, {size / 2, size}, {size, 1}, {size + 1, 1}, {0, 0}} {
				stream, err := client.OpenRange(ctx, "buffered", int64(part[0]), int64(part[1]))
				requireNoError(t, err)
				var actual bytes.Buffer
				_, err = io.Copy(&actual, stream)
				requireNoError(t, errors.Join(err, stream.Close()))
				if !bytes.Equal(actual.Bytes(), body[min(part[0], size):min(part[0]+part[1], size)]) {
					t.Fatalf("offset %d and length %d of %d bytes returned %d wrong bytes", part[0], part[1], size, actual.Len())
				}
			}
		}
		_, err := client.Put(ctx, "wrong", []byte("body"), quire.WithSHA256([32]byte{}))
		requireError(t, err, quire.ErrChecksumMismatch)
	})
}

// The client's overlay and the gateway implement the writes separately, and must agree.
func TestCommitStoresWhatTheTransactionRead(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx, model := t.Context(), modelStore{}
		listAll := func(reader quire.Reader) []quire.ObjectInfo {
			listing, err := reader.List(ctx, "", quire.Recursive())
			requireNoError(t, err)
			for index := range listing.Entries {
				listing.Entries[index].Version, listing.Entries[index].WriteTime, listing.Entries[index].ChangeTime = 0, time.Time{}, time.Time{}
			}
			return append([]quire.ObjectInfo{}, listing.Entries...)
		}
		for seed := range 150 {
			tx := client.Begin()
			for index, next := range rapid.SliceOfN(rapid.Custom(generateOperation), 5, 20).Example(seed) {
				nextModel := maps.Clone(model)
				expected := nextModel.applyOperation(next, getPutBody(seed*100+index))
				if expected == "" && maps.EqualFunc(model, nextModel, bytes.Equal) {
					continue // The commit would refuse a transfer without a source.
				}
				model = nextModel
				requireEqual(t, fmt.Sprintf("result of %+v with seed %d", next, seed), runOperation(t, client, tx, next, getPutBody(seed*100+index)), expected)
			}
			expected := listAll(tx)
			_, err := tx.Commit(ctx)
			requireNoError(t, err)
			if actual := listAll(client); !reflect.DeepEqual(actual, expected) {
				t.Fatalf("with seed %d the store holds\n%+v\nexpected\n%+v", seed, actual, expected)
			}
		}
	})
}

func TestListingsSpanPages(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx := t.Context()
		var keys []string
		for index := range 12_000 {
			keys = append(keys, fmt.Sprintf("many/%05d", index))
		}
		_, err := client.Transact(ctx, func(tx *quire.Tx) error {
			for _, key := range keys {
				tx.Put(key, []byte(key))
			}
			return nil
		})
		requireNoError(t, err)

		var scanned, paged []string
		for item, err := range client.Scan(ctx, "many/") {
			requireNoError(t, err)
			scanned = append(scanned, item.Key)
		}
		for start, isFirst := "", true; isFirst || start != ""; isFirst = false {
			listing, err := client.List(ctx, "many/", quire.StartingAt(start), quire.WithLimit(11_000))
			requireNoError(t, err)
			for _, entry := range listing.Entries {
				paged = append(paged, entry.Key)
			}
			start = listing.NextStart
		}
		requireEqual(t, "equality of the listings", slices.Equal(scanned, keys) && slices.Equal(paged, keys), true)

		results, err := client.Read(ctx, quire.Reads{Gets: keys[:1500], Stats: []string{"absent", keys[0]}, Lists: []string{"", "many/"}})
		requireNoError(t, err)
		requireEqual(t, "last body", string(results.Gets[1499].Body), keys[1499])
		requireEqual(t, "absent key", results.Stats[0], nil)
		requireEqual(t, "child prefix", results.Lists[0].Prefixes[0], "many/")
		requireEqual(t, "entry count", len(results.Lists[1].Entries), len(keys))
	})
}

func TestConflictNamesWhatWasRead(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		putText(t, client, "f/child/witness", "")
		commitAfter := func(writtenKey string) error {
			tx := client.Begin()
			_, err := tx.Read(t.Context(), quire.Reads{Stats: []string{"manifest"}, Lists: []string{"f/"}})
			requireNoError(t, err)
			putText(t, client, writtenKey, "")
			tx.Put("result", nil)
			_, err = tx.Commit(t.Context())
			return err
		}
		requireNoError(t, commitAfter("f/child/zebra"))
		requireEqual(t, "conflict key", extractError(t, commitAfter("manifest"), quire.ErrConflict).ConflictKey, "manifest")
		failure := extractError(t, commitAfter("f/new"), quire.ErrAborted)
		if conflict := failure.ConflictRange; failure.ConflictKey != "f/new" && (conflict == nil || conflict.Start > "f/new" || conflict.End <= "f/new") {
			t.Fatalf("conflict %v does not cover the written key", failure)
		}
		outcome, err := client.GetOutcome(t.Context(), failure.ID)
		requireNoError(t, err)
		requireEqual(t, "outcome", outcome, *failure.Outcome)

		_, err = client.Move(t.Context(), "absent", "destination")
		requireError(t, err, quire.ErrNotFound)
		_, err = client.Copy(t.Context(), "manifest", "f/new")
		requireError(t, err, quire.ErrAlreadyExists)
	})
}

func TestCallerIDHasOneOutcome(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx, snapshot := t.Context(), putText(t, client, "a", "body").Version
		commitMove := func(id, destination string) (quire.Result, error) {
			tx := client.Begin(quire.WithID(id))
			tx.Move("a", destination)
			return tx.Commit(ctx)
		}
		_, err := client.GetOutcome(ctx, "fenced")
		requireError(t, err, quire.ErrOutcomeUnknown)
		outcome, err := client.ResolveOutcome(ctx, "fenced", snapshot)
		requireNoError(t, err)
		requireEqual(t, "reason", outcome.Reason, quire.ReasonResolved)
		_, err = commitMove("fenced", "b")
		requireError(t, err, quire.ErrAborted)

		first, err := commitMove("request", "b")
		requireNoError(t, err)
		second, err := commitMove("request", "b")
		requireNoError(t, err)
		requireEqual(t, "version of the resend", second.Version, first.Version)
		_, err = commitMove("request", "c")
		requireEqual(t, "version of the first outcome", extractError(t, err, quire.ErrIDReused).Outcome.Version, first.Version)

		empty, err := client.Begin(quire.WithID("empty")).Commit(ctx)
		requireNoError(t, err)
		requireEqual(t, "version of an empty transaction", empty.Version, first.Version+1)
	})
}

func TestIdempotencyKeyCommitsOnce(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx, key, errFunction := t.Context(), quire.WithIdempotencyKey("job"), errors.New("function failed")
		_, err := client.Transact(ctx, func(*quire.Tx) error { return errFunction }, key)
		requireEqual(t, "error of the first call", err, errFunction)

		attemptCount := 0
		first, err := client.Transact(ctx, func(tx *quire.Tx) error {
			tx.DependOnKey("contended")
			_, err := tx.GetSnapshot(ctx)
			if attemptCount++; attemptCount < 3 {
				putText(t, client, "contended", "")
			}
			tx.Put("effect", []byte("first"))
			return err
		}, key)
		requireNoError(t, err)
		requireEqual(t, "attempt count", first.Attempts, 3)
		repeated, err := client.Transact(ctx, func(*quire.Tx) error { return errFunction }, key)
		requireNoError(t, err)
		requireEqual(t, "repeated result", repeated, quire.Result{ID: first.ID, Version: first.Version})

		// The request of an earlier caller commits while the function of a later one runs.
		for name, function := range map[string]func(*quire.Tx) error{
			"different writes": func(tx *quire.Tx) error { tx.Put("effect", []byte("second")); return nil },
			"refused writes":   func(tx *quire.Tx) error { tx.Move("absent", "effect"); return nil },
			"invalid writes":   func(tx *quire.Tx) error { tx.Delete(""); return nil },
			"no writes":        func(*quire.Tx) error { return nil },
			"failure":          func(*quire.Tx) error { return errFunction },
		} {
			var earlier quire.Result
			later, err := client.Transact(ctx, func(tx *quire.Tx) (err error) {
				earlier, err = client.Transact(ctx, func(tx *quire.Tx) error { tx.Put("effect", []byte(name)); return nil }, quire.WithIdempotencyKey(name))
				requireNoError(t, err)
				return function(tx)
			}, quire.WithIdempotencyKey(name))
			requireNoError(t, err)
			requireEqual(t, "version with "+name, later.Version, earlier.Version)
			requireEqual(t, "effect with "+name, getText(t, client, "effect"), name)
		}
	})
}

func TestIncrementsSurviveNodeFailures(t *testing.T) {
	runWithCluster(t, threeNodes, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		const workerCount, incrementCount = 4, 40
		ctx := t.Context()
		putText(t, client, "counter", "0")
		cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
		increment := func(tx *quire.Tx) error {
			object, err := tx.Get(ctx, "counter")
			if err != nil {
				return err
			}
			count, err := strconv.Atoi(string(object.Body))
			tx.Put("counter", []byte(strconv.Itoa(count+1)))
			return err
		}
		var workers sync.WaitGroup
		for range workerCount {
			workers.Go(func() {
				for range incrementCount {
					if _, err := client.Transact(ctx, increment); err != nil {
						t.Errorf("increment failed: %v", err)
					}
					time.Sleep(200 * time.Millisecond)
				}
			})
		}
		time.Sleep(time.Second)
		leader := cluster.FindLeader()
		cluster.Kill(leader)
		time.Sleep(3 * time.Second)
		cluster.Restart(leader)
		cluster.WaitUntilHealthy(time.Minute)
		leader = cluster.FindLeader()
		cluster.Partition([]int{leader}, []int{(leader + 1) % 3, (leader + 2) % 3})
		workers.Wait()
		requireEqual(t, "counter", getText(t, client, "counter"), strconv.Itoa(workerCount*incrementCount))
	})
}

// hookedReader calls hook once, when the stream reaches it, and has no bytes.
type hookedReader struct{ hook func() }

func (r hookedReader) Read([]byte) (int, error) {
	r.hook()
	return 0, io.EOF
}

func TestSlowUploadOutlivesItsLeaseAndItsGateway(t *testing.T) {
	options := testcluster.Options{NodeCount: 3, Init: quire.InitOptions{UploadLease: time.Minute}}
	runWithCluster(t, options, func(t *testing.T, cluster *testcluster.Cluster, client *quire.Client) {
		ctx, body := t.Context(), createRandomBody(13<<20)
		// A renewal also protects every later upload, so the one that must expire comes first.
		released, err := client.Upload(ctx, bytes.NewReader(body[:1000]))
		requireNoError(t, err)
		released.Release()
		time.Sleep(5 * time.Second)

		restartNodes := hookedReader{func() {
			for index := range 3 {
				time.Sleep(30 * time.Second)
				cluster.Restart(index)
			}
		}}
		upload, err := client.Upload(ctx, io.MultiReader(bytes.NewReader(body[:9<<20]), restartNodes, bytes.NewReader(body[9<<20:])))
		requireNoError(t, err)
		time.Sleep(2 * time.Minute)

		_, err = client.Transact(ctx, func(tx *quire.Tx) error { tx.PutUpload("key", upload); return nil })
		requireNoError(t, err)
		requireEqual(t, "equality of the bodies", getText(t, client, "key") == string(body), true)
		_, err = client.Transact(ctx, func(tx *quire.Tx) error { tx.PutUpload("key", released); return nil })
		requireError(t, err, quire.ErrUploadExpired)
	})
}

func TestOpenSnapshotOutlivesTheReadWindow(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		ctx, version := t.Context(), putText(t, client, "key", "old").Version
		putText(t, client, "key", "new")
		snapshot, err := client.SnapshotAt(ctx, version)
		requireNoError(t, err)
		_, err = client.SnapshotAt(ctx, version+1000)
		requireError(t, err, quire.ErrInvalidArgument)

		result, err := client.Transact(ctx, func(tx *quire.Tx) error {
			if getText(t, tx, "key") == "new" {
				putText(t, client, "other", "")
				time.Sleep(5 * time.Minute)
				putText(t, client, "key", "newest")
			}
			tx.Put("slow", nil)
			return nil
		})
		requireNoError(t, err)
		requireEqual(t, "attempts of a slow transaction", result.Attempts, 2)
		requireEqual(t, "pinned body", getText(t, snapshot, "key"), "old")

		requireNoError(t, snapshot.Close())
		time.Sleep(10 * time.Second)
		_, err = client.SnapshotAt(ctx, version)
		if oldest := extractError(t, err, quire.ErrSnapshotTooOld).OldestVersion; oldest <= version {
			t.Fatalf("oldest version is %d, expected one above %d", oldest, version)
		}
	})
}

func TestConnectRequiresTheCredential(t *testing.T) {
	key, err := auth.GenerateClusterKey()
	requireNoError(t, err)
	config, stopNode := startLoopbackNode(key)
	defer stopNode()
	client, err := quire.Connect(t.Context(), config)
	requireNoError(t, err)
	defer client.Close()
	putText(t, client, "key", "body")

	for _, token := range []string{"", "wrong"} {
		config.Token = token
		_, err = quire.Connect(t.Context(), config)
		requireError(t, err, quire.ErrUnauthenticated)
	}
}
