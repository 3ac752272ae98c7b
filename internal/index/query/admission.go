package query

import (
	"context"
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/palisade-docs/quire/internal/index/query/querypb"
	"github.com/palisade-docs/quire/internal/rpc/admission"
	"github.com/palisade-docs/quire/internal/rpc/admission/admissionmetrics"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// newSlotQueue returns a queue in which the searches of one principal and prefix get slotCount slots.
func newSlotQueue(registerer prometheus.Registerer, name string, slotCount int64, maxDelay time.Duration) *admission.Queue {
	queue := &admission.Queue{Name: name, Capacity: admission.ComputeSlotCapacity(slotCount), MaxDelay: maxDelay}
	admissionmetrics.RegisterQueues(registerer, queue)
	return queue
}

func getPrincipalName(ctx context.Context) string {
	principal, _ := auth.GetPrincipal(ctx)
	return principal.Name
}

func getRequestFlow(request *querypb.PartitionRequest) admission.Flow {
	return admission.NewFlow(request.PrincipalName, string(request.SearchStart))
}
