package publicapi

import (
	"log/slog"
	"net/http"
	"net/http/httptest"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

func TestEveryRPCHasACallLimit(t *testing.T) {
	methods := listMethods()
	for name := range methods {
		limit, isDefined := callLimits[name]
		if !isDefined {
			t.Errorf("%s has no limit; add one to callLimits in calllimits.go", name)
		}
		// omitPage keeps the page of an import out of its audit record.
		isImport := name == api.ImportHistory.GetName() || name == api.ImportOutcomes.GetName()
		if policies[name]&policyUnaudited == 0 && !isImport && limit.maxRequestBytes > maxAdminRequestBytes {
			t.Errorf("%s is audited, and takes a request of %d bytes; expected at most %d", name, limit.maxRequestBytes, maxAdminRequestBytes)
		}
	}
	for name := range callLimits {
		if methods[name] == nil {
			t.Errorf("call limit %s names no RPC", name)
		}
	}
}

// The server has no backend, so a call that reaches its handler gets Unavailable.
func TestCallIsRefusedBeforeItsHandlerRuns(t *testing.T) {
	server := NewServer(Config{Logger: slog.New(slog.DiscardHandler)})
	defer server.Close()
	server.memory.Capacity = 4 * maxPageBytes
	largeRequest := `{"prefix":"` + strings.Repeat("<", maxAdminRequestBytes) + `"}`
	for _, test := range []struct {
		methodName, body string
		expected         errcode.Code
	}{
		{api.ListVersions.GetName(), "{}", errcode.TooLarge},
		{api.ListVersions.GetName(), `{"limit":1}`, errcode.Unavailable},
		{api.ScanVersions.GetName(), `{"limit":4294967295}`, errcode.TooLarge},
		{api.ListChanges.GetName(), "{}", errcode.TooLarge},
		{api.ListWrites.GetName(), "{}", errcode.TooLarge},
		{api.GetUsage.GetName(), "{}", errcode.TooLarge},
		{api.ListTokens.GetName(), "{}", errcode.TooLarge},
		{api.SetQuota.GetName(), "{}", errcode.Unavailable},
		{api.SetQuota.GetName(), largeRequest, errcode.TooLarge},
		{api.SetRestoreFence.GetName(), largeRequest, errcode.TooLarge},
	} {
		request := httptest.NewRequestWithContext(auth.WithPrincipal(t.Context(), auth.Root), http.MethodPost, "/"+test.methodName, strings.NewReader(test.body))
		request.Header.Set("Content-Type", "application/json")
		response := httptest.NewRecorder()
		if server.ServeHTTP(response, request); response.Header().Get("Quire-Error-Code") != string(test.expected) {
			t.Errorf("%s with %.30s returned %.200s, expected %s", test.methodName, test.body, response.Body, test.expected)
		}
	}
	if heldBytes := server.memory.GetUsage().HeldCost; heldBytes != 0 {
		t.Errorf("the finished calls hold %d bytes", heldBytes)
	}
}
