package quirebackend

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

const (
	neighborFolderSize = 100
	neighborNoteBytes  = 256
	neighborPinDelay   = 100 * time.Millisecond
)

// neighborSize holds the sizes that tests reduce.
type neighborSize struct {
	// noteCount is the size of the tree, and of each huge commit.
	noteCount  int
	mediaBytes int64
}

// neighbor implements workload.Neighbor. Its objects are under prefix.
type neighbor struct {
	neighborSize
	admin       *Backend
	client      *quire.Client
	accessKeyID string
	prefix      string
	vocabulary  *namespace.Vocabulary
}

// OpenNeighbor implements workload.NeighborSource.
func (b *MonitoredBackend) OpenNeighbor(ctx context.Context) (workload.Neighbor, error) {
	n := &neighbor{
		neighborSize: b.neighborSize, admin: b.Backend, vocabulary: namespace.NewVocabulary(rand.Uint64()),
		prefix: fmt.Sprintf("quire-bench-neighbor-%08x/", rand.Uint32()),
	}
	token, err := b.client.CreateToken(ctx, quire.TokenOptions{Prefix: n.prefix, Description: "quire-bench neighbor", Separate: true})
	if err != nil {
		return nil, fmt.Errorf("create the neighbor's token: %w", err)
	}
	config := b.config
	config.PinDelay = neighborPinDelay
	n.accessKeyID, config.Token = token.AccessKeyID, token.GetCredential()
	if n.client, err = quire.Connect(ctx, config); err != nil {
		return nil, errors.Join(err, b.client.RevokeToken(ctx, n.accessKeyID))
	}
	if err := n.loadObjects(ctx); err != nil {
		return nil, errors.Join(err, n.Remove(context.WithoutCancel(ctx)))
	}
	return n, nil
}

func (n *neighbor) loadObjects(ctx context.Context) error {
	if err := n.putNotes(ctx, "tree/"); err != nil {
		return err
	}
	if _, err := n.admin.client.SetRetention(ctx, n.prefix+"retained/", time.Hour); err != nil {
		return err
	}
	for _, directory := range []string{"renamed-0/", "retained/"} {
		if _, err := n.client.CopyPrefix(ctx, n.prefix+"tree/", n.prefix+directory); err != nil {
			return err
		}
	}
	if err := n.putMedia(ctx, 0); err != nil {
		return err
	}
	return n.admin.WaitForIndexes(ctx)
}

// Remove implements workload.Neighbor.
func (n *neighbor) Remove(ctx context.Context) error {
	admin := n.admin.client
	revokeErr := errors.Join(n.client.Close(), admin.RevokeToken(ctx, n.accessKeyID))
	_, retentionErr := admin.SetRetention(ctx, n.prefix+"retained/", 0, quire.AllowErasure())
	_, err := admin.DeletePrefixInBatches(ctx, n.prefix, func(quire.TreeResult) {})
	return errors.Join(revokeErr, retentionErr, err)
}

// GetLoad implements workload.Neighbor.
func (n *neighbor) GetLoad(kind string) workload.NeighborLoad {
	return map[string]workload.NeighborLoad{
		"reads":             {CallerCount: 2048, RunOperation: n.readNote},
		"listings":          {CallerCount: 64, RunOperation: n.listTree},
		"searches":          {CallerCount: 256, RunOperation: n.searchText},
		"watches":           {CallerCount: 2048, RunOperation: n.watchOrWrite},
		"pins":              {CallerCount: 4096, RunOperation: n.pinSnapshot},
		"downloads":         {CallerCount: 8, RunOperation: n.downloadMedia},
		"paused-downloads":  {CallerCount: 32, RunOperation: n.pauseDownload},
		"tiny-commits":      {CallerCount: 2048, RunOperation: n.putTinyObject},
		"huge-commits":      {CallerCount: 4, RunOperation: n.putHugeCommit},
		"hot-key":           {CallerCount: 1024, RunOperation: func(ctx context.Context, _ int) error { return n.putTinyObject(ctx, 0) }},
		"slow-transactions": {CallerCount: 1024, RunOperation: n.runSlowTransaction},
		"import":            {CallerCount: 8, RunOperation: n.putMedia},
		"renames":           {CallerCount: 1, RunOperation: n.renameTree},
		"reverts":           {CallerCount: 1, RunOperation: n.deleteAndRevertTree},
		"purges":            {CallerCount: 1, RunOperation: n.overwriteAndPurgeTree},
		"index-drop":        {CallerCount: 1, RunOperation: n.dropIndexes},
	}[kind]
}

func (n *neighbor) getNoteKey(directory string, index int) string {
	return fmt.Sprintf("%s%sfolder-%d/note-%d.md", n.prefix, directory, index/neighborFolderSize, index)
}

func (n *neighbor) getMediaKey(index int) string {
	return fmt.Sprintf("%smedia/%d.mp4", n.prefix, index)
}

func (n *neighbor) putNotes(ctx context.Context, directory string) error {
	_, err := n.client.Transact(ctx, func(tx *quire.Tx) error {
		sequence := distribution.Sequence(rand.Uint64())
		for index := range n.noteCount {
			tx.Put(n.getNoteKey(directory, index), n.vocabulary.AppendText(nil, neighborNoteBytes, &sequence))
		}
		return nil
	})
	return err
}

