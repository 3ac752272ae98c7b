package conformance

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"
	"testing"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// Each transfer takes 5 s, which exceeds the timeout of a first attempt. The proxy's socket buffers hide the progress of the upload.
func testSlowLink(t *testing.T, s scenario) {
	const bodyBytes, bytesPerSecond = 1_000_000, 200_000
	proxy, body := startProxy(t, s.config.Endpoints[0]), strings.Repeat("x", bodyBytes)
	d := connectDriver(t, s.language, s.buildProxyConfig(proxy))
	proxy.bytesPerSecond.Store(bytesPerSecond)
	for _, request := range []command{
		{Operation: "transact", Steps: []step{{Operation: "upload", Key: s.prefix + "body", Value: "x", RepeatCount: bodyBytes}}},
		s.newSnapshotReads(0, "download ~/body"),
	} {
		// A busy machine may stall a transfer, which is then rightly repeated.
		waitUntil(t, func() error {
			proxy.forwardedBytes.Store(0)
			if d.runCommand(request); proxy.forwardedBytes.Load() > bodyBytes*5/4 {
				return fmt.Errorf("the %s of %d bytes has transferred %d", request.Steps[0].Operation, bodyBytes, proxy.forwardedBytes.Load())
			}
			return nil
		})
	}
	requireNoError(t, s.checkBody(t, s.prefix+"body", body))
}

// The snapshot of every large commit request expires in transit.
func testSlowCommitRequest(t *testing.T, s scenario) {
	const bodyBytes = 100_000
	d, _ := s.connectThroughInterceptor(t, func(_ context.Context, request proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
		if commit, isCommit := request.(*quirev1.CommitRequest); isCommit && commit.SizeVT() > bodyBytes {
			time.Sleep(1100 * time.Millisecond)
			return nil, newInjectedError(errcode.SnapshotTooOld)
		}
		return forward()
	})
	request := s.newTransaction("increment ~/counter", "put ~/a a", "put ~/b b")
	request.Steps[1].RepeatCount, request.Steps[2].RepeatCount = bodyBytes, bodyBytes
	d.runCommand(request)
	requireNoError(t, s.checkBody(t, s.prefix+"b", strings.Repeat("b", bodyBytes)))
}

// shortenLeases makes a client renew its pins and uploads several times a second.
func shortenLeases(_ context.Context, _ proto.Message, forward func() (proto.Message, error)) (proto.Message, error) {
	const leaseMs = 600
	response, err := forward()
	if err == nil {
		message := response.ProtoReflect()
		if field := message.Descriptor().Fields().ByName("lease_ms"); field != nil {
			message.Set(field, protoreflect.ValueOfUint64(leaseMs))
		}
	}
	return response, err
}

// waitForCalls returns once the node has received callCount further calls of the method.
func (i *interceptor) waitForCalls(t *testing.T, methodName string, callCount int) {
	expected := i.getCallCount(methodName) + callCount
	waitUntil(t, func() error {
		if actual := i.getCallCount(methodName); actual < expected {
			return fmt.Errorf("the node has received %d calls of %s, expected %d", actual, methodName, expected)
		}
		return nil
	})
}

// The source blocks within its second part.
func testSlowSource(t *testing.T, s scenario) {
	d, node := s.connectThroughInterceptor(t, shortenLeases)
	request := command{Operation: "transact", Steps: []step{{Operation: "upload", Key: s.prefix + "body", Value: "x", RepeatCount: 5 << 20, Pauses: true}}}
	d.runCommand(request.withFirstPauseHandler(func() { node.waitForCalls(t, api.RenewUpload.GetName(), 3) }))
	requireNoError(t, s.checkBody(t, s.prefix+"body", strings.Repeat("x", 5<<20)))
}

// The consumer of a listing or a download holds its first page or chunk for longer than the read window.
func testSlowConsumer(operation string) func(*testing.T, scenario) {
	return func(t *testing.T, s scenario) {
		s.cluster = s.shortWindowCluster
		body, keys := strings.Repeat("x", 9<<20), []string{s.prefix + "d/z"}
		expected, key := []string{fmt.Sprintf("%x", sha256.Sum256([]byte(body)))}, keys[0]
		if s.putObject(t, key, body); operation == "list" {
			keys = append(s.putEmptyObjects(t, s.prefix+"d/", 1100), keys...)
			expected, key = keys, s.prefix+"d/"
		}
		d, node := s.connectThroughInterceptor(t, shortenLeases)
		request := command{Operation: "snapshot", Steps: []step{{Operation: operation, Key: key, Pauses: true}}}
		result := d.runCommand(request.withPauseHandler(func() {
			node.waitForCalls(t, api.PinSnapshot.GetName(), 3)
			_, err := s.rootClient.Delete(t.Context(), s.prefix+"d/z")
			requireNoError(t, err)
			// Commits advance the read floor. Other scenarios pin all keys, so no read can observe it.
			for deadline := time.Now().Add(shortReadWindow * 5 / 4); time.Now().Before(deadline); time.Sleep(10 * pollInterval) {
				s.putObject(t, s.prefix+"later", "")
			}
		}))
		requireValues(t, result, expected...)
		waitUntil(t, func() error {
			if node.getCallCount(api.UnpinSnapshot.GetName()) == 0 {
				return errors.New("the client has not released its pin")
			}
			return nil
		})
	}
}

func (c *cluster) putEmptyObjects(t *testing.T, prefix string, objectCount int) (keys []string) {
	for index := range objectCount {
		keys = append(keys, fmt.Sprintf("%s%04d", prefix, index))
	}
	_, err := c.rootClient.Transact(t.Context(), func(tx *quire.Tx) error {
		for _, key := range keys {
			tx.Put(key, nil)
		}
		return nil
	})
	requireNoError(t, err)
	return keys
}
