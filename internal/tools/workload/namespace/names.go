package namespace

import (
	"strconv"
	"strings"
	"unicode/utf8"

	"github.com/palisade-docs/quire/internal/tools/workload/distribution"
)

const (
	minFolderDepth  = 2
	maxFolderDepth  = 8
	directoryFanout = 4

	// A file name is a stem, the file's id in minIDLength digits, and noteExtension. Above maxShortIDCount files, ids have one more digit.
	idDigits        = "0123456789ABCDEFGHIJKLMNOPQRSTUVWXYZabcdefghijklmnopqrstuvwxyz"
	minIDLength     = 5
	maxShortIDCount = 62 * 62 * 62 * 62 * 62
	noteExtension   = ".md"
	maxNameBytes    = 60
	nonASCIIPercent = 15
)

// nonASCIIScripts holds the first code point and the letter count of Latin-1, Greek, Cyrillic,
// Hiragana and CJK ranges.
var nonASCIIScripts = [...]struct {
	first rune
	count int
}{{'à', 23}, {'α', 25}, {'а', 32}, {'ぁ', 83}, {'一', 3000}}

// GetFolderPrefix returns the key prefix of folder: 2 to 8 segments, the tenant first, and a final "/".
func (n *Namespace) GetFolderPrefix(folder int) string {
	tenant := n.findTenant(folder)
	directory := n.newSequence(labelTenantNames, tenant)
	prefix := n.Vocabulary.AppendRareWord(make([]byte, 0, 128), &directory)
	prefix = append(strconv.AppendInt(append(prefix, '-'), int64(tenant), 10), '/')

	sequence := n.newSequence(labelFolderPaths, folder)
	for range sequence.DrawBelow(maxFolderDepth - minFolderDepth + 1) {
		// A directory's name depends only on its parent and its child index, so folders share ancestors.
		directory = distribution.Sequence(distribution.DeriveSeed(uint64(directory), uint64(sequence.DrawBelow(directoryFanout))))
		prefix = append(n.Vocabulary.AppendRareWord(prefix, &directory), '/')
	}
	// Only the last segment contains "_", so no folder is the ancestor of another.
	prefix = append(n.Vocabulary.AppendRareWord(prefix, &sequence), '_')
	prefix = strconv.AppendInt(prefix, int64(folder-n.firstFolders[tenant]), 10)
	return string(append(prefix, '/'))
}

func (n *Namespace) getIDLength() int {
	if n.Parameters.ObjectCount > maxShortIDCount {
		return minIDLength + 1
	}
	return minIDLength
}

func (n *Namespace) getMinNameBytes() int { return n.getIDLength() + len(noteExtension) }

// AppendFileName appends the name of file, which has 8 to 60 bytes.
func (n *Namespace) AppendFileName(buffer []byte, file int) []byte {
	sequence := n.newSequence(labelFileNames, file)
	stemBytes := sequence.DrawBelow(maxNameBytes - n.getMinNameBytes() + 1)
	start := len(buffer)
	if sequence.DrawBelow(100) < nonASCIIPercent {
		script := nonASCIIScripts[sequence.DrawBelow(len(nonASCIIScripts))]
		letterBytes := utf8.RuneLen(script.first)
		stemBytes = max(stemBytes, letterBytes+1)
		for range min((stemBytes-1)/letterBytes, 3+sequence.DrawBelow(8)) {
			buffer = utf8.AppendRune(buffer, script.first+rune(sequence.DrawBelow(script.count)))
		}
		buffer = append(buffer, '-')
	}
	for len(buffer)-start < stemBytes {
		buffer = append(n.Vocabulary.AppendWord(buffer, &sequence), '-')
	}
	buffer = buffer[:start+stemBytes]
	if stemBytes > 1 {
		buffer[len(buffer)-1] = '-'
	}
	var digits [minIDLength + 1]byte
	id := digits[:n.getIDLength()]
	for index := len(id) - 1; index >= 0; index-- {
		id[index] = idDigits[file%len(idDigits)]
		file /= len(idDigits)
	}
	return append(append(buffer, id...), noteExtension...)
}

// ParseFileID returns the id in the name or key of a file, and false if there is none.
func (n *Namespace) ParseFileID(name string) (int, bool) {
	if len(name) < n.getMinNameBytes() || !strings.HasSuffix(name, noteExtension) {
		return 0, false
	}
	file := 0
	for index := range n.getIDLength() {
		digit := strings.IndexByte(idDigits, name[len(name)-n.getMinNameBytes()+index])
		if digit < 0 {
			return 0, false
		}
		file = file*len(idDigits) + digit
	}
	return file, file < n.Parameters.ObjectCount
}
