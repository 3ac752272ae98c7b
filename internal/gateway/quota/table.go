package quota

import (
	"context"
	"strings"
	"sync"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/base/object"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
)

const maxPageBytes = 1 << 20

// table is a gateway's copy of all quotas.
type table struct {
	shards *shard.Router
	// updateSlot admits one update at a time, and guards load.
	updateSlot chan struct{}
	// load is set while all quotas are read. An update that has timed out leaves it to the next one.
	load *tableLoad

	mutex    sync.RWMutex
	accounts map[string]*account
	// maxPrefixBytes bounds the keys of accounts.
	maxPrefixBytes int
	// The table has the changes through version, of the history that lastGapEnd identifies.
	version, lastGapEnd keyspace.Version
}

type tableLoad struct {
	version   keyspace.Version
	remaining keyspace.Range
	prefixes  map[string]bool
}

func (t *table) isCurrent(quotaVersion, lastGapEnd keyspace.Version) bool {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	return t.version >= quotaVersion && t.lastGapEnd >= lastGapEnd
}

// updateQuotas returns nil once the table has the change at quotaVersion.
func (t *table) updateQuotas(ctx context.Context, quotaVersion, lastGapEnd keyspace.Version, readVersion func(context.Context) (keyspace.Version, error)) error {
	if t.isCurrent(quotaVersion, lastGapEnd) {
		return nil
	}
	if err := acquireSlot(ctx, t.updateSlot); err != nil {
		return err
	}
	defer func() { <-t.updateSlot }()
	if t.isCurrent(quotaVersion, lastGapEnd) {
		return nil
	}
	if t.version != 0 && t.lastGapEnd >= lastGapEnd && t.load == nil {
		if err := t.followJournal(ctx, quotaVersion); err == nil {
			return nil
		}
	}
	if t.load == nil || t.load.version < lastGapEnd {
		version, err := readVersion(ctx)
		if err != nil {
			return err
		}
		t.load = &tableLoad{version: version, remaining: keyspace.QuotaRange, prefixes: map[string]bool{}}
	}
	if err := t.finishLoad(ctx, lastGapEnd); err != nil {
		return err
	}
	return t.followJournal(ctx, quotaVersion)
}

// followJournal fails if the journal is truncated, or so long that reading all quotas is cheaper.
func (t *table) followJournal(ctx context.Context, quotaVersion keyspace.Version) error {
	const minCommitCount, commitsPerQuota = 100_000, 10
	if quotaVersion > t.version+minCommitCount+commitsPerQuota*uint64(len(t.accounts)) {
		return errcode.New(errcode.Unavailable, "the quotas are at version %d, expected %d", t.version, quotaVersion)
	}
	for t.version < quotaVersion {
		changes, err := t.shards.ReadChanges(ctx, keyspace.QuotaRange, t.version, shard.ChangeOptions{AwaitedVersion: quotaVersion, MaxWait: maxJournalWait, MaxBytes: maxPageBytes})
		if err != nil {
			return err
		}
		t.mutex.Lock()
		for _, commit := range changes.Commits {
			for _, mutation := range commit.Mutations {
				t.setQuotaLocked(mutation.Key, mutation.Descriptor)
			}
		}
		t.version = max(t.version, changes.Through)
		t.mutex.Unlock()
	}
	return nil
}

func (t *table) finishLoad(ctx context.Context, lastGapEnd keyspace.Version) error {
	load := t.load
	for load.remaining.Start != "" {
		page, err := t.shards.List(ctx, load.version, shard.ListOptions{Range: load.remaining, MaxBytes: maxPageBytes})
		if errcode.Has(err, errcode.SnapshotTooOld) {
			t.load = nil
			return errcode.New(errcode.Unavailable, "reading the quotas: %v", err)
		} else if err != nil {
			return err
		}
		t.mutex.Lock()
		for _, entry := range page.Entries {
			load.prefixes[t.setQuotaLocked(entry.Key, entry.Descriptor)] = true
		}
		t.mutex.Unlock()
		load.remaining.Start = page.NextStart
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for prefix := range t.accounts {
		if !load.prefixes[prefix] {
			t.removeQuotaLocked(prefix)
		}
	}
	t.version, t.lastGapEnd, t.load = load.version, lastGapEnd, nil
	return nil
}

func (t *table) setQuotaLocked(key string, descriptor []byte) (prefix string) {
	prefix = strings.Clone(key[len(keyspace.QuotaPrefix):])
	quota := DecodeQuota(prefix, descriptor)
	if quota == nil {
		t.removeQuotaLocked(prefix)
		return prefix
	}
	if t.accounts[prefix] == nil {
		t.accounts[prefix] = &account{prefix: prefix, measurementSlot: make(chan struct{}, 1), undecided: map[certifier.TransactionID]undecidedCommit{}}
		t.maxPrefixBytes = max(t.maxPrefixBytes, len(prefix))
	}
	t.accounts[prefix].setLimits(getLimits(quota))
	return prefix
}

// removeQuotaLocked also lifts the limits for the checks in progress.
func (t *table) removeQuotaLocked(prefix string) {
	if removed := t.accounts[prefix]; removed != nil {
		removed.setLimits(noLimits)
		delete(t.accounts, prefix)
	}
}

// estimateGrowth returns an upper bound of the growth of each quota that writes may raise, without any read.
func (t *table) estimateGrowth(writes []Write) (growths map[*account]object.Usage) {
	t.mutex.RLock()
	defer t.mutex.RUnlock()
	for _, write := range writes {
		for prefix := keyspace.GetFolder(write.Key[:min(len(write.Key), t.maxPrefixBytes)]); write.Usage.ObjectCount > 0; prefix = keyspace.GetFolder(prefix[:len(prefix)-1]) {
			// The certifier checks the source of a move, so a move within a prefix cannot raise its usage.
			if write.MovedFrom != "" && keyspace.MatchesPrefix(write.MovedFrom, prefix) {
				break
			}
			if found := t.accounts[prefix]; found != nil && keyspace.MatchesPrefix(write.Key, prefix) {
				if growths == nil {
					growths = map[*account]object.Usage{}
				}
				growths[found] = growths[found].Add(write.Usage)
			}
			if prefix == "" {
				break
			}
		}
	}
	return growths
}
