package quire_test

import (
	"bytes"
	"fmt"
	"reflect"
	"strings"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestDocumentsAreFoundWhateverTheirDeclaredType(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		var version quire.Version
		var objectCount int64
		for toolType, body := range map[string][]byte{
			"application/vnd.openxmlformats-officedocument.wordprocessingml.document": extractiontest.BuildDocx("Die Kündigung gilt"),
			"application/pdf":      append(extractiontest.BuildPDF(`Die K\374ndigung gilt`), bytes.Repeat([]byte("\n"), 100)...),
			"text/html":            []byte("<html><p>Die <b>K&uuml;ndigung</b> gilt<!--" + strings.Repeat("x", 2<<20) + "-->"),
			"application/rtf":      []byte(`{\rtf1 Die K\'fcndigung gilt}`),
			"message/rfc822":       []byte("From: a\nContent-Transfer-Encoding: quoted-printable\n\nDie K=C3=BCndigung gilt"),
			"application/xml":      []byte("<?xml version=\"1.0\" encoding=\"ISO-8859-1\"?><note>Die K\xfcndigung gilt</note>"),
			"text/xml":             []byte("<?xml version='1.0' encoding='latin1'?><note>Die K\xfcndigung gilt</note>" + strings.Repeat(" ", 2<<20)),
			"application/x-subrip": []byte("BMW\v Die Kündigung gilt\x1a"),
		} {
			for _, declaredType := range []string{"", "application/octet-stream", toolType} {
				objectCount++
				result, err := client.Put(t.Context(), fmt.Sprint("acme/", objectCount), body, quire.WithContentType(declaredType))
				requireNoError(t, err)
				version = result.Version
			}
		}
		searchHits := func() []quire.SearchHit {
			result, err := client.Search(t.Context(), quire.MatchText(`“kundigung gilt”`), quire.WithMinVersion(version), quire.WithSnippets())
			requireNoError(t, err)
			requireEqual(t, "total", result.Total, objectCount)
			requireEqual(t, "unindexed objects", result.Unindexed, 0)
			return result.Hits
		}
		hits := searchHits()
		for _, hit := range hits {
			requireEqual(t, "highlights of "+hit.Snippet, len(hit.Highlights), 1)
			requireEqual(t, "highlight", hit.Snippet[hit.Highlights[0].Start:hit.Highlights[0].End], "Kündigung gilt")
		}
		requireNoError(t, client.DropIndexes(t.Context()))
		if rebuilt := searchHits(); !reflect.DeepEqual(rebuilt, hits) {
			t.Errorf("hits after a rebuild %+v, expected %+v", rebuilt, hits)
		}
	})
}

func TestUnindexedObjectsAreReported(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		var version quire.Version
		for _, test := range []struct {
			key      string
			body     []byte
			expected quire.TextStatus
		}{
			{"acme/a", []byte("budget"), quire.TextIndexed},
			{"acme/a.png", []byte("\x89PNG\r\n\x1a\n\x00"), quire.TextNotText},
			{"acme/a.zip", extractiontest.BuildZip("a.txt", "budget"), quire.TextNotText},
			{"acme/a.docx", extractiontest.BuildDocx("budget")[:50], quire.TextDamaged},
			{"acme/b.docx", extractiontest.BuildDocx("budget")[:50], quire.TextDamaged},
			{"zeta/a.doc", []byte("\xd0\xcf\x11\xe0\xa1\xb1\x1a\xe1"), quire.TextUnsupportedFormat},
			{"zeta/a", nil, quire.TextIndexed},
		} {
			result, err := client.Put(t.Context(), test.key, test.body)
			requireNoError(t, err)
			version = result.Version
			status, err := client.GetTextStatus(t.Context(), test.key, quire.WithMinVersion(version))
			requireNoError(t, err)
			requireEqual(t, "status of "+test.key, status, test.expected)
		}
		_, err := client.GetTextStatus(t.Context(), "acme/b")
		requireError(t, err, quire.ErrNotFound)
		for scope, expected := range map[string]string{"": "7 5 map[damaged:2 not_text:2 unsupported_format:1]", "zeta/": "2 1 map[unsupported_format:1]"} {
			for page, err := range client.SearchPages(t.Context(), quire.MatchText("-absent"), quire.InScope(scope), quire.WithMinVersion(version), quire.WithPageSize(1)) {
				requireNoError(t, err)
				requireEqual(t, "total and unindexed objects in scope "+scope, fmt.Sprint(page.Total, page.Unindexed, page.UnindexedByReason), expected)
			}
		}
	})
}

