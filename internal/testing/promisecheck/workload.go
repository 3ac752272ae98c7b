//go:build linux

package main

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"net/http"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire"
)

const (
	// modelPrefix starts every key of the model. The S3 bucket is outside it.
	modelPrefix  = "w"
	tenantCount  = 6
	folderCount  = 48
	bulkKeyCount = 1300
	pngHeader    = "\x89PNG\r\n\x1a\n\x00"
)

var (
	// fileNames includes the empty name and the neighbours in byte order of the child prefix "s0/".
	fileNames  = []string{"a.txt", "b.txt", "c.md", "d.md", "e", "e\x00", "s0", "s0.", "s00", "", "é", "z\U0010FFFF"}
	vocabulary = strings.Fields("alpha bravo charlie delta echo foxtrot golf hotel india juliet kilo lima mike november oscar papa quebec romeo sierra tango uniform victor whiskey xray yankee zulu")
)

type workload struct {
	*cluster
	// clients use discovery, and the third has a long timeout. nodeClients[i] uses only node i.
	clients       []*quire.Client
	nodeClients   [maxNodeCount]atomic.Pointer[quire.Client]
	sequence      atomic.Uint64
	workerCount   atomic.Uint64
	latestVersion atomic.Uint64
	// versionBySecond holds latestVersion at each second of the run.
	versionBySecond sync.Map
	// writtenKeys passes keys of acknowledged commits to readers that use other gateways.
	writtenKeys chan string
	// httpClients use HTTP/1.1 and HTTP/2.
	httpClients [2]*http.Client
	probeToken  quire.Token
	probeClient *quire.Client
	// firstVersion and firstVersionTime are those of the initial load.
	firstVersion         uint64
	firstVersionTime     time.Duration
	initialTolerance     int
	follower             *follower
	retentionWorkerCount atomic.Uint64
	// isWritingPaused stops the workers that commit.
	isWritingPaused atomic.Bool
	// strictLabel names the current fault while no service probe may fail.
	strictLabel atomic.Pointer[string]
}

type worker struct {
	*workload
	random *rand.Rand
	// sentRequests holds requests with caller-chosen ids for later resends.
	sentRequests []*fixedRequest
	tenant       tenant
	// treeDirectory holds the files of runBatchedCalls. s3Versions is the last listing of runVersionedCall.
	treeDirectory  string
	retainedPrefix string
	s3Versions     []S3Version
}

func createWorkload(c *cluster) *workload {
	w := &workload{cluster: c, writtenKeys: make(chan string), initialTolerance: c.options.faultTolerance}
	w.httpClients = [2]*http.Client{createHTTPClient(c.config.CACertificate, false), createHTTPClient(c.config.CACertificate, true)}
	var err error
	w.probeToken, err = c.admin.CreateToken(context.Background(), quire.TokenOptions{Prefix: "w0/"})
	requireSuccess(err)
	probeConfig := c.config
	probeConfig.Token = w.probeToken.Secret
	w.probeClient = c.connectClient(probeConfig)
	for index := range 3 {
		config := c.config
		config.Timeout = time.Duration(index/2) * time.Minute
		w.clients = append(w.clients, c.connectClient(config))
	}
	for _, member := range c.nodes {
		w.nodeClients[member.index].Store(c.connectClient(c.buildRestrictedConfig(member)))
	}
	return w
}

func (w *workload) createWorker() *worker {
	return &worker{workload: w, random: rand.New(rand.NewPCG(w.options.seed, w.workerCount.Add(1)))}
}

