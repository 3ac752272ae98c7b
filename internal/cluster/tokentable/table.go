package tokentable

import (
	"cmp"
	"fmt"
	"iter"
	"math"
	"slices"
	"strings"

	"github.com/RaduBerinde/btreemap"

	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// MaxTokenCount limits the valid tokens, the former ones that are id owners, and the other former ones.
const MaxTokenCount = 200_000

const treeDegree = 8

// Token is one row. It is immutable once a Table holds it.
type Token = topologypb.AccessToken

type indexID uint8

const (
	byRevision indexID = iota
	byAccessKey
	importedByAccessKey
	// byPrincipal groups the rows of a principal that are equal for FindPrincipal.
	byPrincipal
	byPrefixAndPrincipal
	ownersByPrefix
	validByCreation
	validByRequestID
	validByFingerprint
	validByExpiry
	formerOwnersByRevision
	otherFormerByRevision
	indexCount
)

type indexKey struct {
	index    indexID
	text     string
	revision uint64
}

func compareIndexKeys(a, b indexKey) int {
	return cmp.Or(cmp.Compare(a.index, b.index), strings.Compare(a.text, b.text), cmp.Compare(a.revision, b.revision))
}

func formatSortable(number uint64) string { return fmt.Sprintf("%016x", number) }

// FormatPrincipalCursor returns the position of token's principal in ListPrincipals.
func FormatPrincipalCursor(token *Token) string {
	return token.Prefix + "\x00" + auth.GetPrincipalName(token.AccessKeyId)
}

func listIndexKeys(token *Token) []indexKey {
	created, accessKeyIndex := token.CreationRevision, byAccessKey
	if token.State == topologypb.AccessToken_IMPORTED {
		accessKeyIndex = importedByAccessKey
	}
	keys := []indexKey{
		{byRevision, "", token.Revision}, {accessKeyIndex, token.AccessKeyId, created}, {byPrefixAndPrincipal, FormatPrincipalCursor(token), created},
		{byPrincipal, fmt.Sprint(auth.GetPrincipalName(token.AccessKeyId), " ", token.Rights, token.IsSeparate, isOwner(token)), created},
	}
	if isOwner(token) {
		keys = append(keys, indexKey{ownersByPrefix, token.Prefix, created})
	}
	switch {
	case !IsValid(token) && isOwner(token):
		return append(keys, indexKey{formerOwnersByRevision, "", token.Revision})
	case !IsValid(token):
		return append(keys, indexKey{otherFormerByRevision, "", token.Revision})
	case token.ExpiresAtMs != 0:
		keys = append(keys, indexKey{validByExpiry, formatSortable(token.ExpiresAtMs), created})
	}
	return append(keys, indexKey{validByCreation, "", created}, indexKey{validByRequestID, token.RequestId, created},
		indexKey{validByFingerprint, formatSortable(token.KeyFingerprint), created})
}

// IsValid reports whether token is neither nil nor a former token.
func IsValid(token *Token) bool { return token != nil && token.State == topologypb.AccessToken_VALID }

// Table holds the valid and the former tokens. One goroutine at a time may derive tables from it, while any read it.
type Table struct {
	indexes                   *btreemap.BTreeMap[indexKey, *Token]
	rowCounts                 [indexCount]int
	maxRowCount               int
	revision, droppedRevision uint64
	// memoryBytes is the sum of estimateRowBytes.
	memoryBytes int64
}

// Decode returns the table that Encode described. A nil message is the empty table.
func Decode(message *topologypb.TokenTable) *Table {
	t := &Table{
		indexes: btreemap.New[indexKey, *Token](treeDegree, compareIndexKeys), maxRowCount: MaxTokenCount,
		revision: message.GetRevision(), droppedRevision: message.GetDroppedRevision(),
	}
	for _, token := range message.GetTokens() {
		t.insertRow(token)
	}
	return t
}

// Encode returns nil for a table that has never changed.
func (t *Table) Encode() *topologypb.TokenTable {
	if t.revision == 0 {
		return nil
	}
	return &topologypb.TokenTable{Revision: t.revision, DroppedRevision: t.droppedRevision, Tokens: slices.Collect(t.ListChanges(0))}
}

// GetRevision returns the revision of the last change, or 0.
func (t *Table) GetRevision() uint64 { return t.revision }

// HasChangesSince reports whether ListChanges(revision) is complete.
func (t *Table) HasChangesSince(revision uint64) bool {
	return t.droppedRevision <= revision && revision <= t.revision
}

// ListChanges returns the rows that changed above revision, in that order.
func (t *Table) ListChanges(revision uint64) iter.Seq[*Token] {
	return t.listRows(byRevision, "", revision)
}

// ListValid returns the valid tokens that were created above revision, in that order.
func (t *Table) ListValid(revision uint64) iter.Seq[*Token] {
	return t.listRows(validByCreation, "", revision)
}

// ListKeys returns each nonzero KeyFingerprint of the valid tokens once.
func (t *Table) ListKeys() (fingerprints []uint64) {
	for _, oldest := range t.listGroups(validByFingerprint, "") {
		if oldest.KeyFingerprint != 0 {
			fingerprints = append(fingerprints, oldest.KeyFingerprint)
		}
	}
	return fingerprints
}

// ListValidOfKey returns the valid tokens whose KeyFingerprint is fingerprint.
func (t *Table) ListValidOfKey(fingerprint uint64) iter.Seq[*Token] {
	return t.listRows(validByFingerprint, formatSortable(fingerprint), 0)
}

// FindToken returns the valid or former token that this cluster created with accessKeyID, or nil.
func (t *Table) FindToken(accessKeyID string) *Token {
	return t.findNewestRow(byAccessKey, accessKeyID)
}

// FindByRequestID returns the valid token that requestID created, or nil.
func (t *Table) FindByRequestID(requestID string) *Token {
	return t.findNewestRow(validByRequestID, requestID)
}

func (t *Table) listRows(index indexID, text string, afterRevision uint64) iter.Seq[*Token] {
	return func(yield func(*Token) bool) {
		t.indexes.AscendFunc(btreemap.GT(indexKey{index, text, afterRevision}), btreemap.LE(indexKey{index, text, math.MaxUint64}),
			func(_ indexKey, token *Token) bool { return yield(token) })
	}
}

func (t *Table) findNewestRow(index indexID, text string) *Token {
	for _, token := range t.indexes.Descend(btreemap.LE(indexKey{index, text, math.MaxUint64}), btreemap.GE(indexKey{index, text, 0})) {
		return token
	}
	return nil
}

// findNextRow returns the first row above after in its index, or nil.
func (t *Table) findNextRow(after indexKey) (text string, token *Token) {
	for key, token := range t.indexes.Ascend(btreemap.GT(after), btreemap.LT(indexKey{index: after.index + 1})) {
		return key.text, token
	}
	return "", nil
}

// listGroups returns each distinct text above afterText in index with its oldest row, at the cost of one seek.
func (t *Table) listGroups(index indexID, afterText string) iter.Seq2[string, *Token] {
	return func(yield func(string, *Token) bool) {
		text, token := t.findNextRow(indexKey{index, afterText, math.MaxUint64})
		for token != nil && yield(text, token) {
			text, token = t.findNextRow(indexKey{index, text, math.MaxUint64})
		}
	}
}

func (t *Table) cloneTable() *Table {
	next := *t
	next.indexes = t.indexes.Clone()
	return &next
}

func (t *Table) insertRow(token *Token) {
	t.memoryBytes += estimateRowBytes(token)
	for _, key := range listIndexKeys(token) {
		t.indexes.ReplaceOrInsert(key, token)
		t.rowCounts[key.index]++
	}
}

func (t *Table) deleteRow(token *Token) {
	t.memoryBytes -= estimateRowBytes(token)
	for _, key := range listIndexKeys(token) {
		t.indexes.Delete(key)
		t.rowCounts[key.index]--
	}
}

// appendRow gives token the next revision. Above maxRowCount, it drops the oldest former token of the same kind.
func (t *Table) appendRow(token *Token) {
	t.revision++
	token.Revision, token.CreationRevision = t.revision, cmp.Or(token.CreationRevision, t.revision)
	t.insertRow(token)
	for _, index := range []indexID{formerOwnersByRevision, otherFormerByRevision} {
		if t.rowCounts[index] > t.maxRowCount {
			_, oldest := t.findNextRow(indexKey{index: index})
			t.deleteRow(oldest)
			t.droppedRevision = max(t.droppedRevision, oldest.Revision)
		}
	}
}

func (t *Table) updateRow(token *Token, update func(*Token)) {
	t.deleteRow(token)
	token = token.CloneVT()
	update(token)
	t.appendRow(token)
}
