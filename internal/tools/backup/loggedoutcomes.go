package backup

import (
	"context"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/codec"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/rpc/api"
)

// tagSegmentOutcomes is optional. Release 0.5.0 skips it, and refuses chosen ids after its restore.
const tagSegmentOutcomes codec.Tag = 2

// loggedOutcomes has the decisions of chosen ids in the versions of a segment.
type loggedOutcomes struct {
	// decisions has api.PagedDecisionBytes for each of versions.
	decisions []byte
	versions  []quire.Version
	// ownerPages have the principals that no earlier segment of the same follower session has in that state.
	ownerPages [][]byte
}

func (o *loggedOutcomes) encodeOutcomes(after quire.Version) []byte {
	buffer := binary.AppendUvarint(nil, uint64(len(o.versions)))
	for _, version := range o.versions {
		buffer = binary.AppendUvarint(buffer, version-after)
	}
	buffer = binary.AppendUvarint(append(buffer, o.decisions...), uint64(len(o.ownerPages)))
	for _, page := range o.ownerPages {
		buffer = codec.AppendBytes(buffer, page)
	}
	return buffer
}

func decodeOutcomes(encoded []byte, after quire.Version) (*loggedOutcomes, error) {
	reader, outcomes := codec.NewReader(encoded), &loggedOutcomes{}
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		outcomes.versions = append(outcomes.versions, after+reader.ReadUvarint())
	}
	outcomes.decisions = reader.ReadFixed(len(outcomes.versions) * api.PagedDecisionBytes)
	for count := reader.ReadCount(); count > 0 && reader.Err() == nil; count-- {
		outcomes.ownerPages = append(outcomes.ownerPages, reader.ReadBytes())
	}
	return outcomes, reader.Finish()
}

// outcomeExporter serves consecutive segments. A snapshot has every principal of the segments before it.
type outcomeExporter struct {
	// tokenRevision is nil until a segment has owner pages.
	tokenRevision *uint64
	savedOwners   map[digest]bool
}

// exportOutcomes returns nil if the cluster cannot export an interval. The caller saves the result, or discards e.
func (e *outcomeExporter) exportOutcomes(ctx context.Context, client *quire.Client, name segment) (*loggedOutcomes, error) {
	recent, err := client.ExportRecentOutcomes(ctx, name.after, name.through, e.tokenRevision)
	if recent == nil {
		return nil, err
	}
	outcomes := &loggedOutcomes{versions: recent.Versions}
	for _, page := range recent.Pages {
		outcomes.decisions = append(outcomes.decisions, page[1:]...)
	}
	if len(outcomes.decisions) != len(outcomes.versions)*api.PagedDecisionBytes {
		return nil, fmt.Errorf("the cluster exported %d bytes for %d outcomes", len(outcomes.decisions), len(outcomes.versions))
	}
	currentOwners := map[digest]bool{}
	for _, page := range recent.OwnerPages {
		owners := new(tokenregistrypb.TokenList)
		if err := owners.UnmarshalVT(page[1:]); err != nil {
			return nil, fmt.Errorf("decode the owners of the outcomes: %w", err)
		}
		owners.Tokens = slices.DeleteFunc(owners.Tokens, func(owner *topologypb.AccessToken) bool {
			encoded, _ := owner.MarshalVT() // A decoded message can be encoded.
			currentOwners[sha256.Sum256(encoded)] = true
			return e.savedOwners[sha256.Sum256(encoded)]
		})
		// Decisions without any owner page would count as those of unknown owners.
		if encoded, _ := owners.MarshalVT(); len(owners.Tokens) > 0 || e.tokenRevision == nil {
			outcomes.ownerPages = append(outcomes.ownerPages, append([]byte{api.OwnerPageFormat}, encoded...))
		}
	}
	if len(recent.OwnerPages) > 0 {
		e.tokenRevision, e.savedOwners = &recent.TokenRevision, currentOwners
	}
	return outcomes, nil
}

// outcomeReplay collects the outcomes of a chain through version as pages in a scratch database.
type outcomeReplay struct {
	scratch *scratch
	version quire.Version
	names   []digest
	// decisions is the unfinished page, without its format.
	decisions     []byte
	lacksOutcomes bool
}

func (r *outcomeReplay) addSegment(outcomes *loggedOutcomes) error {
	if outcomes == nil {
		r.lacksOutcomes = true
		return nil
	}
	for index, version := range outcomes.versions {
		if version <= r.version {
			r.decisions = append(r.decisions, outcomes.decisions[index*api.PagedDecisionBytes:][:api.PagedDecisionBytes]...)
		}
		if len(r.decisions) == api.MaxPageDecisionCount*api.PagedDecisionBytes {
			if err := r.finishDecisionPage(); err != nil {
				return err
			}
		}
	}
	for _, page := range outcomes.ownerPages {
		if err := r.addPage(page); err != nil {
			return err
		}
	}
	return nil
}

func (r *outcomeReplay) addPage(page []byte) error {
	r.names = append(r.names, sha256.Sum256(page))
	return r.scratch.setValue(scratchOutcomePage, r.names[len(r.names)-1], page)
}

func (r *outcomeReplay) finishDecisionPage() error {
	if len(r.decisions) == 0 {
		return nil
	}
	page := append([]byte{api.DecisionPageFormat}, r.decisions...)
	r.decisions = r.decisions[:0]
	return r.addPage(page)
}

// addPagesTo makes the restored cluster refuse chosen ids without a decision if a segment lacks its outcomes.
func (r *outcomeReplay) addPagesTo(m *manifest) error {
	err := r.finishDecisionPage()
	if m.outcomePages = slices.Concat(m.outcomePages, r.names); r.lacksOutcomes && !m.hasSuspensionPage() {
		m.outcomePages = append(m.outcomePages, suspensionPageName)
	}
	return err
}
