package keyspace

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// restoreSourceFieldCount is the number of space-separated fields in the source of a restore that writes a record.
const restoreSourceFieldCount = 5

// HasRestoreID reports whether source is unique to one restore, which writes its record before any object.
// That of release 0.5.0 is not.
func HasRestoreID(source string) bool { return strings.Count(source, " ")+1 == restoreSourceFieldCount }

// RestoreCollectorPrefixes start the keys that a RestoreCollector reads, in key order.
var RestoreCollectorPrefixes = []string{ActionPrefix, RestoreRecordPrefix}

// RestoreCollector gathers the restores of prefixes. It derives those without a record from the audit log, which every
// cluster with a retention has. The zero value is empty.
type RestoreCollector struct {
	recordsByKey, runningByPrefix map[string]RestoreRecord
}

// AddKey takes the hidden keys in ascending order, and ignores those that describe no restore.
func (c *RestoreCollector) AddKey(key string, metadata map[string]string) {
	if c.recordsByKey == nil {
		c.recordsByKey, c.runningByPrefix = map[string]RestoreRecord{}, map[string]RestoreRecord{}
	}
	if action, isAction := strings.CutPrefix(key, ActionPrefix); isAction {
		c.addAction(action, metadata)
	} else if record, isValid := ParseRestoreRecord(key, metadata); isValid {
		c.recordsByKey[key] = record
	}
}

// addAction takes the name of an audit record: its time, and then a version that precedes the call.
func (c *RestoreCollector) addAction(name string, metadata map[string]string) {
	var request struct {
		Prefix, Source string
		IsEnded        bool `json:"is_ended"`
	}
	fields := strings.Split(name, "-")
	if metadata["method"] != "SetRestoreFence" || len(fields) < 2 || json.Unmarshal([]byte(metadata["request"]), &request) != nil {
		return
	}
	version, _ := strconv.ParseUint(fields[1], 10, 64)
	running, isRunning := c.runningByPrefix[request.Prefix]
	isRunning = isRunning && IsSameHistory(running.StartVersion, version)
	isApplied := metadata["result"] == "ok"
	switch {
	case request.Prefix == "" || HasRestoreID(request.Source):
	case !request.IsEnded && isApplied && !isRunning:
		c.runningByPrefix[request.Prefix] = RestoreRecord{Prefix: request.Prefix, Source: request.Source, State: RestoreRunning, StartVersion: version}
	case request.IsEnded && isRunning && (isApplied || metadata["result"] == string(errcode.OutcomeUnknown)) && cmp.Or(request.Source, running.Source) == running.Source:
		delete(c.runningByPrefix, request.Prefix)
		running.Source, running.State, running.EndVersion = fmt.Sprint("audited-", running.StartVersion), RestoreStopped, version
		c.recordsByKey[running.FormatKey()] = running
	}
}

// ListRecords returns the records in key order. A derived one counts as running only in the history of version,
// because a whole restore by release 0.5.0 has ended the fences of earlier histories.
func (c *RestoreCollector) ListRecords(version Version) (records []RestoreRecord) {
	recordsByKey := maps.Clone(c.recordsByKey)
	for _, running := range c.runningByPrefix {
		if recordsByKey[running.FormatKey()].StartVersion < running.StartVersion && IsSameHistory(running.StartVersion, version) {
			recordsByKey[running.FormatKey()] = running
		}
	}
	for _, key := range slices.Sorted(maps.Keys(recordsByKey)) {
		records = append(records, recordsByKey[key])
	}
	return records
}
