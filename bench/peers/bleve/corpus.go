//go:build unix

package main

import (
	"bytes"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/index/analysis"
)

const (
	kindTerm = iota
	kindAnd
	kindOr
	kindPhrase
	kindPrefix
	queryKindCount
)

var queryKindNames = [queryKindCount]string{"term", "AND", "OR", "phrase", "prefix"}

// textQuery uses second only for AND, OR and phrases.
type textQuery struct {
	kind          int
	first, second string
}

// loadCorpus returns the UTF-8 files under directory in a fixed random order. It skips the others,
// because bleve stops tokenizing at the first invalid byte.
func loadCorpus(directory string, maxBytes int) ([][]byte, error) {
	var paths []string
	err := filepath.WalkDir(directory, func(path string, entry os.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			paths = append(paths, path)
		}
		return err
	})
	if err != nil {
		return nil, err
	}
	rand.New(rand.NewPCG(1, 2)).Shuffle(len(paths), reflect.Swapper(paths))
	var bodies [][]byte
	byteCount := 0
	for _, path := range paths {
		body, err := os.ReadFile(path)
		if err != nil {
			return nil, err
		}
		if utf8.Valid(body) && (maxBytes == 0 || byteCount+len(body) <= maxBytes) {
			bodies, byteCount = append(bodies, body), byteCount+len(body)
		}
	}
	if byteCount == 0 {
		return nil, fmt.Errorf("directory %q has no UTF-8 text within the size limit", directory)
	}
	return bodies, nil
}

// splitBodies cuts bodies into pieces of at most pieceBytes, at white space where possible.
func splitBodies(bodies [][]byte, pieceBytes int) (pieces [][]byte) {
	for _, body := range bodies {
		for len(body) > pieceBytes {
			end := bytes.LastIndexAny(body[:pieceBytes], " \n") + 1
			if end == 0 {
				for end = pieceBytes; !utf8.RuneStart(body[end]); {
					end--
				}
			}
			pieces, body = append(pieces, body[:end]), body[end:]
		}
		pieces = append(pieces, body)
	}
	return pieces
}

// generateQueries samples pairs of adjacent words from the text, so that frequent words are queried
// often. It takes only ASCII letters, which both engines analyze alike.
func generateQueries(bodies [][]byte, count int) (queries [queryKindCount][]textQuery, err error) {
	const prefixLength = 4
	random := rand.New(rand.NewPCG(3, 4))
	isPlainWord := func(term string) bool { return strings.Trim(term, "abcdefghijklmnopqrstuvwxyz") == "" }
	for kind := range queries {
		for attempt := 0; len(queries[kind]) < count; attempt++ {
			if attempt > 1000*count {
				return queries, errors.New("the corpus has too few words of ASCII letters")
			}
			body := bodies[random.IntN(len(bodies))]
			start := random.IntN(len(body) + 1)
			terms := analysis.ListTerms(body[start:min(len(body), start+200)], "")
			// The first and the last term may be cut.
			if len(terms) < 4 || !isPlainWord(terms[1]) || !isPlainWord(terms[2]) || (kind == kindPrefix && len(terms[1]) < prefixLength) {
				continue
			}
			if kind == kindPrefix {
				terms[1] = terms[1][:prefixLength]
			}
			queries[kind] = append(queries[kind], textQuery{kind, terms[1], terms[2]})
		}
	}
	return queries, nil
}
