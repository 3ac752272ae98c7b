package feed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
)

const (
	// substituteDuration is how long a node follows another voter after its relay failed.
	substituteDuration = 3 * time.Second
	// catchUpAllowance postpones the hedge of a fetch that only fills a gap.
	catchUpAllowance = time.Second
	// Each change of relay sends all of the node's ranges, and empties its window. If all voters are congested, the
	// fastest is a random one, so the changes are limited.
	substitutionBurstCount = 3
	substitutionSpacing    = 2 * time.Second
)

// fetcher reads from any voter what the stream has not delivered, and so finds out which relay to follow.
type fetcher struct {
	env        environment.Environment
	relays     relayCache
	lastRanges atomic.Pointer[namedRanges]
	hedges     hedge.Hedger

	mutex               sync.Mutex
	substitute          topology.NodeID
	substituteUntil     time.Time
	substitutionLimiter *rate.Limiter
}

func (f *fetcher) beginSubstitution(id topology.NodeID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.substitutionLimiter.Allow() {
		f.substitute, f.substituteUntil = id, time.Now().Add(substituteDuration)
	}
}

// fetchPage asks a further voter after each failure, and whenever the last one is late. It begins with the node's
// relay, unless that has failed: the voter that answers then replaces it. It does not verify Content.
func (f *fetcher) fetchPage(ctx context.Context, read Request, hasRelayFailed bool) (Page, error) {
	state := f.env.View.GetState()
	relayID, voters := f.chooseRelay(state), f.orderVoters(state)
	if hasRelayFailed && voters[0] == relayID {
		voters = append(voters[1:], relayID)
	}
	var allowance time.Duration
	if !hasRelayFailed && !read.isAwaiting() || read.After+maxScannedCommitCount < state.Watermarks.Version {
		// Such a fetch may wait for its turn, and a hedge would only add to the backlog of another voter.
		allowance = catchUpAllowance
	}
	answer, err := hedge.Run(ctx, &f.hedges, len(voters), allowance, func(ctx context.Context, index int) (voterAnswer, error) {
		// The replica applies nothing meanwhile, and the demanded versions may never be decided.
		return f.askVoter(ctx, voters[index], read, min(read.Demand.MaxVersion, read.After+1))
	})
	if err != nil {
		return Page{}, errcode.New(errcode.Unavailable, "no voter serves the feed after version %d: %v", read.After, err)
	}
	if voters[0] != relayID && answer.voterID != relayID {
		f.beginSubstitution(answer.voterID)
	}
	return answer.page, answer.err
}

// voterAnswer has an err that another voter would return too.
type voterAnswer struct {
	voterID topology.NodeID
	page    Page
	err     error
}

// askVoter fetches the next page from one voter, which waits for awaitedVersion. It fails if that voter is behind.
func (f *fetcher) askVoter(ctx context.Context, id topology.NodeID, read Request, awaitedVersion keyspace.Version) (voterAnswer, error) {
	after, knownVersion := read.After, f.env.View.GetState().Watermarks.Version
	request := &feedpb.FetchRequest{After: after, AwaitedVersion: awaitedVersion, NeedsBundles: id != f.env.NodeID}
	response, err := f.callVoter(ctx, id, request, f.nameRanges(read.Ranges))
	switch {
	case err != nil:
		return voterAnswer{}, err
	case response.Through > after:
		f.env.View.Observed.Observe(topology.CommitPosition{Version: response.Through, Term: response.Term, LogIndex: response.LogIndex})
	case after < knownVersion:
		return voterAnswer{}, errcode.New(errcode.Unavailable, "voter %d has not reached version %d", id, knownVersion)
	}
	if response.IsTruncated {
		truncated := errcode.New(errcode.JournalTruncated, "the feed no longer has the commits after version %d", after)
		truncated.OldestVersion = response.Through
		return voterAnswer{voterID: id, err: truncated}, nil
	}
	commits, err := decodeCommits(response.Commits, response.Bundles)
	return voterAnswer{id, Page{Commits: commits, Through: response.Through}, err}, nil
}

// getAssignedRelay returns the node's own relay or its substitute.
func (f *fetcher) getAssignedRelay(relays Relays) topology.NodeID {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if slices.Contains(relays.voters, f.substitute) && time.Now().Before(f.substituteUntil) {
		return f.substitute
	}
	return relays.FindRelay(f.env.NodeID)
}

// isUsable ignores the mark of a slow voter whose capacity is needed.
func (f *fetcher) isUsable(state *topology.State, relays Relays, id topology.NodeID) bool {
	return id == f.env.NodeID || f.env.Peers.IsHealthy(id) && (!state.IsSlow(id) || slices.Contains(relays.serving, id))
}

// chooseRelay runs for each frame, so it sorts only after a failure. A mere suspicion changes the relay only through a
// substitution, whose rate is limited.
func (f *fetcher) chooseRelay(state *topology.State) topology.NodeID {
	relays := f.relays.getRelays(state)
	if id := f.getAssignedRelay(relays); f.isUsable(state, relays, id) {
		return id
	}
	return f.orderVoters(state)[0]
}

// orderVoters returns the voters in the order in which to ask them.
func (f *fetcher) orderVoters(state *topology.State) []topology.NodeID {
	relays := f.relays.getRelays(state)
	var preferred, others []topology.NodeID
	for _, id := range relays.listVoters(f.env.NodeID, f.getAssignedRelay(relays)) {
		if f.isUsable(state, relays, id) && !f.env.Peers.GetPeer(id).IsSuspected() {
			preferred = append(preferred, id)
		} else {
			others = append(others, id)
		}
	}
	return append(preferred, others...)
}
