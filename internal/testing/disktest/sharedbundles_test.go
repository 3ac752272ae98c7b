package disktest

import (
	"fmt"
	"path"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// commitBurst commits bundles fast enough for the change journals to refer to the bundle logs. It returns an object of each commit.
func (f *fixture) commitBurst(client *chaos.Client) (objects []storedObject) {
	for range 24 {
		id, puts := f.GenerateID(), make([]chaos.Write, 64)
		for index := range puts {
			puts[index] = chaos.NewPut(fmt.Sprint(id, "/", index, strings.Repeat("-", 900)), f.GenerateBody(64))
		}
		commit := f.WaitForSuccess(scenario.FailoverTimeout, func() *history.Operation { return client.Begin(id, 0).Commit(f.T.Context(), puts...) })
		objects = append(objects, storedObject{puts[0], commit.Outcome.Version})
	}
	time.Sleep(time.Second)
	return objects
}

func (f *fixture) countPinnedFiles(index int) (fileCount int) {
	scenario.VisitFiles(f.Cluster.GetFS(index), testcluster.DataDirectory, func(name string, _ int64) {
		if path.Ext(name) == ".pinned" {
			fileCount++
		}
	})
	return fileCount
}

func TestJournalsThatShareBundlesSurvivePowerLossAndDamage(t *testing.T) {
	options := scenario.Options{NodeCount: 3, Seed: 31, DiskBytes: 128 << 20, JournalRetention: time.Hour}
	runScenario(t, options, func(t *testing.T, f *fixture) {
		client, nodes := f.ConnectClient(), f.ListNodesExcept()
		objects := f.commitBurst(client)
		// By then neither the feed nor a holder serves those commits.
		time.Sleep(3 * scenario.ConflictWindow)
		f.Cluster.CutPower(true, nodes...)
		f.RestartNodes(nodes...)
		f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
		f.requireObjects(client, objects)
		for _, victim := range nodes {
			objects = append(objects, f.commitBurst(client)...)
			log := f.Cluster.GetLog(victim)
			if f.countPinnedFiles(victim) == 0 || log.CountText(damageText) > 0 {
				t.Fatalf("node %d has %d pinned files and %d reports of damage, expected only files", victim, f.countPinnedFiles(victim), log.CountText(damageText))
			}
			f.Cluster.CutPower(false, victim)
			f.damageFiles(victim, "blob/batches", flipBits)
			f.RestartNodes(victim)
			f.WaitUntil("the node reports the damage", 10*time.Second, func() bool { return log.CountText("change journal segment is damaged") > 0 })
			f.requireObjects(f.ConnectClient(victim), objects)
			f.Cluster.WaitUntilHealthy(chaos.RecoveryTimeout)
		}
	})
}
