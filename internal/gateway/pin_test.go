package gateway_test

import (
	"context"
	"fmt"
	"io"
	"net"
	"net/http"
	"strconv"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/ordering/certifier"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// setPins pins the empty store under an unused prefix, and returns how many requests failed with code.
func (f *fixture) setPins(pinCount, concurrency int, code errcode.Code) int {
	var calls errgroup.Group
	var refusalCount atomic.Int64
	calls.SetLimit(concurrency)
	for index := range pinCount {
		calls.Go(func() error {
			_, err := api.PinSnapshot.Call(f.Context(), f.peers[0], &quirev1.PinSnapshotRequest{PinId: strconv.Itoa(index), Snapshot: 1, Prefix: "unused/"})
			if errcode.Has(err, code) {
				refusalCount.Add(1)
				return nil
			}
			return err
		})
	}
	if err := calls.Wait(); err != nil {
		f.Fatal(err)
	}
	return int(refusalCount.Load())
}

func TestPinBurstWaitsAtTheGatewayInsteadOfTheLog(t *testing.T) {
	runWithCluster(t, func(f *fixture) {
		const pinCount = 4000
		f.cluster.Network.SetDelay(50*time.Millisecond, 0)
		if refusalCount := f.setPins(pinCount, pinCount, errcode.Overloaded); refusalCount == 0 || refusalCount == pinCount {
			f.Errorf("%d of %d pins were refused, expected those beyond the queue's delay", refusalCount, pinCount)
		}
	})
}

func TestDownloadOutlivesTheReadWindowAtThePinLimit(t *testing.T) {
	if testing.Short() {
		t.Skip("sets 125,000 pins")
	}
	const readWindow = 3 * time.Second
	runWithOptions(t, testcluster.Options{NodeCount: 1, Init: quire.InitOptions{ConflictWindow: readWindow, ReadWindow: readWindow}}, func(f *fixture) {
		if refusalCount := f.setPins(certifier.MaxOwnerPinCount+1, 64, errcode.TooLarge); refusalCount != 1 {
			f.Fatalf("%d pins were refused, expected 1", refusalCount)
		}
		dial := f.cluster.Network.NewDialer(testcluster.ClientAddress)
		client := &http.Client{Transport: &http.Transport{
			DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
		}}
		defer client.CloseIdleConnections()
		for _, hasSnapshot := range []bool{false, true} {
			result, err := f.client.Put(f.Context(), "video", make([]byte, 17<<20))
			if err != nil {
				f.Fatal(err)
			}
			url := "http://" + f.cluster.GetAddress(0) + "/v1/objects/video"
			if hasSnapshot {
				url += fmt.Sprint("?snapshot=", result.Version)
			}
			response, err := client.Get(url)
			if err != nil {
				f.Fatal(err)
			}
			defer response.Body.Close()
			f.commitWrites(newPut("video", "replaced"))
			time.Sleep(4 * readWindow)
			if count, err := io.Copy(io.Discard, response.Body); count != 17<<20 {
				f.Errorf("GET %s returned %d bytes with error %v, expected the whole body", url, count, err)
			}
		}
	})
}
