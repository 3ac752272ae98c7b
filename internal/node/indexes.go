package node

import (
	"fmt"

	"github.com/palisade-docs/quire/internal/cluster/environment"
	"github.com/palisade-docs/quire/internal/data/blob"
	"github.com/palisade-docs/quire/internal/data/shard"
	"github.com/palisade-docs/quire/internal/index/builder"
	"github.com/palisade-docs/quire/internal/index/extraction/subprocess"
	"github.com/palisade-docs/quire/internal/index/generation"
	"github.com/palisade-docs/quire/internal/index/query"
	"github.com/palisade-docs/quire/internal/ordering/feed"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/storage/disk"
)

const indexDirectory = "index"

// startIndexes builds the index partitions that the map assigns to this node, and serves queries on them.
func (n *Node) startIndexes(
	env environment.Environment, shards *shard.Router, feedClient *feed.Client, blobs *blob.Client, leader *sequencer.Client, extractor *subprocess.Extractor,
) (*builder.Host, error) {
	catalog := generation.NewCatalog()
	n.deferClose(catalog.Close)
	n.deferClose(query.Serve(env, catalog, shards))
	env.FS = disk.DisposableFS{Guard: n.disk}
	host, err := builder.Open(builder.Config{
		Environment: env, Directory: n.getPath(indexDirectory), Catalog: catalog, Shards: shards, Feed: feedClient, Blobs: blobs, Sequencer: leader, Extractor: extractor,
	})
	if err != nil {
		return nil, fmt.Errorf("open the index builder: %w", err)
	}
	n.closers = append(n.closers, host.Close)
	return host, nil
}
