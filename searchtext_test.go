package quire_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

// searchKeys returns the keys under scope that match query at the latest version, joined by spaces.
func searchKeys(t *testing.T, client *quire.Client, scope, query string) string {
	t.Helper()
	latest, err := client.Read(t.Context(), quire.Reads{})
	requireNoError(t, err)
	result, err := client.Search(t.Context(), quire.MatchText(query), quire.InScope(scope), quire.WithMinVersion(latest.Version))
	requireNoError(t, err)
	var keys []string
	for _, hit := range result.Hits {
		keys = append(keys, hit.Key)
	}
	return strings.Join(keys, " ")
}

func TestPrefixSearchIgnoresTermsOfAnotherTenant(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		var words strings.Builder
		for index := range 120_000 {
			fmt.Fprintf(&words, "inv%d ", index)
		}
		_, err := client.Transact(t.Context(), func(tx *quire.Tx) error {
			tx.Put("acme/note", []byte("invoice"))
			for index, body := 0, words.String(); body != ""; index++ {
				byteCount := min(len(body), 30_000)
				tx.Put(fmt.Sprint("beta/", index), []byte(body[:byteCount]))
				body = body[byteCount:]
			}
			return nil
		})
		requireNoError(t, err)
		requireEqual(t, "keys", searchKeys(t, client, "acme/", "inv*"), "acme/note")
	})
}

func TestLongWordsWithACommonPrefixAreDistinct(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		for _, prefix := range []string{strings.Repeat("x", 128), strings.Repeat("я", 64), "a" + strings.Repeat("я", 63)} {
			putText(t, client, "first", prefix+"ж1")
			putText(t, client, "second", prefix+"ж2")
			putText(t, client, "short", prefix)
			putText(t, client, "third", prefix+"z3")
			requireEqual(t, "keys with a long word", searchKeys(t, client, "", prefix+"Ж1"), "first")
			requireEqual(t, "keys with an ASCII suffix", searchKeys(t, client, "", prefix+"Z3"), "third")
			requireEqual(t, "keys without the short word", searchKeys(t, client, "", "NOT "+prefix), "first second third")
			requireEqual(t, "keys with the prefix", searchKeys(t, client, "", prefix+"*"), "first second short third")
			_, err := client.Search(t.Context(), quire.MatchText(prefix+"ж*"))
			requireError(t, err, quire.ErrTooLarge)
		}
	})
}

func TestTextSearchFollowsAReplacedContentType(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		_, err := client.Put(t.Context(), "note", []byte("budget"), quire.WithContentType("application/x-binary"))
		requireNoError(t, err)
		for _, step := range []struct{ contentType, expectedKeys string }{
			{"", ""}, {"text/plain", "note"}, {"application/octet-stream", "note"}, {"", "note"}, {"image/png", "note"}, {"application/x-binary", ""},
		} {
			_, err := client.Copy(t.Context(), "note", "note", quire.Overwrite(), quire.ReplaceAttributes(step.contentType, nil))
			requireNoError(t, err)
			requireEqual(t, "keys after content type "+step.contentType, searchKeys(t, client, "", "budget"), step.expectedKeys)
		}
	})
}
