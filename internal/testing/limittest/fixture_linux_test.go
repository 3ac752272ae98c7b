//go:build !race

package limittest

import (
	"cmp"
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"syscall"
	"testing"
	"time"

	"connectrpc.com/connect"
	"github.com/prometheus/procfs"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/rpc/transport"
	"github.com/palisade-docs/quire/internal/testing/selfexec"
	"github.com/palisade-docs/quire/internal/tools/cli"
	"github.com/palisade-docs/quire/internal/tools/devcluster"
	"github.com/palisade-docs/quire/internal/tools/s3gateway/command"
	"github.com/palisade-docs/quire/proto/quire/v1/quirev1connect"
)

const (
	memoryLimitMiB = 1024
	// An environment variable of memoryVariablePrefix and a node's --host replaces memoryLimitMiB for that node.
	memoryVariablePrefix = "LIMITTEST_MEMORY_MIB_"
)

// TestMain lets the test binary serve as a node and as the S3 gateway.
func TestMain(m *testing.M) {
	switch {
	case len(os.Args) > 1 && os.Args[1] == "server":
		memoryMiB := cmp.Or(os.Getenv(memoryVariablePrefix+os.Args[slices.Index(os.Args, "--host")+1]), strconv.Itoa(memoryLimitMiB))
		os.Exit(cli.Run(cli.NewSignalContext(), append(os.Args[1:], "--memory-mib", memoryMiB), os.Stdin, os.Stdout, os.Stderr))
	case len(os.Args) > 1 && os.Args[1] == "s3":
		heapsize.SetMemoryLimit(memoryLimitMiB << 20)
		os.Exit(command.Run(cli.NewSignalContext(), os.Args[2:], os.Stdout, os.Stderr))
	}
	selfexec.RunSubcommand()
	m.Run()
}

// fixture is a cluster and an S3 gateway, as processes on loopback.
type fixture struct {
	*testing.T
	cluster   *devcluster.Cluster
	root      *quire.Client
	s3Address string
	s3PID     int
}

func startFixture(t *testing.T, nodeCount int) *fixture {
	f := &fixture{T: t}
	var err error
	f.cluster, err = devcluster.Start(t.Context(), devcluster.Options{Binary: os.Args[0], Directory: t.TempDir(), NodeCount: nodeCount})
	f.requireNoError(err)
	t.Cleanup(func() { _ = f.cluster.Close() })
	f.root = f.connectClient("")

	port, err := devcluster.FindFreePorts(1)
	f.requireNoError(err)
	f.s3Address = fmt.Sprint("127.0.0.1:", port)
	gateway := exec.CommandContext(t.Context(), os.Args[0], "s3", "--endpoint", f.cluster.GetEndpoints()[0], "--listen", f.s3Address)
	gateway.SysProcAttr = &syscall.SysProcAttr{Pdeathsig: syscall.SIGKILL}
	f.requireNoError(gateway.Start())
	t.Cleanup(func() { _ = gateway.Wait() })
	f.s3PID = gateway.Process.Pid
	for deadline := time.Now().Add(time.Minute); ; time.Sleep(10 * time.Millisecond) {
		if socket, err := net.Dial("tcp", f.s3Address); err == nil {
			f.requireNoError(socket.Close())
			return f
		} else if time.Now().After(deadline) {
			t.Fatalf("the S3 gateway does not listen: %v", err)
		}
	}
}

func (f *fixture) requireNoError(err error) {
	f.Helper()
	if err != nil {
		f.Fatal(err)
	}
}

func (f *fixture) connectClient(credential string) *quire.Client {
	client, err := quire.Connect(f.Context(), quire.Config{Endpoints: f.cluster.GetEndpoints(), Token: credential, Timeout: time.Minute})
	f.requireNoError(err)
	f.Cleanup(func() { _ = client.Close() })
	return client
}

// takePeakMiB returns the peak resident memory of a process since the last call. It fails if the process has ended.
func (f *fixture) takePeakMiB(pid int) uint64 {
	process, err := procfs.NewProc(pid)
	f.requireNoError(err)
	status, err := process.NewStatus()
	if err != nil || status.VmHWM == 0 {
		f.Fatalf("process %d has ended: %v", pid, err)
	}
	const resetPeak = "5"
	f.requireNoError(os.WriteFile(fmt.Sprintf("/proc/%d/clear_refs", pid), []byte(resetPeak), 0))
	return status.VmHWM >> 20
}

// tenant is a token for one bucket, and its connections on every interface. Only the Go client uses
// other nodes than the first.
type tenant struct {
	bucket         string
	token          quire.Token
	client         *quire.Client
	peer           *transport.Peer
	http           *http.Client
	grpc           quirev1connect.StoreServiceClient
	nodeURL, s3URL string
}

func newHTTP2Client() *http.Client {
	protocols := &http.Protocols{}
	protocols.SetUnencryptedHTTP2(true)
	return &http.Client{Transport: &http.Transport{Protocols: protocols}}
}

func (f *fixture) newTenant(bucket string) *tenant {
	token, err := f.root.CreateToken(f.Context(), quire.TokenOptions{Prefix: bucket + "/"})
	f.requireNoError(err)
	address, authorization := f.cluster.GetEndpoints()[0], "Bearer "+token.GetCredential()
	pool := transport.NewPool(transport.PoolConfig{Path: transport.ClientPath, Header: http.Header{"Authorization": {authorization}}})
	f.Cleanup(pool.Close)
	addAuthorization := connect.UnaryInterceptorFunc(func(next connect.UnaryFunc) connect.UnaryFunc {
		return func(ctx context.Context, request connect.AnyRequest) (connect.AnyResponse, error) {
			request.Header().Set("Authorization", authorization)
			return next(ctx, request)
		}
	})
	created := &tenant{
		bucket: bucket, token: token, client: f.connectClient(token.GetCredential()), peer: pool.GetPeer(transport.Target{Address: address}),
		http: &http.Client{Transport: &http.Transport{DisableCompression: true}}, nodeURL: "http://" + address, s3URL: "http://" + f.s3Address + "/" + bucket,
		grpc: quirev1connect.NewStoreServiceClient(newHTTP2Client(), "http://"+address, connect.WithGRPC(), connect.WithInterceptors(addAuthorization)),
	}
	f.requireNoError(created.callS3(f.Context(), http.MethodPut, "", nil, 0))
	return created
}
