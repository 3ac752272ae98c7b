package certifier

import (
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/ordering/certifier/certifierpb"
)

// DecodeProposedMap returns the map that entry proposes, or nil. The lists that MapEdits covers are incomplete.
func DecodeProposedMap(entry []byte) *topologypb.ClusterMap {
	command := &certifierpb.Command{}
	if _, kind, payload := splitEntry(entry); kind != bodyKindCommand || command.UnmarshalVT(payload) != nil {
		return nil
	}
	return command.GetSetMap().GetMap()
}
