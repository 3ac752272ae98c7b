package quirebackend_test

import (
	"net/http/httptest"
	"testing"
	"time"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/node"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/tools/workload"
	"github.com/palisade-docs/quire/internal/tools/workload/hostagent"
	"github.com/palisade-docs/quire/internal/tools/workload/namespace"
	"github.com/palisade-docs/quire/internal/tools/workload/quirebackend"
)

func TestReportHasTheCountersOfANodeWithTLSAndOfItsHost(t *testing.T) {
	requireNoError := func(err error) {
		t.Helper()
		if err != nil {
			t.Fatal(err)
		}
	}
	key, err := auth.GenerateClusterKey()
	requireNoError(err)
	server, err := node.Start(node.Config{DataDirectory: t.TempDir(), ListenAddress: "127.0.0.1:0", ClusterKey: key})
	requireNoError(err)
	t.Cleanup(func() { requireNoError(server.Close()) })
	config := quire.Config{Endpoints: []string{server.GetAddress()}, CACertificate: key.GetCertificatePEM(), Token: key.GetRootToken()}
	_, err = quire.InitCluster(t.Context(), config, quire.InitOptions{})
	requireNoError(err)
	client, err := quire.Connect(t.Context(), config)
	requireNoError(err)
	t.Cleanup(func() { requireNoError(client.Close()) })
	backend, err := quirebackend.NewMonitored(client, config)
	requireNoError(err)
	parameters := namespace.Parameters{FormatVersion: namespace.FormatVersion, ObjectCount: testObjectCount, Seed: 1, ObjectBytes: 40, ManifestBytes: 512}
	// The embedded interface hides the wait for the rebalancing of the indexes.
	_, err = workload.Load(t.Context(), struct{ workload.Backend }{backend}, workload.LoadOptions{Parameters: parameters, Part: workload.Part{Count: 1}, Concurrency: 4})
	requireNoError(err)
	agent := httptest.NewServer(hostagent.NewHandler(t.TempDir(), false))
	defer agent.Close()

	options := getRunOptions(100, 2*time.Second)
	options.Agents = []workload.Agent{{Role: "any", Address: agent.Listener.Addr().String()}}
	report := runAudited(t, backend, options)
	if report.RoundTrip == nil || len(report.UsageProblems) > 0 || len(report.ServerStages) == 0 {
		t.Errorf("got round trip %v, problems %q and %d server stages", report.RoundTrip, report.UsageProblems, len(report.ServerStages))
	}
	if leader := report.Roles["leader"]; leader == nil || leader.HostCount != 1 ||
		min(leader.PacketCount, leader.PacketBytes, leader.HostCPUMicroseconds, leader.CPUMicroseconds, leader.MessageBytes, leader.SocketWriteCount) <= 0 {
		t.Errorf("the leader's usage is %+v, expected one host and every counter", leader)
	}
	// The node and the client share this process, so both report its messages, under the same name.
	if sent := report.Messages["quire.v1.StoreService/Commit request"]; sent == nil || len(sent.CountsByRole) != 2 {
		t.Errorf("the commit requests are %+v, expected counts for the generator and the leader", sent)
	}
}
