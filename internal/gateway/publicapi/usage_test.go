package publicapi_test

import (
	"fmt"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func (f *fixture) setQuota(quota quire.Quota) {
	f.Helper()
	_, err := f.root.SetQuota(f.Context(), quota)
	f.requireNoError(err)
}

func (f *fixture) getUsage(prefix string, version quire.Version) quire.Usage {
	f.Helper()
	usage, err := f.root.GetUsage(f.Context(), prefix, version)
	f.requireNoError(err)
	return usage
}

func (f *fixture) expectUsage(prefix string, version quire.Version, byteCount, objectCount, historyBytes int64) quire.Version {
	f.Helper()
	usage := f.getUsage(prefix, version)
	if usage.Bytes != byteCount || usage.ObjectCount != objectCount || usage.HistoryBytes != historyBytes {
		f.Errorf("the usage is %+v, expected %d bytes, %d objects and %d history bytes", usage, byteCount, objectCount, historyBytes)
	}
	return usage.Version
}

func (f *fixture) expectCommit(client *quire.Client, expected error, addWrites func(*quire.Tx)) {
	f.Helper()
	_, err := client.Transact(f.Context(), func(tx *quire.Tx) error {
		addWrites(tx)
		return nil
	})
	f.expectError("the transaction", err, expected)
}

func TestUsageAtVersionsAndWithHistory(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 5}, func(f *fixture) {
		_, err := f.root.SetRetention(f.Context(), "t/", time.Hour)
		f.requireNoError(err)
		f.putText("t/a", "12345")
		f.putText("t/d/b", strings.Repeat("x", 1000))
		first := f.expectUsage("t/", 0, 1005, 2, 0)
		f.putText("t/a", "1")
		f.expectCommit(f.root, nil, func(tx *quire.Tx) { tx.Delete("t/d/b") })
		for index := range 5 {
			f.root = f.cluster.Connect(index)
			f.expectUsage("t/", 0, 1, 1, 1005)
			f.expectUsage("t/", first, 1005, 2, 0)
		}
		_, err = f.root.Purge(f.Context(), "t/d/")
		f.requireNoError(err)
		f.expectUsage("", 0, 23, 3, 5)
		if usages, err := f.root.ListUsage(f.Context(), ""); len(usages) != 3 || usages[2].Prefix != "t/" || usages[0].Bytes != 11 {
			f.Errorf("ListUsage returned %+v and %v", usages, err)
		}
		_, err = f.connectWithToken(f.createToken(quire.TokenOptions{Prefix: "t/"})).GetUsage(f.Context(), "", 0)
		f.expectError("the usage outside a token's prefix", err, quire.ErrPermissionDenied)
	})
}

func TestQuotaRefusesOnlyGrowth(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		tenant := f.connectWithToken(f.createToken(quire.TokenOptions{}))
		f.putText("acme/b", "123456789")
		f.setQuota(quire.Quota{Prefix: "acme/", MaxBytes: new(int64(20))})
		for index := range 3 {
			f.expectCommit(f.cluster.Connect(index), quire.ErrQuotaExceeded, func(tx *quire.Tx) { tx.Put("acme/d/c", []byte("1")) })
		}
		f.expectStatus(http.StatusInsufficientStorage, http.MethodPut, "/v1/objects/acme/c", "1")
		f.expectCommit(tenant, quire.ErrQuotaExceeded, func(tx *quire.Tx) { tx.Copy("acme/a", "acme/c") })
		f.expectCommit(tenant, quire.ErrQuotaExceeded, func(tx *quire.Tx) { tx.MovePrefix("other/", "acme/other/") })
		f.expectCommit(tenant, quire.ErrQuotaExceeded, func(tx *quire.Tx) { tx.Move("acme/a", "acme/c"); tx.Copy("acme/c", "acme/a") })
		f.expectCommit(tenant, quire.ErrPermissionDenied, func(tx *quire.Tx) { tx.Delete(keyspace.QuotaPrefix + "acme/") })

		f.setQuota(quire.Quota{Prefix: "acme/", MaxBytes: new(int64(5)), MaxObjectCount: new(int64(1))})
		f.setQuota(quire.Quota{Prefix: "acme/closed/", MaxObjectCount: new(int64(0))})
		f.expectCommit(tenant, nil, func(tx *quire.Tx) { tx.Move("acme/a", "acme/d/a"); tx.Put("acme/b", []byte("987654321")) })
		f.expectCommit(tenant, quire.ErrQuotaExceeded, func(tx *quire.Tx) { tx.Move("acme/b", "acme/closed/b") })
		f.expectCommit(tenant, quire.ErrQuotaExceeded, func(tx *quire.Tx) { tx.Put("acme/empty", nil) })
		f.expectCommit(tenant, nil, func(tx *quire.Tx) { tx.Put("acme-2/a", nil) })
		f.expectCommit(tenant, nil, func(tx *quire.Tx) { tx.DeletePrefix("acme/") })
		f.expectCommit(tenant, nil, func(tx *quire.Tx) { tx.Put("acme/a", []byte("12345")) })

		f.cluster.CutPower(0, 1, 2)
		for index := range 3 {
			f.cluster.Restart(index)
		}
		f.cluster.WaitUntilHealthy(time.Minute)
		f.expectCommit(tenant, quire.ErrQuotaExceeded, func(tx *quire.Tx) { tx.Put("acme/b", nil) })
		f.setQuota(quire.Quota{Prefix: "acme/"})
		f.expectCommit(tenant, nil, func(tx *quire.Tx) { tx.Put("acme/b", nil) })
		if quotas, err := f.root.ListQuotas(f.Context(), ""); len(quotas) != 1 || quotas[0].Prefix != "acme/closed/" {
			f.Errorf("ListQuotas returned %+v and %v", quotas, err)
		}
		for _, quota := range []quire.Quota{{Prefix: "acme"}, {MaxBytes: new(int64(-1))}, {Prefix: strings.Repeat("a/", 510)}} {
			_, err := f.root.SetQuota(f.Context(), quota)
			f.expectError("an invalid quota", err, quire.ErrInvalidArgument)
		}
	})
}

