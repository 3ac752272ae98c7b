package failovertest

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"connectrpc.com/connect"
	"github.com/aws/aws-sdk-go-v2/aws"
	v4 "github.com/aws/aws-sdk-go-v2/aws/signer/v4"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	"github.com/palisade-docs/quire/internal/tools/s3gateway"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

const (
	maxRefusalDelay = 5 * time.Second
	s3Address       = "127.0.0.1:7399"
	unsignedPayload = "UNSIGNED-PAYLOAD"
)

// requestFunc returns nil if its request was served. Its writes go to key.
type requestFunc func(ctx context.Context, key string) error

func getError[Result any](_ Result, err error) error { return err }

func startS3Gateway(t *testing.T, cluster *testcluster.Cluster, nodeIndexes []int) {
	server, err := s3gateway.Connect(t.Context(), s3gateway.Config{Cluster: cluster.GetClientConfig(nodeIndexes...)})
	if err != nil {
		t.Fatal(err)
	}
	listener, err := cluster.Network.Listen(s3Address)
	if err != nil {
		t.Fatal(err)
	}
	var serving sync.WaitGroup
	serving.Go(func() { _ = server.Serve(t.Context(), listener) })
	t.Cleanup(server.Close)
	t.Cleanup(serving.Wait)
}

func newHTTPClient(cluster *testcluster.Cluster) *http.Client {
	dial := cluster.Network.NewDialer(testcluster.ClientAddress)
	return &http.Client{Transport: &http.Transport{
		DisableKeepAlives: true, DialContext: func(ctx context.Context, _, address string) (net.Conn, error) { return dial(ctx, address) },
	}}
}

// buildRequests returns requests of each interface that reach only nodeIndexes.
func buildRequests(t *testing.T, cluster *testcluster.Cluster, nodeIndexes []int) map[string]requestFunc {
	startS3Gateway(t, cluster, nodeIndexes)
	client, nodeURL, httpClient := cluster.Connect(nodeIndexes...), "http://"+cluster.GetAddress(nodeIndexes[0]), newHTTPClient(cluster)
	token, err := client.CreateToken(t.Context(), quire.TokenOptions{Prefix: "acme/"})
	if err != nil {
		t.Fatal(err)
	}
	sendHTTP := func(method, url, body string) requestFunc {
		return func(ctx context.Context, key string) error {
			request, _ := http.NewRequestWithContext(ctx, method, strings.Replace(url, "KEY", key, 1), strings.NewReader(strings.ReplaceAll(body, "KEY", key)))
			request.Header.Set("Content-Type", "application/json")
			if request.Host == s3Address {
				request.Header.Set("X-Amz-Content-Sha256", unsignedPayload)
				credentials := aws.Credentials{AccessKeyID: token.AccessKeyID, SecretAccessKey: token.Secret}
				if err := v4.NewSigner().SignHTTP(ctx, credentials, request, unsignedPayload, "s3", "us-east-1", time.Now()); err != nil {
					return err
				}
			}
			response, err := httpClient.Do(request)
			if err != nil {
				return err
			}
			defer response.Body.Close()
			text, err := io.ReadAll(response.Body)
			if response.StatusCode == http.StatusServiceUnavailable {
				return fmt.Errorf("%w: %s", quire.ErrUnavailable, text)
			} else if response.StatusCode >= http.StatusBadRequest {
				return fmt.Errorf("status %d: %s", response.StatusCode, text)
			}
			return err
		}
	}
	smallBody, largeBody := strings.Repeat("x", 2000), strings.Repeat("x", 300_000)
	requests := map[string]requestFunc{
		"Go get":        func(ctx context.Context, _ string) error { return getError(client.Stat(ctx, "acme/a")) },
		"Go inline put": func(ctx context.Context, key string) error { return getError(client.Put(ctx, key, []byte("x"))) },
		"Go put":        func(ctx context.Context, key string) error { return getError(client.Put(ctx, key, []byte(smallBody))) },
		"Go upload": func(ctx context.Context, _ string) error {
			return getError(client.Upload(ctx, bytes.NewReader([]byte(largeBody))))
		},
		"Go status": func(ctx context.Context, _ string) error { return getError(client.GetClusterStatus(ctx)) },
		"Go folder transaction": func(ctx context.Context, key string) error {
			return getError(client.Transact(ctx, func(tx *quire.Tx) error {
				_, err := tx.List(ctx, key+"/")
				tx.Delete(key + "/a")
				return err
			}))
		},
		"gRPC read": func(ctx context.Context, _ string) error {
			_, err := quirev1connect.NewStoreServiceClient(httpClient, nodeURL, connect.WithGRPCWeb()).ReadBody(ctx, &quirev1.ReadBodyRequest{Key: "acme/a"})
			if connect.CodeOf(err) == connect.CodeUnavailable {
				return quire.ErrUnavailable
			}
			return err
		},
		"JSON commit":         sendHTTP(http.MethodPost, nodeURL+"/quire.v1.StoreService/Commit", `{"writes": [{"put": {"key": "KEY", "body": "`+smallBody+`"}}]}`),
		"JSON commit with id": sendHTTP(http.MethodPost, nodeURL+"/quire.v1.StoreService/Commit", `{"id": "KEY", "writes": [{"put": {"key": "KEY", "body": "`+smallBody+`"}}]}`),
		"JSON watch":          sendHTTP(http.MethodPost, nodeURL+"/quire.v1.SearchService/Watch", `{"prefix": "idle/", "after": 2, "max_wait_ms": 30000}`),
	}
	for name, url := range map[string]string{"HTTP": nodeURL + "/v1/objects/", "S3": "http://" + s3Address + "/"} {
		requests[name+" get"] = sendHTTP(http.MethodGet, url+"acme/a", "")
		requests[name+" put"] = sendHTTP(http.MethodPut, url+"KEY", smallBody)
		requests[name+" large put"] = sendHTTP(http.MethodPut, url+"KEY", largeBody)
		requests[name+" delete"] = sendHTTP(http.MethodDelete, url+"KEY", "")
		for index := range 12 {
			requests[fmt.Sprint(name, " put of a shared key ", index)] = sendHTTP(http.MethodPut, url+"acme/shared", "x")
		}
	}
	return requests
}

