package conformance

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// scenario is the environment of one test of one language. Its keys begin with prefix.
type scenario struct {
	*cluster
	language, prefix string
}

// expandKeys replaces "~/" with the scenario's prefix.
func (s scenario) expandKeys(lines ...string) (expanded []string) {
	for _, line := range lines {
		expanded = append(expanded, strings.ReplaceAll(line, "~/", s.prefix))
	}
	return expanded
}

func (s scenario) newTransaction(lines ...string) command {
	return newTransaction(s.expandKeys(lines...)...)
}

// newSnapshotReads returns a command that runs read steps on one snapshot, which is fresh if version is 0.
func (s scenario) newSnapshotReads(version quire.Version, lines ...string) command {
	return command{Operation: "snapshot", Version: version, Steps: s.newTransaction(lines...).Steps}
}

func TestConformance(t *testing.T) {
	if len(driverCommands) == 1 {
		t.Skip("no -driver flag; run scripts/check-clients.sh")
	}
	key, err := auth.GenerateClusterKey()
	requireNoError(t, err)
	c := startCluster(t, key, 3, quire.InitOptions{})
	c.foreignCluster = startCluster(t, key, 1, quire.InitOptions{})
	c.shortWindowCluster = startCluster(t, key, 1, quire.InitOptions{ConflictWindow: shortReadWindow, ReadWindow: shortReadWindow})
	c.waitForHealthyLeader(t)
	// The groups run concurrently whatever -parallel is, because most of them wait for timeouts.
	var groups sync.WaitGroup
	for _, group := range []map[string]func(*testing.T, scenario){
		{
			"ReadsAndWrites": testReadsAndWrites, "Refusals": testRefusals, "Conflicts": testConflicts, "OwnWrites": testOwnWrites,
			"IdempotencyKey": testIdempotencyKey, "LargeBodies": testLargeBodies, "PagedResponses": testPagedResponses, "Search": testSearch,
			"LeadingByteOrderMark": testLeadingByteOrderMark, "RepeatedUpload": testRepeatedUpload, "RemainderOfSource": testRemainderOfSource, "PurgeOfPastVersion": testPurgeOfPastVersion,
		},
		{"Credentials": testCredentials, "LostResponse": testLostResponse, "UnresponsiveNode": testUnresponsiveNode},
		{"UnknownOutcome": testUnknownOutcome, "ResumedUpload": testResumedUpload},
		{"LateCommit": testLateCommit, "ForeignNode": testForeignNode},
		{"PurgeDuringPinnedSnapshot": testPurgeDuringPinnedSnapshot},
		{"LateCommitAfterOwnDelete": testLateCommitAfterOwnDelete},
		{
			"RefusalAfterLostResponse": testRefusalAfterLostResponse, "SearchDuringIndexFailover": testSearchDuringIndexFailover, "PageAboveNodeMemory": testPageAboveNodeMemory,
			"NodeOfPreviousRelease": testNodeOfPreviousRelease, "UnencodableRequest": testUnencodableRequest, "SeedsOfTwoClusters": testSeedsOfTwoClusters,
			"IsolatedNodeBehindBalancer": testIsolatedNodeBehindBalancer, "SlowCommitRequest": testSlowCommitRequest, "SlowSource": testSlowSource,
			"UploadInRepeatedFunction": testUploadInRepeatedFunction,
		},
		{
			"RetryBudget": testRetryBudget, "OverloadedGateways": testOverloadedGateways, "IsolatedGateways": testIsolatedGateways,
			"RequestDeadline": testRequestDeadline, "SharedResolution": testSharedResolution,
		},
		{
			"FolderEditors": testFolderEditors, "PendingTurn": testPendingTurn, "RefusedTurn": testRefusedTurn,
			"RepeatedConflicts": testRepeatedConflicts, "SlowFunction": testSlowFunction,
		},
		{"IdleClientLearnsOfANewNode": testIdleClientLearnsOfANewNode},
		{"SeveralSilentNodes": testSeveralSilentNodes},
		{"SlowLink": testSlowLink, "ManyUnknownOutcomes": testManyUnknownOutcomes},
		{"SlowListing": testSlowConsumer("list")},
		{"SlowDownload": testSlowConsumer("download")},
		{"CloseDuringCommit": testCloseDuringCommit, "SlowFirstAttempt": testSlowFirstAttempt, "LegacyNode": testLegacyNode},
	} {
		for language := range driverCommands {
			groups.Go(func() {
				for name, runTest := range group {
					t.Run(language+"/"+name, func(t *testing.T) { runTest(t, scenario{c, language, language + "/" + name + "/"}) })
				}
			})
		}
	}
	groups.Go(func() {
		for name, runTest := range map[string]func(*testing.T, *auth.ClusterKey){"Restore": testRestore, "KeyRotation": testKeyRotation, "OldDiskImage": testOldDiskImage} {
			t.Run(name, func(t *testing.T) { runTest(t, key) })
		}
	})
	groups.Go(func() { t.Run("NodeReplacement", func(t *testing.T) { testNodeReplacement(t, key) }) })
	groups.Wait()
	t.Run("LeaderKill", func(t *testing.T) { testLeaderKill(t, c) })
}