func (n *neighbor) putHugeCommit(ctx context.Context, callerIndex int) error {
	return n.putNotes(ctx, fmt.Sprintf("huge-%d/", callerIndex))
}

func (n *neighbor) putMedia(ctx context.Context, callerIndex int) error {
	var seed [32]byte
	_, _ = cryptorand.Read(seed[:]) // It never fails.
	_, err := n.client.PutStream(ctx, n.getMediaKey(callerIndex), io.LimitReader(rand.NewChaCha8(seed), n.mediaBytes))
	return err
}

func (n *neighbor) putTinyObject(ctx context.Context, callerIndex int) error {
	_, err := n.client.Put(ctx, fmt.Sprintf("%stiny/%d/object", n.prefix, callerIndex), fmt.Append(nil, rand.Uint64()))
	return err
}

func (n *neighbor) readNote(ctx context.Context, _ int) error {
	_, err := n.client.Get(ctx, n.getNoteKey("tree/", rand.IntN(n.noteCount)))
	return err
}

func (n *neighbor) listTree(ctx context.Context, _ int) error {
	for _, err := range n.client.Scan(ctx, n.prefix, quire.Recursive()) {
		if err != nil {
			return err
		}
	}
	return nil
}

func (n *neighbor) searchText(ctx context.Context, _ int) error {
	sequence := distribution.Sequence(rand.Uint64())
	_, err := n.client.Search(ctx, quire.MatchText(string(n.vocabulary.AppendWord(nil, &sequence))), quire.InScope(n.prefix), quire.WithSnippets())
	return err
}

// watchOrWrite makes the first caller write, and every other one watch its commits.
func (n *neighbor) watchOrWrite(ctx context.Context, callerIndex int) error {
	if callerIndex == 0 {
		return n.putTinyObject(ctx, 0)
	}
	for _, err := range n.client.Watch(ctx, n.prefix+"tiny/") {
		if err != nil {
			return err
		}
	}
	return ctx.Err()
}

func (n *neighbor) pinSnapshot(ctx context.Context, _ int) error {
	pinned, err := n.client.Snapshot(ctx, quire.PinOnlyPrefix(n.prefix))
	if err != nil {
		return err
	}
	lifetime.Sleep(ctx, 2*neighborPinDelay)
	return pinned.Close()
}

func (n *neighbor) downloadMedia(ctx context.Context, _ int) error {
	body, err := n.client.Open(ctx, n.getMediaKey(0))
	if err != nil {
		return err
	}
	_, err = io.Copy(io.Discard, body)
	return errors.Join(err, body.Close())
}

func (n *neighbor) pauseDownload(ctx context.Context, _ int) error {
	body, err := n.client.Open(ctx, n.getMediaKey(0))
	if err != nil {
		return err
	}
	if _, err = io.CopyN(io.Discard, body, 1); err == nil {
		<-ctx.Done()
	}
	return errors.Join(err, body.Close())
}

func (n *neighbor) runSlowTransaction(ctx context.Context, callerIndex int) error {
	const callersPerFolder = 16
	folder := fmt.Sprintf("%sslow/%d/", n.prefix, callerIndex/callersPerFolder)
	_, err := n.client.Transact(ctx, func(tx *quire.Tx) error {
		_, err := tx.List(ctx, folder)
		lifetime.Sleep(ctx, 200*time.Millisecond)
		tx.Put(folder+"object", fmt.Append(nil, rand.Uint64()))
		return err
	})
	return err
}

func (n *neighbor) renameTree(ctx context.Context, _ int) error {
	from, to := "renamed-0/", "renamed-1/"
	if _, err := n.client.Stat(ctx, n.getNoteKey(from, 0)); errors.Is(err, quire.ErrNotFound) {
		from, to = to, from
	}
	_, err := n.client.MovePrefix(ctx, n.prefix+from, n.prefix+to)
	return err
}

func (n *neighbor) overwriteRetainedTree(ctx context.Context) (quire.Result, error) {
	return n.client.CopyPrefix(ctx, n.prefix+"tree/", n.prefix+"retained/", quire.Overwrite())
}

func (n *neighbor) deleteAndRevertTree(ctx context.Context, _ int) error {
	copied, err := n.overwriteRetainedTree(ctx)
	if err == nil {
		_, err = n.client.DeletePrefix(ctx, n.prefix+"retained/")
	}
	if err == nil {
		_, err = n.client.RevertPrefix(ctx, n.prefix+"retained/", copied.Version)
	}
	return err
}

func (n *neighbor) overwriteAndPurgeTree(ctx context.Context, _ int) error {
	_, err := n.overwriteRetainedTree(ctx)
	if err == nil {
		_, err = n.admin.client.Purge(ctx, n.prefix+"retained/")
	}
	return err
}

func (n *neighbor) dropIndexes(ctx context.Context, _ int) error {
	if err := n.admin.client.DropIndexes(ctx); err != nil {
		return err
	}
	return n.admin.WaitForIndexes(ctx)
}
