package publicapi

import (
	"context"
	"net/http"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// MetricsPath is the path of a node's Prometheus metrics.
const MetricsPath = "/metrics"

type handlerFunc[Request, Response any] = func(context.Context, *Request) (*Response, error)

func (s *Server) getBackend() (*Backend, error) {
	if backend := s.backend.Load(); backend != nil {
		return backend, nil
	}
	return nil, errcode.New(errcode.Unavailable, `the node is starting, or is waiting for "quire cluster init"`)
}

// Authenticate returns the caller of request. keyring is nil on a cluster without a key, where a request
// without a credential is from root.
func (s *Server) Authenticate(request *http.Request, keyring *auth.Keyring) (auth.Principal, error) {
	// The refusal of another cluster's credential would end the call instead of moving it to another node.
	if err := s.framed.CheckExpectedCluster(request); err != nil {
		return auth.Principal{}, err
	}
	switch credential := auth.GetBearerCredential(request.Header); {
	case auth.ExtractAccessKeyID(credential) != "":
		backend, err := s.getBackend()
		if err != nil {
			return auth.Principal{}, err
		}
		if request.URL.Path == MetricsPath {
			return backend.AuthenticateScrape(request.Context(), credential)
		}
		principal, err := backend.Authenticate(request.Context(), credential)
		if err != nil {
			backend.recordTokenFailure(getMethodName(request), err)
		}
		return principal, err
	case keyring != nil:
		return keyring.Authenticate(request.Header)
	case request.Header.Get("Authorization") != "":
		return auth.Principal{}, errcode.New(errcode.Unauthenticated, `the credential is not a secret from "quire token create"; omit it to call this cluster, which has no key, as root`)
	default:
		return auth.Root, nil
	}
}

// CheckReadiness returns nil if the node can take a fresh snapshot.
func (s *Server) CheckReadiness(ctx context.Context) error {
	const readinessTimeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(ctx, readinessTimeout)
	defer cancel()
	backend, err := s.getBackend()
	if err == nil {
		_, err = backend.ChooseSnapshot(ctx, 0)
	}
	return err
}

// guardHandler returns handler behind the rule of its method. Every call of every protocol passes
// through the result. A framed connection is authenticated once, so each call checks for revocation.
func guardHandler[Request, Response any](s *Server, methodName string, handler handlerFunc[Request, Response]) handlerFunc[Request, Response] {
	methodRule, isRecovery := getRule(methodName), methodName == api.RecoverCluster.GetName()
	return func(ctx context.Context, request *Request) (*Response, error) {
		if err := s.checkCallerLineage(ctx); err != nil && !isRecovery {
			return nil, err
		}
		principal, _ := auth.GetPrincipal(ctx)
		if principal.IsRoot() {
			return handler(ctx, request)
		}
		backend, err := s.getBackend()
		if err != nil {
			return nil, err
		}
		validity, err := backend.CheckToken(ctx, principal.AccessKeyID)
		if err != nil {
			backend.recordTokenFailure(methodName, err)
			return nil, err
		}
		if err := methodRule.authorizeRequest(principal, request); err != nil {
			return nil, err
		}
		if !methodRule.mayWait {
			return handler(ctx, request)
		}
		callCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		defer context.AfterFunc(validity, cancel)()
		response, err := handler(callCtx, request)
		if _, err := backend.CheckToken(ctx, principal.AccessKeyID); err != nil {
			return nil, err
		}
		return response, err
	}
}
