//go:build linux

package main

import (
	"compress/gzip"
	"crypto/sha256"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log"
	"os"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/palisade-docs/quire"
)

// Values of Record.Kind.
const (
	kindRun         = "run"
	kindTransaction = "transaction"
	kindRead        = "read"
	kindOutcome     = "outcome"
	kindSearch      = "search"
	kindWatch       = "watch"
	kindFault       = "fault"
	kindPartition   = "partition"
	// kindVersionGap has the last shared version in Snapshot, the last assigned one in Result and the end in Version.
	kindVersionGap = "version_gap"
	// kindDroppedInterval spans from a disk image to the forced recovery that continued from it.
	kindDroppedInterval = "dropped_interval"
	kindViolation       = "violation"
	kindEvent           = "event"
	kindS3Write         = "s3_write"
	kindS3Read          = "s3_read"
	kindS3Version       = "s3_version"
	kindS3Burst         = "s3_burst"
	// kindRetention has the prefix in Key and the duration in Result.
	kindRetention = "retention"
	kindPurge     = "purge"
	kindHistory   = "history"
	kindCensus    = "census"
	kindRestore   = "restore"
	// kindResume is a run of `cluster resume`. IsCurrent is set if the documents say that its fault needs it.
	kindResume = "resume"
)

// Values of Record.Status.
const (
	statusOK        = "ok"
	statusCommitted = "committed"
	statusAborted   = "aborted"
	statusRefused   = "refused"
	statusUnknown   = "unknown"
	// statusRetried marks an attempt after which Transact called the function again.
	statusRetried = "retried"
	// statusDropped marks a transaction whose decision a forced recovery may have dropped.
	statusDropped = "dropped"
)

// maxResultBytes is the length above which a result is stored as a digest.
const maxResultBytes = 1200

// Record is one client call or fault. Times are offsets on the recorder's monotonic clock.
type Record struct {
	Kind        string
	Label       string `json:",omitempty"`
	Start, End  time.Duration
	CommitStart time.Duration `json:",omitempty"`
	ID          string        `json:",omitempty"`
	Key         string        `json:",omitempty"`
	// WatchStart is when the watch of an event began, and FirstEventTime when its first earlier event arrived. Both may be 0.
	WatchStart, FirstEventTime time.Duration `json:",omitempty"`
	// Snapshot is the version that was read. For a watch event it is the previous position.
	Snapshot uint64 `json:",omitempty"`
	// IsFresh requires Snapshot to include every commit acknowledged before Start.
	IsFresh bool `json:",omitempty"`
	// IsCurrent requires the results, and any not_found or already_exists, to hold at a version that was current during the call.
	IsCurrent bool          `json:",omitempty"`
	Version   uint64        `json:",omitempty"`
	Status    string        `json:",omitempty"`
	Code      string        `json:",omitempty"`
	Message   string        `json:",omitempty"`
	Result    string        `json:",omitempty"`
	Steps     []Step        `json:",omitempty"`
	Search    *SearchRecord `json:",omitempty"`
	Run       *RunSettings  `json:",omitempty"`
	// Principal is that of a token's transaction, and empty for root.
	Principal  string         `json:",omitempty"`
	History    *HistoryRecord `json:",omitempty"`
	S3Versions []S3Version    `json:",omitempty"`
}

// RunSettings holds the parameters of a run that the checker needs.
type RunSettings struct {
	ReadWindow, ConflictWindow, JournalRetention time.Duration
	// HasUnrecordedCommits means that some versions belong to the S3 gateways, to restores, to batches or to the admin log.
	HasUnrecordedCommits bool
	// These select the rules that the run must evaluate.
	HasHistory, HasS3Gateways, HasFollower, HasBackup bool
	Scenario                                          string `json:",omitempty"`
	// HasLostVoterRecovery is the value of -recover-lost-voters.
	HasLostVoterRecovery bool `json:",omitempty"`
	// OriginMs is the Unix time of the offset 0.
	OriginMs int64
}

// Step is one read or write, in program order.
type Step struct {
	Operation   string
	Key         string
	Destination string `json:",omitempty"`
	StartKey    string `json:",omitempty"`
	IsRecursive bool   `json:",omitempty"`
	IsOverwrite bool   `json:",omitempty"`
	Limit       int    `json:",omitempty"`
	PastVersion uint64 `json:",omitempty"`
	NewTag      string `json:",omitempty"`
	Value       *Value `json:",omitempty"`
	Result      string `json:",omitempty"`
}

// Value describes a body and its attributes. Text is the whole body of a text object.
type Value struct {
	Hash, ContentType, Tag string
	Size                   int64
	Text                   string `json:",omitempty"`
	// putVersion is set by the model. It represents the write time, which moves and copies keep and a revert compares.
	putVersion uint64
}

