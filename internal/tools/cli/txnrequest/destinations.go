package txnrequest

import (
	"cmp"
	"context"
	"strings"

	"github.com/palisade-docs/quire"
)

// maxDependencyCount keeps the record small. It applies to the keys that a request names, and again to the stored
// objects that it transfers. A repeated command writes those keys too.
const maxDependencyCount = 1000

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
	for _, transfer := range transfers {
		from, _ := transfer.getPrefixes()
		sources, err := client.List(ctx, from, quire.Recursive(), quire.WithLimit(max(1, maxDependencyCount/len(transfers))))
		if err != nil {
			return err
		}
		for _, source := range sources.Entries {
			listedKeys = transfer.appendDestinations(listedKeys, source.Key)
		}
	}
	for _, key := range append(namedKeys, listedKeys...) {
		tx.DependOnDestination(key)
	}
	return nil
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
