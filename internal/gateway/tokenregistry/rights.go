package tokenregistry

import (
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

const objectRights = auth.RightRead | auth.RightWrite

// getEffectiveRights withholds the objectRights that releases before 0.5.0 added to every cluster right by default.
// Nothing records whether they were intended. RightRead alone was always stated.
func getEffectiveRights(token *topologypb.AccessToken) auth.Rights {
	rights := auth.Rights(token.Rights)
	if token.IsFromMap && rights.Has(objectRights) && rights != objectRights {
		return rights &^ objectRights
	}
	return rights
}

// checkFormerRights refuses a replacement with more rights than the former token that it names. The table compares
// only with all rights of the principal, and must go on doing so, since each release applies its commands alike.
func checkFormerRights(table *tokentable.Table, creation *topologypb.TokenCreation) error {
	former := table.FindToken(creation.ReplacedId)
	if former == nil || tokentable.IsValid(former) || table.FindByRequestID(creation.Token.RequestId) != nil {
		return nil
	}
	if formerRights, rights := auth.Rights(former.Rights), auth.Rights(creation.Token.Rights); !formerRights.Has(rights) {
		return errcode.New(errcode.InvalidArgument, "a replacement of the former token %s can have its rights %v, not %v", creation.ReplacedId, formerRights.GetNames(), rights.GetNames())
	}
	return nil
}
