package recipes

import (
	"context"
	"crypto/rand"
	"fmt"
	"strings"
	"time"

	"github.com/palisade-docs/quire"
)

// keyTimeLayout sorts in time order.
const keyTimeLayout = "20060102T150405Z"

// MoveToTrash moves TENANT/files/NAME to TENANT/trash/TIME-RANDOM/NAME, which it returns. It copies no body.
func MoveToTrash(ctx context.Context, client *quire.Client, tenant, name string) (trashKey string, err error) {
	trashKey = tenant + "/trash/" + time.Now().UTC().Format(keyTimeLayout) + "-" + rand.Text() + "/" + name
	_, err = client.Move(ctx, tenant+"/files/"+name, trashKey)
	return trashKey, err
}

// RestoreFromTrash returns quire.ErrAlreadyExists if another file has the original name.
func RestoreFromTrash(ctx context.Context, client *quire.Client, tenant, trashKey string) error {
	suffix, isInTrash := strings.CutPrefix(trashKey, tenant+"/trash/")
	if !isInTrash {
		return fmt.Errorf("key %q is not in the trash of tenant %q", trashKey, tenant)
	}
	_, name, _ := strings.Cut(suffix, "/")
	_, err := client.Move(ctx, trashKey, tenant+"/files/"+name)
	return err
}

// DeleteExpiredTrash deletes the files that have been in the trash for longer than maxAge.
func DeleteExpiredTrash(ctx context.Context, client *quire.Client, tenant string, maxAge time.Duration) error {
	endKey := tenant + "/trash/" + time.Now().Add(-maxAge).UTC().Format(keyTimeLayout)
	for item, err := range client.Scan(ctx, tenant+"/trash/", quire.Recursive()) {
		if err != nil || item.Key >= endKey {
			return err
		}
		if _, err := client.Delete(ctx, item.Key); err != nil {
			return err
		}
	}
	return nil
}