func TestTextSearchMatchesFileNames(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		putText(t, client, "plans/Q3_Forecast.DOCX", string(extractiontest.BuildDocx("annual budget")))
		putText(t, client, "plans/draft", "budget forecast")
		putText(t, client, "plans/Müller.png", "\x89PNG\r\n\x1a\n\x00")
		for query, expected := range map[string]string{
			"forecast": "plans/Q3_Forecast.DOCX plans/draft", "forec* annual": "plans/Q3_Forecast.DOCX", `"q3 forecast"`: "plans/Q3_Forecast.DOCX",
			"budget -draft": "plans/Q3_Forecast.DOCX", "forecast -annual": "plans/draft", "muller": "plans/Müller.png",
			"plans": "", `"docx annual"`: "", "-(png budget) -forecast": "plans/Müller.png", "NOT png": "plans/Q3_Forecast.DOCX plans/draft",
			"NOT draft": "plans/Müller.png plans/Q3_Forecast.DOCX",
		} {
			requireEqual(t, "keys for "+query, searchKeys(t, client, "", query), expected)
		}
		_, err := client.Move(t.Context(), "plans/Q3_Forecast.DOCX", "plans/Outlook.docx")
		requireNoError(t, err)
		requireEqual(t, "keys after a move", searchKeys(t, client, "", "outlook annual -q3"), "plans/Outlook.docx")
	})
}

func TestEncodedTextIsFoundOrPartial(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, _ *testcluster.Cluster, client *quire.Client) {
		streamedPrefix := strings.Repeat(" ", 1<<20)
		for index, test := range []struct {
			body     string
			expected quire.TextStatus
		}{
			{`{"city": "in\nZ\u00fcrich"}`, quire.TextIndexed},
			{"[" + streamedPrefix + `"Z\u00fcrich"]`, quire.TextIndexed},
			{streamedPrefix + `Z&#252;rich`, quire.TextIndexed},
			{"city;Z\xfcrich\r\n", quire.TextPartial},
			{streamedPrefix + "Z\xfcrich", quire.TextPartial},
			{"<html><meta charset=windows-1252>Z\xfcrich", quire.TextIndexed},
			{"<html>Z\xfcrich<!-- unclosed", quire.TextPartial},
			{"<html>Z\xfcrich<a href=", quire.TextPartial},
			{"<html>Z\xfcrich", quire.TextPartial},
			{"Zurich \xe4\xee\xe3\xee\xe2\xee\xf0", quire.TextPartial},              // Windows-1251
			{streamedPrefix + "Zurich \x93\x8c\x8b\x9e\x81\x42", quire.TextPartial}, // Shift JIS
			{"BEGIN:VCALENDAR\r\nSUMMARY:" + streamedPrefix + "Z\xc3\r\n \xbcrich", quire.TextIndexed},
			{"BEGIN:VCARD\r\nFN;CHARSET=ISO-8859-1;QUOTED-PRINTABLE:Z=FCrich", quire.TextPartial},
			{"BEGIN:VCARD\r\nFN;CHARSET=ISO-8859-2;QUOTED-PRINTABLE:Z=FCrich", quire.TextPartial},
			{"Zurich Kova\xe8", quire.TextPartial},         // Windows-1250
			{"Zurich \x1b$BEl5~\x1b(B", quire.TextPartial}, // ISO-2022-JP
			{"Zurich a\x00b\x00", quire.TextPartial},
		} {
			scope := fmt.Sprint(index, "/")
			result, err := client.Put(t.Context(), scope+"a", []byte(test.body), quire.WithContentType("text/plain"))
			requireNoError(t, err)
			status, err := client.GetTextStatus(t.Context(), scope+"a", quire.WithMinVersion(result.Version))
			requireNoError(t, err)
			requireEqual(t, "status in scope "+scope, status, test.expected)
			requireEqual(t, "keys in scope "+scope, searchKeys(t, client, scope, "Zürich"), scope+"a")
		}
	})
}