// runWorkers returns when ctx has ended and all calls have returned.
func (w *workload) runWorkers(ctx context.Context) {
	var group sync.WaitGroup
	startLoops := func(count int, interval time.Duration, operation func(*worker, context.Context)) {
		for range count {
			owner := w.createWorker()
			group.Go(func() {
				for sleepFor(ctx, time.Duration(owner.random.Int64N(int64(2*interval)+1))) {
					operation(owner, ctx)
				}
			})
		}
	}
	startWriters := func(count int, interval time.Duration, operation func(*worker, context.Context)) {
		startLoops(count, interval, func(owner *worker, ctx context.Context) {
			if !w.isWritingPaused.Load() {
				operation(owner, ctx)
			}
		})
	}
	interval := w.options.callInterval
	startWriters(w.options.writerCount, interval, (*worker).runFolderTransaction)
	startWriters(w.options.writerCount, interval, (*worker).runRandomTransaction)
	startWriters(3, 4*interval, (*worker).runDuplicateCommit)
	startWriters(1, 10*interval, (*worker).runIdempotentCommit)
	startWriters(2, 10*interval, (*worker).runOldSnapshotTransaction)
	startWriters(1, 3*time.Second, (*worker).runBulkMove)
	startWriters(2, 2*time.Second, (*worker).runLongUpload)
	startWriters(1, time.Second, (*worker).runPartialNameDelete)
	startWriters(6, interval, (*worker).runTenantCall)
	startWriters(w.options.fillerCount, 2*time.Millisecond, (*worker).runFillerPut)
	startLoops(8, interval/2, (*worker).runFreshRead)
	startLoops(4, 0, (*worker).runReadAfterWrite)
	startLoops(3, 2*interval, (*worker).runOldVersionRead)
	startLoops(3, time.Second, (*worker).runPinnedSnapshot)
	startLoops(4, 6*interval, (*worker).runSearch)
	startLoops(1, 100*time.Millisecond, func(*worker, context.Context) {
		w.versionBySecond.LoadOrStore(int(w.recorder.getTime().Seconds()), w.latestVersion.Load())
	})
	for _, prefix := range []string{modelPrefix, "w0/", "w5/f7/", "w1/f0/s"} {
		startLoops(1, 0, func(owner *worker, ctx context.Context) { owner.runWatch(ctx, prefix, w.latestVersion.Load()) })
	}
	startLoops(1, time.Second, (*worker).runHistoricalWatch)
	startLoops(20, 100*time.Millisecond, (*worker).runIdleWatch)
	startLoops(3, interval, (*worker).runReadOnlyTransaction)
	for _, operation := range []string{"put", "transact", "read", "search", "watch"} {
		startLoops(2, 200*time.Millisecond, func(owner *worker, ctx context.Context) { owner.runServiceProbe(ctx, operation) })
	}
	if w.options.history != "" {
		startLoops(3, 2*interval, (*worker).runPastRead)
		startLoops(4, 4*interval, (*worker).runHistoryCall)
		startWriters(2, 4*interval, (*worker).runRevert)
		startWriters(6, 2*interval, (*worker).runQuotaTransaction)
	}
	// A dropped commit invalidates the state of these workers.
	if w.options.history != "" && !strings.Contains(w.options.faults, "recover_dropping") {
		startWriters(1, 8*time.Second, (*worker).runPurge)
		startWriters(3, 3*time.Second, (*worker).runRetentionChange)
		startWriters(1, 8*time.Second, (*worker).runBatchedCalls)
	}
	if w.follower != nil {
		startLoops(1, 12*time.Second, func(*worker, context.Context) { w.follower.runFollowerStep() })
	}
	if w.options.hasBackup {
		startLoops(1, 20*time.Second, (*worker).runBackup)
	}
	if w.options.hasS3 {
		gateways := startS3Gateways(w.cluster)
		defer gateways.auditAndStop()
		for index := range s3WriterCount {
			startLoops(1, 4*time.Second, func(owner *worker, ctx context.Context) { gateways.runWrite(ctx, owner, index) })
		}
		gateways.enableVersioning()
		gateways.retainBursts()
		startLoops(burstWriterCount, interval/2, func(owner *worker, _ context.Context) { gateways.runBurstCall(owner) })
		for index := range s3WriterCount {
			startLoops(1, 4*interval, func(owner *worker, _ context.Context) { gateways.runVersionedCall(owner, index) })
		}
		startLoops(1, 8*time.Second, func(owner *worker, _ context.Context) { gateways.restartGateway(owner.random.IntN(s3GatewayCount)) })
	}
	group.Wait()
}

// sleepFor reports whether ctx is still active after duration.
func sleepFor(ctx context.Context, duration time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(duration):
	}
	return ctx.Err() == nil
}

func pickElement[Element any](random *rand.Rand, elements []Element) Element {
	return elements[random.IntN(len(elements))]
}

// pickClient returns a client that is restricted to one node with the probability restrictedPercent.
func (w *worker) pickClient(restrictedPercent int) *quire.Client {
	for isRestricted := w.random.IntN(100) < restrictedPercent; isRestricted; {
		if client := w.nodeClients[w.random.IntN(maxNodeCount)].Load(); client != nil {
			return client
		}
	}
	return pickElement(w.random, w.clients)
}

// createCallContext sometimes has a timeout that cancels a commit in flight.
func (w *worker) createCallContext(ctx context.Context) (context.Context, context.CancelFunc) {
	timeout := 700 * time.Millisecond
	switch w.random.IntN(30) {
	case 0:
		timeout = time.Duration(w.random.IntN(20_000)) * time.Microsecond
	case 1, 2:
		timeout = 6 * time.Second
	}
	return context.WithTimeout(ctx, timeout)
}

func formatFolder(index int) string {
	return fmt.Sprintf("w%d/f%d/", index%tenantCount, index/tenantCount)
}

// pickFolder is exponentially skewed, so that some folders are contended and others stay cached.
func (w *worker) pickFolder() string { return formatFolder(int(w.random.ExpFloat64()*7) % folderCount) }

