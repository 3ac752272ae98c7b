package publicapi

import (
	"slices"
	"testing"

	"google.golang.org/protobuf/reflect/protoregistry"

	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestEveryRPCHasAPolicy(t *testing.T) {
	unauditedQueries := []string{api.InitCluster.GetName(), api.ListTokens.GetName(), api.LookupToken.GetName(), api.ListAdminActions.GetName()}
	methods := listMethods()
	for name, method := range methods {
		exemptions, isDefined := policies[name]
		if !isDefined {
			t.Errorf("%s has no policy; add one to policies in policy.go", name)
		}
		if exemptions&policyUnaudited != 0 && getRule(name).rights&(auth.RightAdmin|auth.RightRoot) != 0 && !slices.Contains(unauditedQueries, name) {
			t.Errorf("%s needs the right admin or root, and is not audited", name)
		}
		requestType, err := protoregistry.GlobalTypes.FindMessageByName(method.Input().FullName())
		if err != nil {
			t.Fatal(err)
		}
		if exemptions&policyUnfenced == 0 && !fencedPrefix("").overlapsRequest(requestType.New().Interface()) && method.Input().Fields().ByName("prefix") != nil {
			t.Errorf("%s with an empty prefix passes the fence of all keys", name)
		}
	}
	for name := range policies {
		if methods[name] == nil {
			t.Errorf("policy %s names no RPC", name)
		}
	}
}

func TestFenceCoversEveryKeyOfARequest(t *testing.T) {
	for _, request := range []any{
		&quirev1.ListVersionsRequest{Key: "globex/key", Cursors: []*quirev1.VersionCursor{{Key: "acme/key"}}},
		&quirev1.ExportHistoryRequest{},
		struct{}{},
	} {
		if !fencedPrefix("acme/").overlapsRequest(request) {
			t.Errorf("%T passes the fence", request)
		}
	}
}