func TestQuotaOvershootIsBounded(t *testing.T) {
	const maxBytes, objectBytes, writersPerNode = 30_000, 30, 4
	for _, nodeCount := range []int{1, 3} {
		runWithCluster(t, testcluster.Options{NodeCount: nodeCount}, func(f *fixture) {
			f.setQuota(quire.Quota{Prefix: "t/", MaxBytes: new(int64(maxBytes))})
			var writers sync.WaitGroup
			for writer := range nodeCount * writersPerNode {
				// Unlike the Go client, HTTP commits at the node that it names.
				writers.Go(func() {
					for number := range 2 * maxBytes / objectBytes {
						request := f.newRequest(http.MethodPut, fmt.Sprintf("/v1/objects/t/%d/%d", writer, number), strings.NewReader(strings.Repeat("x", objectBytes)))
						request.URL.Host = f.cluster.GetAddress(writer % nodeCount)
						if f.sendRequest(request).status == http.StatusInsufficientStorage {
							return
						}
					}
				})
			}
			writers.Wait()
			bound := int64(maxBytes + (nodeCount-1)*(maxBytes/100/nodeCount+writersPerNode*objectBytes))
			if usage := f.getUsage("t/", 0); usage.Bytes < maxBytes || usage.Bytes > bound {
				f.Errorf("%d nodes admitted %d bytes, expected %d to %d", nodeCount, usage.Bytes, maxBytes, bound)
			} else {
				f.Logf("%d nodes admitted %d bytes", nodeCount, usage.Bytes)
			}
		})
	}
}

// Every gateway measures an empty prefix, and writes again once another has filled it. No commits overlap, so only the 1% applies.
func TestStaleGatewaysExceedAQuotaByAtMostOnePercent(t *testing.T) {
	const nodeCount, maxBytes, objectBytes = 5, 100_000, 10
	runWithCluster(t, testcluster.Options{NodeCount: nodeCount}, func(f *fixture) {
		f.setQuota(quire.Quota{Prefix: "t/", MaxBytes: new(int64(maxBytes))})
		objectCount := 0
		putObject := func(nodeIndex, byteCount int) (isCommitted bool) {
			objectCount++
			request := f.newRequest(http.MethodPut, fmt.Sprint("/v1/objects/t/", objectCount), strings.NewReader(strings.Repeat("x", byteCount)))
			request.URL.Host = f.cluster.GetAddress(nodeIndex)
			response := f.sendRequest(request)
			if response.status != http.StatusOK && response.status != http.StatusInsufficientStorage {
				f.Fatalf("a put returned %s, expected a commit or quota_exceeded", response.body)
			}
			return response.status == http.StatusOK
		}
		for nodeIndex := range nodeCount {
			putObject(nodeIndex, 1)
		}
		putObject(0, maxBytes-nodeCount)
		for nodeIndex := 0; nodeIndex < nodeCount && objectCount < 500; {
			if !putObject(nodeIndex, objectBytes) {
				nodeIndex++
			}
		}
		usage := f.getUsage("t/", 0)
		if f.Logf("the gateways admitted %d bytes", usage.Bytes); usage.Bytes < maxBytes || usage.Bytes > maxBytes+maxBytes/100 {
			f.Errorf("expected %d bytes, or up to 1%% more", maxBytes)
		}
	})
}

func TestOverwriteDuringARenameDoesNotExceedTheQuota(t *testing.T) {
	runWithCluster(t, testcluster.Options{NodeCount: 3}, func(f *fixture) {
		f.setQuota(quire.Quota{Prefix: "t/", MaxBytes: new(int64(1))})
		f.putText("t/0", "x")
		f.cluster.Network.SetDelay(time.Millisecond, time.Millisecond)
		commitWrite := func(id, write string) {
			request := f.newRequest(http.MethodPost, "/quire.v1.StoreService/Commit", strings.NewReader(fmt.Sprintf(`{"id":%q,"writes":[%s]}`, id, write)))
			request.Header.Set("Content-Type", "application/json")
			if response := f.sendRequest(request); response.status != http.StatusOK && !strings.Contains(response.body, "quota") {
				f.Errorf("the write %s returned %s, expected a decision or quota_exceeded", write, response.body)
			}
		}
		for round := range 40 {
			listing, err := f.root.List(f.Context(), "t/")
			if f.requireNoError(err); len(listing.Entries) != 1 {
				f.Fatalf("round %d has %d objects, expected 1", round, len(listing.Entries))
			}
			var writers sync.WaitGroup
			writers.Go(func() {
				time.Sleep(time.Duration(round/2) * 500 * time.Microsecond)
				commitWrite("", fmt.Sprintf(`{"move":{"from":%q,"to":"t/%d"}}`, listing.Entries[0].Key, round+1))
			})
			time.Sleep(4 * time.Millisecond)
			commitWrite([]string{"", fmt.Sprint("put-", round)}[round%2], fmt.Sprintf(`{"put":{"key":%q,"body":"eA=="}}`, listing.Entries[0].Key))
			writers.Wait()
		}
	})
}
