package cli

import (
	"cmp"
	"context"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/tools/backup"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

func (inv *invocation) newRestoreCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "restore LOCATION",
		Short: "Write a backup to an empty cluster, or one prefix of it to a running one",
		Long: `Verify the backup at LOCATION, a directory or s3://BUCKET/PATH, write it to an empty cluster of any
size, and compare the two. With --prefix or --into, the cluster may have other objects.

Run it again to resume. Other clients get "unavailable" for the restored keys until it has finished or
is abandoned. The search indexes build by themselves.`,
		Example: `  quire restore /backups/monday
  quire restore s3://offsite/quire --prefix acme/ --into acme-restored/ --at 2027-01-09T07:30:00Z
  quire restore --abandon --into acme-restored/`,
	}
	shared, flags := registerBackupFlags(command), command.Flags()
	options := &shared.options
	flags.StringVar(&options.Prefix, "prefix", "", "restore only the objects under the directory `PREFIX`")
	flags.StringVar(&options.Into, "into", "", "write the objects under the directory `PREFIX` instead of --prefix")
	flags.BoolVar(&options.CanOverwrite, "overwrite", false, "replace the objects of the destination prefix, and delete those that the backup lacks")
	shouldAbandon := flags.Bool("abandon", false, "end an unfinished restore, and serve the objects that it has written; takes no LOCATION")
	command.Args = func(command *cobra.Command, args []string) error {
		options.Prefix, options.Into = filetree.NormalizePrefix(options.Prefix), filetree.NormalizePrefix(options.Into)
		switch {
		case flags.Changed("prefix") && options.Prefix == "" || flags.Changed("into") && options.Into == "":
			return newUsageError("--prefix and --into must not be empty")
		case keyspace.IsHidden(options.Prefix) || keyspace.IsHidden(options.Into):
			return newUsageError("--prefix and --into must be UTF-8")
		case options.CanOverwrite && options.Prefix+options.Into == "":
			return newUsageError("--overwrite needs --prefix or --into")
		case *shouldAbandon:
			return expectArguments()(command, args)
		}
		return cobra.MatchAll(expectArguments("LOCATION"), checkLocationArgument)(command, args)
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if *shouldAbandon {
			return inv.abandonRestore(ctx, client, cmp.Or(options.Into, options.Prefix))
		}
		summary, err := inv.runWithBackup(ctx, shared, args[0], func(options backup.Options) (backup.Summary, error) { return backup.Restore(ctx, client, options) })
		if err != nil {
			return annotateBackupError(err)
		}
		return inv.printResult(summary, "Restored %s from a backup of version %d%s; the cluster is at version %d",
			summary.describeTotals(), summary.BackupVersion, summary.describeTime(), summary.Version)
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
