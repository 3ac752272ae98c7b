package quire_test

import (
	"fmt"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestHitsDoNotDependOnThePreviousContentType(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		text, docx, image := []byte("budget"), extractiontest.BuildDocx("budget"), []byte("\x89PNG\r\n\x1a\n\x00budget")
		for index, test := range []struct {
			body                 []byte
			firstType, finalType string
			isIndexed            bool
		}{
			{text, "application/x-binary", "application/octet-stream", true},
			{docx, "application/x-binary", "application/octet-stream", true},
			{image, "application/x-binary", "application/ld+json", true},
			{image, "text/plain", "image/png", false},
			{text, "text/plain", "Application/X-Binary; charset=utf-8", false},
		} {
			scope, expectedKeys := fmt.Sprint(index, "/"), ""
			_, err := client.Put(t.Context(), "source", test.body, quire.WithContentType(test.firstType))
			requireNoError(t, err)
			_, err = client.Copy(t.Context(), "source", scope+"copy", quire.ReplaceAttributes(test.finalType, nil))
			requireNoError(t, err)
			_, err = client.Put(t.Context(), scope+"put", test.body, quire.WithContentType(test.finalType))
			requireNoError(t, err)
			if test.isIndexed {
				expectedKeys = scope + "copy " + scope + "put"
			}
			requireEqual(t, "keys of type "+test.finalType, searchKeys(t, client, scope, "budget"), expectedKeys)
		}
	})
}

func TestPartialDocumentIsSearchedAndCounted(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		putText(t, client, "mail", "From: budget\nContent-Transfer-Encoding: base64\n\ndHdv*dHdv\n")
		requireEqual(t, "keys", searchKeys(t, client, "", "budget"), "mail")
		result, err := client.Search(t.Context(), quire.MatchText("budget"))
		requireNoError(t, err)
		requireEqual(t, "UnindexedByReason", fmt.Sprint(result.UnindexedByReason), "map[partial:1]")
	})
}
