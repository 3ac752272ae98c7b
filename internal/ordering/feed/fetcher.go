package feed

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/hedge"
)

const (
	// substituteDuration is how long a node follows another voter after its relay failed.
	substituteDuration = 3 * time.Second
	// That voter lacks many of the node's slices. So currentProbeCount frames that show the relay to be current end a
	// substitution, or repeatedProbeCount if it began within substituteDuration of the previous one.
	currentProbeCount  = 3
	repeatedProbeCount = 12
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
	remainingProbeCount int
	substitutionLimiter *rate.Limiter
}

func (f *fetcher) beginSubstitution(id topology.NodeID) {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if !f.substitutionLimiter.Allow() {
		return
	}
	if f.remainingProbeCount = currentProbeCount; time.Now().Before(f.substituteUntil) {
		f.remainingProbeCount = repeatedProbeCount
	}
	f.substitute, f.substituteUntil = id, time.Now().Add(substituteDuration)
}

func (f *fetcher) recordCurrentProbe() {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	if f.remainingProbeCount == 1 {
		f.substitute = 0
	}
	f.remainingProbeCount = max(f.remainingProbeCount-1, 0)
}

// fetchPage asks the node's relay, and a further voter after each failure, or once that is late and hedgeDelay has passed. It does not verify Content.
func (f *fetcher) fetchPage(ctx context.Context, read Request, hedgeDelay time.Duration) (Page, error) {
	state, after := f.env.View.GetState(), read.After
	if after+maxScannedCommitCount < state.Watermarks.Version {
		// Such a fetch waits for its turn, and a hedge would only add to the backlog of another voter.
		hedgeDelay = catchUpHedgeDelay
	}
	relayID, voters, ranges := f.chooseRelay(state), f.orderVoters(state), f.nameRanges(read.Ranges)
	request := &feedpb.FetchRequest{
		// The next version serves every waiter, since the page ends at the voter's newest.
		After: after, AwaitedVersion: min(read.AwaitedVersion, after+1),
		NeedsBundles: voters[0] != f.env.NodeID,
	}
	type answer struct {
		*feedpb.FetchResponse
		voterIndex int
	}
	result, err := hedge.Run(ctx, &f.hedges, len(voters), max(0, hedgeDelay-f.hedges.GetDelay()), func(ctx context.Context, index int) (answer, error) {
		response, err := f.callVoter(ctx, voters[index], request, ranges)
		if err == nil && response.Through <= after && after < state.Watermarks.Version {
			err = errcode.New(errcode.Unavailable, "voter %d has not reached version %d", voters[index], state.Watermarks.Version)
		}
		return answer{response, index}, err
	})
	if err != nil {
		return Page{}, errcode.New(errcode.Unavailable, "no voter serves the feed after version %d: %v", after, err)
	}
	if id := voters[result.voterIndex]; id != relayID {
		f.beginSubstitution(id)
	}
	if result.Through > after {
		f.env.View.Observed.Observe(topology.CommitPosition{Version: result.Through, Term: result.Term, LogIndex: result.LogIndex})
	}
	if result.IsTruncated {
		truncated := errcode.New(errcode.JournalTruncated, "the feed no longer has the commits after version %d", after)
		truncated.OldestVersion = result.Through
		return Page{}, truncated
	}
	commits, err := decodeCommits(result.Commits, result.Bundles)
	return Page{Commits: commits, Through: result.Through}, err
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
