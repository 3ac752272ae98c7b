package quire

import (
	"cmp"
	"context"
	"errors"
	"net"
	"net/http"
	"sync/atomic"
	"time"

	"github.com/palisade-docs/quire/internal/base/lifetime"
	"github.com/palisade-docs/quire/internal/client/freshness"
	"github.com/palisade-docs/quire/internal/client/renewal"
	"github.com/palisade-docs/quire/internal/client/routing"
	"github.com/palisade-docs/quire/internal/client/transaction"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/pacing"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const (
	defaultTimeout  = 10 * time.Second
	defaultPinDelay = 20 * time.Second
)

// Config describes how to reach a cluster.
type Config struct {
	// Endpoints holds the HOST:PORT addresses of one or more nodes.
	Endpoints []string
	// Token is the credential. It is empty for a cluster without authentication.
	Token string
	// CACertificate is the cluster's certificate in PEM form. Setting it enables TLS.
	CACertificate []byte
	// Timeout fails a call after this long without progress. The default is 10 s.
	Timeout time.Duration
	// PinDelay is the age at which a snapshot in use is pinned. The default is 20 s. It is capped at
	// a sixth of the cluster's read window.
	PinDelay time.Duration
	// DisableDiscovery restricts the client to Endpoints.
	DisableDiscovery bool
	// DirectReads has no effect.
	DirectReads bool
	// Lineage is a result of GetLineage, or empty. The new Client then refuses the nodes that the earlier one would.
	Lineage string
	// Dial opens connections. The default uses TCP.
	Dial func(ctx context.Context, address string) (net.Conn, error)
}

// Client is a connection to a cluster. It is safe for concurrent use, and a process needs only one.
// Each of its read methods takes a fresh snapshot, which includes every acknowledged commit.
type Client struct {
	reader
	timeout     time.Duration
	pinDelay    time.Duration
	pool        *transport.Pool
	tasks       *lifetime.Group
	router      *routing.Router
	writeQueues writeQueues
	// allowsHiddenWrites is true only for Quire's own tools.
	allowsHiddenWrites bool
	ignoresRestores    atomic.Bool
	snapshots          *freshness.Resolver
	versions           transaction.VersionTracker
	transactions       *transaction.Limiter
	renewals           *renewal.Scheduler
	unresolved         transaction.UnresolvedCommits
	// recoveryGateway is the last gateway whose recovery plan had no obstacle, or nil.
	recoveryGateway atomic.Pointer[routing.Gateway]
	// turnCommitDuration covers the recent commits of transactions in a turn.
	turnCommitDuration pacing.MeanDuration
}

// Connect returns a Client once one of config.Endpoints has answered. It fails with ErrUnavailable
// if none does within config.Timeout, and with ErrUnauthenticated if config.Token is refused.
// ctx limits only this call.
func Connect(ctx context.Context, config Config) (*Client, error) {
	client, err := newClient(config)
	if err != nil {
		return nil, err
	}
	client.allowsHiddenWrites = api.AllowsHiddenWrites(ctx)
	if err := client.router.Connect(ctx, !config.DisableDiscovery); err != nil {
		_ = client.Close()
		failure := convertCallError(ctx, err)
		failure.Message = "cannot connect to the cluster: " + failure.Message
		return nil, failure
	}
	return client, nil
}

// newClient returns a Client that has not contacted any node.
func newClient(config Config) (*Client, error) {
	if err := validateConfig(config); err != nil {
		return nil, err
	}
	poolConfig := transport.PoolConfig{Dial: config.Dial, Path: transport.ClientPath, CheckCall: routing.RefuseMisreadCall}
	if config.Token != "" {
		poolConfig.Header = http.Header{"Authorization": {"Bearer " + config.Token}}
	}
	if len(config.CACertificate) > 0 {
		var err error
		if poolConfig.TLS, err = auth.NewClientTLS(config.CACertificate); err != nil {
			return nil, newError(CodeInvalidArgument, "Config.CACertificate is invalid: %s", convertError(err).Message)
		}
	}
	var client *Client
	poolConfig.UpdateHeader = func(header http.Header) { client.router.AddLineageHeader(header) }
	client = &Client{
		timeout:      cmp.Or(config.Timeout, defaultTimeout),
		pinDelay:     cmp.Or(config.PinDelay, defaultPinDelay),
		pool:         transport.NewPool(poolConfig),
		tasks:        lifetime.NewGroup(),
		transactions: transaction.NewLimiter(),
	}
	client.renewals = renewal.NewScheduler(client.tasks, ErrUploadExpired, ErrSnapshotTooOld, ErrInvalidArgument, ErrPermissionDenied, ErrUnauthenticated, ErrTooLarge)
	client.source, client.snapshots = client, freshness.NewResolver(client.tasks, client.resolveVersions)
	client.router = routing.NewRouter(client.pool, client.tasks, config.Endpoints, client.timeout)
	client.router.SetLineage(config.Lineage)
	return client, nil
}

func validateConfig(config Config) error {
	if len(config.Endpoints) == 0 {
		return newError(CodeInvalidArgument, "Config.Endpoints is empty; it needs the HOST:PORT of at least one node")
	}
	for _, endpoint := range config.Endpoints {
		if _, port, err := net.SplitHostPort(endpoint); err != nil || port == "" {
			return newError(CodeInvalidArgument, "endpoint %q does not have the form HOST:PORT", endpoint)
		}
	}
	if config.Timeout < 0 || config.PinDelay < 0 {
		return newError(CodeInvalidArgument, "Config.Timeout (%v) and Config.PinDelay (%v) must not be negative", config.Timeout, config.PinDelay)
	}
	return nil
}

// Close fails the calls in progress, closes the connections and stops all renewals. The pins and
// uploads that are still held expire on the server.
func (c *Client) Close() error {
	// The pool closes first, because a task may be waiting for a reply under a caller's context.
	c.pool.Close()
	c.tasks.Stop()
	return nil
}

// GetEndpoints returns the addresses of the discovered and the configured nodes, for the Config of another Client.
func (c *Client) GetEndpoints() []string { return c.router.GetAddresses() }

// GetLineage returns an opaque description of the cluster's voters as the Client last saw them, for Config.Lineage.
// A node that runs on a disk image from before those voters gives the Client ErrUnavailable instead of old data.
func (c *Client) GetLineage() string { return c.router.GetLineage() }

func (c *Client) openSession(context.Context) (*session, error) {
	return &session{client: c}, nil
}

// sendRequest is routing.Call with an error of type *Error.
func sendRequest[Request, Response any](ctx context.Context, client *Client, options *routing.Options, send routing.SendFunc[Request, Response], request *Request) (*Response, error) {
	startTime := time.Now()
	response, err := routing.Call(ctx, client.router, options, send, request)
	client.transactions.RecordCall(ctx, options, startTime, response, err)
	if err == nil {
		return response, nil
	}
	failure := convertCallError(ctx, err)
	failure.isCongested = options.IsCongested
	return nil, failure
}

// convertCallError is convertError, and also wraps the error of ctx if that caused err.
func convertCallError(ctx context.Context, err error) *Error {
	failure := convertError(err)
	if ctx.Err() != nil && errors.Is(err, ctx.Err()) {
		failure.cause = ctx.Err()
	}
	return failure
}
