package faulttest

import (
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/chaos"
	"github.com/palisade-docs/quire/internal/testing/history"
	"github.com/palisade-docs/quire/internal/testing/scenario"
)

// Two of five processes miss some puts, which therefore get two copies. One holder then restarts on an older
// copy of its directory, and the other is down until its blob groups have moved.
func TestRepairFromOldImageOnProcesses(t *testing.T) {
	absentIndexes, revertedIndex, completeIndex := []int{2, 4}, 0, 3
	requireNoError := func(errs ...error) {
		t.Helper()
		if err := errors.Join(errs...); err != nil {
			t.Fatal(err)
		}
	}
	cluster := startConfiguredProcesses(t, 5, quire.InitOptions{FaultTolerance: new(1), RepairDelay: 8 * time.Second})
	r := scenario.StartRecording(t, chaos.Options{Config: cluster.GetClientConfig(), WorkerCount: 2, Seed: 20, ThinkTime: scenario.ThinkTime, OmitsLargeBodies: true})
	admin, err := quire.Connect(t.Context(), r.Config)
	requireNoError(err)
	defer admin.Close()
	waitForStatus := func(condition string, isExpected func(*quire.ClusterStatus) bool) {
		t.Helper()
		r.WaitUntil(condition, chaos.RecoveryTimeout, func() bool {
			status, err := admin.GetClusterStatus(t.Context())
			return err == nil && isExpected(status)
		})
	}
	isSettled := func(status *quire.ClusterStatus) bool { return status.Healthy && status.Repair.MoveCount == 0 }

	_, dataDirectory := cluster.GetDataDirectory(revertedIndex)
	imageDirectory := filepath.Join(t.TempDir(), "image")
	requireNoError(cluster.Kill(revertedIndex), os.CopyFS(imageDirectory, os.DirFS(dataDirectory)), cluster.Restart(revertedIndex))
	waitForStatus("the cluster has settled", isSettled)

	requireNoError(cluster.Kill(absentIndexes...))
	writer, reader := r.ConnectClient(completeIndex), r.ConnectClient(r.ListNodesExcept(completeIndex)...)
	puts, versions := make([]chaos.Write, 40), make([]uint64, 40)
	for index := range puts {
		puts[index] = chaos.NewPut(r.GenerateID(), r.GenerateBody(2000))
		versions[index] = r.CommitPut(writer, chaos.RecoveryTimeout, puts[index])
	}
	requireNoError(cluster.Kill(revertedIndex, completeIndex), os.RemoveAll(dataDirectory), os.Rename(imageDirectory, dataDirectory))
	for _, index := range append(absentIndexes, revertedIndex) {
		requireNoError(cluster.Restart(index))
	}
	waitForStatus("a blob group has moved without proof", func(status *quire.ClusterStatus) bool {
		return strings.Contains(strings.Join(status.Problems, "\n"), "may have the only copy") && status.Repair.DegradedBlobGroupCount == 0
	})
	if !slices.ContainsFunc(puts, func(put chaos.Write) bool {
		return reader.Read(t.Context(), history.Query{Key: put.Key, WithBody: true}).Error != ""
	}) {
		t.Fatal("every body is readable, so the node that is down has no only copy")
	}

	requireNoError(cluster.Restart(completeIndex))
	waitForStatus("the cluster has settled", isSettled)
	requireNoError(cluster.Kill(completeIndex))
	for index, put := range puts {
		r.RequireObject(reader, chaos.RecoveryTimeout, put, versions[index])
	}
	requireNoError(cluster.Restart(completeIndex))
	r.CheckHistory()
}
