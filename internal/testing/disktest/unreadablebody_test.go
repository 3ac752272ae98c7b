package disktest

import (
	"errors"
	"io"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/scenario"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestErrorOfAnUnreadableBodyNamesItsKey(t *testing.T) {
	runIdleCluster(t, 0, testcluster.Options{NodeCount: 1}, func(t *testing.T, c *idleCluster) {
		c.putObjects(1, 1<<20)
		fs := c.GetFS(0)
		scenario.VisitFiles(fs, testcluster.DataDirectory+"/"+packDirectory, func(name string, size int64) {
			c.requireNoError(flipBits(fs, name, make([]byte, size)))
		})
		_, readErr := c.client.Read(t.Context(), quire.Reads{Gets: []string{"absent", "objects/0"}})
		body, rangeErr := c.client.OpenRange(t.Context(), "objects/0", 1, -1)
		if rangeErr == nil {
			defer body.Close()
			_, rangeErr = io.Copy(io.Discard, body)
		}
		for _, err := range []error{readErr, rangeErr} {
			if !errors.Is(err, quire.ErrUnavailable) || !strings.Contains(err.Error(), `key "objects/0"`) {
				t.Errorf("error %v, expected ErrUnavailable with the key", err)
			}
		}
	})
}
