package publicapi

import (
	"context"
	"encoding/json"
	"path"

	"google.golang.org/protobuf/proto"

	"github.com/palisade-docs/quire/internal/base/errcode"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// auditHandler records each call before it runs, unless its policy is exempt.
func auditHandler[Request, Response any](s *Server, methodName string, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	if policies[methodName]&policyUnaudited != 0 {
		return handler
	}
	return func(ctx context.Context, request *Request) (*Response, error) {
		backend, err := s.getBackend()
		if err != nil {
			return nil, err
		} else if isQuery(request) {
			return handler(ctx, request)
		}
		encoded, _ := json.Marshal(omitPage(request)) // No administrative request has a secret, or a value that JSON cannot encode.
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