func testReadsAndWrites(t *testing.T, s scenario) {
	d := connectDriver(t, s.language, s.config)
	d.runCommand(s.newTransaction("put ~/a 1", "put ~/b 2", "put ~/d/..//ü?%20 3", "put ~/empty", "put ~/old/x 4"))
	commit := d.runCommand(s.newTransaction("move ~/a ~/m", "copy ~/m ~/c", "delete ~/b", "copy-r ~/d/ ~/e/", "move-r ~/d/ ~/f/", "delete-r ~/old/"))
	read := d.runCommand(s.newTransaction("get ~/a", "get ~/c", "get ~/empty", "get ~/f/..//ü?%20", "stat ~/m", "stat ~/b", "list ~/", "list-r ~/e/"))
	requireValues(t, read, s.expandKeys("absent", "1", "", "3", "1 text/plain é", "absent", "~/c", "~/empty", "~/m", "~/e/", "~/f/", "~/e/..//ü?%20")...)
	if read.ID != "" || read.Version < commit.Version {
		t.Fatalf("a read after version %d has id %q and version %d", commit.Version, read.ID, read.Version)
	}
}

// testLeadingByteOrderMark covers UTF-8 decoders that remove a leading U+FEFF by default.
func testLeadingByteOrderMark(t *testing.T, s scenario) {
	s.prefix = "\ufeff" + s.prefix
	d := connectDriver(t, s.language, s.config)
	d.runCommand(s.newTransaction("put ~/a 1", "put ~/d/b 2"))
	requireValues(t, d.runCommand(s.newTransaction("list ~/")), s.expandKeys("~/a", "~/d/")...)
}

func testRefusals(t *testing.T, s scenario) {
	d := connectDriver(t, s.language, s.config)
	d.runCommand(s.newTransaction("put ~/a 1", "put ~/b 2"))
	for line, code := range map[string]string{
		"move ~/absent ~/c": "not_found", "download ~/absent": "not_found", "copy ~/a ~/b": "already_exists",
		"put": "invalid_argument", "delete-r ~/a": "invalid_argument", "delete-r": "invalid_argument", "fail": "function_error",
	} {
		requireCode(t, d.tryCommand(s.newTransaction("put ~/partial 1", line)), code)
	}
	requireValues(t, d.runCommand(s.newTransaction("list ~/")), s.expandKeys("~/a", "~/b")...)
}

func testConflicts(t *testing.T, s scenario) {
	d := connectDriver(t, s.language, s.config)
	for _, test := range []struct{ read, writtenKey, expected string }{
		{"get ~/a", "a", "new"}, {"list ~/b/", "b/child/x", "~/b/child/"}, {"list-r ~/c/", "c/child/x", "~/c/child/x"},
	} {
		writeOnce := sync.OnceFunc(func() { s.putObject(t, s.prefix+test.writtenKey, "new") })
		result := d.runCommand(s.newTransaction(test.read, "pause", "put ~/result 1").withPauseHandler(writeOnce))
		requireValues(t, result, s.expandKeys(test.expected)...)
	}
	writeOnce := sync.OnceFunc(func() { s.putObject(t, s.prefix+"later", "new") })
	requireValues(t, d.runCommand(s.newTransaction("get ~/a", "pause", "get ~/later").withPauseHandler(writeOnce)), "new", "absent")

	// A listing depends only on the existence of a child prefix, whether or not it covers the written key.
	for _, key := range []string{"~/b/manifest", "~/result"} {
		attemptCount := 0
		d.runCommand(s.newTransaction("list ~/b/", "pause", "put "+key).withPauseHandler(func() {
			attemptCount++
			requireEqual(t, "number of attempts", attemptCount, 1)
			s.putObject(t, s.prefix+"b/child/x", "newer")
		}))
	}
	requireValues(t, d.runCommand(s.newTransaction("list ~/b/", "pause", "put ~/result").withFirstPauseHandler(func() {
		_, err := s.rootClient.Delete(t.Context(), s.prefix+"b/child/x")
		requireNoError(t, err)
	})), s.prefix+"b/manifest")

	// A newer write of a key that was not read causes a resend with a newer guard version.
	writeOnce = sync.OnceFunc(func() { s.putObject(t, s.prefix+"unread", "earlier") })
	d.runCommand(s.newTransaction("get ~/a", "pause", "put ~/unread later").withPauseHandler(writeOnce))
	requireNoError(t, s.checkBody(t, s.prefix+"unread", "later"))
}

