package pagestore

import (
	"testing"

	"github.com/palisade-docs/quire/internal/data/shard/store"
	"github.com/palisade-docs/quire/internal/data/shard/store/storetest"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

// pendingCheckStore requires that Close leaves no pending bytes, which would count as used space for ever.
type pendingCheckStore struct {
	*Store
	t *testing.T
}

func (s pendingCheckStore) Close() error {
	err := s.Store.Close()
	if byteCount := s.config.Disk.GetPendingBytes(); byteCount != 0 {
		s.t.Errorf("a closed store has %d pending bytes, expected 0", byteCount)
	}
	return err
}

func TestPendingBytesReturnToZero(t *testing.T) {
	storetest.Run(t, func(config store.Config) (store.Store, error) {
		config.Disk = disk.NewGuard(disk.Config{FS: config.FS})
		config.Disk.Stop()
		opened, err := tinyOptions.Open(config)
		if err != nil {
			return nil, err
		}
		return pendingCheckStore{opened.(*Store), t}, nil
	})
}
