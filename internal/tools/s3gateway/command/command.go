package command

import (
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net"
	"time"

	"github.com/spf13/pflag"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/heapsize"
	"github.com/palisade-docs/quire/internal/base/logging"
	"github.com/palisade-docs/quire/internal/base/tracing/otlp"
	"github.com/palisade-docs/quire/internal/tools/clientflags"
	"github.com/palisade-docs/quire/internal/tools/commandline"
	"github.com/palisade-docs/quire/internal/tools/s3gateway"
)

const (
	exitFailure = 1
	exitUsage   = 2
)

const minUploadExpiry = time.Second

const usage = `Usage: quire-s3 [--endpoint HOST:PORT] [--listen HOST:PORT] [flags]

Serves a Quire cluster over the S3 protocol. A bucket is the first segment of a key.
Callers sign with the access_key_id and secret of "quire token create". For a cluster
with a cluster key, the gateway needs the root credential to look those tokens up.

Flags:
`

var errUsage = errors.New("invalid arguments")

type options struct {
	connection               *clientflags.Flags
	listenAddress            string
	certificateFile, keyFile string
	isBehindProxy            bool
	bufferMiB                uint32
	uploadExpiry             time.Duration
}

// Run serves until ctx ends, and returns the exit code.
func Run(ctx context.Context, arguments []string, stdout, stderr io.Writer) int {
	flags := pflag.NewFlagSet("quire-s3", pflag.ContinueOnError)
	flags.Usage = func() { _, _ = fmt.Fprint(stdout, usage, flags.FlagUsages()) }
	o := options{connection: clientflags.Register(flags)}
	flags.StringVar(&o.listenAddress, "listen", "127.0.0.1:9000", "serve S3 on `HOST:PORT`")
	flags.StringVar(&o.certificateFile, "tls-cert", "", "PEM certificate chain `FILE`; serves HTTPS")
	flags.StringVar(&o.keyFile, "tls-key", "", "PEM private key `FILE` of --tls-cert")
	flags.BoolVar(&o.isBehindProxy, "behind-tls-proxy", false, "allow plain HTTP beyond loopback, because a proxy terminates TLS")
	flags.Uint32Var(&o.bufferMiB, "buffer-mib", uint32(s3gateway.GetDefaultBufferBytes()>>20), "`MiB` for the requests in progress; one transfer takes up to 20")
	flags.DurationVar(&o.uploadExpiry, "upload-expiry", s3gateway.DefaultUploadExpiry, "abort a multipart upload that has received no part for `DURATION`")

	err := flags.Parse(arguments)
	if err == nil {
		err = commandline.CheckFlags(flags, arguments)
	}
	switch {
	case errors.Is(err, pflag.ErrHelp):
		return 0
	case err != nil:
		err = fmt.Errorf("%w: %w", errUsage, err)
	case flags.NArg() > 0:
		err = fmt.Errorf("%w: unexpected argument %q", errUsage, flags.Arg(0))
	default:
		log := logging.StartTextWriter(stderr)
		err = o.runGateway(ctx, log.GetLogger())
		log.Close()
	}
	switch {
	case err == nil:
		return 0
	case errors.Is(err, errUsage), errors.Is(err, clientflags.ErrInvalidValue):
		_, _ = fmt.Fprintf(stderr, "quire-s3: %v\nRun quire-s3 --help for the flags.\n", err)
		return exitUsage
	case errors.Is(err, quire.ErrUnauthenticated), errors.Is(err, quire.ErrPermissionDenied):
		err = fmt.Errorf("%w; pass --cluster-key, or the root token in --token-file with --ca-file", err)
	}
	_, _ = fmt.Fprintf(stderr, "quire-s3: %v\n", err)
	return exitFailure
}

func (o *options) runGateway(ctx context.Context, logger *slog.Logger) error {
	address, err := o.validateFlags()
	if err != nil {
		return err
	}
	cluster, err := o.connection.BuildConfig()
	if err != nil {
		return err
	}
	config := s3gateway.Config{Cluster: cluster, BufferBytes: int64(o.bufferMiB) << 20, UploadExpiry: o.uploadExpiry, ShouldMigrateBuckets: true, Logger: logger}
	if o.certificateFile != "" {
		certificate, err := tls.LoadX509KeyPair(o.certificateFile, o.keyFile)
		if err != nil {
			return fmt.Errorf("load --tls-cert and --tls-key: %w", err)
		}
		config.TLS = &tls.Config{Certificates: []tls.Certificate{certificate}, MinVersion: tls.VersionTLS12}
	}
	tracer, stopTracer := otlp.StartTracer("quire-s3", logger)
	defer stopTracer()
	config.Tracer = tracer
	for {
		err := serveCluster(ctx, config, address)
		replacement, isReplaced := errors.AsType[*s3gateway.ClusterReplacedError](err)
		if !isReplaced {
			return err
		}
		config.Cluster.Endpoints, config.MonitoredEndpoints = replacement.Endpoints, cluster.Endpoints
		logger.Warn("another cluster serves the endpoints; connecting to it", "endpoints", replacement.Endpoints)
	}
}

func serveCluster(ctx context.Context, config s3gateway.Config, address *net.TCPAddr) error {
	server, err := s3gateway.Connect(ctx, config)
	if err != nil && ctx.Err() != nil {
		return nil // A signal ended the wait for the cluster.
	} else if err != nil {
		return err
	}
	defer server.Close()
	listener, err := net.Listen("tcp", address.String())
	if err != nil {
		return err
	}
	scheme := "http"
	if config.TLS != nil {
		scheme = "https"
	}
	// The heap gets a little over half of this limit.
	defer heapsize.StartTuningWithLimit(min(heapsize.GetMemoryLimit(), 4*config.BufferBytes))()
	config.Logger.Info("serving S3", "url", scheme+"://"+listener.Addr().String())
	return server.Serve(ctx, listener)
}

// validateFlags returns the resolved address, so that the one that was checked is the one served.
func (o *options) validateFlags() (*net.TCPAddr, error) {
	address, err := net.ResolveTCPAddr("tcp", o.listenAddress)
	switch {
	case err != nil:
		return nil, fmt.Errorf("%w: --listen %q is not HOST:PORT: %w", errUsage, o.listenAddress, err)
	case (o.certificateFile == "") != (o.keyFile == ""):
		return nil, fmt.Errorf("%w: --tls-cert and --tls-key require each other", errUsage)
	case o.certificateFile == "" && !o.isBehindProxy && !address.IP.IsLoopback():
		return nil, fmt.Errorf("%w: --listen %q would serve plain HTTP beyond loopback; pass --tls-cert and --tls-key, "+
			"or --behind-tls-proxy if a proxy terminates TLS", errUsage, o.listenAddress)
	case int64(o.bufferMiB)<<20 < s3gateway.MinBufferBytes:
		return nil, fmt.Errorf("%w: --buffer-mib is %d; the minimum is %d", errUsage, o.bufferMiB, s3gateway.MinBufferBytes>>20)
	case o.uploadExpiry < minUploadExpiry:
		return nil, fmt.Errorf("%w: --upload-expiry is %v; the minimum is %v", errUsage, o.uploadExpiry, minUploadExpiry)
	}
	return address, nil
}
