package consensus

import (
	"context"
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/consensus/logstore"
	"github.com/palisade-docs/quire/internal/storage/wal"
)

// runApplier gives committed proposals to the state machine.
func (n *Node) runApplier(ctx context.Context) {
	for {
		select {
		case <-n.applySignal:
		case <-ctx.Done():
			return
		}
		n.machineLock <- struct{}{}
		if err := n.applyCommitted(); err != nil {
			n.runLocked(func() { n.fail(err) })
		}
		<-n.machineLock
	}
}

func (n *Node) applyCommitted() error {
	n.mutex.Lock()
	entry := n.getNextCommitted()
	n.mutex.Unlock()
	for entry != nil {
		index := entry.GetIndex()
		var result any
		if isProposal(entry) {
			data, err := n.loadData(entry)
			if err != nil {
				return err
			}
			startTime := time.Now()
			n.config.Machine.SetEntryTerm(entry.GetTerm())
			if result, err = n.config.Machine.Apply(index, data); err != nil {
				return fmt.Errorf("apply entry %d: %w", index, err)
			}
			n.metrics.applySeconds.Observe(time.Since(startTime).Seconds())
		}
		n.mutex.Lock()
		n.appliedIndex.Store(index)
		n.finishProposal(index, result)
		n.releaseReads()
		entry = n.getNextCommitted()
		n.mutex.Unlock()
	}
	return nil
}

func (n *Node) getNextCommitted() *raftpb.Entry {
	index := n.appliedIndex.Load() + 1
	if n.isStopped || index > n.log.State.Commit {
		return nil
	}
	n.advanceCommitPosition(index)
	return n.log.GetEntry(index)
}

// advanceCommitPosition must be called before the state machine exposes the entry at index.
func (n *Node) advanceCommitPosition(index uint64) {
	if index > n.commitIndex.Load() {
		n.commitTerm.Store(n.log.State.Term)
		n.commitIndex.Store(index)
	}
}

// GetCommitPosition returns a committed index at or above every entry that the state machine has
// exposed, and a term at or above the one in which it was committed. It takes no lock.
func (n *Node) GetCommitPosition() (term, index uint64) {
	index = n.commitIndex.Load()
	return n.commitTerm.Load(), index
}

func isProposal(entry *raftpb.Entry) bool {
	return entry.GetType() == raftpb.EntryNormal && len(entry.Data) > 0
}

// loadData returns the data of entry, from disk if entry is a placeholder. The caller does not hold
// the mutex. A failed read stops the node; the next Open repairs a damaged log.
func (n *Node) loadData(entry *raftpb.Entry) ([]byte, error) {
	if !logstore.IsPlaceholder(entry) {
		return entry.Data, nil
	}
	n.mutex.Lock()
	position, isPresent := n.log.GetPosition(entry)
	n.mutex.Unlock()
	if !isPresent {
		return nil, ErrCompacted
	}
	data, err := n.files.ReadData(position)
	if errors.Is(err, wal.ErrSegmentRemoved) {
		return nil, ErrCompacted
	}
	if err != nil {
		err = fmt.Errorf("read entry %d: %w", entry.GetIndex(), err)
		n.runLocked(func() { n.fail(err) })
	}
	return data, err
}

// ReadEntry returns the immutable data of the proposal at index, which is applied and above the
// checkpoint index. It returns ErrCompacted if the log no longer has the entry.
func (n *Node) ReadEntry(index uint64) ([]byte, error) {
	var entry *raftpb.Entry
	n.mutex.Lock()
	if index > n.log.GetBaseIndex() && index <= n.log.State.Commit {
		entry = n.log.GetEntry(index)
	}
	n.mutex.Unlock()
	if entry == nil {
		return nil, ErrCompacted
	}
	if !isProposal(entry) {
		return nil, errcode.New(errcode.InvalidArgument, "the log entry at index %d is not a proposal", index)
	}
	return n.loadData(entry)
}