// A client either reads its buffered writes or refuses the read. It never returns the overwritten state.
func testOwnWrites(t *testing.T, s scenario) {
	d := connectDriver(t, s.language, s.config)
	for _, test := range []struct{ write, read, expected string }{
		{"put ~/d/a new", "get ~/d/a", "new"}, {"delete-r ~/d/", "get ~/d/a", "absent"}, {"move ~/d/a ~/b", "list ~/", "~/b"},
	} {
		s.putObject(t, s.prefix+"d/a", "old")
		if result := d.tryCommand(s.newTransaction(test.write, test.read)); result.Code != "invalid_argument" {
			requireValues(t, result, s.expandKeys(test.expected)...)
		}
	}
}

func testIdempotencyKey(t *testing.T, s scenario) {
	d := connectDriver(t, s.language, s.config)
	requireCode(t, d.tryCommand(s.newTransaction("fail").withIdempotencyKey(s.prefix)), "function_error")
	writeOnce := sync.OnceFunc(func() { s.putObject(t, s.prefix+"counter", "10") })
	increment := s.newTransaction("increment ~/counter", "pause").withPauseHandler(writeOnce)
	first := d.runCommand(increment.withIdempotencyKey(s.prefix))
	for language := range driverCommands {
		repeated := connectDriver(t, language, s.config).runCommand(increment.withIdempotencyKey(s.prefix))
		requireEqual(t, "id in "+language, repeated.ID, first.ID)
		requireEqual(t, "version in "+language, repeated.Version, first.Version)
	}
	requireNoError(t, s.checkBody(t, s.prefix+"counter", "11"))

	// Another caller commits the key while the function runs.
	other := connectDriver(t, "go", s.config)
	for index, lastStep := range []string{"put ~/counter 0", "fail", "get ~/counter"} {
		key, concurrent := s.prefix+lastStep, reply{}
		commitOnce := sync.OnceFunc(func() { concurrent = other.runCommand(increment.withIdempotencyKey(key)) })
		result := d.runCommand(s.newTransaction("pause", lastStep).withIdempotencyKey(key).withPauseHandler(commitOnce))
		requireEqual(t, "version after "+lastStep, result.Version, concurrent.Version)
		requireNoError(t, s.checkBody(t, s.prefix+"counter", strconv.Itoa(12+index)))
	}
}

func testLargeBodies(t *testing.T, s scenario) {
	d := connectDriver(t, s.language, s.config)
	for _, write := range []step{
		{Operation: "upload", Value: "0123456789a", RepeatCount: 800_000},
		{Operation: "put", Value: "abcdefg", RepeatCount: 700_000},
		{Operation: "upload", Value: "x", RepeatCount: 4 << 20},
		{Operation: "upload"},
	} {
		write.Key = s.prefix + "body"
		d.runCommand(command{Operation: "transact", Steps: []step{write}})
		body := strings.Repeat(write.Value, write.RepeatCount)
		requireValues(t, d.runCommand(s.newTransaction("download ~/body", "get ~/body")), fmt.Sprintf("%x", sha256.Sum256([]byte(body))), body)
	}
}

