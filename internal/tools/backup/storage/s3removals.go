package storage

import (
	"crypto/rand"
	"errors"
	"io"
	"slices"
	"strings"
	"sync"
	"time"
)

// No client can withdraw a DELETE that got no response, so a proxy may deliver it after a later run has reused the file.
// A removal record lists the names that such a request may have, one in each line. It is written before the requests.
const (
	removalRecordPrefix = leaseNamePrefix + "removals."
	// closedRecordSuffix marks a record that was written after its requests were signed, so that its age bounds theirs.
	closedRecordSuffix = ".closed"
	// requestValidity is the time in which a server accepts a signature: 15 minutes, and as much for the signer's clock.
	requestValidity = 30 * time.Minute
)

// pendingRemovals has, by name, the time until which an unanswered DELETE may take effect.
type pendingRemovals struct {
	mutex     sync.Mutex
	deadlines map[string]time.Time
}

func (p *pendingRemovals) addNames(duration time.Duration, names ...string) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	if p.deadlines == nil {
		p.deadlines = map[string]time.Time{}
	}
	deadline := time.Now().Add(duration)
	for _, name := range names {
		if deadline.After(p.deadlines[name]) {
			p.deadlines[name] = deadline
		}
	}
}

func (p *pendingRemovals) getRemainingTime(name string) time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	return time.Until(p.deadlines[name])
}

func (s *s3Storage) HasPendingRemoval(name string) bool { return s.removals.getRemainingTime(name) > 0 }

func (s *s3Storage) BeginRemoval(names []string) (io.Closer, error) {
	recordName := removalRecordPrefix + rand.Text()
	if err := s.writeRemovalRecord(recordName, names); err != nil {
		return nil, err
	}
	s.announcedRemovals.Store(recordName, names)
	return closerFunc(func() error {
		s.announcedRemovals.Delete(recordName)
		return s.closeRemovalRecord(recordName, slices.DeleteFunc(slices.Clone(names), func(name string) bool { return !s.HasPendingRemoval(name) }))
	}), nil
}

// recordUnansweredRemoval ignores a name outside BeginRemoval, such as that of the checkpoint, which every run writes again.
func (s *s3Storage) recordUnansweredRemoval(name string) {
	for _, names := range s.announcedRemovals.Range {
		if slices.Contains(names.([]string), name) {
			s.removals.addNames(requestValidity, name)
		}
	}
}

func (s *s3Storage) writeRemovalRecord(recordName string, names []string) error {
	return s.putObject(s.ctx, s.client, recordName, []byte(strings.Join(names, "\n")))
}

// closeRemovalRecord replaces a record by a closed one with pendingNames, unless there are none.
func (s *s3Storage) closeRemovalRecord(recordName string, pendingNames []string) error {
	if len(pendingNames) > 0 {
		if err := s.writeRemovalRecord(recordName+closedRecordSuffix, pendingNames); err != nil {
			return err
		}
	}
	return s.Remove(recordName)
}

func (s *s3Storage) readRemovalRecord(recordName string) ([]string, error) {
	file, err := s.Open(recordName)
	if err != nil {
		return nil, err
	}
	content, err := io.ReadAll(file)
	return strings.Split(string(content), "\n"), errors.Join(err, file.Close())
}

// loadRemovalRecords reads the records of earlier writers, and removes the expired ones. It needs the lock.
func (s *s3Storage) loadRemovalRecords() error {
	var records []s3Entry
	// lockTime is by the server's clock, like the times of the records.
	var lockTime time.Time
	for entry, err := range s.scanDirectory(s.ctx, "", "") {
		switch {
		case err != nil:
			return err
		case entry.name == s.lease.formatName(tokenGeneration):
			lockTime = entry.modificationTime
		case strings.HasPrefix(entry.name, removalRecordPrefix):
			records = append(records, entry)
		}
	}
	// The closed form of a record comes first, since the open form replaces it.
	for _, record := range slices.Backward(records) {
		if err := s.loadRemovalRecord(record, lockTime); err != nil {
			return err
		}
	}
	return nil
}

func (s *s3Storage) loadRemovalRecord(record s3Entry, lockTime time.Time) error {
	remaining, isClosed := requestValidity, strings.HasSuffix(record.name, closedRecordSuffix)
	if isClosed && !record.modificationTime.IsZero() && lockTime.After(record.modificationTime) {
		remaining -= lockTime.Sub(record.modificationTime)
	}
	if remaining <= 0 {
		return s.Remove(record.name)
	}
	names, err := s.readRemovalRecord(record.name)
	if err != nil {
		return err
	}
	if s.removals.addNames(remaining, names...); isClosed {
		return nil
	}
	return s.closeRemovalRecord(record.name, names)
}
