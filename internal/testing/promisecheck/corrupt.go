//go:build linux

package main

import (
	"encoding/json"
	"fmt"
	"math"
	"slices"
	"strings"
	"sync/atomic"
	"time"
)

// corruption changes one record so that rule must report it. modify returns false for an unsuitable record.
type corruption struct {
	name, rule string
	modify     func(record *Record) bool
}

func listCorruptions(baseline *checker) []corruption {
	isCommit := func(r *Record) bool { return r.Kind == kindTransaction && r.Status == statusCommitted }
	hasHits := func(r *Record) bool { return r.Kind == kindSearch && r.Status == statusOK && len(r.Search.Pages) > 1 }
	return []corruption{
		{"wrong body hash", "snapshot_read", func(r *Record) bool {
			if r.Kind != kindRead || len(r.Steps) == 0 || r.Steps[0].Operation != "get" {
				return false
			}
			found := baseline.model.getRevision(r.Steps[0].Key, r.Snapshot)
			if found.value == nil {
				return false
			}
			damaged := *found.value
			damaged.Hash = hashBody([]byte("damaged"))
			r.Steps[0].Result = formatItem(r.Steps[0].Key, found.version, &damaged)
			return true
		}},
		{"listing of an older version", "snapshot_read", func(r *Record) bool {
			if r.Label != "after_write" || len(r.Steps) == 0 || r.Steps[0].Operation != "list" {
				return false
			}
			original := r.Steps[0].Result
			r.Steps[0].Result = baseline.model.executeSteps(r.Steps, r.Snapshot-1).results[0]
			return r.Steps[0].Result != original
		}},
		{"partial transaction", "watch", func(r *Record) bool {
			r.Steps = append(r.Steps, Step{Operation: "put", Key: "w0/lost", Value: &Value{}})
			return isCommit(r)
		}},
		{"stale default snapshot", "fresh_snapshot", func(r *Record) bool {
			r.Snapshot, r.Steps = baseline.getVersionObservedBefore(r.Start)-1, nil
			return r.Kind == kindRead && r.IsFresh
		}},
		{"commit despite a range conflict", "read_set", func(r *Record) bool {
			r.Snapshot = 2
			return isCommit(r) && r.Label == "folder" && r.Steps[1].Key == formatFolder(0)
		}},
		{"move of an absent source", "precondition", func(r *Record) bool {
			r.Steps = append(r.Steps, Step{Operation: "move", Key: "w0/absent", Destination: "w0/other"})
			return isCommit(r)
		}},
		{"second version for one id", "one_outcome", func(r *Record) bool {
			r.Version++
			return r.Label == "resend" && r.Status == statusCommitted
		}},
		{"refusal with an effect", "no_effect", func(r *Record) bool {
			r.Status = statusRefused
			return r.Kind == kindTransaction && r.Label == "idempotent"
		}},
		{"commit ordered before an earlier one", "real_time", func(r *Record) bool {
			r.CommitStart = r.End + time.Second
			return isCommit(r)
		}},
		{"commit on the minority side", "minority_commit", func(r *Record) bool {
			r.Label = "minority"
			return isCommit(r) && slices.ContainsFunc(baseline.partitions, func(p *Record) bool { return r.Start > p.Start && r.End < p.End })
		}},
		{"missing search hit", "search_answer", func(r *Record) bool {
			if hasHits(r) {
				r.Search.Pages[0].Hits = r.Search.Pages[0].Hits[1:]
			}
			return hasHits(r)
		}},
		{"pages of two versions", "search_version", func(r *Record) bool {
			if hasHits(r) {
				r.Search.Pages[1].Version++
			}
			return hasHits(r)
		}},
		{"skipped watch event", "watch", func(r *Record) bool {
			hasChanges := r.Kind == kindWatch && r.Result != ""
			r.Result = ""
			return hasChanges
		}},
		{"early snapshot expiry", "early_expiry", func(r *Record) bool {
			r.Code = "snapshot_too_old"
			return r.Label == "after_write" && r.Status == statusOK
		}},
		{"Transact error from a stale snapshot", "current_reads", func(r *Record) bool {
			if r.Label != "folder" || !r.IsCurrent || r.Code != "other" {
				return false
			}
			r.Snapshot = baseline.model.getRevision(r.Steps[0].Key, baseline.getVersionObservedBefore(r.Start)).version - 1
			for index, result := range baseline.model.executeSteps(r.Steps, r.Snapshot).results {
				r.Steps[index].Result = result
			}
			return r.Steps[1].Key == formatFolder(0)
		}},
		{"412 for a condition that holds", "current_reads", func(r *Record) bool {
			r.Steps = []Step{{Operation: "condition", Key: "w0/absent", Result: formatItem("w0/absent", 0, nil)}}
			return r.Code == "precondition_failed"
		}},
		{"PUT despite a false condition", "serializable", func(r *Record) bool {
			if r.Label != "http_put" || !isCommit(r) || len(r.Steps) != 2 {
				return false
			}
			r.Steps[0].Result = "damaged"
			return true
		}},
		{"failed outcome lookup", "outcome_lookup", func(r *Record) bool {
			r.Status = statusRefused
			return r.Kind == kindOutcome && r.Label == "final"
		}},
		{"transaction without an outcome", "unresolved", func(r *Record) bool {
			r.ID, r.Status = "undecided", statusUnknown
			return r.Kind == kindTransaction && r.Label == "random" && r.CommitStart != 0 && !baseline.isForeignVersion(r.Snapshot)
		}},
		{"wrong S3 body", "s3_register", func(r *Record) bool {
			r.Result = "damaged"
			return r.Kind == kindS3Read
		}},
	}
}

