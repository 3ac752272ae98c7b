package txnrequest

import (
	"cmp"
	"context"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
)

// maxDependencyCount keeps the record small. It applies to the keys that a request names, and again to the stored
// objects that it transfers. A repeated command writes those keys too.
const maxDependencyCount = 1000

const maxParallelListings = 32

// DependOnDestinations keeps a request that arrives after its command has failed from undoing newer writes.
// A recursive delete needs no dependency, since it reads its prefix.
func DependOnDestinations(ctx context.Context, client *quire.Client, tx *quire.Tx, writes ...Write) error {
	var namedKeys, listedKeys []string
	var transfers []Write
	for _, write := range writes {
		if !write.IsRecursive {
			namedKeys = append(namedKeys, cmp.Or(write.To, write.Key))
		} else if write.Operation != OperationDelete {
			transfers, namedKeys = append(transfers, write), write.appendDestinations(namedKeys, namedKeys...)
		}
		namedKeys = namedKeys[:min(len(namedKeys), maxDependencyCount)]
	}
	for batch := range slices.Chunk(transfers, maxParallelListings) {
		sourceKeys, err := listSourceKeys(ctx, client, batch, maxDependencyCount-len(listedKeys))
		if err != nil {
			return err
		}
		for index, transfer := range batch {
			listedKeys = transfer.appendDestinations(listedKeys, append(sourceKeys[index], listedKeys...)...)
			listedKeys = listedKeys[:min(len(listedKeys), maxDependencyCount)]
		}
	}
	for _, key := range append(namedKeys, listedKeys...) {
		tx.DependOnDestination(key)
	}
	return nil
}

// listSourceKeys returns the first limit stored keys under the source of each of transfers.
func listSourceKeys(ctx context.Context, client *quire.Client, transfers []Write, limit int) ([][]string, error) {
	keys := make([][]string, len(transfers))
	if limit == 0 {
		return keys, nil
	}
	listings, ctx := errgroup.WithContext(ctx)
	for index, transfer := range transfers {
		listings.Go(func() error {
			from, _ := transfer.getPrefixes()
			listing, err := client.List(ctx, from, quire.Recursive(), quire.WithLimit(limit))
			if err != nil {
				return err
			}
			for _, entry := range listing.Entries {
				keys[index] = append(keys[index], entry.Key)
			}
			return nil
		})
	}
	return keys, listings.Wait()
}

// appendDestinations appends the valid keys to which the recursive transfer w maps sourceKeys.
func (w Write) appendDestinations(destinations []string, sourceKeys ...string) []string {
	from, to := w.getPrefixes()
	for _, key := range sourceKeys {
		if suffix, isSource := strings.CutPrefix(key, from); isSource && to+suffix != "" && len(to+suffix) <= quire.MaxKeyBytes {
			destinations = append(destinations, to+suffix)
		}
	}
	return destinations
}