// A resent part has a new chunk id, so an unchanged line of the checkpoint file is a reused part.
func testResumedUpload(t *testing.T, s scenario) {
	path := filepath.Join(t.TempDir(), "checkpoint")
	uploadBody := func(d *driver, value string, byteCount int) (lines []string) {
		d.runCommand(command{Operation: "transact", Steps: []step{{Operation: "upload", Key: s.prefix + "body", Value: value, RepeatCount: byteCount, CheckpointPath: path}}})
		requireNoError(t, s.checkBody(t, s.prefix+"body", strings.Repeat(value, byteCount)))
		content, err := os.ReadFile(path)
		requireNoError(t, err)
		return slices.Collect(strings.Lines(string(content)))
	}
	connectToNode := func(language string, nodeIndex int) *driver {
		config := s.config
		config.Endpoints, config.UseDiscovery = config.Endpoints[nodeIndex:][:1], false
		return connectDriver(t, language, config)
	}
	earlier, d := uploadBody(connectToNode("go", 0), "a", 4<<20+1), connectToNode(s.language, 1)
	requireNoError(t, os.WriteFile(path, []byte(strings.Join(earlier, "")+earlier[1][:101]), 0o600))
	resumed := uploadBody(d, "a", 4<<20+2)
	requireEqual(t, "line count", len(resumed), 3)
	requireEqual(t, "line of the first part", resumed[1], earlier[1])
	requireEqual(t, "reuse of all parts in Go", slices.Equal(uploadBody(connectToNode("go", 0), "a", 4<<20+2), resumed), true)

	// The second line has the digest of the body, and the part of another.
	other := uploadBody(d, "b", 10)
	requireNoError(t, os.WriteFile(path, []byte(other[0]+other[1][:64]+earlier[1][64:]), 0o600))
	requireEqual(t, "line count", len(uploadBody(d, "b", 10)), 2)

	// A power loss can leave the length of the file without its content.
	for _, torn := range []string{string(make([]byte, 400)), other[0][:10]} {
		requireNoError(t, os.WriteFile(path, []byte(torn), 0o600))
		requireEqual(t, "line count", len(uploadBody(d, "b", 10)), 2)
	}

	requireNoError(t, os.WriteFile(path, []byte("user data"), 0o600))
	requireCode(t, d.tryCommand(command{Operation: "transact", Steps: []step{{Operation: "upload", Key: s.prefix + "body", CheckpointPath: path}}}), "invalid_argument")
	content, err := os.ReadFile(path)
	requireNoError(t, err)
	requireEqual(t, "content of the refused file", string(content), "user data")
}

// Only a rewound source has the whole body. TypeScript has no seekable source.
func testRepeatedUpload(t *testing.T, s scenario) {
	d, body := connectDriver(t, s.language, s.config), strings.Repeat("abc", 10_000)
	for _, failsOnce := range []bool{false, true} {
		for _, isSeekable := range []bool{false, true} {
			result := d.tryCommand(command{Operation: "transact", Steps: []step{{
				Operation: "reupload", Key: s.prefix + "body", Value: body, CheckpointPath: filepath.Join(t.TempDir(), "checkpoint"), IsSeekable: isSeekable, FailsOnce: failsOnce,
			}}})
			if failsOnce && isSeekable && s.language != "typescript" {
				requireCode(t, result, "")
				requireNoError(t, s.checkBody(t, s.prefix+"body", body))
			} else {
				requireCode(t, result, "invalid_argument")
			}
		}
	}
}

