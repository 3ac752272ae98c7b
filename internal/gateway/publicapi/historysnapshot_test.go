package publicapi_test

import (
	"encoding/base64"
	"encoding/binary"
	"fmt"
	"net/http"
	"strconv"
	"strings"
	"testing"

	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

func TestRawReadBelowAPurgeNeedsAnEarlierTicket(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 1}, func(f *fixture) {
		expectStatus := func(expected int, method, body string) reply {
			f.Helper()
			return f.expectStatus(expected, http.MethodPost, "/quire.v1.StoreService/"+method, body, "Content-Type: application/json")
		}
		f.putText("acme/key", "purged")
		opened := expectStatus(http.StatusOK, "Read", "{}")
		snapshot, err := strconv.ParseUint(f.getField(opened, "snapshot"), 10, 64)
		f.requireNoError(err)
		earlierTickets := []string{f.getField(opened, "read_ticket"), f.getField(expectStatus(http.StatusOK, "ReadBody", `{"key": "acme/key"}`), "read_ticket")}
		f.putText("acme/key", "new")
		_, err = f.root.Purge(f.Context(), "acme/")
		f.requireNoError(err)

		// These reads overlap no purge, so they succeed.
		laterTicket := f.getField(expectStatus(http.StatusOK, "Read", fmt.Sprintf(`{"snapshot": %d}`, snapshot)), "read_ticket")
		statedTicket := f.getField(expectStatus(http.StatusOK, "Read", fmt.Sprintf(`{"snapshot": %d, "history_snapshot": %[1]d}`, snapshot)), "read_ticket")
		forged, err := base64.StdEncoding.DecodeString(laterTicket)
		f.requireNoError(err)
		binary.LittleEndian.PutUint64(forged, snapshot)
		for _, call := range [][2]string{
			{"Read", `"gets": [{"key": "acme/key"}]`},
			{"Read", `"lists": [{"prefix": "acme/", "start": "YWNtZS9h"}]`},
			{"ReadBody", `"key": "acme/key"`},
			{"ReadBody", `"key": "acme/key", "offset": 1`},
		} {
			for _, historySnapshot := range []uint64{0, snapshot} {
				formatBody := func(ticket string) string {
					return fmt.Sprintf(`{"snapshot": %d, "history_snapshot": %d, "read_ticket": %q, %s}`, snapshot, historySnapshot, ticket, call[1])
				}
				for _, ticket := range earlierTickets {
					expectStatus(http.StatusOK, call[0], formatBody(ticket))
				}
				for _, ticket := range []string{"", "AAAA", laterTicket, statedTicket, base64.StdEncoding.EncodeToString(forged)} {
					if message := f.getField(expectStatus(http.StatusBadRequest, call[0], formatBody(ticket)), "message"); !strings.Contains(message, "precedes the purge") {
						f.Errorf("the refusal of %s is %q, expected one for the purge", formatBody(ticket), message)
					}
				}
			}
		}
		// This is the request of a Python client of release 0.5.0.
		lineage := f.getField(f.expectStatus(http.StatusOK, http.MethodPost, "/"+api.GetEndpoints.GetName(), "{}", "Content-Type: application/json"), "lineage")
		encoded, err := (&quirev1.ReadRequest{Snapshot: snapshot, Gets: []*quirev1.Get{{Key: "acme/key"}}}).MarshalVT()
		f.requireNoError(err)
		f.expectStatus(http.StatusBadRequest, http.MethodPost, "/quire.v1.StoreService/Read", string(encoded), "Content-Type: application/proto", api.LineageHeader+": "+lineage)
	})
}
