package node

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"net"
	"net/netip"

	"github.com/cockroachdb/pebble/v2/vfs"
	oteltrace "go.opentelemetry.io/otel/trace"

	"github.com/palisade-docs/quire/internal/base/clock"
	"github.com/palisade-docs/quire/internal/base/release"
	"github.com/palisade-docs/quire/internal/cluster/placement"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

// Config configures a node.
type Config struct {
	DataDirectory string
	ListenAddress string
	// AdvertiseAddress is what clients and peers dial. The default is the listener's address.
	AdvertiseAddress string
	// Seeds are nodes through which a node with an empty data directory joins a cluster.
	Seeds []string
	// Host and Zone are the node's failure domains. The default Host is that of AdvertiseAddress.
	Host, Zone string
	// BootID identifies the running kernel, if set. Nodes without a Host that share it count as one host.
	BootID string
	// SessionDirectory, if set, holds the voter's session record. It must be in memory, and writable only by this user.
	SessionDirectory string
	// Role is empty, or one of the roles of package placement.
	Role string
	// ClusterKey enables TLS and authentication. Without it the node listens on loopback only.
	ClusterKey *auth.ClusterKey
	// ReadClusterKeys, if set, returns all keys of the file that has ClusterKey. The node polls it.
	ReadClusterKeys func() (auth.ClusterKeys, error)
	Logger          *slog.Logger
	// GetDroppedLogCount, if set, returns the number of lines that Logger has dropped.
	GetDroppedLogCount func() uint64
	// Tracer, if set, receives the spans of the clients' requests.
	Tracer oteltrace.Tracer

	// FS, SessionFS, Clock, Listener and Dial replace the operating system's, if set. SessionFS holds SessionDirectory.
	Clock         clock.Clock
	FS, SessionFS vfs.FS
	Listener      net.Listener
	Dial          func(ctx context.Context, address string) (net.Conn, error)
	// MemoryBytes replaces the machine's memory in the budgets of requests, the blob holder and the index builder, if set.
	MemoryBytes int64
	// OpenFileLimit replaces that of the process in the limit of connections, if set.
	OpenFileLimit int64
	// ExtractorCommand is a command line that calls subprocess.Serve. Without it, the node parses documents itself.
	ExtractorCommand []string
	// Support replaces release.GetSupport, if set.
	Support release.Support
	// InitialClusterVersion is membership.Config.InitialClusterVersion.
	InitialClusterVersion release.ClusterVersion
	// PlanNextMap replaces placement.PlanNextMap, if set.
	PlanNextMap func(placement.Input) *topologypb.ClusterMap
}

// openListener validates the configuration, fills in its defaults and sets Listener.
func (c *Config) openListener() error {
	if err := placement.ValidateRole(c.Role); err != nil {
		return err
	}
	c.Logger = cmp.Or(c.Logger, slog.New(slog.DiscardHandler))
	c.FS = cmp.Or(c.FS, vfs.Default)
	if c.Listener == nil {
		if c.ClusterKey == nil && !isLoopback(c.ListenAddress) {
			return fmt.Errorf(`listen address %s is not a loopback address, so it needs TLS: run "quire cluster keygen" and pass --cluster-key`, c.ListenAddress)
		}
		var err error
		if c.Listener, err = net.Listen("tcp", c.ListenAddress); err != nil {
			return err
		}
	}
	if c.AdvertiseAddress == "" {
		c.AdvertiseAddress = c.Listener.Addr().String()
		if host, _, _ := net.SplitHostPort(c.ListenAddress); host != "" && net.ParseIP(host) == nil {
			_, port, _ := net.SplitHostPort(c.AdvertiseAddress)
			c.AdvertiseAddress = net.JoinHostPort(host, port)
		}
	}
	host := getHost(c.AdvertiseAddress)
	if host == "" || net.ParseIP(host).IsUnspecified() {
		_ = c.Listener.Close()
		return fmt.Errorf("other nodes cannot dial %s: pass --advertise HOST:PORT", c.AdvertiseAddress)
	}
	if c.Host != "" {
		c.BootID = ""
	}
	c.Host = cmp.Or(c.Host, host)
	return nil
}

// getHost returns the host of HOST or HOST:PORT.
func getHost(address string) string {
	if host, _, err := net.SplitHostPort(address); err == nil {
		return host
	}
	return address
}

func isLoopback(address string) bool {
	host := getHost(address)
	ip, err := netip.ParseAddr(host)
	return host == "localhost" || err == nil && ip.IsLoopback()
}
