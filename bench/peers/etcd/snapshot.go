package main

import (
	"context"
	"strings"

	clientv3 "go.etcd.io/etcd/client/v3"

	"github.com/palisade-docs/quire/bench/peers/internal/driver"
	"github.com/palisade-docs/quire/internal/tools/workload"
)

// snapshot reads at one revision, which stays readable until it is compacted.
type snapshot struct {
	backend  *backend
	revision int64
}

func (b *backend) OpenSnapshot(ctx context.Context) (workload.Snapshot, error) {
	response, err := b.pickLeaderClient().Get(ctx, objectKeyPrefix)
	if err != nil {
		return nil, err
	}
	return snapshot{backend: b, revision: response.Header.Revision}, nil
}

func (s snapshot) ReadFolders(ctx context.Context, prefixes []string) ([]workload.FolderContents, error) {
	folders := make([]workload.FolderContents, len(prefixes))
	for index, prefix := range prefixes {
		response, err := s.backend.pickLeaderClient().Get(ctx, getGuardKey(prefix),
			clientv3.WithPrefix(), clientv3.WithRev(s.revision), clientv3.WithSerializable())
		if err != nil {
			return nil, err
		}
		folders[index] = decodeFolder(prefix, response.Kvs, nil)
	}
	return folders, nil
}

func (s snapshot) VisitKeys(ctx context.Context, prefix string, visit func(key string)) error {
	parentPrefix, _ := driver.SplitKey(prefix)
	response, err := s.backend.pickLeaderClient().Get(ctx, objectKeyPrefix+parentPrefix,
		clientv3.WithPrefix(), clientv3.WithRev(s.revision), clientv3.WithKeysOnly())
	if err != nil {
		return err
	}
	for _, pair := range response.Kvs {
		if folderPrefix, name := decodeKey(pair.Key); name != "" && strings.HasPrefix(folderPrefix+name, prefix) {
			visit(folderPrefix + name)
		}
	}
	return nil
}

func (snapshot) Close() {}
