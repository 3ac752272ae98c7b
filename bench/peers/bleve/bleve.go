//go:build unix

package main

import (
	"errors"
	"path/filepath"
	"strconv"
	"time"

	"github.com/blevesearch/bleve/v2"
	"github.com/blevesearch/bleve/v2/analysis/analyzer/custom"
	"github.com/blevesearch/bleve/v2/analysis/token/lowercase"
	"github.com/blevesearch/bleve/v2/analysis/tokenizer/unicode"
	"github.com/blevesearch/bleve/v2/search/query"
)

const fieldName = "body"

// bleveEngine is a scorch index that does only what Quire does: one field with positions and BM25,
// and no stored text, document values, composite field or stop words.
type bleveEngine struct{ bleve.Index }

func openBleve(directory string) (engine, error) {
	field := bleve.NewTextFieldMapping()
	field.Store, field.DocValues, field.IncludeInAll, field.IncludeTermVectors = false, false, false, true
	mapping := bleve.NewIndexMapping()
	mapping.DefaultMapping = bleve.NewDocumentStaticMapping()
	mapping.DefaultMapping.AddFieldMappingsAt(fieldName, field)
	mapping.DefaultMapping.AddSubDocumentMapping("_all", bleve.NewDocumentDisabledMapping())
	mapping.DefaultAnalyzer, mapping.DefaultField, mapping.ScoringModel = "words", fieldName, "bm25"
	err := mapping.AddCustomAnalyzer("words", map[string]any{"type": custom.Name, "tokenizer": unicode.Name, "token_filters": []string{lowercase.Name}})
	if err != nil {
		return nil, err
	}
	index, err := bleve.New(filepath.Join(directory, "index"), mapping)
	return bleveEngine{index}, err
}

func (e bleveEngine) addBatch(firstID int, bodies [][]byte) error {
	batch := e.NewBatch()
	for index, body := range bodies {
		if err := batch.Index(strconv.Itoa(firstID+index), map[string]any{fieldName: string(body)}); err != nil {
			return err
		}
	}
	return e.Batch(batch)
}

func (e bleveEngine) getStatistic(name string) uint64 {
	statistics, _ := e.StatsMap()["index"].(map[string]any)
	value, _ := statistics[name].(uint64)
	return value
}

func (e bleveEngine) finishMerges() error {
	for deadline := time.Now().Add(10 * time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if epoch := e.getStatistic("CurRootEpoch"); epoch > 0 && e.getStatistic("LastMergedEpoch") == epoch && e.getStatistic("LastPersistedEpoch") == epoch {
			return nil
		}
	}
	return errors.New("bleve is still merging after 10 minutes")
}

// getByteCount counts the live segments, and not the files that await removal.
func (e bleveEngine) getByteCount() int64 {
	return int64(e.getStatistic("num_bytes_used_disk_by_root"))
}

func (e bleveEngine) searchText(text textQuery) (uint64, error) {
	var parsed query.Query
	switch text.kind {
	case kindTerm:
		parsed = bleve.NewTermQuery(text.first)
	case kindAnd:
		parsed = bleve.NewConjunctionQuery(bleve.NewTermQuery(text.first), bleve.NewTermQuery(text.second))
	case kindOr:
		parsed = bleve.NewDisjunctionQuery(bleve.NewTermQuery(text.first), bleve.NewTermQuery(text.second))
	case kindPhrase:
		parsed = bleve.NewPhraseQuery([]string{text.first, text.second}, fieldName)
	case kindPrefix:
		parsed = bleve.NewPrefixQuery(text.first)
	}
	result, err := e.Search(bleve.NewSearchRequestOptions(parsed, hitCount, 0, false))
	if err != nil {
		return 0, err
	}
	return result.Total, nil
}
