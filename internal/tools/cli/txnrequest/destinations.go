package txnrequest

import (
	"cmp"
	"context"
	"maps"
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
	namedKeys, listedKeys := dependencySet{}, dependencySet{}
	var transfers []Write
	for _, write := range writes {
		if !write.IsRecursive {
			namedKeys.addKey(cmp.Or(write.To, write.Key))
		} else if write.Operation != OperationDelete {
			transfers = append(transfers, write)
			namedKeys.addDestinations(write, nil)
		}
	}
	for batch := range slices.Chunk(transfers, maxParallelListings) {
		sourceKeys, err := listSourceKeys(ctx, client, batch, maxDependencyCount-len(listedKeys))
		if err != nil {
			return err
		}
		for index, transfer := range batch {
			listedKeys.addDestinations(transfer, sourceKeys[index])
		}
	}
	maps.Copy(namedKeys, listedKeys)
	for key := range namedKeys {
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

// dependencySet holds up to maxDependencyCount keys.
type dependencySet map[string]bool

func (s dependencySet) addKey(key string) {
	if len(s) < maxDependencyCount {
		s[key] = true
	}
}

// addDestinations adds the valid keys to which the recursive transfer maps storedKeys and the keys of s.
func (s dependencySet) addDestinations(transfer Write, storedKeys []string) {
	from, to := transfer.getPrefixes()
	for _, key := range slices.AppendSeq(storedKeys, maps.Keys(s)) {
		if suffix, isSource := strings.CutPrefix(key, from); isSource && to+suffix != "" && len(to+suffix) <= quire.MaxKeyBytes {
			s.addKey(to + suffix)
		}
	}
}
