//go:build linux

package main

import (
	"context"
	"fmt"
	"log"
	"slices"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
)

// quotaLimit has the limits of one prefix of the model.
type quotaLimit struct {
	prefix                   string
	maxBytes, maxObjectCount int64
}

const (
	// All writes under singleNodeQuotaPrefix go through one node.
	singleNodeQuotaPrefix = "wq0/"
	sharedQuotaPrefix     = "wq1/"
	quotaKeyCount         = 400
)

var quotaLimits = []quotaLimit{
	{singleNodeQuotaPrefix, 30_000, 40}, {singleNodeQuotaPrefix + "a/", 10_000, 15}, {sharedQuotaPrefix, 200_000, 250}, {sharedQuotaPrefix + "a/", 60_000, 100},
}

func (w *workload) setQuotas() {
	for _, limit := range quotaLimits {
		_, err := w.admin.SetQuota(context.Background(), quire.Quota{Prefix: limit.prefix, MaxBytes: &limit.maxBytes, MaxObjectCount: &limit.maxObjectCount})
		requireSuccess(err)
		w.recorder.addEvent("set_quota", nil)
	}
	// A new limit applies within about 0.5 s.
	time.Sleep(time.Second)
}

// runQuotaTransaction puts, moves, copies and deletes under a prefix that stays near its limits.
func (w *worker) runQuotaTransaction(ctx context.Context) {
	ctx, cancel := w.createCallContext(ctx)
	defer cancel()
	prefix, keyCount, client := sharedQuotaPrefix, quotaKeyCount, w.pickClient(90)
	if w.random.IntN(2) == 0 {
		// With -roles, this index is the first gateway.
		prefix, keyCount, client = singleNodeQuotaPrefix, quotaKeyCount/6, w.nodeClients[min(2*w.initialTolerance+1, w.options.nodeCount-1)].Load()
	}
	if client == nil {
		return
	}
	pickKey := func() string {
		return fmt.Sprintf("%s%s/%d", prefix, pickElement(w.random, []string{"a", "b"}), w.random.IntN(keyCount))
	}
	a := w.beginAttempt("quota", client)
	for range 1 + w.random.IntN(3) {
		switch choice := w.random.IntN(10); {
		case choice < 6:
			body, value := w.createBinaryBody(w.random.IntN(1600))
			a.addWrite(Step{Operation: "put", Key: pickKey(), Value: value}, body)
		case choice < 8:
			a.addWrite(Step{Operation: "delete", Key: pickKey()}, nil)
		default:
			if step := (Step{Operation: pickElement(w.random, []string{"move", "copy"}), Key: pickKey(), Destination: pickKey(), IsOverwrite: true}); step.Key != step.Destination {
				a.addWrite(step, nil)
			}
		}
	}
	if len(a.record.Steps) > 0 {
		_ = w.commitAttempt(ctx, a)
	}
}

// sumGrowth returns the change of the usage of prefix if writes commit after version.
func (m *model) sumGrowth(prefix string, writes map[string]*Value, version uint64) (byteCount, objectCount int64) {
	for key, value := range writes {
		if !strings.HasPrefix(key, prefix) {
			continue
		}
		if value != nil {
			byteCount, objectCount = byteCount+value.Size, objectCount+1
		}
		if previous := m.getRevision(key, version).value; previous != nil {
			byteCount, objectCount = byteCount-previous.Size, objectCount-1
		}
	}
	return byteCount, objectCount
}

// checkQuotas bounds the usage after each commit that raises it, and requires a reason for each quota_exceeded.
func (c *checker) checkQuotas(records []*Record) {
	var quotaCommits []commit
	for _, next := range c.commits {
		if next.record.Label == "quota" {
			quotaCommits = append(quotaCommits, next)
		}
	}
	for _, limit := range quotaLimits {
		var byteCount, objectCount int64
		growths := make([][2]int64, len(quotaCommits))
		for index, next := range quotaCommits {
			byteGrowth, objectGrowth := c.model.sumGrowth(limit.prefix, c.model.executeSteps(next.record.Steps, next.version-1).writes, next.version-1)
			byteCount, objectCount, growths[index] = byteCount+byteGrowth, objectCount+objectGrowth, [2]int64{byteGrowth, objectGrowth}
			maxBytes, maxObjectCount, rule := limit.maxBytes, limit.maxObjectCount, "quota_single_node"
			if strings.HasPrefix(limit.prefix, sharedQuotaPrefix) {
				maxBytes, maxObjectCount, rule = maxBytes+maxBytes/100, maxObjectCount+maxObjectCount/100, "quota_several_nodes"
				// An earlier commit was in progress with this one, unless it was visible before this one was sent.
				observed := c.getVersionObservedBefore(next.record.CommitStart)
				for earlier := index; earlier >= 0 && quotaCommits[earlier].version > observed; earlier-- {
					maxBytes, maxObjectCount = maxBytes+max(0, growths[earlier][0]), maxObjectCount+max(0, growths[earlier][1])
				}
			}
			if c.countEvaluation(rule); byteGrowth > 0 && byteCount > maxBytes || objectGrowth > 0 && objectCount > maxObjectCount {
				c.addViolation(rule, next.record, "version %d raised %q by %d bytes and %d objects to %d and %d, expected at most %d and %d",
					next.version, limit.prefix, byteGrowth, objectGrowth, byteCount, objectCount, maxBytes, maxObjectCount)
			}
		}
	}
	for _, record := range records {
		if record.Code == "quota_exceeded" && !c.isQuotaRefusalJustified(record, quotaCommits) {
			c.addViolation("quota_refusal", record, "the writes fit at every version during the call: %s", record.Message)
		}
	}
}

