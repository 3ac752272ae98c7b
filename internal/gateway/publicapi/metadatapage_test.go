package publicapi_test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
)

func TestSmallNodeShortensAPageWithManyMetadataEntries(t *testing.T) {
	if testing.Short() {
		t.Skip("takes a minute under the race detector")
	}
	runWithCluster(t, smallNodeOptions, func(f *fixture) {
		metadata := map[string]string{}
		for index := range 1200 {
			metadata[string([]rune{rune('!' + index/90), rune('!' + index%90)})] = "v"
		}
		var expected, actual []string
		for batch := range 20 {
			_, err := f.root.Transact(f.Context(), func(tx *quire.Tx) error {
				for index := range 50 {
					tx.Put(fmt.Sprintf("acme/%02d-%02d", batch, index), nil, quire.WithMetadata(metadata))
				}
				tx.Put(fmt.Sprintf("acme/%02d/child", batch), nil)
				return nil
			})
			f.requireNoError(err)
			for index := range 50 {
				expected = append(expected, fmt.Sprintf("acme/%02d-%02d", batch, index))
			}
			expected = append(expected, fmt.Sprintf("acme/%02d/", batch))
		}
		expected = append(expected, "acme/a")
		for start, hasMore := "", true; hasMore; hasMore = start != "" {
			var response struct {
				Lists []struct {
					Entries   []struct{ Key string }
					Prefixes  []struct{ Prefix string }
					NextStart string `json:"next_start"`
				}
			}
			request := fmt.Sprintf(`{"lists": [{"prefix": "acme/", "start": %q}]}`, start)
			f.requireNoError(json.Unmarshal([]byte(f.expectStatus(http.StatusOK, http.MethodPost, "/quire.v1.StoreService/Read", request, "Content-Type: application/json").body), &response))
			if len(response.Lists) == 0 {
				f.FailNow()
			}
			for _, entry := range response.Lists[0].Entries {
				actual = append(actual, entry.Key)
			}
			for _, child := range response.Lists[0].Prefixes {
				actual = append(actual, child.Prefix)
			}
			start = response.Lists[0].NextStart
		}
		if slices.Sort(actual); !slices.Equal(actual, expected) {
			f.Errorf("the pages have %d items, expected %d: %.200s", len(actual), len(expected), strings.Join(actual, " "))
		}
	})
}