func TestNodeWithoutALeaderRefusesEveryInterfaceInTime(t *testing.T) {
	for _, testCase := range []struct {
		name      string
		nodeCount int
		// The offsets are relative to the index of the leader.
		usedOffsets, unreachableOffsets []int
	}{
		{"follower without the leader", 3, []int{1}, []int{0}},
		{"isolated follower", 3, []int{1}, []int{0, 2}},
		{"isolated leader", 3, []int{0}, []int{1, 2}},
		{"minority", 5, []int{1, 2}, []int{0, 3, 4}},
	} {
		t.Run(testCase.name, func(t *testing.T) {
			t.Parallel()
			synctest.Test(t, func(t *testing.T) {
				cluster := testcluster.Start(t, testcluster.Options{NodeCount: testCase.nodeCount, LogLevel: slog.LevelError})
				if _, err := cluster.Connect().Put(t.Context(), "acme/a", []byte("x")); err != nil {
					t.Fatal(err)
				}
				leaderIndex := cluster.FindLeader()
				convertOffsets := func(offsets []int) (indexes []int) {
					for _, offset := range offsets {
						indexes = append(indexes, (leaderIndex+offset)%testCase.nodeCount)
					}
					return indexes
				}
				requests := buildRequests(t, cluster, convertOffsets(testCase.usedOffsets))
				time.Sleep(2 * time.Second)
				cluster.Partition(convertOffsets(testCase.usedOffsets), convertOffsets(testCase.unreachableOffsets))
				var running sync.WaitGroup
				for _, delay := range []time.Duration{0, 700 * time.Millisecond, 1900 * time.Millisecond, 3500 * time.Millisecond, 7 * time.Second, 12 * time.Second} {
					for name, sendRequest := range requests {
						running.Go(func() {
							time.Sleep(delay)
							startTime := time.Now()
							err := sendRequest(t.Context(), fmt.Sprint("acme/", strings.ReplaceAll(name, " ", "-"), delay.Milliseconds()))
							// A proposal on a connection that is not yet known to be silent has an unknown outcome.
							isExpected := err == nil || errors.Is(err, quire.ErrUnavailable) || errors.Is(err, quire.ErrOutcomeUnknown)
							if elapsed := time.Since(startTime); elapsed > maxRefusalDelay || !isExpected {
								t.Errorf("%s, sent %v after the partition, returned after %v: %.200v; expected success or a refusal within %v", name, delay, elapsed, err, maxRefusalDelay)
							}
						})
					}
				}
				running.Wait()
			})
		})
	}
}

func TestExpiredDeadlineBlamesNoMissingLeader(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3, LogLevel: slog.LevelError})
		leaderIndex := cluster.FindLeader()
		url := "http://" + cluster.GetAddress((leaderIndex+1)%3) + "/quire.v1.StoreService/GetOutcome"
		var text []byte
		for _, timeoutMs := range []string{"1000", "10"} {
			request, _ := http.NewRequestWithContext(t.Context(), http.MethodPost, url, strings.NewReader(`{"id": "a"}`))
			request.Header.Set("Content-Type", "application/json")
			request.Header.Set("Connect-Timeout-Ms", timeoutMs)
			response, err := newHTTPClient(cluster).Do(request)
			if err != nil {
				t.Fatal(err)
			}
			text, _ = io.ReadAll(response.Body)
			_ = response.Body.Close()
			cluster.Network.SetSendDelay(cluster.GetAddress(leaderIndex), 30*time.Millisecond)
		}
		if !strings.Contains(string(text), "the request ended (context deadline exceeded)") {
			t.Errorf("the response is %s, expected one that names the deadline", text)
		}
	})
}
