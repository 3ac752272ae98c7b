package demo

import (
	"context"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire"
)

const (
	reportKey  = "acme/reports/2026/budget.txt"
	reportText = "The annual budget covers the offices in München and 東京."
)

// showSearch stores one more document, and checks three searches that must include its commit.
func (d *demo) showSearch(ctx context.Context) error {
	commit, err := d.client.Put(ctx, reportKey, []byte(reportText))
	if err != nil {
		return err
	}
	d.printLine("stored %s at version %d", reportKey, commit.Version)
	for _, search := range []struct {
		description   string
		query         quire.Query
		expectedTotal int64
	}{
		{`text "annual budget" MÜNCHEN`, quire.MatchText(`"annual budget" MÜNCHEN`), 1},
		{"path acme/**/note-07.txt", quire.MatchPath("acme/**/note-07.txt"), folderCount},
		{"prefix acme/", quire.MatchPrefix("acme/"), folderCount*(filesPerFolder+1) + 1},
	} {
		result, err := d.client.Search(ctx, search.query, quire.WithMinVersion(commit.Version), quire.WithMaxWait(clientTimeout), quire.WithSnippets())
		if err != nil {
			return err
		}
		if result.Total != search.expectedTotal {
			return fmt.Errorf("search %s has a total of %d at version %d; expected %d", search.description, result.Total, result.Version, search.expectedTotal)
		}
		if err := d.verifyHits(ctx, result); err != nil {
			return fmt.Errorf("search %s: %w", search.description, err)
		}
		d.printLine("ok: search %s has a total of %d at version %d, first %s", search.description, result.Total, result.Version, result.Hits[0].Key)
		if snippet := result.Hits[0].Snippet; snippet != "" {
			d.printLine("    %s", snippet)
		}
	}
	return nil
}

// verifyHits checks that there are hits, and that each exists at the version of result.
func (d *demo) verifyHits(ctx context.Context, result *quire.SearchResult) error {
	snapshot, err := d.client.SnapshotAt(ctx, result.Version)
	if err != nil {
		return err
	}
	defer snapshot.Close()
	var keys []string
	for _, hit := range result.Hits {
		keys = append(keys, hit.Key)
	}
	stored, err := snapshot.Read(ctx, quire.Reads{Stats: keys})
	if err == nil && (len(keys) == 0 || slices.Contains(stored.Stats, nil)) {
		err = fmt.Errorf("hits %q are not all in the store at version %d", keys, result.Version)
	}
	return err
}
