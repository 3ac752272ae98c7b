package publicapi

import (
	"context"

	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func (s *Server) routeUsageMethods() {
	routeMethod(s, api.GetUsage, (*Backend).GetUsage)
	routeMethod(s, api.ListUsage, (*Backend).ListUsage)
	routeMethod(s, api.SetQuota, (*Backend).SetQuota)
	routeMethod(s, api.ListQuotas, (*Backend).listQuotas)
}

// checkReadOrAdmin returns an error unless the caller has either of these rights.
func checkReadOrAdmin(ctx context.Context) error {
	principal, _ := auth.GetPrincipal(ctx)
	if principal.CheckRights(auth.RightAdmin) == nil {
		return nil
	}
	return principal.CheckRights(auth.RightRead)
}

func (b *Backend) listQuotas(ctx context.Context, request *quirev1.ListQuotasRequest) (*quirev1.ListQuotasResponse, error) {
	if err := checkReadOrAdmin(ctx); err != nil {
		return nil, err
	}
	return b.ListQuotas(ctx, request)
}

func (s scope) confineUsage(request any) error {
	return s.checkKey("prefix", request.(interface{ GetPrefix() string }).GetPrefix())
}

func (s scope) confineQuotas(request *quirev1.ListQuotasRequest) error {
	return s.narrowPrefix("prefix", &request.Prefix)
}
