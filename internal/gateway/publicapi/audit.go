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

// auditHandler records each call of an administrative method before it runs.
func auditHandler[Request, Response any](s *Server, methodName string, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	isAdministrative := getRule(methodName).rights&(auth.RightAdmin|auth.RightRoot) != 0 || methodName == api.SetRestoreFence.GetName()
	if !isAdministrative || slices.Contains(unauditedMethods, methodName) {
		return handler
	}
	return func(ctx context.Context, request *Request) (*Response, error) {
		backend, err := s.getBackend()
		if err != nil {
			return nil, err
		} else if isQuery(request) {
			return handler(ctx, request)
		}
		encoded, _ := json.Marshal(request) // No administrative request has a secret, or a value that JSON cannot encode.
		retention, _ := any(request).(*quirev1.SetRetentionRequest)
		var response *Response
		if refusal := backend.RunAction(ctx, path.Base(methodName), string(encoded), retention.GetDurationMs() > 0, func() string {
			response, err = handler(ctx, request)
			return describeResult(ctx, response, err)
		}); refusal != nil {
			return nil, refusal
		}
		return response, err
	}
}

// describeResult returns AdminAction.Result.
func describeResult(ctx context.Context, response any, err error) string {
	if err != nil && ctx.Err() != nil {
		return string(errcode.OutcomeUnknown)
	} else if err != nil {
		return string(errcode.From(err).Code)
	} else if created, isToken := response.(*quirev1.CreateTokenResponse); isToken {
		return created.Token.AccessKeyId
	}
	return "ok"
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
