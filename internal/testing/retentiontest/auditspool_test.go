package retentiontest

import (
	"path"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestAdministrativeCallsOnFullDisksKeepTheirRecordsAcrossAPowerLoss(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := scenario.StartCluster(t, 256<<20, testcluster.Options{NodeCount: 3})
		f := &fixture{T: t, cluster: cluster.Cluster, client: cluster.Connect()}
		token := requireValue(f.client.CreateToken(f.Context(), quire.TokenOptions{}))
		f.setRetention("a/", time.Hour)
		for index := range 3 {
			cluster.GetDisk(index).Fill(0)
		}
		time.Sleep(5 * time.Second)
		f.requireError(getError(f.client.Put(f.Context(), "a/key", nil)), quire.ErrNoSpace, "")
		requireValue(0, f.client.RevokeToken(f.Context(), token.AccessKeyID))
		requireValue(f.client.Purge(f.Context(), "a/"))
		f.cluster.CutPower(0, 1, 2)
		for index := range 3 {
			cluster.GetDisk(index).Unfill()
			f.cluster.Restart(index)
		}
		f.requireDrainedSpool("root SetRetention ok", "root RevokeToken ok", "root PurgeHistory ok")
	})
}

func TestSpooledRecordOutlastsTheDiskOfItsNode(t *testing.T) {
	t.Parallel()
	synctest.Test(t, func(t *testing.T) {
		cluster := scenario.StartCluster(t, 256<<20, testcluster.Options{NodeCount: 3})
		f := &fixture{T: t, cluster: cluster.Cluster, client: cluster.Connect()}
		token := requireValue(f.client.CreateToken(f.Context(), quire.TokenOptions{}))
		f.setRetention("a/", time.Hour)
		for index := range 3 {
			cluster.GetDisk(index).Fill(0)
		}
		time.Sleep(5 * time.Second)
		requireValue(0, f.cluster.Connect(0).RevokeToken(f.Context(), token.AccessKeyID))
		f.cluster.CutPower(0)
		for index := range 3 {
			cluster.GetDisk(index).Unfill()
		}
		time.Sleep(time.Minute)
		f.requireLines(requireValue(f.listActions(f.client, quire.ActionFilter{})), "root SetRetention ok", "root RevokeToken ok")
	})
}

func TestResumeWithoutALeaderHasARecord(t *testing.T) {
	runFixture(t, 3, func(f *fixture) {
		f.setRetention("a/", time.Hour)
		f.cluster.CutPower(0, 1, 2)
		f.cluster.WipeDisk(0)
		for index := range 3 {
			f.cluster.Restart(index)
		}
		time.Sleep(10 * time.Second)
		admin := f.cluster.Connect(1)
		f.requireError(getError(admin.Purge(f.Context(), "a/")), quire.ErrUnavailable, "")
		f.requireError(admin.DropIndexes(f.Context()), quire.ErrUnavailable, "")
		plan := requireValue(admin.PlanRecovery(f.Context()))
		requireValue(0, admin.ResumeCluster(f.Context(), plan, plan.SilentEndpoints...))
		// The client cancels its last attempt of DropIndexes while that waits for a leader, so the node has no result.
		f.requireDrainedSpool("root SetRetention ok", "root DropIndexes outcome_unknown", "root ResumeCluster ok")
	})
}

func (f *fixture) requireDrainedSpool(expected ...string) {
	f.Helper()
	time.Sleep(time.Minute)
	f.requireLines(requireValue(f.listActions(f.client, quire.ActionFilter{})), expected...)
	for index := range f.cluster.GetNodeCount() {
		if names, _ := f.cluster.GetFS(index).List(path.Join(testcluster.DataDirectory, "actions")); len(names) > 0 {
			f.Errorf("the spool of node %d has %q, expected no file", index, names)
		}
	}
}