// listHistoryCorruptions covers the rules of the history, quotas, S3 versions and restores.
func listHistoryCorruptions(baseline *checker) []corruption {
	// The retention of w1/ outlasts the run, and nothing purges it.
	isRetainedCall := func(r *Record, label string, minItemCount int) bool {
		return r.Kind == kindHistory && r.Label == label && r.Status == statusOK && strings.HasPrefix(r.Key, "w1/") && len(r.History.Items) >= minItemCount
	}
	modifyCall := func(label string, minItemCount int, modify func(*Record, *HistoryRecord)) func(*Record) bool {
		return func(r *Record) bool {
			isSuitable := isRetainedCall(r, label, minItemCount)
			if isSuitable {
				modify(r, r.History)
			}
			return isSuitable
		}
	}
	removeItem := func(_ *Record, h *HistoryRecord) {
		h.Items = slices.Delete(h.Items, 1, 2)
	}
	addQuotaPut := func(prefix string) func(*Record) bool {
		return func(r *Record) bool {
			r.Steps = append(r.Steps, Step{Operation: "put", Key: prefix + "b/large", Value: &Value{Size: 1 << 20}})
			return r.Kind == kindTransaction && r.Label == "quota" && r.Status == statusCommitted
		}
	}
	return []corruption{
		{"retained version refused", "retention", func(r *Record) bool {
			r.Key, r.Code = "w1/f0/", "snapshot_too_old"
			return r.Label == "past" && r.Status == statusOK
		}},
		{"missing version", "versions", func(r *Record) bool {
			if !isRetainedCall(r, "versions", 3) || r.History.Items[1].Key != r.Key || r.History.Items[1].Version == r.History.Items[len(r.History.Items)-1].Version {
				return false
			}
			removeItem(r, r.History)
			return true
		}},
		{"move source outside the token", "versions", func(r *Record) bool {
			if !isRetainedCall(r, "versions", 1) {
				return false
			}
			r.History.TokenPrefix = "w1/"
			return slices.ContainsFunc(r.History.Items, func(item HistoryItem) bool { return !strings.HasPrefix(item.Key, "w1/") })
		}},
		{"event without its move source", "watch_origin", func(r *Record) bool {
			if r.Kind != kindWatch || r.History == nil || r.History.Items[0].MovedFrom == "" {
				return false
			}
			r.History.Items[0].MovedFrom = ""
			return true
		}},
		{"missing change", "changes", modifyCall("changes", 2, removeItem)},
		{"wrong moved_from", "changes", modifyCall("changes", 1, func(_ *Record, h *HistoryRecord) { h.Items[0].MovedFrom = "w1/other" })},
		{"missing audit entry", "audit", modifyCall("audit", 2, removeItem)},
		{"wrong principal", "audit", modifyCall("audit", 1, func(_ *Record, h *HistoryRecord) { h.Items[0].Principal = "other" })},
		{"decreasing commit time", "commit_time", modifyCall("audit", 1, func(_ *Record, h *HistoryRecord) { h.Items[0].TimeMs -= 5000 })},
		{"commit time before the call", "commit_time_interval", func(r *Record) bool {
			_, hasTime := baseline.timeByVersion[r.Version]
			r.CommitStart = r.End + time.Second
			return r.Kind == kindTransaction && hasTime
		}},
		{"time resolved too early", "resolve_time", modifyCall("resolve_time", 0, func(r *Record, _ *HistoryRecord) { r.Version = baseline.commits[0].version - 1 })},
		{"wrong usage", "usage", modifyCall("usage", 0, func(_ *Record, h *HistoryRecord) { h.Bytes++ })},
		{"wrong history_bytes", "history_bytes", modifyCall("usage", 0, func(_ *Record, h *HistoryRecord) { h.HistoryBytes++ })},
		{"purge without effect", "purge", func(r *Record) bool {
			r.Key = "w1/"
			return r.Kind == kindPurge
		}},
		{"purged write in a new watch", "purge", func(r *Record) bool {
			r.WatchStart = math.MaxInt64
			return r.Kind == kindWatch && r.Status == statusOK && slices.ContainsFunc(baseline.purges, func(purge *Record) bool {
				return purge.Status == statusOK && r.Version <= purge.Snapshot && strings.HasPrefix(r.Result, purge.Key) && !baseline.isForeignVersion(purge.Version)
			})
		}},
		{"refused purge", "purge_failed", func(r *Record) bool {
			isSuitable := r.Kind == kindPurge && r.Status == statusOK
			r.Status = statusRefused
			return isSuitable
		}},
		{"restored object without its history", "versions", func(r *Record) bool {
			if !isRetainedCall(r, "versions", 1) || r.History.RestoredVersion == 0 {
				return false
			}
			r.History.Items = r.History.Items[:1]
			r.History.Items[0].Version = r.History.RestoredVersion + 1
			return true
		}},
		{"wrong restored object", "versions", func(r *Record) bool {
			if r.Label != "versions" || r.History.RestoredVersion == 0 || len(r.History.Items) != 1 || r.History.Items[0].Version <= r.History.RestoredVersion {
				return false
			}
			r.History.Items[0].Content = "damaged"
			return true
		}},
		{"revert to another version", "serializable", func(r *Record) bool {
			if r.Label != "revert" || r.Status != statusCommitted || r.Steps[0].Result == "" {
				return false
			}
			r.Steps[0].PastVersion = r.Version - 1
			return true
		}},
		{"failed listing of the admin log", "rule_skipped", func(r *Record) bool {
			r.Status = statusRefused
			return r.Label == "admin" && baseline.evaluationCounts["admin_log"] > 0
		}},
		{"missing admin action", "admin_log", func(r *Record) bool {
			if r.Label == "admin" {
				r.History.Items = slices.DeleteFunc(r.History.Items, func(item HistoryItem) bool { return strings.HasSuffix(item.Key, "SetQuota") })
			}
			return r.Label == "admin"
		}},
		{"quota exceeded through one node", "quota_single_node", addQuotaPut(singleNodeQuotaPrefix)},
		{"quota exceeded through several", "quota_several_nodes", addQuotaPut(sharedQuotaPrefix)},
		{"quota refuses a delete", "quota_refusal", func(r *Record) bool {
			r.Steps = []Step{{Operation: "delete", Key: sharedQuotaPrefix + "a/0"}}
			return r.Code == "quota_exceeded"
		}},
		{"file lost in a batched move", "batched_tree", func(r *Record) bool {
			r.Result = "damaged"
			return r.Label == "during_move"
		}},
		{"missing S3 version", "s3_versions", func(r *Record) bool {
			if r.Kind != kindS3Version || r.Label != "list" || len(r.S3Versions) < 3 {
				return false
			}
			r.S3Versions = r.S3Versions[:1]
			return true
		}},
		{"acknowledged S3 write missing", "s3_burst", func(r *Record) bool {
			r.Result = "damaged"
			return r.Kind == kindS3Burst && r.Label == "put" && r.Status == statusOK
		}},
		{"S3 write despite a false condition", "s3_burst", func(r *Record) bool {
			r.Steps = []Step{{Operation: "condition", Result: "damaged"}}
			return r.Kind == kindS3Burst && r.Label == "put" && r.Status == statusOK
		}},
		{"late S3 write", "late_write", func(r *Record) bool {
			isSuitable := r.Kind == kindS3Burst && r.Label == "put" && r.Status == statusOK
			r.Status, r.Start, r.End = statusUnknown, 0, 1
			return isSuitable
		}},
		{"restore of another state", "restored_state", func(r *Record) bool {
			r.Version = baseline.commits[0].version
			return r.Kind == kindRestore && r.Status == statusOK
		}},
		{"restore after the instant", "restored_instant", func(r *Record) bool {
			r.Label, r.Snapshot = "version", r.Version-1
			return r.Kind == kindRestore && r.Status == statusOK
		}},
		{"restore refuses an assigned version", "restore", func(r *Record) bool {
			r.Status, r.IsCurrent, r.Snapshot = statusRefused, true, baseline.commits[len(baseline.commits)-1].version
			return r.Kind == kindRestore
		}},
		{"last commits missing at SIGTERM", "restored_instant", func(r *Record) bool {
			r.Version = r.Snapshot - 1
			return r.Kind == kindRestore && r.Label == "latest"
		}},
		{"resume invalidates a kept version", "version_gap", func(r *Record) bool {
			r.Snapshot--
			return r.Kind == kindVersionGap && !baseline.hasForcedRecovery
		}},
		{"retired key accepted", "key_rotation", func(r *Record) bool {
			r.Status, r.Code = statusOK, ""
			return r.Label == "retired_key"
		}},
		{"resume after an ordinary fault", "undocumented_resume", func(r *Record) bool {
			isSuitable := r.Kind == kindResume && r.IsCurrent
			r.IsCurrent = false
			return isSuitable
		}},
	}
}

// checkCorruptions reports whether the checker detects each applicable corruption of records.
func checkCorruptions(records []*Record) bool {
	baseline := checkHistory(records)
	corruptions := append(listCorruptions(baseline), listHistoryCorruptions(baseline)...)
	var hasMiss atomic.Bool
	runInParallel(len(corruptions), 3, func(corruptionIndex int) {
		next, verdict := corruptions[corruptionIndex], "not applicable"
		for offset := range records {
			index, modified := (len(records)/2+offset)%len(records), &Record{}
			encoded, _ := json.Marshal(records[index])
			if requireSuccess(json.Unmarshal(encoded, modified)); !next.modify(modified) {
				continue
			}
			corrupted := slices.Clone(records)
			corrupted[index], verdict = modified, "detected"
			if len(checkHistory(corrupted).violations[next.rule]) <= len(baseline.violations[next.rule]) {
				verdict = "MISSED"
				hasMiss.Store(true)
			}
			break
		}
		fmt.Printf("corruption %-38s rule %-20s %s\n", next.name, next.rule, verdict)
	})
	return !hasMiss.Load()
}
