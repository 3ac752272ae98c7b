package gateway

import (
	"cmp"
	"context"
	"runtime"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/tracing"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/admission/admissionmetrics"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// A read or a commit in progress costs one request slot, and a large read up to maxReadCost.
const (
	requestSlotCount    = 320
	remoteReadSlotCount = 2560
	maxReadDelay        = 500 * time.Millisecond
	maxLargePageDelay   = 2 * time.Second
	maxReadCost         = 64
	getsPerSlot         = 16

	// A commit costs an operation for each read and write, and for each bytesPerOperation.
	commitOperationCount = 1 << 17
	bytesPerOperation    = 4 << 10
	// Commits of maxCommitCost run one at a time.
	maxCommitCost  = commitOperationCount / 2
	maxCommitDelay = 4 * time.Second

	// The limit of pending erasures counts only those that are applied. The commits in progress may add
	// erasureBytesInProgress on all gateways together, and at least one commit of each flow on each gateway.
	erasureBytesInProgress = 16 << 20

	leaseSlotCount = 128
	maxLeaseDelay  = 2 * time.Second
)

// Estimates of the memory that a request takes besides its decoded message.
const (
	// Up to maxUnreservedBytes are allocated without a reservation.
	maxUnreservedBytes = 64 << 10
	// ChunkCopyCount covers a new body, and its frames for three holders.
	ChunkCopyCount   = 4
	maxEntryBytes    = keyspace.MaxKeyBytes + keyspace.MaxMetadataBytes + maxInlineBodyBytes
	listedEntryBytes = 256
	// pageCopyCount covers the buffers that a page outgrows, which a busy collector frees late.
	pageCopyCount = 3
	// smallPageBytes exceeds almost every page of the default limit.
	smallPageBytes = 256 << 10
	// A result that cannot exceed maxUncountedResultBytes is charged only once its size is known.
	maxUncountedResultBytes = 1 << 20
)

// queues divide the gateway's time. The caller of the gateway admits requests by their memory.
type queues struct {
	// Reads that take a fresh snapshot wait in requests while too many reads and commits are in progress.
	// An optimistic transaction conflicts more the longer it runs, so the excess must wait before its snapshot.
	requests *admission.Queue
	// Those of other nodes' shards then count toward remoteReads instead, since they mostly wait for the network. The read-only
	// ones skip the first queue, which 4,000 commits a second at 80 ms would fill.
	remoteReads *admission.Queue
	// largePages keeps the listings that exceed smallPageBytes to half of the processors.
	largePages *admission.Queue
	// transactions keeps the excess of small commits waiting before anything is planned or stored. commits bounds the size of all.
	transactions *admission.Controller
	commits      *admission.Queue
	erasures     *admission.Queue
	// leaseSlots bounds the log entries in flight for pins and upload leases, which compete with commits.
	leaseSlots *admission.Queue
}

func newQueues(registerer prometheus.Registerer) queues {
	created := queues{
		requests:     &admission.Queue{Name: "request slots", Capacity: requestSlotCount, MaxDelay: maxReadDelay, HasExpiry: true},
		remoteReads:  &admission.Queue{Name: "remote read slots", Capacity: remoteReadSlotCount, MaxDelay: maxReadDelay, HasExpiry: true},
		largePages:   &admission.Queue{Name: "large page slots", Capacity: admission.ComputeSlotCapacity(int64(max(2, runtime.GOMAXPROCS(0)/2))), MaxDelay: maxLargePageDelay, HasExpiry: true},
		transactions: admission.NewController("transactions", initialCommitLimit, maxEntranceDelay),
		commits:      &admission.Queue{Name: "commit operations", Capacity: commitOperationCount, MaxDelay: maxCommitDelay},
		erasures:     &admission.Queue{Name: "erasure bytes", Capacity: erasureBytesInProgress, MaxDelay: maxCommitDelay},
		leaseSlots:   &admission.Queue{Name: "lease slots", Capacity: leaseSlotCount, MaxDelay: maxLeaseDelay},
	}
	admissionmetrics.RegisterQueues(registerer, created.requests, created.remoteReads, created.largePages, &created.transactions.Queue, created.commits, created.erasures, created.leaseSlots)
	return created
}

// classifyRead returns the flow of a read and its cost in request slots.
func classifyRead(ctx context.Context, request *quirev1.ReadRequest) (admission.Flow, int64) {
	cost := int64(len(request.Gets)/getsPerSlot + len(request.Lists))
	return admission.NewFlow(getPrincipalName(ctx), api.GetFirstKey(request)), min(max(cost, 1), maxReadCost)
}

// admitRead delays only a read that takes a fresh snapshot. The caller releases the ticket to the returned queue.
func (g *Gateway) admitRead(ctx context.Context, request *quirev1.ReadRequest, isLocal bool) (queue *admission.Queue, ticket admission.Ticket, err error) {
	defer tracing.StartSpan(ctx, "gateway.admission").End()
	flow, cost := classifyRead(ctx, request)
	isRemote := request.Snapshot == 0 && !isLocal
	switch {
	case isRemote && request.ReadOnly:
	case request.Snapshot != 0 || request.TurnTicket != 0 || hasEntered(ctx):
		ticket = g.requests.AdmitAtOnce(flow, cost)
	default:
		ticket, err = g.requests.WaitForAdmission(ctx, flow, cost)
	}
	if err != nil || !isRemote {
		return g.requests, ticket, err
	}
	g.requests.Release(ticket)
	ticket, err = g.remoteReads.WaitForAdmission(ctx, flow, cost)
	return g.remoteReads, ticket, err
}

func reserveMemory(ctx context.Context, key string, byteCount int) error {
	if byteCount <= maxUnreservedBytes {
		return nil
	}
	return admission.ReserveMemory(ctx, key, int64(byteCount))
}

// estimateReadBytes covers many gets of ordinary descriptors, or many small pages. It is 0 for a few.
// Results beyond the estimate are charged as they are loaded.
func estimateReadBytes(request *quirev1.ReadRequest) int {
	if byteCount := len(request.Gets)*maxEntryBytes + min(len(request.Lists)*smallPageBytes, maxListedBytes); byteCount > maxUncountedResultBytes {
		return byteCount
	}
	return 0
}

func reserveReadMemory(ctx context.Context, request *quirev1.ReadRequest) error {
	return reserveMemory(ctx, api.GetFirstKey(request), estimateReadBytes(request))
}

// newReadMeter requires that reserveReadMemory has succeeded.
func newReadMeter(ctx context.Context, request *quirev1.ReadRequest) *memoryMeter {
	return &memoryMeter{ctx: ctx, key: api.GetFirstKey(request), reservedBytes: estimateReadBytes(request)}
}

// measurePageBytes returns the memory of page and of the messages that describe it, without their metadata.
func measurePageBytes(page shard.Page) int {
	byteCount := len(page.PackedEntries) + len(page.Tails) + (len(page.Entries)+len(page.Witnesses))*listedEntryBytes
	for _, entry := range page.Entries {
		byteCount += len(entry.Key) + len(entry.Descriptor)
	}
	for _, witness := range page.Witnesses {
		byteCount += len(witness)
	}
	return byteCount
}

// reserveBodyMemory covers reading length bytes of a body and encoding them. Chunks are fetched whole.
func reserveBodyMemory(ctx context.Context, key string, bodyBytes, length uint64) error {
	return reserveMemory(ctx, key, int(min(bodyBytes, keyspace.MaxChunkBytes))+admission.EstimateResponseMemory(ctx, int(min(bodyBytes, length))))
}

// listWithinReservation lists a small page first, and reserves memory only if that is not enough.
func (g *Gateway) listWithinReservation(ctx context.Context, shards shardReader, memory *memoryMeter, snapshot keyspace.Version, options shard.ListOptions) (shard.Page, error) {
	if options.MaxBytes <= smallPageBytes {
		return shards.listPage(ctx, snapshot, options)
	}
	small := options
	small.MaxBytes = smallPageBytes
	if page, err := shards.listPage(ctx, snapshot, small); err != nil || !page.HasReachedMaxBytes {
		return page, err
	}
	ticket, err := g.largePages.WaitForAdmission(ctx, admission.NewFlow(getPrincipalName(ctx), options.Prefix), admission.SlotCost)
	if err != nil {
		return shard.Page{}, err
	}
	defer g.largePages.Release(ticket)
	// A node with little memory returns a shorter page.
	copyCount := admission.EstimateResponseMemory(ctx, 1) + pageCopyCount
	if affordableBytes := admission.GetMaxRequestMemory(ctx) / 2 / copyCount; affordableBytes < maxListedBytes {
		options.MaxBytes = options.MaxBytes * affordableBytes / maxListedBytes
	}
	estimatedBytes := copyCount*options.MaxBytes + options.Limit*listedEntryBytes
	if err := memory.chargeBytes(estimatedBytes); err != nil {
		return shard.Page{}, err
	}
	// The caller charges the page by its real size.
	defer memory.freeBytes(estimatedBytes - admission.EstimateResponseMemory(ctx, options.MaxBytes))
	return shards.listPage(ctx, snapshot, options)
}

// GetFirstWrittenKey returns the destination of the first write of request, or "".
func GetFirstWrittenKey(request *quirev1.CommitRequest) string {
	if len(request.Writes) == 0 {
		return ""
	}
	first := request.Writes[0]
	return cmp.Or(first.GetPut().GetKey(), first.GetDelete().GetKey(), first.GetMove().GetTo(), first.GetCopy().GetTo())
}

// commitTickets is the admission of a commit.
type commitTickets struct{ transaction, request, operations, erasures admission.Ticket }

// admitCommit passes a commit through g.transactions if isMeasured. After a success the caller calls releaseCommit.
func (g *Gateway) admitCommit(ctx context.Context, request *quirev1.CommitRequest, requestBytes int, isMeasured bool) (tickets commitTickets, err error) {
	defer tracing.StartSpan(ctx, "gateway.admission").End()
	// Without a majority of the nodes, each later stage may wait for its own timeout and hide the cause.
	if err := g.config.Sequencer.CheckNodeMajority(ctx); err != nil {
		return tickets, err
	}
	principalName, key := getPrincipalName(ctx), GetFirstWrittenKey(request)
	flow := admission.NewFlow(principalName, key)
	operationFlow, cost := flow, 1+len(request.Reads)+len(request.Writes)+requestBytes/bytesPerOperation
	if cost > maxSmallWriteCount {
		// The small commits of the prefix do not queue behind this one.
		operationFlow = admission.NewClassFlow(principalName, "bulk")
	}
	if isMeasured && !hasEntered(ctx) {
		if tickets.transaction, err = g.waitAtEntrance(ctx, flow); err != nil {
			return tickets, err
		}
	}
	if tickets.erasures, err = g.admitErasures(ctx, flow, request); err == nil {
		err = reserveMemory(ctx, key, estimateCommitBytes(request, requestBytes))
	}
	if err == nil {
		tickets.operations, err = g.commits.WaitForAdmission(ctx, operationFlow, int64(min(cost, maxCommitCost)))
	}
	if err != nil {
		g.releaseCommit(ctx, tickets)
		return commitTickets{}, cmp.Or(checkPrepareDeadline(ctx), err)
	}
	tickets.request = g.requests.AdmitAtOnce(flow, 1)
	return tickets, nil
}

// admitErasures returns an empty ticket for a commit without erasures.
func (g *Gateway) admitErasures(ctx context.Context, flow admission.Flow, request *quirev1.CommitRequest) (admission.Ticket, error) {
	var byteCount int64
	for _, write := range request.Writes {
		if erasure := write.GetDelete(); erasure.GetVersion() != 0 {
			byteCount += int64(retention.CountErasureBytes(erasure.Key))
		}
	}
	if byteCount == 0 {
		return admission.Ticket{}, nil
	}
	nodeCount := int64(len(g.config.View.GetState().Map.Nodes))
	return g.erasures.WaitForAdmission(ctx, flow, min(nodeCount*byteCount, erasureBytesInProgress/2))
}

func (g *Gateway) releaseCommit(ctx context.Context, tickets commitTickets) {
	g.transactions.ReleaseAfterCall(ctx, tickets.transaction)
	g.erasures.Release(tickets.erasures)
	g.requests.Release(tickets.request)
	g.commits.Release(tickets.operations)
}
