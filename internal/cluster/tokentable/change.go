package tokentable

import (
	"slices"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// maxExpiryCount bounds the work of one call of ExpireTokens.
const maxExpiryCount = 1024

// NewRevokedError returns the error for a token that is no longer valid.
func NewRevokedError(accessKeyID string) error {
	return errcode.New(errcode.Unauthenticated, "token %s has been revoked or has expired", accessKeyID)
}

// ApplyChange returns the table after change at the commit time timeMs, or t and an *errcode.Error.
func (t *Table) ApplyChange(change *topologypb.TokenChange, clusterMap *topologypb.ClusterMap, timeMs uint64) (*Table, error) {
	next := t.cloneTable()
	var err error
	switch kind := change.GetKind().(type) {
	case *topologypb.TokenChange_Creation:
		// A node may still know the revisions of the history that the last version gap has ended.
		next.revision = max(next.revision, topology.GetLastGapEnd(clusterMap))
		err = next.createToken(kind.Creation, clusterMap, timeMs)
	case *topologypb.TokenChange_Revocation:
		err = next.revokeTokens(kind.Revocation.GetAccessKeyIds())
	case *topologypb.TokenChange_NewOwnerId:
		err = next.markOwner(kind.NewOwnerId)
	case *topologypb.TokenChange_OwnerImport:
		err = next.importOwners(kind.OwnerImport, clusterMap.GetOutcomeImport().GetPrincipalName())
	case *topologypb.TokenChange_AdoptedFingerprint:
		next.adoptKey(kind.AdoptedFingerprint)
	default:
		err = errcode.New(errcode.InvalidArgument, "the token change has no known kind")
	}
	if err != nil {
		return t, err
	}
	return next, nil
}

// ExpireTokens returns the table in which a bounded number of the tokens that expire through timeMs are former ones.
func (t *Table) ExpireTokens(timeMs uint64) *Table {
	next := t
	for range min(maxExpiryCount, t.rowCounts[validByExpiry]) {
		_, token := next.findNextRow(indexKey{index: validByExpiry})
		if token.ExpiresAtMs > timeMs {
			break
		}
		if next == t {
			next = t.cloneTable()
		}
		next.retireToken(token, topologypb.AccessToken_EXPIRED)
	}
	return next
}

// ApplyMapChange returns the table after current has replaced previous. That may migrate the tokens of an
// earlier release, or begin a key rotation.
func (t *Table) ApplyMapChange(previous, current *topologypb.ClusterMap) *Table {
	next := t.cloneTable()
	if current.HasMigratedTokens && !previous.HasMigratedTokens {
		next.addImportedRows(previous.FormerTokens)
		for _, token := range previous.AccessTokens {
			token = token.CloneVT()
			token.IsFromMap = true
			next.appendRow(token)
		}
	}
	if current.PreviousKey != 0 {
		next.adoptKey(current.PreviousKey)
	}
	return next
}

// adoptKey gives fingerprint to the tokens that lack one.
func (t *Table) adoptKey(fingerprint uint64) {
	for _, token := range slices.Collect(t.ListValidOfKey(0)) {
		t.updateRow(token, func(row *Token) { row.KeyFingerprint = fingerprint })
	}
}

// HasMapTokens reports whether clusterMap still has the tokens of an earlier release.
func HasMapTokens(clusterMap *topologypb.ClusterMap) bool {
	return len(clusterMap.GetAccessTokens())+len(clusterMap.GetFormerTokens()) > 0
}

func (t *Table) createToken(creation *topologypb.TokenCreation, clusterMap *topologypb.ClusterMap, timeMs uint64) error {
	token := creation.GetToken().CloneVT()
	if token == nil || t.FindToken(token.AccessKeyId) != nil {
		return errcode.New(errcode.InvalidArgument, "the token creation has no unused access key id")
	}
	isDeclaredSeparate := token.IsSeparate
	token.IsSeparate = isDeclaredSeparate || t.FindPrincipal(token.AccessKeyId).GetIsSeparate()
	if existing := t.FindByRequestID(token.RequestId); existing != nil {
		if !hasEqualParameters(existing, token) || !strings.HasPrefix(existing.AccessKeyId, auth.GetPrincipalName(creation.ReplacedId)) ||
			existing.KeyFingerprint != token.KeyFingerprint && existing.KeyFingerprint != clusterMap.PreviousKey {
			return errcode.New(errcode.AlreadyExists, "request_id %q created token %s with other parameters", token.RequestId, existing.AccessKeyId)
		}
		return nil
	}
	if slices.Contains(clusterMap.RetiredKeys, token.KeyFingerprint) {
		return errcode.New(errcode.Unavailable, "the cluster key was retired during the request")
	}
	t.retireTokensOfOtherKeys(clusterMap, token.KeyFingerprint)
	if t.rowCounts[validByCreation] >= t.maxRowCount {
		return errcode.New(errcode.TooLarge, "the cluster has reached its limit of %d tokens; revoke one first", t.maxRowCount)
	}
	if err := t.checkSuccession(token, creation.ReplacedId, isDeclaredSeparate); err != nil {
		return err
	}
	if token.HasNoChosenIds = true; token.TtlMs != 0 {
		token.ExpiresAtMs = timeMs + token.TtlMs
	}
	t.appendRow(token)
	return nil
}

func hasEqualParameters(a, b *Token) bool {
	return a.Prefix == b.Prefix && a.Rights == b.Rights && a.Description == b.Description && a.IsSeparate == b.IsSeparate && a.TtlMs == b.TtlMs
}

func (t *Table) retireTokensOfOtherKeys(clusterMap *topologypb.ClusterMap, fingerprint uint64) {
	accepted := []uint64{0, clusterMap.ActiveKey, clusterMap.PreviousKey}
	if !slices.Contains(accepted, fingerprint) {
		accepted = []uint64{0, fingerprint}
	}
	for _, oldest := range t.listGroups(validByFingerprint, "") {
		if !slices.Contains(accepted, oldest.KeyFingerprint) {
			for _, token := range slices.Collect(t.ListValidOfKey(oldest.KeyFingerprint)) {
				t.retireToken(token, topologypb.AccessToken_REVOKED)
			}
		}
	}
}

func (t *Table) retireToken(token *Token, state topologypb.AccessToken_State) {
	t.updateRow(token, func(row *Token) { row.State, row.Description, row.RequestId = state, "", "" })
}

// revokeTokens returns NotFound if none of accessKeyIDs is valid.
func (t *Table) revokeTokens(accessKeyIDs []string) error {
	previousRevision := t.revision
	for _, accessKeyID := range accessKeyIDs {
		if token := t.FindToken(accessKeyID); IsValid(token) {
			t.retireToken(token, topologypb.AccessToken_REVOKED)
		}
	}
	if t.revision == previousRevision {
		return errcode.New(errcode.NotFound, "none of the %d tokens is valid", len(accessKeyIDs))
	}
	return nil
}
