package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"regexp"
	"slices"
	"strconv"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/prometheus/client_golang/prometheus/promhttp"
	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/logging"
	"github.com/palisade-docs/quire/internal/rpc/api"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

const metricsTimeout = 10 * time.Second

// minuteUnitPattern matches a duration with the unit m, which other backup tools take for a month.
var minuteUnitPattern = regexp.MustCompile(`[\d.]m($|[^s])`)

// backupCommand holds the flags of `quire backup`.
type backupCommand struct {
	*backupFlags
	inv                                    *invocation
	isVerification, isFollowing, isPruning bool
	keep, metricsAddress                   string
	removedVersion                         versionFlag
}

func (inv *invocation) newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup LOCATION",
		Short: "Save every object to a directory or an S3 bucket",
		Long: `Save a snapshot of every object to LOCATION, a directory or s3://BUCKET/PATH. Other clients continue
meanwhile. Run it again to resume. Tokens are not saved.

--replace adds a snapshot and retains the earlier ones, until --keep removes them. --follow also saves
every later commit until it is interrupted, so that any instant can be restored.

S3 credentials and the region come from the AWS_* variables or the files of the AWS tools.`,
		Example: `  quire backup /backups/monday
  quire backup --replace --keep 7 /backups/daily
  quire backup --follow --keep 30d --backup-key backup.key s3://offsite/quire
  quire backup --verify /backups/monday`,
		Args: cobra.MatchAll(expectArguments("LOCATION"), checkLocationArgument),
	}
	b, flags := &backupCommand{backupFlags: registerBackupFlags(command), inv: inv}, command.Flags()
	flags.BoolVar(&b.options.CanReplace, "replace", false, "add a snapshot to a complete backup of the same cluster")
	flags.BoolVar(&b.isFollowing, "follow", false, "keep saving every commit")
	flags.BoolVar(&b.isVerification, "verify", false, "check every byte of one version, without a cluster")
	flags.BoolVar(&b.isPruning, "prune", false, "apply --keep and remove unneeded files, without a cluster")
	flags.Var(&b.removedVersion, "remove", "remove the snapshot of version `V`, without a cluster")
	flags.StringVar(&b.keep, "keep", "", "retain the newest N snapshots, or a period such as 30d: `N|DURATION` (default: all)")
	flags.DurationVar(&b.options.SnapshotInterval, "snapshot-interval", backup.DefaultSnapshotInterval, "with --follow, the longest `DURATION` between snapshots")
	flags.StringVar(&b.metricsAddress, "metrics-listen", "", "with --follow, serve /metrics on `HOST:PORT`")
	command.PreRunE = func(*cobra.Command, []string) error {
		return cmp.Or(b.validateModes(flags.Changed), b.parseKeep(flags.Changed("keep")))
	}
	inv.setClientAction(command, b.runWithCluster)
	runWithCluster := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		switch {
		case b.isFollowing:
			// The follower connects by itself, also after an outage or a change of the credentials.
			return b.runWithCluster(command.Context(), nil, args)
		case b.isVerification:
			return b.runWithoutCluster(command.Context(), args[0], backup.Verify, "Verified")
		case b.isPruning:
			b.at.version = b.removedVersion
			return b.runWithoutCluster(command.Context(), args[0], backup.Prune, "The latest snapshot has")
		}
		return runWithCluster(command, args)
	}
	return command
}

func (b *backupCommand) validateModes(isChanged func(flagName string) bool) error {
	b.isPruning = b.isPruning || b.removedVersion != 0
	switch isUpdate := b.options.CanReplace || b.isFollowing; {
	case b.isVerification && (isUpdate || b.isPruning):
		return newUsageError("--verify excludes --replace, --follow, --prune and --remove")
	case b.isPruning && isUpdate:
		return newUsageError("--prune and --remove exclude --replace and --follow")
	case isChanged("keep") && !isUpdate && !b.isPruning:
		return newUsageError("--keep needs --replace, --follow or --prune")
	case isChanged("at") && !b.isVerification:
		return newUsageError("--at needs --verify")
	case (isChanged("snapshot-interval") || isChanged("metrics-listen")) && !b.isFollowing:
		return newUsageError("--snapshot-interval and --metrics-listen need --follow")
	case b.options.SnapshotInterval < time.Second:
		return newUsageError("--snapshot-interval is %s; expected at least 1s", b.options.SnapshotInterval)
	}
	return nil
}

