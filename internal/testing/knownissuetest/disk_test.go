package knownissuetest

import (
	"encoding/hex"
	"errors"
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

	failedDeleteMessage = "no delete succeeded"
)

func (f *fixture) requireDelete(key string) {
	f.t.Helper()
	err := retryUntilSuccess(func() error {
		_, err := f.client.Delete(f.t.Context(), key)
		return err
	})
	if err != nil {
		f.t.Fatalf("%s for key %q within %v: %v", failedDeleteMessage, key, recoveryTimeout, err)
	}
}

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

func TestKnownIssueDeleteFailsOnADiskThatAnotherProgramKeepsFull(t *testing.T) {
	knownissue.ExpectFailure(t, failedDeleteMessage)
	runClusterWithDiskBytes(t, diskBytes, testcluster.Options{NodeCount: 1}, func(_ *testing.T, f *fixture) {
		f.putObjects(20, objectBytes)
		// The later fills take the space of the released ballast.
		for range 50 {
			f.faults.GetDisk(0).Fill(0)
			time.Sleep(100 * time.Millisecond)
		}
		f.requireDelete("objects/0")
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

func TestKnownIssueDeleteFailsOnADiskThatMetadataHasFilled(t *testing.T) {
	knownissue.ExpectFailure(t, failedDeleteMessage)
	runClusterWithDiskBytes(t, 64<<20, testcluster.Options{NodeCount: 1}, func(_ *testing.T, f *fixture) {
		var err error
		for index := 0; !errors.Is(err, quire.ErrNoSpace) && !errors.Is(err, quire.ErrOutcomeUnknown); index++ {
			f.requireNoError(err)
			err = f.putMetadataObjects(fmt.Sprintf("objects/%d/", index), 100)
		}
		time.Sleep(30 * time.Second)
		f.requireDelete("objects/0/0")
	})
}
