package quire_test

import (
	"context"
	"errors"
	"net"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
)

func TestIsolatedNodeDoesNotShortenTheTimeoutAtOthers(t *testing.T) {
	const faultDuration = 6 * time.Second
	for name, fault := range map[string]interceptor{
		"overloaded":  refuseWith(errcode.Overloaded),
		"unavailable": refuseWith(errcode.Unavailable),
		"slow": func(ctx context.Context, _ mockCall, serve func() (any, error)) (any, error) {
			lifetime.Sleep(ctx, faultDuration)
			return serve()
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
				startTime := time.Now()
				mock.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
					switch {
					case call.gatewayIndex == 0:
						return nil, &errcode.Error{Code: errcode.Unavailable, Message: "no leader", IsLasting: true}
					case time.Since(startTime) < faultDuration:
						return fault(ctx, call, serve)
					}
					return serve()
				})
				_, err := client.List(t.Context(), "")
				requireNoError(t, err)
			})
		})
	}
}

func TestEmptyRetryBudgetAllowsFailover(t *testing.T) {
	runWithMock(t, func(t *testing.T, mock *mockCluster, client *quire.Client) {
		// Simultaneous reads all go to one gateway.
		var overloadedIndex atomic.Pointer[int]
		mock.setInterceptor(func(ctx context.Context, call mockCall, serve func() (any, error)) (any, error) {
			if overloadedIndex.CompareAndSwap(nil, &call.gatewayIndex); *overloadedIndex.Load() == call.gatewayIndex {
				return refuseWith(errcode.Overloaded)(ctx, call, serve)
			}
			return serve()
		})
		results := make(chan error, 2000)
		for range cap(results) {
			go func() {
				_, err := client.List(t.Context(), "")
				results <- err
			}()
		}
		for range cap(results) {
			requireNoError(t, <-results)
		}
	})
}

func TestClientBehindABalancerLeavesAnIsolatedNode(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cluster := testcluster.Start(t, testcluster.Options{NodeCount: 3})
		leaderIndex := cluster.FindLeader()
		isolatedIndex, config := (leaderIndex+1)%3, cluster.GetClientConfig(0)
		var backendIndex atomic.Int64
		backendIndex.Store(int64(isolatedIndex))
		dial := config.Dial
		config.Dial = func(ctx context.Context, _ string) (net.Conn, error) {
			return dial(ctx, cluster.GetAddress(int(backendIndex.Load())))
		}
		client, err := quire.Connect(t.Context(), config)
		requireNoError(t, err)
		defer client.Close()
		putText(t, client, "key", "old")
		cluster.Partition([]int{isolatedIndex}, []int{leaderIndex, (leaderIndex + 2) % 3})
		backendIndex.Store(int64(leaderIndex))
		putText(t, client, "key", "new")
		requireEqual(t, "body", getText(t, client, "key"), "new")
	})
}

// addForeignSeed adds the node of a new cluster to the endpoints of config.
func addForeignSeed(t *testing.T, config quire.Config) quire.Config {
	const foreignAddress = "127.0.0.1:1"
	foreign, dial := testcluster.Start(t, oneNode).GetClientConfig(0), config.Dial
	config.Endpoints = append(config.Endpoints, foreignAddress)
	config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
		if address == foreignAddress {
			return foreign.Dial(ctx, foreign.Endpoints[0])
		}
		return dial(ctx, address)
	}
	return config
}

func TestSeedsOfTwoClustersThatAcceptTheClientAreRefused(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, _ *quire.Client) {
		client, err := quire.Connect(t.Context(), addForeignSeed(t, cluster.GetClientConfig(0)))
		if err == nil {
			_ = client.Close()
		}
		if !errors.Is(err, quire.ErrInvalidArgument) {
			t.Errorf("error %v, expected ErrInvalidArgument", err)
		}
	})
}

func TestSeedOfAnotherClusterIsSkipped(t *testing.T) {
	runWithCluster(t, oneNode, func(t *testing.T, cluster *testcluster.Cluster, root *quire.Client) {
		token, err := root.CreateToken(t.Context(), quire.TokenOptions{})
		requireNoError(t, err)
		config := addForeignSeed(t, cluster.GetClientConfig(0))
		config.Token = token.GetCredential()
		for range 30 {
			client, err := quire.Connect(t.Context(), config)
			requireNoError(t, err)
			_, err = client.List(t.Context(), "")
			_ = client.Close()
			requireNoError(t, err)
		}
	})
}
