package cli

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/tools/backup"
)

func (inv *invocation) newBackupCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "backup DIRECTORY",
		Short: "Save one version of every object to a directory",
		Long: `Save every object, as of one version, to DIRECTORY. Other clients continue meanwhile.

Run it again to resume. If the version is no longer readable by then, the backup continues at the
latest one and reuses the bodies that it has. Tokens are not saved.

--replace adds a version and retains the earlier ones, until --keep removes them.`,
		Example: "  quire backup /backups/monday\n  quire backup --replace --keep 7 /backups/daily\n  quire backup --verify /backups/monday",
		Args:    expectArguments("DIRECTORY"),
	}
	options := registerBackupFlags(command)
	command.Flags().BoolVar(&options.CanReplace, "replace", false, "add the latest version to a complete backup of the same cluster")
	command.Flags().UintVar(&options.KeepCount, "keep", 0, "with --replace, remove all but the newest `N` versions of the backup")
	isVerification := command.Flags().Bool("verify", false, "check every byte of an existing backup, without a cluster")
	command.PreRunE = func(_ *cobra.Command, args []string) error {
		switch hasKeepCount := command.Flags().Changed("keep"); {
		case *isVerification && options.CanReplace:
			return newUsageError("--verify and --replace exclude each other")
		case hasKeepCount && (options.KeepCount == 0 || !options.CanReplace):
			return newUsageError("--keep needs --replace and a count of at least 1")
		case options.Version != 0 && !*isVerification:
			return newUsageError("--at needs --verify")
		}
		return checkDirectoryArgument(args[0])
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		summary, err := inv.runWithBackup(*options, args[0], func(options backup.Options) (backup.Summary, error) { return backup.Create(ctx, client, options) })
		if errors.Is(err, backup.ErrNotBackup) {
			return addHint(err, "Give a new or empty directory.")
		} else if err != nil {
			return annotateBackupError(err)
		}
		return inv.printResult(summary, "Backed up %s (%s) at version %d; read %s from the cluster%s",
			formatCount(summary.ObjectCount, "object"), formatBytes(summary.ByteCount), summary.Version, formatBytes(summary.TransferredByteCount), summary.describeVersions())
	})
	createBackup := command.RunE
	command.RunE = func(command *cobra.Command, args []string) error {
		if !*isVerification {
			return createBackup(command, args)
		}
		summary, err := inv.runWithBackup(*options, args[0], func(options backup.Options) (backup.Summary, error) { return backup.Verify(command.Context(), options) })
		if err != nil {
			return annotateBackupError(err)
		}
		return inv.printResult(summary, "Verified %s (%s) at version %d%s",
			formatCount(summary.ObjectCount, "object"), formatBytes(summary.ByteCount), summary.Version, summary.describeVersions())
	}
	return command
}

func (inv *invocation) newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore DIRECTORY",
		Short: "Write a backup to an empty cluster",
		Long: `Verify the backup in DIRECTORY, write it to an empty cluster of any size, and compare the two.

Run it again to resume. Other clients get "unavailable" until it has finished or is abandoned. The
search indexes build by themselves.`,
		Example: "  quire restore /backups/monday",
	}
	options := registerBackupFlags(command)
	shouldAbandon := command.Flags().Bool("abandon", false, "end an unfinished restore, and serve the objects that it has written; takes no argument")
	command.Args = func(command *cobra.Command, args []string) error {
		if *shouldAbandon {
			return expectArguments()(command, args)
		} else if err := expectArguments("DIRECTORY")(command, args); err != nil {
			return err
		}
		return checkDirectoryArgument(args[0])
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if *shouldAbandon {
			return inv.abandonRestore(ctx, client, "")
		}
		summary, err := inv.runWithBackup(*options, args[0], func(options backup.Options) (backup.Summary, error) { return backup.Restore(ctx, client, options) })
		if err != nil {
			return annotateBackupError(err)
		}
		return inv.printResult(summary, "Restored %s (%s) from a backup of version %d; the cluster is at version %d",
			formatCount(summary.ObjectCount, "object"), formatBytes(summary.ByteCount), summary.BackupVersion, summary.Version)
	})
	return command
}

func (inv *invocation) abandonRestore(ctx context.Context, client *quire.Client, prefix string) error {
	wasUnfinished, err := backup.AbandonRestore(ctx, client, prefix)
	if err != nil {
		return annotateBackupError(err)
	} else if !wasUnfinished {
		return addHint(errcode.New(errcode.NotFound, "no restore into prefix %q is unfinished", prefix), "`quire cluster status` lists the unfinished restores.")
	}
	return inv.printResult(struct{}{}, "Abandoned the restore; the objects that it has written are available, and the others are absent")
}

func checkDirectoryArgument(directory string) error {
	if directory == "" {
		return newUsageError("DIRECTORY is empty")
	}
	return nil
}

func registerBackupFlags(command *cobra.Command) *backup.Options {
	options := &backup.Options{FS: vfs.Default}
	command.Flags().UintVar(&options.WorkerCount, "parallel", backup.DefaultWorkerCount, "transfer `N` packs, or a quarter as many large bodies, at once")
	command.Flags().Uint64Var(&options.Version, "at", 0, "verify or restore the backup's version `V` instead of its latest")
	return options
}

type backupOutput struct {
	backup.Summary
	RetainedVersions []quire.Version `json:"retained_versions,omitempty"`
}

func (o backupOutput) describeVersions() string {
	if len(o.RetainedVersions) < 2 {
		return ""
	}
	return fmt.Sprintf("\nThe backup retains the versions %v", o.RetainedVersions)
}

// runWithBackup completes options, and shows the progress of action.
func (inv *invocation) runWithBackup(options backup.Options, directory string, action func(backup.Options) (backup.Summary, error)) (backupOutput, error) {
	display, warn := inv.startProgress()
	defer display.Stop()
	options.Directory, options.Progress, options.Warn, options.ShouldCountObjects = directory, &display.Counters, warn, display.IsVisible()
	summary, err := action(options)
	if err != nil {
		return backupOutput{}, err
	}
	// An earlier version is usable even if the latest manifest is damaged.
	versions, err := backup.ListVersions(options)
	if err != nil {
		warn(err.Error())
	}
	return backupOutput{summary, versions}, nil
}

func annotateBackupError(err error) error {
	annotated := &annotatedError{error: err, hasManyRequests: errors.Is(err, backup.ErrUnfinished)}
	switch {
	case errors.Is(err, backup.ErrClusterChanged):
		annotated.hint = "Remove the key with `quire rm --ignore-restore`, and run the same command again."
	case errors.Is(err, quire.ErrPermissionDenied):
		annotated.hint = "Use a token without a prefix. A restore also needs the right to write, and only root or the token that began it can finish it."
	case errors.Is(err, backup.ErrRestoreInProgress):
		annotated.hint = "Run `quire restore` again to finish it, or `quire restore --abandon`."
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
		annotated.hint = "Give one of these versions with --at."
	case errors.Is(err, backup.ErrClusterNotEmpty):
		annotated.hint = "Check --endpoint. A restore needs an empty cluster, which `quire dev --dir NEW` or `quire cluster init` creates."
	default:
		return err
	}
	return annotated
}
