package certifier

import (
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// DecodeProposedMap returns the map that entry proposes, or nil. The lists that MapEdits covers are incomplete.
func DecodeProposedMap(entry []byte) *topologypb.ClusterMap {
	return decodeProposedCommand(entry).GetSetMap().GetMap()
}

// DecodeProposedTokenChange returns the change of the token table that entry proposes, or nil.
func DecodeProposedTokenChange(entry []byte) *topologypb.TokenChange {
	return decodeProposedCommand(entry).GetChangeTokens()
}

func decodeProposedCommand(entry []byte) *certifierpb.Command {
	command := &certifierpb.Command{}
	if _, kind, payload := splitEntry(entry); kind != bodyKindCommand || command.UnmarshalVT(payload) != nil {
		return nil
	}
	return command
}
