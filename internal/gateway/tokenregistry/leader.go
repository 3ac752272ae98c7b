package tokenregistry

import (
	"cmp"
	"context"
	"iter"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/tokentable"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/gateway/tokenregistry/tokenregistrypb"
	"github.com/palisade-docs/quire/internal/ordering/sequencer"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

// maxPageTokenCount limits the tokens in one message between nodes, and in one page of a backup.
const maxPageTokenCount = 2000

var (
	fetchMethod  = transport.NewMethod[tokenregistrypb.FetchRequest, tokenregistrypb.FetchResponse]("tokenregistry.Fetch", transport.LaneCommit)
	createMethod = transport.NewMethod[topologypb.TokenCreation, topologypb.AccessToken]("tokenregistry.Create", transport.LaneRead)
	changeMethod = transport.NewMethod[topologypb.TokenChange, tokenregistrypb.TokenList]("tokenregistry.Change", transport.LaneRead)
	listMethod   = transport.NewMethod[tokenregistrypb.ListRequest, tokenregistrypb.TokenList]("tokenregistry.List", transport.LaneBulk)
)

// Leader is a voter's side of the registry. ReadTable and ApplyChange fail unless the voter leads.
type Leader struct {
	// ReadTable returns a table with every change that was committed before the call.
	ReadTable func(context.Context) (*tokentable.Table, error)
	// ApplyChange commits change, and returns a table that has it.
	ApplyChange   func(ctx context.Context, change *topologypb.TokenChange) (*tokentable.Table, error)
	GetWatermarks func() *topologypb.Watermarks
	// GetSuspensionEnd returns the value of FetchResponse.SuspensionEndRevision.
	GetSuspensionEnd func() uint64
	GetMemoryLimits  func() topology.MemoryLimits
}

// Serve registers the leader's calls.
func (l Leader) Serve(server *transport.Server) {
	fetchMethod.Handle(server, l.fetchChanges)
	createMethod.Handle(server, l.createToken)
	listMethod.Handle(server, l.listTokens)
	changeMethod.Handle(server, l.changeTokens)
}

func (l Leader) changeTokens(ctx context.Context, change *topologypb.TokenChange) (*tokenregistrypb.TokenList, error) {
	if request := change.GetOwnerImport(); request != nil {
		table, err := l.ReadTable(ctx)
		if err == nil {
			request = table.OmitCoveredPrincipals(request)
			change = &topologypb.TokenChange{Kind: &topologypb.TokenChange_OwnerImport{OwnerImport: request}}
			err = table.CheckImportMemory(request, l.GetMemoryLimits())
		}
		if err != nil {
			return nil, err
		}
	}
	_, err := l.ApplyChange(ctx, change)
	return &tokenregistrypb.TokenList{}, err
}

func sendChange(ctx context.Context, leader *sequencer.Client, isDecision bool, change *topologypb.TokenChange) error {
	_, err := sequencer.CallLeader(ctx, leader, isDecision, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
		return changeMethod.Call(ctx, peer, change)
	})
	return err
}

func fetchPage(ctx context.Context, leader *sequencer.Client, request *tokenregistrypb.ListRequest) (*tokenregistrypb.TokenList, error) {
	return sequencer.CallLeader(ctx, leader, false, func(ctx context.Context, peer *transport.Peer) (*tokenregistrypb.TokenList, error) {
		return listMethod.Call(ctx, peer, request)
	})
}

func collectPage(tokens iter.Seq[*topologypb.AccessToken]) (page []*topologypb.AccessToken) {
	for token := range tokens {
		if page = append(page, token); len(page) == maxPageTokenCount {
			break
		}
	}
	return page
}

func (l Leader) fetchChanges(ctx context.Context, request *tokenregistrypb.FetchRequest) (*tokenregistrypb.FetchResponse, error) {
	table, err := l.ReadTable(ctx)
	if err != nil {
		return nil, err
	}
	marks := l.GetWatermarks()
	response := &tokenregistrypb.FetchResponse{Next: request.CloneVT(), CommitTimeMs: marks.CommitTimeMs, SuspensionEndRevision: l.GetSuspensionEnd()}
	if request.LastGapEnd != marks.LastGapEnd || !table.HasChangesSince(max(request.AfterRevision, request.ResetRevision)) {
		response.IsReset, response.Next = true, &tokenregistrypb.FetchRequest{LastGapEnd: marks.LastGapEnd, ResetRevision: table.GetRevision()}
	}
	response.Tokens = collectPage(table.ListChanges(response.Next.AfterRevision))
	if response.Next.AfterRevision = table.GetRevision(); len(response.Tokens) == maxPageTokenCount {
		response.Next.AfterRevision = response.Tokens[maxPageTokenCount-1].Revision
	}
	return response, nil
}

func (l Leader) listTokens(ctx context.Context, request *tokenregistrypb.ListRequest) (*tokenregistrypb.TokenList, error) {
	table, err := l.ReadTable(ctx)
	if err != nil {
		return nil, err
	}
	if request.PrincipalCursor != nil {
		return &tokenregistrypb.TokenList{Tokens: collectPage(table.ListPrincipals(string(request.PrincipalCursor)))}, nil
	}
	return &tokenregistrypb.TokenList{Tokens: collectPage(table.ListValid(request.AfterRevision))}, nil
}

// createToken chooses the access key id, so a request that is delayed past the revocation of its token
// cannot make that token's secret valid again.
func (l Leader) createToken(ctx context.Context, request *topologypb.TokenCreation) (*topologypb.AccessToken, error) {
	creation := request.CloneVT()
	token := creation.Token
	if token.AccessKeyId = auth.GenerateAccessKeyID(); creation.ReplacedId != "" {
		token.AccessKeyId = auth.GenerateReplacementID(creation.ReplacedId)
	}
	table, err := l.ReadTable(ctx)
	if err == nil && creation.ReplacedId != "" {
		err = checkFormerRights(table, creation)
	}
	if err == nil {
		err = table.CheckMemory(creation, l.GetMemoryLimits())
	}
	if err != nil {
		return nil, err
	}
	table, err = l.ApplyChange(ctx, &topologypb.TokenChange{Kind: &topologypb.TokenChange_Creation{Creation: creation}})
	if err != nil {
		return nil, err
	}
	if created := cmp.Or(table.FindToken(token.AccessKeyId), table.FindByRequestID(token.RequestId)); created != nil {
		return created, nil
	}
	return nil, errcode.New(errcode.Unavailable, "the token of request_id %q was revoked during the request", token.RequestId)
}
