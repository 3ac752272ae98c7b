package certifier

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"

	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
)

// replaceTokens returns table without removedCount random rows, and with addedCount new ones.
func replaceTokens(table *topologypb.TokenTable, removedCount, addedCount int) *topologypb.TokenTable {
	next, random := &topologypb.TokenTable{Revision: table.GetRevision(), Tokens: slices.Clone(table.GetTokens())}, rand.New(rand.NewPCG(table.GetRevision(), 0))
	for range removedCount {
		index := random.IntN(len(next.Tokens))
		next.Tokens, next.DroppedRevision = slices.Delete(next.Tokens, index, index+1), next.Revision
	}
	for range addedCount {
		next.Revision++
		next.Tokens = append(next.Tokens, &tokentable.Token{
			AccessKeyId: fmt.Sprintf("%020d", next.Revision), Prefix: fmt.Sprintf("tenant-%d/", next.Revision), RequestId: fmt.Sprintf("%026d", next.Revision),
			Rights: 3, KeyFingerprint: 1, Revision: next.Revision, CreationRevision: next.Revision,
		})
	}
	return next
}

func TestCheckpointsStoreTokenDeltasAndSurviveEveryPowerLoss(t *testing.T) {
	disk := vfs.NewCrashableMem()
	var crashImages []*vfs.MemFS
	voter := openTestVoter(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind.ReadOrWrite() == errorfs.OpIsWrite {
			crashImages = append(crashImages, disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: rand.New(rand.NewPCG(uint64(len(crashImages)), 0))}))
		}
		return nil
	})), topology.NewDefaultSettings())
	defer voter.Close()
	checkpoint := voter.checkpointer.latest
	for _, step := range []struct{ removedCount, addedCount, maxCheckpointBytes int }{{0, 5, 2000}, {0, 1000, 2000}, {0, 0, 2000}, {50, 50, 8000}, {100, 100, 2000}, {1, 1, 2000}} {
		previous := string(marshalMessage(checkpoint.Tokens))
		checkpoint.Tokens, crashImages = replaceTokens(checkpoint.Tokens, step.removedCount, step.addedCount), nil
		requireNoError(t, voter.checkpointer.commit(voter.GetCheckpointIndex(), checkpoint, nil))
		for _, image := range append(crashImages, disk.CrashClone(vfs.CrashCloneCfg{})) {
			recovered := openTestVoter(t, image, topology.NewDefaultSettings())
			actual := string(marshalMessage(recovered.GetTokens().Encode()))
			requireNoError(t, recovered.Close())
			if actual != string(marshalMessage(checkpoint.Tokens)) && (actual != previous || !slices.Contains(crashImages, image)) {
				t.Fatalf("step %+v: the tokens after a power loss are those of no checkpoint, or of a replaced one", step)
			}
		}
		info, statErr := disk.Stat(disk.PathJoin(testDirectory, checkpointFileName))
		names, listErr := disk.List(testDirectory)
		if requireNoError(t, errors.Join(statErr, listErr)); info.Size() > int64(step.maxCheckpointBytes) || len(names) > 2 {
			t.Errorf("step %+v: the checkpoint has %d bytes, and the files are %q", step, info.Size(), names)
		}
	}
	requireNoError(t, disk.Remove(disk.PathJoin(testDirectory, voter.checkpointer.tokenFile.name)))
	if _, err := Open(voter.config); !errors.Is(err, ErrCorrupt) {
		t.Errorf("Open without the token file returned %v, expected ErrCorrupt", err)
	}
}

// BenchmarkTokenCheckpoint compares the encoding of 100,000 unchanged tokens with that of their delta.
func BenchmarkTokenCheckpoint(b *testing.B) {
	table := tokentable.Decode(replaceTokens(nil, 0, 100_000))
	for name, file := range map[string]tokenFile{"whole": {}, "delta": {tokens: table.Encode().Tokens}} {
		b.Run(name, func(b *testing.B) {
			for b.Loop() {
				b.ReportMetric(float64(len(marshalMessage(file.computeDelta(table.Encode())))), "B/checkpoint")
			}
		})
	}
}
