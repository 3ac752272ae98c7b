package s3gateway

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestDeleteReservesMemoryForItsListing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, client := t.Context(), testcluster.Start(t, testcluster.Options{NodeCount: 1}).Connect()
		if _, err := client.Put(ctx, "acme/key", nil); err != nil {
			t.Fatal(err)
		}
		empty := resources{server: &Server{queues: newQueues(MinBufferBytes, time.Second)}, caller: &caller{}, bucket: "acme"}
		var reservations []resources
		for next := empty; next.tryReserveBuffers(smallRequestBytes); next = empty {
			reservations = append(reservations, next)
		}
		r := &request{ctx: ctx, server: empty.server, client: client, bucket: "acme", resources: empty}
		deleteNothing := func(context.Context, *quire.Tx) error { return nil }
		if r.commitDeletes(deleteNothing) == nil {
			t.Error("a delete ran while all buffers were reserved")
		}
		for index := range reservations {
			reservations[index].releaseBuffers()
		}
		if err := r.commitDeletes(deleteNothing); err != nil {
			t.Error(err)
		}
	})
}
