package node

import (
	"net/http"
	"time"

	"github.com/palisade-docs/quire/internal/rpc/latewrite"
	"github.com/palisade-docs/quire/internal/rpc/slowlink"
)

// responseBudgets are separate, so that callers without a credential cannot close the connection of one that has it.
type responseBudgets struct{ anonymous, authenticated *slowlink.Budget }

func newResponseBudgets(memoryBytes int64) responseBudgets {
	return responseBudgets{
		anonymous: &slowlink.Budget{CapacityBytes: max(memoryBytes/32, 16<<20)},
		// Within the grace period, all admitted calls can answer at once.
		authenticated: &slowlink.Budget{CapacityBytes: max(memoryBytes/8, 64<<20), GracePeriod: 2 * time.Second},
	}
}

// limitResponse gives the response to request its deadline and its budget.
func (n *Node) limitResponse(writer http.ResponseWriter, request *http.Request) *slowlink.Response {
	response := &slowlink.Response{ResponseWriter: writer, Request: request, Connection: latewrite.GetConnection(request.Context()), Budget: n.responses.authenticated}
	if n.anonymous.HasConnection(response.Connection) {
		response.Budget = n.responses.anonymous
	}
	return response
}
