package tokentable

import (
	"iter"
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// An id owner is a principal that may have sent a chosen transaction id. A resend under another principal would
// commit again, so a new token for the same prefix must say whether it replaces the owner.

// UnknownOwnerID is that of a former token that stands for all id owners, of any prefix, that a restored backup did not name.
const UnknownOwnerID = "QKAAAAAAAAAAAAAAAAAA"

func canWrite(token *Token) bool { return auth.Rights(token.GetRights()).Has(auth.RightWrite) }

func isOwner(token *Token) bool { return canWrite(token) && !token.HasNoChosenIds }

// mergePrincipal adds the rights and flags of token to principal, which it creates if that is nil.
func mergePrincipal(principal, token *Token) *Token {
	if principal == nil {
		principal = &Token{AccessKeyId: token.AccessKeyId, Prefix: token.Prefix, HasNoChosenIds: true}
	}
	principal.Rights |= token.Rights
	principal.IsSeparate = principal.IsSeparate || token.IsSeparate
	principal.HasNoChosenIds = principal.HasNoChosenIds && !isOwner(token)
	return principal
}

// FindPrincipal returns a token with the rights of all that share the principal of accessKeyID, or nil.
func (t *Table) FindPrincipal(accessKeyID string) (principal *Token) {
	name := auth.GetPrincipalName(accessKeyID)
	for _, token := range t.listGroups(byPrincipal, name) {
		if auth.GetPrincipalName(token.AccessKeyId) != name {
			break
		}
		principal = mergePrincipal(principal, token)
	}
	return principal
}

// ListPrincipals returns the results of FindPrincipal after cursor, which is "" or from FormatPrincipalCursor, by prefix.
func (t *Table) ListPrincipals(cursor string) iter.Seq[*Token] {
	return func(yield func(*Token) bool) {
		for _, token := range t.listGroups(byPrefixAndPrincipal, cursor) {
			principal := t.FindPrincipal(token.AccessKeyId)
			if principal.Prefix = token.Prefix; !yield(principal) {
				return
			}
		}
	}
}

// checkReplacement refuses another prefix than that of the principal known. A caller cannot look a former
// token up, so its replacement may not gain a right either.
func (t *Table) checkReplacement(known, token *Token, replacedID string) error {
	switch knownRights, rights := auth.Rights(known.Rights), auth.Rights(token.Rights); {
	case known.Prefix != token.Prefix:
		return errcode.New(errcode.InvalidArgument, "a replacement of token %s must have its prefix %q, not %q", replacedID, known.Prefix, token.Prefix)
	case !IsValid(t.FindToken(replacedID)) && !knownRights.Has(rights):
		return errcode.New(errcode.InvalidArgument, "a replacement of the former token %s can have its rights %v, not %v", replacedID, knownRights.GetNames(), rights.GetNames())
	}
	return nil
}

// checkSuccession refuses a new token that neither replaces an id owner of its prefix nor is declared separate.
func (t *Table) checkSuccession(token *Token, replacedID string, isSeparate bool) error {
	if known := t.FindPrincipal(token.AccessKeyId); known != nil {
		return t.checkReplacement(known, token, replacedID)
	}
	switch owner := t.findNewestRow(ownersByPrefix, token.Prefix); {
	case isSeparate || !canWrite(token):
	case owner != nil && replacedID != "":
		return errcode.New(errcode.NotFound, "replaces names token %s, which is unknown; the chosen transaction ids of prefix %q belong to token %s",
			replacedID, owner.Prefix, owner.AccessKeyId)
	case owner != nil:
		return errcode.New(errcode.AlreadyExists, "token %s with prefix %q may have used chosen transaction ids, which would commit again under an unrelated token; "+
			"set replaces to share them, or separate for another service", owner.AccessKeyId, owner.Prefix)
	case replacedID == "" && t.FindPrincipal(UnknownOwnerID) != nil:
		return errcode.New(errcode.AlreadyExists, "the restored backup has chosen transaction ids and names none of their tokens, and they would commit again under an unrelated token; "+
			"set replaces to a token of the backup's cluster, or separate for another service")
	}
	return nil
}

func (t *Table) markOwner(accessKeyID string) error {
	token := t.FindToken(accessKeyID)
	if !IsValid(token) {
		return NewRevokedError(accessKeyID)
	}
	if token.HasNoChosenIds {
		t.updateRow(token, func(row *Token) { row.HasNoChosenIds = false })
	}
	return nil
}

// OmitCoveredPrincipals returns request without the principals that t already has, as after a backup of the same cluster.
// It keeps those that importOwners would exempt from the check of another one.
func (t *Table) OmitCoveredPrincipals(request *topologypb.OwnerImport) *topologypb.OwnerImport {
	isPrefixNeeded := map[string]bool{}
	for _, principal := range request.Principals {
		if t.coversPrincipal(principal) {
			continue
		} else if principal.AccessKeyId == UnknownOwnerID {
			return request
		}
		isPrefixNeeded[principal.Prefix] = true
	}
	request = request.CloneVT()
	request.Principals = slices.DeleteFunc(request.Principals, func(principal *Token) bool { return !isPrefixNeeded[principal.Prefix] })
	return request
}

// coversPrincipal reports whether an import of principal would not change the result of FindPrincipal.
func (t *Table) coversPrincipal(principal *Token) bool {
	known := t.FindPrincipal(principal.AccessKeyId)
	return known != nil && known.Prefix == principal.Prefix && auth.Rights(known.Rights).Has(auth.Rights(principal.Rights)) &&
		(known.IsSeparate || !principal.IsSeparate) && (isOwner(known) || !isOwner(principal))
}

func (t *Table) importOwners(request *topologypb.OwnerImport, restoringName string) error {
	isExempt := map[string]bool{restoringName: true}
	for _, token := range request.GetPrincipals() {
		isExempt[auth.GetPrincipalName(token.AccessKeyId)] = true
	}
	isPrefixChecked := map[string]bool{}
	for _, owner := range request.GetPrincipals() {
		var err error
		switch {
		case request.IsOwnBackup || !isOwner(owner) || isOwner(t.FindPrincipal(owner.AccessKeyId)):
		case owner.AccessKeyId == UnknownOwnerID:
			err = t.checkImportedOwner(owner, t.ListValid(0), isExempt)
		case !isPrefixChecked[owner.Prefix]:
			isPrefixChecked[owner.Prefix], err = true, t.checkImportedOwner(owner, t.listByPrefix(owner.Prefix), isExempt)
		}
		if err != nil {
			return err
		}
	}
	t.addImportedRows(request.GetPrincipals())
	return nil
}

func (t *Table) listByPrefix(prefix string) iter.Seq[*Token] {
	return func(yield func(*Token) bool) {
		text, token := t.findNextRow(indexKey{byPrefixAndPrincipal, prefix + "\x00", 0})
		for strings.HasPrefix(text, prefix+"\x00") && (token.Prefix != prefix || yield(token)) {
			text, token = t.findNextRow(indexKey{byPrefixAndPrincipal, text, token.CreationRevision})
		}
	}
}

// checkImportedOwner is checkSuccession for the valid ones of tokens, which were created before the cluster knew owner.
func (t *Table) checkImportedOwner(owner *Token, tokens iter.Seq[*Token], isExempt map[string]bool) error {
	ownerText, isUnknown := "token "+owner.AccessKeyId, owner.AccessKeyId == UnknownOwnerID
	if isUnknown {
		ownerText = "a token"
	}
	for token := range tokens {
		name := auth.GetPrincipalName(token.AccessKeyId)
		if isReplacement := token.AccessKeyId != name; !IsValid(token) || !canWrite(token) || isExempt[name] || isUnknown && isReplacement || t.FindPrincipal(name).IsSeparate {
			continue
		}
		return errcode.New(errcode.AlreadyExists, "%s of the backup, with prefix %q, may have used chosen transaction ids, which would commit again under token %s; "+
			"revoke the latter, and create it with replaces to share them, or with separate for another service", ownerText, token.Prefix, token.AccessKeyId)
	}
	return nil
}

func (t *Table) addImportedRows(principals []*Token) {
	for _, principal := range principals {
		row := mergePrincipal(nil, principal)
		if existing := t.findNewestRow(importedByAccessKey, row.AccessKeyId); existing != nil {
			t.deleteRow(existing)
			row = mergePrincipal(row, existing)
		}
		row.State = topologypb.AccessToken_IMPORTED
		t.appendRow(row)
	}
}