// Without a checkpoint, a client recognizes the source. With one, it also recognizes a new wrapper around it.
func testRemainderOfSource(t *testing.T, s scenario) {
	d := connectDriver(t, s.language, s.config)
	for name, source := range map[string]step{
		"stream after a failure":      {FailsOnce: true},
		"file after a success":        {IsSeekable: true},
		"new wrapper after a failure": {FailsOnce: true, IsWrapped: true, CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")},
		"new wrapper after a success": {IsWrapped: true, CheckpointPath: filepath.Join(t.TempDir(), "checkpoint")},
	} {
		source.Operation, source.Key, source.Value = "reupload", s.prefix+"body", "head"+strings.Repeat("x", 300_000)
		requireEqual(t, "code of a "+name, d.tryCommand(command{Operation: "transact", Steps: []step{source}}).Code, "invalid_argument")
	}
}

// The function uploads through a new wrapper in each attempt, so that only the client's retry can tell.
func testUploadInRepeatedFunction(t *testing.T, s scenario) {
	request := s.newTransaction("get ~/other", "drain ~/body content", "pause").withFirstPauseHandler(func() { s.putObject(t, s.prefix+"other", "") })
	requireCode(t, connectDriver(t, s.language, s.config).tryCommand(request), "invalid_argument")
}

// A first attempt that outlasts the retry timeout, as a slow upload does, is repeated. It has two uploads, so that one is renewed.
func testSlowFirstAttempt(t *testing.T, s scenario) {
	const retryTimeout = 2 * time.Second
	request := s.newTransaction("increment ~/counter", "put ~/a a", "put ~/b b", "pause").withPauseHandler(sync.OnceFunc(func() {
		s.putObject(t, s.prefix+"counter", "10")
		time.Sleep(retryTimeout)
	}))
	request.RetryTimeoutMs, request.Steps[1].RepeatCount, request.Steps[2].RepeatCount = int(retryTimeout.Milliseconds()), 300<<10, 300<<10
	connectDriver(t, s.language, s.config).runCommand(request)
	requireNoError(t, s.checkBody(t, s.prefix+"counter", "11"))
}

// The transaction exceeds a page of a listing, and a response of a watch.
func testPagedResponses(t *testing.T, s scenario) {
	var keys []string
	for index := range 1100 {
		keys = append(keys, fmt.Sprintf("%s%04d", s.prefix, index))
	}
	large, err := s.rootClient.Transact(t.Context(), func(tx *quire.Tx) error {
		for _, key := range keys {
			tx.Put(key, nil, quire.WithMetadata(map[string]string{"note": strings.Repeat("x", 2500)}))
		}
		return nil
	})
	requireNoError(t, err)
	nextVersion := s.putObject(t, keys[0], "1")
	d := connectDriver(t, s.language, s.config)
	requireValues(t, d.runCommand(s.newTransaction("list ~/")), keys...)
	events := d.runCommand(command{Operation: "watch", Prefix: s.prefix, Version: large.Version - 1, Count: 2})
	requireValues(t, events, formatEvent(large.Version, len(keys)), formatEvent(nextVersion, 1))
}

func testSearch(t *testing.T, s scenario) {
	d := connectDriver(t, s.language, s.config)
	commit := d.runCommand(s.newTransaction("put ~/1 annual budget", "put ~/2 annual report", "put ~/3 annual budget", "put ~/4 annual budget"))
	runSearch := func(version uint64, contentType string) (hits reply) {
		waitUntil(t, func() error {
			hits = d.tryCommand(command{Operation: "search", Text: "budget", Prefix: s.prefix, Version: version, Count: 2, ContentType: contentType})
			if hits.Code == "index_unavailable" {
				return errors.New(hits.Message)
			}
			return nil
		})
		requireCode(t, hits, "")
		return hits
	}
	requireValues(t, runSearch(commit.Version, ""), s.expandKeys("~/1", "~/3", "~/4")...)

	update, err := s.rootClient.Transact(t.Context(), func(tx *quire.Tx) error {
		withNote := quire.WithMetadata(map[string]string{"note": "é"})
		tx.Put(s.prefix+"1", []byte("budget"), withNote, quire.WithWriteTime(time.Unix(1, 0)))
		tx.Put(s.prefix+"5", []byte("budget"), withNote, quire.WithContentType("text/csv"))
		tx.Put(s.prefix+"6", []byte("budget"))
		return nil
	})
	requireNoError(t, err)
	requireValues(t, runSearch(update.Version, "text/plain"), s.expandKeys("~/3", "~/4", "~/1")...)
}

func testCredentials(t *testing.T, s scenario) {
	token, err := s.rootClient.CreateToken(t.Context(), quire.TokenOptions{Prefix: s.prefix, Separate: true})
	requireNoError(t, err)
	config := s.config
	config.Token = token.GetCredential()
	d := connectDriver(t, s.language, config)
	d.runCommand(s.newTransaction("increment ~/counter").withIdempotencyKey("key"))
	requireCode(t, d.tryCommand(newTransaction("put other/a 1")), "permission_denied")

	otherKey, err := auth.GenerateClusterKey()
	requireNoError(t, err)
	config.Token = otherKey.GetRootToken()
	_, result := startDriver(t, s.language, config)
	requireCode(t, result, "unauthenticated")

	config.Token, config.CACertificate, config.TimeoutMs = s.config.Token, string(otherKey.GetCertificatePEM()), 1000
	if _, result := startDriver(t, s.language, config); result.Code == "" {
		t.Fatal("the client accepted a certificate of another authority")
	}
}
