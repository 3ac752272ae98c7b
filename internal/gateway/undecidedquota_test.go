package gateway_test

import (
	"bytes"
	"context"
	"net"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/testing/testcluster"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

const (
	delayedKey      = "t/delayed"
	voterIndex      = 2
	quotaLimitBytes = 1000
)

// proposalDelay withholds the first write that contains delayedKey, and closes its connection at the sender only.
type proposalDelay struct {
	mutex      sync.Mutex
	connection net.Conn
	data       []byte
}

type delayingConnection struct {
	net.Conn
	delay *proposalDelay
}

func (c *delayingConnection) Write(data []byte) (int, error) {
	c.delay.mutex.Lock()
	isDelayed := c.delay.connection == c.Conn || bytes.Contains(data, []byte(delayedKey)) && c.delay.data != nil
	if isDelayed && c.delay.connection == nil {
		c.delay.connection, c.delay.data = c.Conn, bytes.Clone(data)
	}
	c.delay.mutex.Unlock()
	if isDelayed {
		return len(data), c.SetReadDeadline(time.Now())
	}
	return c.Conn.Write(data)
}

func (c *delayingConnection) Close() error {
	c.delay.mutex.Lock()
	defer c.delay.mutex.Unlock()
	if c.delay.connection == c.Conn {
		return nil
	}
	return c.Conn.Close()
}

// runWithUndecidedPut calls test after request, which takes over half of a quota, has got outcome_unknown.
// Its record reaches the leader when test calls deliverRecord.
func runWithUndecidedPut(t *testing.T, test func(f *fixture, request *quirev1.CommitRequest, deliverRecord func())) {
	delay, roles := &proposalDelay{data: []byte{}}, []string{placement.RoleStorage, placement.RoleGateway, placement.RoleVoter}
	voterAddress := new(testcluster.Cluster).GetAddress(voterIndex)
	options := testcluster.Options{NodeCount: len(roles), Init: quire.InitOptions{FaultTolerance: new(0)}, ConfigureNode: func(index int, config *node.Config) {
		dial := config.Dial
		config.Role = roles[index]
		config.Dial = func(ctx context.Context, address string) (net.Conn, error) {
			connection, err := dial(ctx, address)
			if err != nil || index != gatewayIndex || address != voterAddress {
				return connection, err
			}
			return &delayingConnection{Conn: connection, delay: delay}, nil
		}
	}}
	runWithOptions(t, options, func(f *fixture) {
		if _, err := f.client.SetQuota(f.Context(), quire.Quota{Prefix: "t/", MaxBytes: new(int64(quotaLimitBytes))}); err != nil {
			f.Fatal(err)
		}
		time.Sleep(time.Second)
		request := newLargePutRequest(delayedKey)
		_, err := api.Commit.Call(f.Context(), f.peers[gatewayIndex], request)
		f.expectCode(err, errcode.OutcomeUnknown, "")
		delay.mutex.Lock()
		connection, data := delay.connection, delay.data
		delay.data = nil
		delay.mutex.Unlock()
		defer connection.Close()
		test(f, request, func() {
			if _, err := connection.Write(data); err != nil {
				f.Fatal(err)
			}
			time.Sleep(time.Second)
		})
	})
}

// newLargePutRequest returns a put of 60% of quotaLimitBytes, whose id follows from key.
func newLargePutRequest(key string) *quirev1.CommitRequest {
	return &quirev1.CommitRequest{Id: strings.ReplaceAll(key, "/", "-"), Writes: []*quirev1.Write{newPut(key, strings.Repeat("x", quotaLimitBytes*6/10))}}
}

func TestCommitWithAnUnknownOutcomeKeepsItsShareOfAQuota(t *testing.T) {
	runWithUndecidedPut(t, func(f *fixture, _ *quirev1.CommitRequest, deliverRecord func()) {
		_, err := api.Commit.Call(f.Context(), f.peers[gatewayIndex], newLargePutRequest("t/second"))
		f.expectCode(err, errcode.Overloaded, "unknown outcome")
		deliverRecord()
		if usage, err := f.client.GetUsage(f.Context(), "t/", 0); err != nil || usage.Bytes > quotaLimitBytes {
			f.Errorf("GetUsage returned %+v and error %v, expected at most %d bytes", usage, err, quotaLimitBytes)
		}
	})
}

func TestQuotaOfAnUndecidedCommitIsReleased(t *testing.T) {
	for name, endCommit := range map[string]func(*fixture, *quirev1.CommitRequest){
		"conflict window": func(f *fixture, _ *quirev1.CommitRequest) {
			_, err := api.Commit.Call(f.Context(), f.peers[gatewayIndex], newLargePutRequest("t/second"))
			f.expectCode(err, errcode.Overloaded, "unknown outcome")
			time.Sleep(40 * time.Second)
		},
		"resend and delete": func(f *fixture, request *quirev1.CommitRequest) {
			if outcome := f.decideRequest(gatewayIndex, request).Outcome; !outcome.Committed {
				f.Errorf("the resend aborted with reason %q", outcome.Reason)
			}
			if _, err := f.client.Delete(f.Context(), delayedKey); err != nil {
				f.Error(err)
			}
		},
		"resolution": func(f *fixture, request *quirev1.CommitRequest) {
			if _, err := f.client.ResolveOutcome(f.Context(), request.Id, f.commitWrites(newPut("other", ""))); err != nil {
				f.Error(err)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithUndecidedPut(t, func(f *fixture, request *quirev1.CommitRequest, _ func()) {
				endCommit(f, request)
				if outcome := f.decideRequest(gatewayIndex, newLargePutRequest("t/second")).Outcome; !outcome.Committed {
					f.Errorf("the second put aborted with reason %q", outcome.Reason)
				}
			})
		})
	}
}