func (b *backupCommand) parseKeep(isSet bool) error {
	if minuteUnitPattern.MatchString(b.keep) {
		return newUsageError("--keep is %q, in which m could mean months or minutes; use d, h or s, such as 30d", b.keep)
	}
	if count, err := strconv.ParseUint(b.keep, 10, 32); err == nil {
		b.options.KeepCount = uint(count)
	} else if duration, err := parseRetentionDuration(b.keep); err == nil {
		b.options.KeepDuration = duration
	}
	if isSet && b.options.KeepCount == 0 && b.options.KeepDuration == 0 {
		return newUsageError("--keep is %q; expected a count of at least 1, or a duration such as 30d", b.keep)
	}
	return nil
}

func (b *backupCommand) runWithoutCluster(ctx context.Context, location string, action func(context.Context, backup.Options) (backup.Summary, error), verb string) error {
	summary, err := b.inv.runWithBackup(ctx, b.backupFlags, location, func(options backup.Options) (backup.Summary, error) { return action(ctx, options) })
	if err != nil {
		return annotateBackupError(err)
	}
	return b.inv.printResult(summary, "%s %s at version %d%s%s", verb, summary.describeTotals(), summary.Version, summary.describeTime(), summary.describeVersions())
}

func (b *backupCommand) runWithCluster(ctx context.Context, client *quire.Client, args []string) error {
	if stderr := b.inv.stderr; b.isFollowing && !progress.IsTerminal(stderr) {
		log := logging.StartTextWriter(stderr)
		b.inv.stderr = log
		defer func() { b.inv.stderr = stderr }()
		defer log.Close()
	}
	summary, err := b.inv.runWithBackup(ctx, b.backupFlags, args[0], func(options backup.Options) (backup.Summary, error) {
		if storage.IsS3URL(options.Directory) && options.Key == nil {
			options.Warn("the backup is not encrypted; see --backup-key")
		}
		if b.isFollowing {
			return b.followCluster(ctx, options)
		}
		return backup.Create(ctx, client, options)
	})
	switch {
	case errors.Is(err, backup.ErrNotBackup):
		return addHint(err, "Give a new or empty directory.")
	case err != nil:
		return annotateBackupError(err)
	case b.isFollowing:
		return b.inv.printResult(map[string]any{"version": summary.Version, "time": summary.Time, "retained_versions": summary.RetainedVersions},
			"Backed up every commit through version %d%s", summary.Version, summary.describeTime())
	}
	return b.inv.printResult(summary, "Backed up %s at version %d; read %s from the cluster%s",
		summary.describeTotals(), summary.Version, formatBytes(summary.TransferredByteCount), summary.describeVersions())
}

// connectToCluster reads the credential files again.
func (b *backupCommand) connectToCluster(ctx context.Context, knownEndpoints []string) (*quire.Client, error) {
	config, err := b.inv.connection.BuildConfig()
	if err != nil {
		return nil, err
	}
	for _, endpoint := range knownEndpoints {
		if !slices.Contains(config.Endpoints, endpoint) {
			config.Endpoints = append(slices.Clip(config.Endpoints), endpoint)
		}
	}
	return quire.Connect(api.WithHiddenWrites(ctx), config)
}

func (b *backupCommand) followCluster(ctx context.Context, options backup.Options) (backup.Summary, error) {
	if b.metricsAddress != "" {
		listener, err := net.Listen("tcp", b.metricsAddress)
		if err != nil {
			return backup.Summary{}, fmt.Errorf("--metrics-listen: %w", err)
		}
		registry, mux := prometheus.NewRegistry(), http.NewServeMux()
		mux.Handle("GET /metrics", promhttp.HandlerFor(registry, promhttp.HandlerOpts{}))
		server := &http.Server{Handler: mux, ReadTimeout: metricsTimeout, WriteTimeout: metricsTimeout}
		go server.Serve(listener) //nolint:errcheck // It ends with Close.
		defer server.Close()
		options.Metrics = registry
	}
	options.Connect = b.connectToCluster
	return backup.Follow(ctx, nil, options)
}
