package latewrite

import (
	"io"
	"time"
)

// journalCheckInterval is the minimum time between two calls of Reader.CheckJournal.
const journalCheckInterval = 5 * time.Second

// Reader reads the body of a write, and reports its progress to Guard. Each read is a step, and so is each
// gap between two. A long wait for the caller is a stall too: the bytes may have been sent long before.
type Reader struct {
	Guard  *Guard
	Source io.Reader
	// GetVersion returns a recent committed version, or 0. It is called at most once in DefaultStallThreshold.
	GetVersion func() uint64
	// CheckJournal advances the known version of Guard as far as the change journal shows no write of the request's keys.
	// It is called periodically after a stall, so that the known version stays within the journal's retention.
	CheckJournal func()

	sampleTime time.Time
}

// Read implements io.Reader.
func (r *Reader) Read(buffer []byte) (int, error) {
	g := r.Guard
	if g.endStep(); r.sampleTime.IsZero() {
		r.sampleTime = time.Now()
	} else if !g.hasStalled && time.Since(r.sampleTime) > DefaultStallThreshold {
		// A sample that waits behind the body on a slow link is a stall, which ends the sampling.
		g.ObserveVersion(r.GetVersion())
		g.endStep()
		r.sampleTime = time.Now()
	} else if g.hasStalled && time.Since(r.sampleTime) > journalCheckInterval {
		r.CheckJournal()
		r.sampleTime = time.Now()
	}
	defer g.endStep()
	return r.Source.Read(buffer)
}