// SearchRecord is a query with all of its pages.
type SearchRecord struct {
	// Form is "prefix", "path", or a text form: "word", "and", "or", "not" or "phrase".
	Form       string
	Terms      []string
	Scope      string
	MinVersion uint64
	Pages      []SearchPage
}

// SearchPage is one page of an answer.
type SearchPage struct {
	Version           uint64
	Total, TotalBytes int64
	Hits              []quire.SearchHit
}

type recorder struct {
	origin  time.Time
	mutex   sync.Mutex
	records []*Record
}

func (r *recorder) getTime() time.Duration { return time.Since(r.origin) }

func (r *recorder) addRecord(record *Record) {
	if record.End == 0 {
		record.End = r.getTime()
	}
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.records = append(r.records, record)
}

func (r *recorder) getRecords() []*Record {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	return r.records[:len(r.records):len(r.records)]
}

// addViolation records a violation whose detection needs no model, such as a process crash.
func (r *recorder) addViolation(rule, format string, arguments ...any) {
	message := fmt.Sprintf(format, arguments...)
	log.Printf("VIOLATION %s: %s", rule, message)
	r.addRecord(&Record{Kind: kindViolation, Label: rule, Start: r.getTime(), Message: message})
}

func (r *recorder) addEvent(label string, err error) {
	record := &Record{Kind: kindEvent, Label: label, Start: r.getTime()}
	record.setError(err)
	r.addRecord(record)
}

func (r *Record) setError(err error) {
	if r.Status = statusOK; err == nil {
		return
	}
	r.Status, r.Code, r.Message = statusRefused, "other", err.Error()
	if failure, isClientError := errors.AsType[*quire.Error](err); isClientError {
		r.Code = string(failure.Code)
	}
}

func (r *Record) setCommitResult(result quire.Result, err error) {
	r.setError(err)
	failure, _ := errors.AsType[*quire.Error](err)
	switch {
	case err == nil:
		r.Status, r.Version = statusCommitted, result.Version
	case errors.Is(err, quire.ErrOutcomeUnknown) || errors.Is(err, quire.ErrOutcomeExpired):
		r.Status = statusUnknown
	case errors.Is(err, quire.ErrAborted):
		r.Status, r.Code = statusAborted, failure.Outcome.Reason
	}
}

func hashBody(body []byte) string {
	digest := sha256.Sum256(body)
	return hex.EncodeToString(digest[:6])
}

func formatItem(key string, version uint64, value *Value) string {
	if value == nil {
		return key + " absent"
	}
	return key + " v" + strconv.FormatUint(version, 10) + " " + strconv.FormatInt(value.Size, 10) + " " + value.Hash + " " + value.ContentType + " " + value.Tag
}

func formatInfo(key string, info *quire.ObjectInfo) string {
	if info == nil {
		return formatItem(key, 0, nil)
	}
	value := Value{Hash: hex.EncodeToString(info.SHA256[:6]), ContentType: info.ContentType, Tag: info.Metadata["tag"], Size: info.Size}
	return formatItem(info.Key, info.Version, &value)
}

// formatObject uses the size and hash of the received bytes instead of the stated ones.
func formatObject(key string, object *quire.Object) string {
	if object == nil {
		return formatItem(key, 0, nil)
	}
	info := object.ObjectInfo
	info.SHA256, info.Size = sha256.Sum256(object.Body), int64(len(object.Body))
	return formatInfo(key, &info)
}

func joinItems(items []string) string {
	result := strings.Join(items, ";")
	if len(result) > maxResultBytes {
		return fmt.Sprintf("%d items, digest %s", len(items), hashBody([]byte(result)))
	}
	return result
}

func writeHistory(path string, records []*Record) error {
	file, err := os.Create(path)
	if err != nil {
		return err
	}
	defer file.Close()
	compressor, _ := gzip.NewWriterLevel(file, gzip.BestSpeed)
	encoder := json.NewEncoder(compressor)
	for _, record := range records {
		if err := encoder.Encode(record); err != nil {
			return err
		}
	}
	return compressor.Close()
}

func readHistory(path string) (records []*Record, err error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	defer file.Close()
	decompressor, err := gzip.NewReader(file)
	if err != nil {
		return nil, err
	}
	for decoder := json.NewDecoder(decompressor); ; {
		record := &Record{}
		if err := decoder.Decode(record); errors.Is(err, io.EOF) {
			return records, nil
		} else if err != nil {
			return nil, err
		}
		records = append(records, record)
	}
}
