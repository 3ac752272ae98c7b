package feed

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/ordering/feed/feedpb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	// hedgeDelay is how long an answer may be overdue before the next voter is asked too.
	hedgeDelay = 50 * time.Millisecond
	// substituteDuration is how long a node polls another voter after its own one failed.
	substituteDuration = 3 * time.Second
)

// Client polls the feed. It asks the node's relay first.
type Client struct {
	env environment.Environment

	mutex           sync.Mutex
	substitute      topology.NodeID
	substituteUntil time.Time
}

// NewClient returns a Client for the node of env.
func NewClient(env environment.Environment) *Client { return &Client{env: env} }

// Fetch returns the commits above after that write into ranges.
//
// It returns as soon as there is such a commit, or awaitedVersion is above after and has been decided, or
// maxWait has passed. If the voters have dropped commits above after, it returns JournalTruncated
// with an OldestVersion after which a fetch works.
func (c *Client) Fetch(ctx context.Context, ranges keyspace.RangeSet, after, awaitedVersion keyspace.Version, maxWait time.Duration) (Page, error) {
	state := c.env.View.GetState()
	voters := c.orderVoters(NewRelays(state))
	request := &feedpb.FetchRequest{
		Ranges: topology.EncodeRangeSet(ranges), After: after, AwaitedVersion: awaitedVersion, MaxWaitMs: uint64(maxWait.Milliseconds()),
		NeedsBundles: voters[0] != c.env.NodeID,
	}
	delay := hedgeDelay
	if awaitedVersion <= after {
		delay += maxWait
	}
	type answer struct {
		*feedpb.FetchResponse
		voterIndex int
	}
	result, err := transport.Hedge(ctx, len(voters), delay, func(ctx context.Context, index int) (answer, error) {
		response, err := fetchMethod.Call(ctx, c.env.Peers.GetPeer(voters[index]), request)
		if err == nil && response.Through <= after && after < state.Watermarks.Version {
			err = errcode.New(errcode.Unavailable, "voter %d has not reached version %d", voters[index], state.Watermarks.Version)
		}
		return answer{response, index}, err
	})
	if err != nil {
		return Page{}, errcode.New(errcode.Unavailable, "no voter serves the feed after version %d: %v", after, err)
	}
	if result.voterIndex > 0 {
		c.mutex.Lock()
		c.substitute, c.substituteUntil = voters[result.voterIndex], time.Now().Add(substituteDuration)
		c.mutex.Unlock()
	}
	if result.Through > after {
		c.env.View.Observed.Observe(topology.CommitPosition{Version: result.Through, Term: result.Term, LogIndex: result.LogIndex})
	}
	if result.IsTruncated {
		truncated := errcode.New(errcode.JournalTruncated, "the feed no longer has the commits after version %d", after)
		truncated.OldestVersion = result.Through
		return Page{}, truncated
	}
	commits, err := decodeCommits(result.Commits)
	for index, bundle := range result.Bundles[:min(len(result.Bundles), len(commits))] {
		if len(bundle) > 0 && object.HashBundle(bundle) == commits[index].Bundle.Hash {
			// The copy keeps a retained commit from retaining the whole page.
			commits[index].Content = slices.Clone(bundle)
		}
	}
	if after < topology.GetLastRetainedVersion(state.Map.ClusterMap) {
		// A node with an older map cannot fetch the bundles of these commits, and polls again.
		commits = slices.DeleteFunc(commits, func(commit Commit) bool { return topology.IsCommitDiscarded(state.Map.ClusterMap, commit.Version) })
	}
	return Page{Commits: commits, Through: result.Through}, err
}

// orderVoters rotates voters so that the one to ask first is at index 0.
func (c *Client) orderVoters(relays Relays) []topology.NodeID {
	c.mutex.Lock()
	voters, preferred := relays.voters, relays.FindRelay(c.env.NodeID)
	if time.Now().Before(c.substituteUntil) && slices.Contains(voters, c.substitute) {
		preferred = c.substitute
	}
	c.mutex.Unlock()
	first := slices.Index(voters, preferred)
	for range voters {
		if voters[first] == c.env.NodeID || c.env.Peers.IsPreferred(voters[first]) {
			break
		}
		first = (first + 1) % len(voters)
	}
	return slices.Concat(voters[first:], voters[:first])
}
