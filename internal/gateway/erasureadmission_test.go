package gateway_test

import (
	"fmt"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestConcurrentErasuresStayNearTheirLimit(t *testing.T) {
	const commitCount, erasureCount, maxPendingBytes = 44, 2000, 78 << 20
	formatKey := func(commitIndex, index int) string {
		return fmt.Sprintf("acme/%04d%04d%s", commitIndex, index, strings.Repeat("k", 860))
	}
	options := testcluster.Options{NodeCount: 1, ConfigureNode: func(_ int, config *node.Config) { config.MemoryBytes, config.FS = 16<<30, vfs.NewMem() }}
	runWithOptions(t, options, func(f *fixture) {
		f.enableVersioning("acme/")
		version := f.commitWrites(newPut("acme/first", ""))
		var committedCount atomic.Uint64
		var commits sync.WaitGroup
		for commitIndex := range commitCount {
			request := newRequest(generateWrites(erasureCount, func(index int) *quirev1.Write { return newErasure(formatKey(commitIndex, index), version) })...)
			commits.Go(func() {
				if _, err := api.CommitBulk.Call(f.Context(), f.peers[0], request); err == nil {
					committedCount.Add(1)
				} else if !errcode.Has(err, errcode.Overloaded) {
					f.Errorf("commit %d returned %v", commitIndex, err)
				}
			})
		}
		commits.Wait()
		if pendingBytes := committedCount.Load() * erasureCount * retention.CountErasureBytes(formatKey(0, 0)); pendingBytes == 0 || pendingBytes > maxPendingBytes {
			f.Errorf("the committed erasures take %d bytes, expected 1 to %d", pendingBytes, maxPendingBytes)
		}
	})
}
