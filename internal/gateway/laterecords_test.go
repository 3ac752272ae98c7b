package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/cluster/placement"
)

func TestLateRecordsShareLogEntries(t *testing.T) {
	runWithSeparateRoles(t, func(f *separatedFixture) {
		const gatewayIndex, commitCount = 3, 500
		f.client = f.cluster.Connect(gatewayIndex)
		sources, bodies := map[string]string{}, map[string]string{}
		for index := range commitCount {
			sources[fmt.Sprintf("source%d/key", index)] = fmt.Sprint(index)
		}
		f.putObjects(sources)
		for index, role := range separateMachines.roles {
			if role == placement.RoleStorage {
				f.cluster.Network.SetSendDelay(f.cluster.GetAddress(index), 100*time.Millisecond)
			}
		}
		var clients sync.WaitGroup
		for index := range commitCount {
			key, body := fmt.Sprintf("folder%d/key", index), fmt.Sprint(index)
			bodies[key] = body
			clients.Go(func() {
				folder := fmt.Sprintf("source%d/", index)
				if _, err := f.transactInFolder(folder, 0, func(tx *quire.Tx) { tx.Move(folder+"key", key) }); err != nil {
					f.Errorf("move to %q: %v", key, err)
				}
			})
		}
		clients.Wait()
		lateCount := f.readMetric(gatewayIndex, "quire_gateway_late_records_total")
		entryCount := f.readMetric(gatewayIndex, `quire_gateway_stage_seconds_count{stage="certify"}`)
		if lateCount < commitCount || entryCount > commitCount/4 {
			f.Errorf("%v late records took %v log entries, expected %d records in at most a quarter as many", lateCount, entryCount, commitCount)
		}
		f.requireBodies(bodies)
	})
}

func (f *separatedFixture) readMetric(nodeIndex int, series string) (value int) {
	dial := f.cluster.Network.NewDialer("monitor")
	client := http.Client{Transport: &http.Transport{
		DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}}
	request, _ := http.NewRequestWithContext(f.Context(), http.MethodGet, "http://"+f.cluster.GetAddress(nodeIndex)+"/metrics", nil)
	response, err := client.Do(request)
	if err != nil {
		f.Fatal(err)
	}
	defer response.Body.Close()
	text, _ := io.ReadAll(response.Body)
	_, rest, _ := strings.Cut(string(text), "\n"+series+" ")
	if _, err := fmt.Sscan(rest, &value); err != nil {
		f.Fatalf("read the series %s: %v", series, err)
	}
	return value
}