func (c *checker) isQuotaRefusalJustified(record *Record, quotaCommits []commit) bool {
	c.countEvaluation("quota_refusal")
	versions := []uint64{c.getVersionObservedBefore(record.Start)}
	index, _ := slices.BinarySearchFunc(quotaCommits, versions[0], func(next commit, version uint64) int { return int(int64(next.version - version)) })
	for ; index < len(quotaCommits) && quotaCommits[index].record.CommitStart <= record.End; index++ {
		versions = append(versions, quotaCommits[index].version)
	}
	// The sources of moves and copies are those of the transaction's snapshot.
	snapshots := append(slices.Clone(versions), record.Snapshot)
	if !slices.ContainsFunc(record.Steps, func(step Step) bool { return step.Destination != "" }) {
		snapshots = snapshots[:1]
	}
	for _, version := range versions {
		for _, limit := range quotaLimits {
			if !strings.HasPrefix(record.Steps[0].Key, limit.prefix[:len(sharedQuotaPrefix)]) {
				continue
			}
			byteCount, objectCount := c.model.sumUsage(limit.prefix, version)
			for _, snapshot := range snapshots {
				byteGrowth, objectGrowth := c.model.sumGrowth(limit.prefix, c.model.executeSteps(record.Steps, snapshot).writes, version)
				if byteGrowth > 0 && byteCount+byteGrowth > limit.maxBytes || objectGrowth > 0 && objectCount+objectGrowth > limit.maxObjectCount {
					return true
				}
			}
		}
	}
	return false
}

// runQuotaAfterPartitionScenario needs -roles. In each round one gateway takes two puts, of which only one fits the quota.
// It is cut off from the voters before the first, and reconnected after that has timed out. With -faults none there is no partition.
func runQuotaAfterPartitionScenario(c *cluster) {
	const maxBytes, putBytes = 1_000_000, 600
	ctx, voterCount := context.Background(), 2*c.options.faultTolerance+1
	gateway := c.nodes[voterCount]
	config := c.buildRestrictedConfig(gateway)
	config.Timeout = 10 * time.Second
	client, secondClient := c.connectClient(config), c.connectClient(config)
	for round, deadline := 0, time.Now().Add(c.options.duration); time.Now().Before(deadline); round++ {
		prefix := fmt.Sprintf("tenant%d/", round)
		_, err := client.SetQuota(ctx, quire.Quota{Prefix: prefix, MaxBytes: new(int64(maxBytes))})
		requireSuccess(err)
		time.Sleep(time.Second)
		_, err = client.Put(ctx, prefix+"large", make([]byte, maxBytes-1000))
		requireSuccess(err)
		result, err := client.Put(ctx, prefix+"small", []byte("x"))
		requireSuccess(err)
		for _, voter := range c.nodes[:voterCount] {
			c.network.isBlocked[gateway.index][voter.index].Store(c.options.faults != "none")
		}
		commitPut := func(client *quire.Client, name string, timeout time.Duration) error {
			ctx, cancel := context.WithTimeout(ctx, timeout)
			defer cancel()
			tx := client.Begin(quire.AtSnapshot(result.Version))
			tx.Put(prefix+name, make([]byte, putBytes))
			_, err := tx.Commit(ctx)
			return err
		}
		firstErr := commitPut(client, "first", 5*time.Second)
		time.AfterFunc(500*time.Millisecond, c.network.restoreLinks)
		secondErr := commitPut(secondClient, "second", 10*time.Second)
		time.Sleep(time.Second)
		usage, err := c.admin.GetUsage(ctx, prefix, 0)
		requireSuccess(err)
		log.Printf("round %d: first put %q, second put %q, usage %d of %d bytes", round, getErrorCode(firstErr), getErrorCode(secondErr), usage.Bytes, maxBytes)
		if usage.Bytes > maxBytes {
			c.recorder.addViolation("quota_single_node", "%q has %d bytes, expected at most %d", prefix, usage.Bytes, maxBytes)
		}
	}
}
