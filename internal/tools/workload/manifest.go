package workload

import (
	"bytes"
	"encoding/binary"
	"encoding/hex"
	"fmt"
	"strconv"
	"strings"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
)

// ManifestName is the name of the manifest inside each folder. It sorts after ASCII file names, so
// in a tree with nested folders it is rarely the first key, on which the parent's listing depends.
const ManifestName = "~manifest.json"

const (
	manifestStart        = `{"revision":`
	manifestSummaryStart = `],"summary":"`
	manifestEnd          = `"}`
)

// manifest is the content of a folder's manifest.
type manifest struct {
	// revision counts the folder transactions that have rewritten the manifest.
	revision  uint64
	fileCount int
	// recentFiles are included as far as they fit.
	recentFiles []Entry
}

// encode returns exactly byteCount bytes of JSON: the counters, file names with checksums, and
// Zipf text in the remaining space.
func (m manifest) encode(byteCount int, vocabulary *namespace.Vocabulary, sequence distribution.Sequence) []byte {
	const slackBytes = 32
	body := append(make([]byte, 0, byteCount+slackBytes), manifestStart...)
	body = append(strconv.AppendUint(body, m.revision, 10), `,"files":`...)
	body = append(strconv.AppendInt(body, int64(m.fileCount), 10), `,"recent":[`...)
	separator := ""
	for _, entry := range m.recentFiles {
		const entryOverheadBytes = len(`,["","0123456789abcdef"]`)
		name := getBaseName(entry.Key)
		if len(body)+len(name)+entryOverheadBytes+len(manifestSummaryStart)+len(manifestEnd) > byteCount || needsEscaping(name) {
			continue
		}
		var checksum [8]byte
		binary.BigEndian.PutUint64(checksum[:], entry.Checksum)
		body = append(append(append(append(body, separator...), `["`...), name...), `","`...)
		body = append(hex.AppendEncode(body, checksum[:]), `"]`...)
		separator = ","
	}
	body = append(body, manifestSummaryStart...)
	body = vocabulary.AppendText(body, max(0, byteCount-len(body)-len(manifestEnd)), &sequence)
	return append(body, manifestEnd...)
}

// parseRevision returns the revision in a manifest body, and 0 for an absent manifest.
func parseRevision(body []byte) (uint64, error) {
	if body == nil {
		return 0, nil
	}
	rest, hasStart := bytes.CutPrefix(body, []byte(manifestStart))
	digits, _, hasEnd := bytes.Cut(rest, []byte(","))
	revision, err := strconv.ParseUint(string(digits), 10, 64)
	if !hasStart || !hasEnd || err != nil {
		return 0, fmt.Errorf("manifest %.40q does not start with a revision", body)
	}
	return revision, nil
}

func needsEscaping(text string) bool {
	for index := range len(text) {
		if character := text[index]; character < ' ' || character == '"' || character == '\\' {
			return true
		}
	}
	return false
}

func getBaseName(key string) string { return key[strings.LastIndexByte(key, '/')+1:] }
