package knownissuetest

import (
	"encoding/hex"
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/knownissue"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

const (
	diskBytes   = 48 << 20
	objectBytes = 200_000
)

func TestKnownIssueEmptyNodesDoNotEndNoSpace(t *testing.T) {
	knownissue.ExpectFailure(t, "three empty nodes have joined: no_space")
	runClusterWithDiskBytes(t, diskBytes, testcluster.Options{NodeCount: 3}, func(t *testing.T, f *fixture) {
		f.putObjects(50, objectBytes)
		// The reserve is a tenth of a disk.
		f.visitNodes(func(index int) { f.faults.GetDisk(index).Fill(diskBytes / 11) })
		time.Sleep(2 * time.Second)
		for range 3 {
			f.AddNode()
		}
		time.Sleep(2 * recoveryTimeout)
		if err := f.putObject("probe", objectBytes); err != nil {
			t.Fatalf("a put fails after three empty nodes have joined: %v", err)
		}
	})
}

func TestKnownIssueFullNodeCannotBeDrained(t *testing.T) {
	knownissue.ExpectFailure(t, unfinishedDrainMessage)
	runClusterWithDiskBytes(t, 2*diskBytes, testcluster.Options{NodeCount: 3}, func(_ *testing.T, f *fixture) {
		f.faults.GetDisk(1).Fill(2 * diskBytes / 11)
		f.putObjects(2*diskBytes/10/objectBytes, objectBytes)
		time.Sleep(2 * time.Second)
		for range 3 {
			f.AddNode()
		}
		time.Sleep(5 * time.Second)
		f.drainNode(1)
	})
}

func (f *fixture) putMetadataObjects(prefix string, objectCount int) error {
	tx := f.client.Begin()
	for index := range objectCount {
		tx.Put(fmt.Sprint(prefix, index), nil, quire.WithMetadata(map[string]string{"description": hex.EncodeToString(f.generateBody(3500))}))
	}
	_, err := tx.Commit(f.t.Context())
	return err
}
