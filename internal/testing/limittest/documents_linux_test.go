//go:build !race

package limittest

import (
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/index/extraction/extractiontest"
)

// newDocumentLoads returns puts of documents that are costly to extract, and searches that extract them again.
func newDocumentLoads(t *tenant) []load {
	const callerCount, keyCount = 2, 4
	newLoad := func(name string, body []byte, putObject func(ctx context.Context, path string, body []byte) error) load {
		var putCount atomic.Int64
		return load{name, callerCount, false, func(ctx context.Context) error {
			// The suffix makes each body distinct, since equal ones are extracted once.
			index := putCount.Add(1)
			return putObject(ctx, fmt.Sprintf("/documents/%d-%d", len(body), index%keyCount), fmt.Append(slices.Clip(body), index))
		}}
	}
	putWithClient := func(ctx context.Context, path string, body []byte) error {
		return discardResult(t.client.Put(ctx, t.bucket+path, body))
	}
	paragraph := strings.Repeat("budget ", 1<<10)
	buildDocx := func(textBytes int) []byte {
		return extractiontest.BuildDocx(strings.Repeat(paragraph+"</w:t><w:t>", textBytes/len(paragraph)))
	}
	workbook := extractiontest.BuildZip("xl/workbook.xml", "", "xl/worksheets/a.xml", strings.Repeat("<c><v>5e-324</v></c>", 200_000))
	mail := "From: a\n" + strings.Repeat("Content-Type: message/rfc822\nContent-Transfer-Encoding: quoted-printable\n\n", 15) + "\n" + strings.Repeat("budget\n", 30_000)
	return []load{
		newLoad("Go: docx files with 16 MiB of text", buildDocx(16<<20), putWithClient),
		newLoad("Go: docx files past the text limit", buildDocx(65<<20), putWithClient),
		newLoad("gRPC: workbooks of 200,000 cells", workbook, func(ctx context.Context, path string, body []byte) error {
			return discardResult(t.grpc.Commit(ctx, newPuts(t.bucket+path, 1, body, nil)))
		}),
		newLoad("HTTP: mail with 16 levels", []byte(mail), func(ctx context.Context, path string, body []byte) error {
			return t.callObject(ctx, http.MethodPut, path, body, 0)
		}),
		newLoad("S3: PDF files", extractiontest.BuildPDF(paragraph), func(ctx context.Context, path string, body []byte) error {
			return t.callS3(ctx, http.MethodPut, path, body, 0)
		}),
		{"Go: text searches with snippets", 32, false, func(ctx context.Context) error {
			return discardResult(t.client.Search(ctx, quire.MatchText(`"budget b"*`), quire.WithSnippets()))
		}},
	}
}

func (f *fixture) putProbeDocument(t *tenant, id int) (version quire.Version) {
	f.retryUntilSuccess(func(ctx context.Context) error {
		result, err := t.client.Put(ctx, fmt.Sprint(t.bucket, "/", id), extractiontest.BuildDocx(fmt.Sprint("probe ", id)))
		version = result.Version
		return err
	})
	return version
}

func (f *fixture) expectProbeDocuments(t *tenant, minVersion quire.Version, expectedCount int) {
	var result *quire.SearchResult
	f.retryUntilSuccess(func(ctx context.Context) (err error) {
		result, err = t.client.Search(ctx, quire.MatchText("probe"), quire.WithMinVersion(minVersion), quire.WithMaxWait(time.Second))
		return err
	})
	if int(result.Total) != expectedCount {
		f.Errorf("the search found %d of the documents that were put under load, expected %d", result.Total, expectedCount)
	}
}
