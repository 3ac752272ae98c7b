package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/backup/storage"
	"github.com/palisade-docs/quire/internal/tools/localpath"
)

// backupFlags holds the flags that `backup` and `restore` share.
type backupFlags struct {
	options backup.Options
	at      pointFlag
	keyFile string
}

func registerBackupFlags(command *cobra.Command) *backupFlags {
	f, flags := &backupFlags{options: backup.Options{FS: vfs.Default}}, command.Flags()
	flags.UintVar(&f.options.WorkerCount, "parallel", backup.DefaultWorkerCount, "transfer `N` packs at once, or 8 MiB of larger bodies for each")
	flags.Var(&f.at, "at", "verify or restore the version, or RFC 3339 time, `T` (default: the latest)")
	flags.StringVar(&f.keyFile, "backup-key", "", "`FILE` from \"quire cluster keygen --backup\" that encrypts the backup (default $QUIRE_BACKUP_KEY)")
	flags.StringVar(&f.options.S3Endpoint, "s3-endpoint", "", "`URL` of the S3 server (default $AWS_ENDPOINT_URL, or Amazon S3)")
	return f
}

func checkLocationArgument(command *cobra.Command, args []string) error {
	switch location := args[0]; {
	case storage.IsS3URL(location):
		_, _, err := storage.ParseS3URL(location)
		return err
	case location == "":
		return newUsageError("LOCATION is empty")
	case command.Flags().Changed("s3-endpoint"):
		return newUsageError("--s3-endpoint needs a LOCATION of the form s3://BUCKET/PATH")
	default:
		return localpath.CheckPath("a LOCATION other than s3://BUCKET/PATH", location)
	}
}

func (f *backupFlags) readKey() (*storage.Key, error) {
	path := cmp.Or(f.keyFile, os.Getenv("QUIRE_BACKUP_KEY"))
	if path == "" {
		return nil, nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, fmt.Errorf("read backup key: %w", err)
	}
	key, err := storage.ParseKeyFile(content)
	if err != nil {
		return nil, fmt.Errorf("backup key file %s: %w", path, err)
	}
	return key, nil
}

func (inv *invocation) writeBackupKey(path string) error {
	content, err := storage.GenerateKeyFile()
	if err == nil {
		err = writeNewFile(path, content, 0o600)
	}
	if err != nil {
		return err
	}
	return inv.printResult(map[string]string{"backup_key_file": path},
		"Wrote the key for --backup-key %s. Keep a copy apart from the cluster and the backup: no restore works without it.", quoteForShell(path))
}

type backupOutput struct {
	backup.Summary
	RetainedVersions []quire.Version `json:"retained_versions,omitempty"`
}

func (o backupOutput) describeTotals() string {
	return fmt.Sprintf("%s (%s)", formatCount(o.ObjectCount, "object"), formatBytes(o.ByteCount))
}

func (o backupOutput) describeTime() string {
	if o.Time.IsZero() {
		return ""
	}
	return " (" + o.Time.Format(time.RFC3339Nano) + ")"
}

func (o backupOutput) describeVersions() string {
	if len(o.RetainedVersions) < 2 {
		return ""
	}
	return fmt.Sprintf("\nThe backup retains the snapshots %v", o.RetainedVersions)
}

// runWithBackup builds the options of action, and shows its progress.
func (inv *invocation) runWithBackup(ctx context.Context, flags *backupFlags, location string, action func(backup.Options) (backup.Summary, error)) (output backupOutput, err error) {
	options := flags.options
	if options.Key, err = flags.readKey(); err != nil {
		return output, err
	}
	display, warn := inv.startProgress()
	defer display.Stop()
	options.Directory, options.Version, options.Time = location, quire.Version(flags.at.version), flags.at.instant
	options.Progress, options.Warn, options.ShouldCountObjects = &display.Counters, warn, display.IsVisible()
	options.OnSnapshot = func(summary backup.Summary) {
		display.PrintLine(fmt.Sprintf("Saved a snapshot of %s at version %d; following", backupOutput{Summary: summary}.describeTotals(), summary.Version))
	}
	if output.Summary, err = action(options); err != nil {
		return output, err
	}
	// An earlier version is usable even if the latest manifest is damaged. An interrupt is the regular end of --follow.
	if output.RetainedVersions, err = backup.ListVersions(context.WithoutCancel(ctx), options); err != nil {
		warn(err.Error())
	}
	return output, nil
}

func annotateBackupError(err error) error {
	annotated := &annotatedError{error: err, hasManyRequests: errors.Is(err, backup.ErrUnfinished)}
	switch {
	case errors.Is(err, backup.ErrClusterChanged):
		annotated.hint = "Remove the key with `quire rm --ignore-restore`, and run the same command again."
	case errors.Is(err, quire.ErrPermissionDenied):
		annotated.hint = "Use a token without a prefix. A restore also needs the right to write, and admin to erase retentions or quotas. Only root or the token that began it can finish it."
	case errors.Is(err, backup.ErrRestoreInProgress):
		annotated.hint = "Run `quire restore` again to finish it, or `quire restore --abandon`."
	case annotated.hasManyRequests && errors.Is(err, backup.ErrDamaged):
		annotated.hint = "Replace the file from another copy of this backup, and run the same command again to finish it."
	case annotated.hasManyRequests:
		annotated.hint = strings.TrimSpace(defaultHints[getErrorCode(err)] + " Run the same command again to finish it.")
	case errors.Is(err, backup.ErrNotBackup):
		annotated.hint = "Give the directory that `quire backup` wrote."
	case errors.Is(err, backup.ErrIncomplete):
		annotated.hint = "Run `quire backup` on this directory again to finish it, or use another backup."
	case errors.Is(err, backup.ErrDamaged):
		annotated.hint = "Replace the file from another copy of this backup, or use another backup."
	case errors.Is(err, backup.ErrBackupExists):
		annotated.hint = "Give a new directory, or add --replace to update this backup. `quire restore` reads it."
	case errors.Is(err, backup.ErrOtherCluster):
		annotated.hint = "Check --endpoint, or give a new directory. To write this backup to the cluster, run `quire restore`."
	case errors.Is(err, backup.ErrVersionNotRetained):
		annotated.hint = "`quire backup --verify` shows the latest version and the retained snapshots."
	case errors.Is(err, storage.ErrWrongKey):
		annotated.hint = "Check --backup-key and QUIRE_BACKUP_KEY. A backup keeps the key that it began with; another key needs a new location."
	case errors.Is(err, backup.ErrPrefixNotEmpty):
		annotated.hint = "Choose an empty prefix with --into, or add --overwrite to replace and delete the objects there."
	case errors.Is(err, backup.ErrClusterNotEmpty):
		annotated.hint = "Check --endpoint. A restore without --prefix needs an empty cluster, which `quire dev --dir NEW` or `quire cluster init` creates."
	case !errors.Is(err, backup.ErrStillFenced):
		return err
	}
	// The fence is an effect, so the exit code must not report a refusal.
	annotated.hasManyRequests = annotated.hasManyRequests || errors.Is(err, backup.ErrStillFenced)
	return annotated
}
