package publicapi_test

import (
	"net/http"
	"testing"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestTenantsWithAnEqualTurnIDGetSeparateLeases(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		tickets := map[string]bool{}
		for _, prefix := range []string{"acme/", "globex/"} {
			token := f.createToken(quire.TokenOptions{Prefix: prefix})
			// The repetition continues the first request.
			for range 2 {
				tickets[f.getField(f.expectCallStatus(http.StatusOK, token, "StoreService/TakeTurn", `{"prefixes":["`+prefix+`"],"turn_id":1}`), "ticket")] = true
			}
		}
		if len(tickets) != 2 {
			f.Errorf("the tickets are %v, expected one for each tenant", tickets)
		}
	})
}