func (w *worker) pickSubfolder(folder string) string {
	return fmt.Sprintf("%ss%d/", folder, w.random.IntN(3))
}

func (w *worker) pickKey(folder string) string {
	switch choice := w.random.IntN(40); {
	case choice == 0:
		return pickElement(w.random, []string{"w", "w0", "w0.", "w00", "w0/", "w0/f0", "w0//a", "w1/f"})
	case choice < 10:
		return w.pickSubfolder(folder) + pickElement(w.random, []string{"a.txt", "b.txt", "x/y.md"})
	}
	return folder + pickElement(w.random, fileNames)
}

// pickOldVersion returns a version that was the latest up to about maxAge ago.
func (w *worker) pickOldVersion(maxAge time.Duration) uint64 {
	now, latest := w.recorder.getTime(), w.latestVersion.Load()
	if version, isFound := w.versionBySecond.Load(int((now - time.Duration(w.random.Int64N(int64(min(maxAge, now))))).Seconds())); isFound {
		return min(version.(uint64)+w.random.Uint64N(200), latest)
	}
	return latest
}

func (w *worker) createTag() string { return strconv.FormatUint(w.sequence.Add(1), 36) }

func (w *worker) createBinaryBody(size int) ([]byte, *Value) {
	var seed [32]byte
	binary.LittleEndian.PutUint64(seed[:], w.random.Uint64())
	body := make([]byte, size)
	_, _ = rand.NewChaCha8(seed).Read(body)
	contentType := "application/x-binary"
	if size > len(pngHeader) && w.random.IntN(2) == 0 {
		// Here the bytes, and not the type, keep the body out of the text index.
		contentType = "image/png"
		copy(body, pngHeader)
	}
	return body, &Value{Hash: hashBody(body), ContentType: contentType, Tag: w.createTag(), Size: int64(size)}
}

func (w *worker) createBody() ([]byte, *Value) {
	switch choice := w.random.IntN(2000); {
	case choice == 0:
		return w.createBinaryBody(260_000 + w.random.IntN(1<<20))
	case choice < 150:
		return w.createBinaryBody(w.random.IntN(3000))
	}
	// Bodies of few words repeat, which exercises the deduplication of the text index.
	words := make([]string, w.random.IntN(24))
	for index := range words {
		words[index] = vocabulary[int(w.random.ExpFloat64()*5)%len(vocabulary)]
	}
	text := strings.Join(words, " ")
	return []byte(text), &Value{Hash: hashBody([]byte(text)), ContentType: "text/plain", Tag: w.createTag(), Size: int64(len(text)), Text: text}
}

func (w *worker) createReadStep(folder string) Step {
	step := Step{Operation: pickElement(w.random, []string{"list", "list", "scan"}), Key: folder}
	switch choice := w.random.IntN(100); {
	case choice < 35:
		return Step{Operation: "get", Key: w.pickKey(folder)}
	case choice < 45:
		return Step{Operation: "stat", Key: w.pickKey(folder)}
	case choice < 70:
		return step
	case choice < 85:
		step.Key = pickElement(w.random, []string{w.pickSubfolder(folder), folder + "s", folder + "s0", folder[:len(folder)-1], folder[:3]})
	case choice < 88:
		step.Key, step.Limit = modelPrefix, 1+w.random.IntN(30)
	}
	if step.IsRecursive = w.random.IntN(3) == 0; w.random.IntN(2) == 0 {
		step.Limit = 1 + w.random.IntN(8)
	}
	if w.random.IntN(2) == 0 {
		step.StartKey = w.pickKey(folder)
	}
	return step
}

func (w *worker) createWriteStep(folder string) (step Step, body []byte) {
	step = Step{Key: w.pickKey(folder), IsOverwrite: w.random.IntN(3) > 0}
	switch choice := w.random.IntN(100); {
	case choice < 45:
		step.Operation = "put"
		body, step.Value = w.createBody()
	case choice < 68:
		step.Operation = "delete"
	case choice < 84:
		step.Operation, step.Destination = pickElement(w.random, []string{"move", "copy"}), w.pickKey(w.pickFolder())
		if step.Destination == step.Key || w.random.IntN(5) == 0 {
			step.NewTag = w.createTag()
		}
	case choice < 88:
		step.Operation, step.Key = "delete_prefix", pickElement(w.random, []string{w.pickSubfolder(folder), folder + "s0", folder + "e"})
	case choice < 95:
		step.Operation, step.Key = pickElement(w.random, []string{"move_prefix", "move_prefix", "copy_prefix"}), w.pickSubfolder(folder)
		for step.Destination = step.Key; step.Destination == step.Key; {
			step.Destination = w.pickSubfolder(w.pickFolder())
		}
	case choice < 98:
		step.Operation = "depend_key"
	default:
		step.Operation, step.Key = "depend_prefix", w.pickSubfolder(folder)
	}
	return step, body
}
