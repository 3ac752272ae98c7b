package consensus

import (
	"errors"
	"math/rand/v2"
	"slices"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/consensus/consensuspb"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// A session is a sequence of incarnations of one voter, none of which has lost a write of the previous one. A start continues the
// session if the log has all that the session record lists (sessionfile.go). Any other start draws a new session.
//
// The record may be stale, since the disk may have run on another host and then been reverted. So each recovery query claims
// a session, and its receiver revokes every other one of that node. A leader forwards the claim in the heartbeats that confirm it.
// Each admission thus revokes the other sessions in a quorum, and a later quorum that confirms one of them cannot exist.
// This needs no clock.
//
// A machine snapshot reverts the record too. So a peer confirms a session only if the claim has the highest write count that it has
// seen, and if it has verified at least every clock.MaxInactiveDuration that the voter has made no commit which that count misses.
// Silence verifies nothing. journal/voter-sessions.md has the counterexample for each part.

type session struct {
	id uint64
	// writeCount is the number of batches that the session has synced while admitted. It never exceeds that of the record.
	writeCount uint64
}

func newSessionID() uint64 { return rand.Uint64() | 1 }

// isSessionEstablished reports whether the node's disk holds all that any of its earlier sessions has promised.
func (n *Node) isSessionEstablished() bool {
	r := &n.recovery
	return r.isComplete() && len(r.repairPeers) == 0 && n.log.GetSyncedIndex() >= r.reachedIndex && n.log.GetSyncedTerm() >= r.closedTerm
}

// isSessionConfirmed reports whether ownID and the voters that confirm its claim are a quorum of the one configuration that they all have.
// A sole voter has nobody to confirm it.
func (answers answerSet) isSessionConfirmed(ownID uint64) bool {
	own := answers[ownID].GetConfigurations()
	if len(own) != 1 || !slices.Contains(listActiveVoters(own[0]), ownID) {
		return false
	}
	confirmerCount := 0
	for _, id := range listActiveVoters(own[0]) {
		if answer := answers[id]; answer.GetIsClaimConfirmed() && len(answer.Configurations) == 1 && answer.Configurations[0].Index == own[0].Index {
			confirmerCount++
		}
	}
	return confirmerCount > 0 && 2*(confirmerCount+1) > len(own[0].Voters)
}

// isVoterStopped reports whether err, the result of a query, came from a host or process of peer that runs no voter.
func isVoterStopped(peer *transport.Peer, err error) bool {
	code := errcode.From(err).Code
	return code == errcode.UnknownEndpoint || code == errcode.NotLeader || errors.Is(err, transport.ErrNotSent) && peer.CheckPortClosed()
}

// peerSessions holds the sessions that a node may confirm. It has no I/O and reads no clock.
type peerSessions struct {
	byNodeID map[uint64]observedSession
	// sampleStart is the start of the running sample, whose answers may predate the claims of revokedIDs. Id 0 stands for all nodes.
	sampleStart clock.Instant
	revokedIDs  map[uint64]bool
}

type observedSession struct {
	session
	// verifiedAt is the start of the last sample at which writeCount covered every commit of the node.
	verifiedAt clock.Instant
}

func (s observedSession) isExpired(now clock.Instant) bool {
	return now.Sub(s.verifiedAt) > clock.MaxInactiveDuration
}

func (p *peerSessions) revokeAll() {
	p.byNodeID, p.revokedIDs = map[uint64]observedSession{}, map[uint64]bool{0: true}
}

// applyClaim reports whether claim continues the observed session of its node, and otherwise revokes that session.
func (p *peerSessions) applyClaim(claim *consensuspb.SessionClaim, now clock.Instant) bool {
	observed, isObserved := p.byNodeID[claim.NodeId]
	if isObserved && claim.SessionId == observed.id && claim.WriteCount >= observed.writeCount && !observed.isExpired(now) {
		return true
	}
	if claim.NodeId == 0 {
		p.revokeAll()
	}
	delete(p.byNodeID, claim.NodeId)
	p.revokedIDs[claim.NodeId] = true
	return false
}

// beginSample precedes the queries whose results go to finishSample.
func (p *peerSessions) beginSample(now clock.Instant) {
	p.sampleStart = now
	clear(p.revokedIDs)
}

// finishSample takes the answers of the voters other than ownID, and those of them that run no voter.
func (p *peerSessions) finishSample(voters []uint64, ownID uint64, answers answerSet, stoppedIDs []uint64) {
	// Without this node, a silent voter can commit nothing unless a quorum of the others may run.
	mayOthersCommit := 2*len(subtractIDs(subtractIDs(voters, stoppedIDs), []uint64{ownID})) > len(voters)
	previous := p.byNodeID
	p.byNodeID = map[uint64]observedSession{}
	for _, id := range voters {
		observed, answer := previous[id], answers[id]
		isObserved := observed.id != 0 && !observed.isExpired(p.sampleStart) && (answer == nil || answer.SessionId == observed.id)
		if !isObserved {
			if !answer.GetIsSessionEstablished() || p.revokedIDs[id] || p.revokedIDs[0] {
				continue
			}
			observed = observedSession{session: session{id: answer.SessionId}}
		}
		if answer != nil || slices.Contains(stoppedIDs, id) || !mayOthersCommit {
			observed.writeCount, observed.verifiedAt = max(observed.writeCount, answer.GetWriteCount()), p.sampleStart
		}
		p.byNodeID[id] = observed
	}
}
