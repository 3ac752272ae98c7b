package publicapi

import (
	"context"
	"encoding/json"
	"path"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// unauditedMethods need the right admin or root, and either change nothing or precede the cluster.
var unauditedMethods = []string{api.InitCluster.GetName(), api.ListTokens.GetName(), api.LookupToken.GetName(), api.ListAdminActions.GetName()}

// auditHandler records each call of an administrative method that may have had an effect.
func auditHandler[Request, Response any](s *Server, methodName string, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	isAdministrative := getRule(methodName).rights&(auth.RightAdmin|auth.RightRoot) != 0 || methodName == api.SetRestoreFence.GetName()
	if !isAdministrative || slices.Contains(unauditedMethods, methodName) {
		return handler
	}
	return func(ctx context.Context, request *Request) (*Response, error) {
		response, err := handler(ctx, request)
		action := &quirev1.AdminAction{Method: path.Base(methodName), Result: "ok"}
		if err != nil {
			code := errcode.From(err).Code
			if action.Result = string(code); code != errcode.OutcomeUnknown && ctx.Err() == nil {
				return response, err
			}
		} else if created, isToken := any(response).(*quirev1.CreateTokenResponse); isToken {
			action.Result = created.Token.AccessKeyId
		}
		if backend := s.backend.Load(); backend != nil && !isQuery(request) {
			encoded, _ := json.Marshal(request) // No administrative request has a secret, or a value that JSON cannot encode.
			action.Request = string(encoded)
			backend.RecordAction(ctx, action)
		}
		return response, err
	}
}

// isQuery reports whether request is the form of its method that changes nothing.
func isQuery(request any) bool {
	switch request := request.(type) {
	case *quirev1.ConfigureClusterRequest:
		return request.FaultTolerance == nil && !request.UseDefaultFaultTolerance && proto.Size(request.Settings) == 0
	case *quirev1.RecoverClusterRequest:
		return len(request.AbandonedVoters) == 0
	}
	return false
}
