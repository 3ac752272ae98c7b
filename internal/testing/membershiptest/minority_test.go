package membershiptest

import (
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
)

func TestPutIsRefusedPromptlyWithAllVotersButAMinorityOfNodes(t *testing.T) {
	runCluster(t, newSeparatedOptions(7), func(t *testing.T, f *fixture) {
		client, storageIndexes := f.Connect(), []int{3, 4, 5, 6}
		f.requireCommit(client)
		for _, index := range storageIndexes {
			f.Kill(index)
		}
		time.Sleep(8 * time.Second)
		for index, bodyBytes := range []int{0, 1000, 9 << 20} {
			startTime := time.Now()
			_, err := client.Put(t.Context(), fmt.Sprint("acme/", index), make([]byte, bodyBytes))
			if elapsed := time.Since(startTime); !errors.Is(err, quire.ErrUnavailable) || elapsed > 5*time.Second || !strings.Contains(err.Error(), "majority") {
				t.Errorf("put %d returned %v after %v, expected ErrUnavailable that names the missing majority within 5 s", index, err, elapsed)
			}
		}
		for _, index := range storageIndexes {
			f.Restart(index)
		}
		f.requireCommit(client)
	})
}
