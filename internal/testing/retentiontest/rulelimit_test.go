package retentiontest

import (
	"fmt"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/data/retention"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

func TestNewVersioningRuleIsRefusedAboveTheMemoryLimit(t *testing.T) {
	runFixture(t, 1, func(f *fixture) {
		const commitCount, rulesPerCommit, prefixBytes = 30, 2000, 950
		f.enableVersioning("existing/", time.Hour)
		client := requireValue(quire.Connect(api.WithHiddenWrites(f.Context()), f.cluster.GetClientConfig()))
		defer client.Close()
		var err error
		for commitIndex := 0; commitIndex < commitCount && err == nil; commitIndex++ {
			_, err = client.Transact(f.Context(), func(tx *quire.Tx) error {
				for index := range rulesPerCommit {
					key := fmt.Sprintf("%sz%0*d/", keyspace.VersioningRulePrefix, prefixBytes, commitIndex*rulesPerCommit+index)
					tx.Put(key, nil, quire.WithMetadata(retention.FormatRuleMetadata(1000)))
				}
				return nil
			})
		}
		if err == nil {
			f.Fatalf("%d versioning rules of %d bytes were accepted", commitCount*rulesPerCommit, prefixBytes)
		}
		f.requireError(err, quire.ErrTooLarge, "of each node's memory")
		f.enableVersioning("existing/", 2*time.Hour)
		f.setRetention("other/", time.Hour)
	})
}
