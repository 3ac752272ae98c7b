package cli

import (
	"cmp"
	"context"
	"errors"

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
size, and compare the two. With --prefix, the cluster may have other objects.

Run it again to resume; once it has finished, the same command writes nothing. Other clients get
"unavailable" for the restored keys until it has finished or is abandoned. The search indexes build by themselves.`,
		Example: `  quire restore /backups/monday
  quire restore s3://offsite/quire --prefix acme/ --into acme-restored/ --at 2027-01-09T07:30:00Z
  quire restore --abandon --into acme-restored/`,
	}
	shared, flags := registerBackupFlags(command), command.Flags()
	options := &shared.options
	flags.StringVar(&options.Prefix, "prefix", "", "restore only the objects under the directory `PREFIX`")
	flags.StringVar(&options.Into, "into", "", "write the objects under the directory `PREFIX` instead of --prefix")
	flags.BoolVar(&options.CanOverwrite, "overwrite", false, "replace the objects of the destination prefix, and delete those that the backup lacks")
	selectsAll := flags.Bool(wholeStoreFlagName, false, "with --into and without --prefix: write every object of the backup under that prefix")
	flags.Var((*versionFlag)(&options.RepeatAfter), "repeat-after", "restore a prefix again, although the same command finished at or before the version `V`")
	isConfirmed := flags.Bool("yes", false, "erase the retentions, retained history and quotas of an empty cluster without asking")
	shouldAbandon := flags.Bool("abandon", false, "end an unfinished restore, and serve the objects that it has written; takes no LOCATION")
	command.Args = func(command *cobra.Command, args []string) error {
		options.Prefix, options.Into = filetree.NormalizePrefix(options.Prefix), filetree.NormalizePrefix(options.Into)
		switch {
		case flags.Changed("prefix") && options.Prefix == "" || flags.Changed("into") && options.Into == "":
			return newUsageError("--prefix and --into must not be empty")
		case keyspace.IsHidden(options.Prefix) || keyspace.IsHidden(options.Into):
			return newUsageError("--prefix and --into must be UTF-8")
		case (options.CanOverwrite || options.RepeatAfter != 0) && options.Prefix+options.Into == "":
			return newUsageError("--overwrite and --repeat-after need --prefix")
		case *shouldAbandon:
			return expectArguments()(command, args)
		case *selectsAll && (options.Prefix != "" || options.Into == ""):
			return newUsageError("--all needs --into, and excludes --prefix")
		case options.Into != "" && options.Prefix == "" && !*selectsAll:
			return newUsageError("--into without --prefix would write the objects of all prefixes under %q; add --prefix, or --all to confirm", options.Into)
		}
		return cobra.MatchAll(expectArguments("LOCATION"), checkLocationArgument)(command, args)
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if *shouldAbandon {
			return inv.abandonRestore(ctx, client, cmp.Or(options.Into, options.Prefix))
		}
		runRestore := func(options backup.Options) (backup.Summary, error) { return backup.Restore(ctx, client, options) }
		summary, err := inv.runWithBackup(ctx, shared, args[0], runRestore)
		if errors.Is(err, backup.ErrErasureNotAllowed) {
			if err := inv.confirmErasure(ctx, *isConfirmed, "The cluster has no object, but it has retentions or quotas. "+
				"This erases them and all of its retained history, including the deleted objects, for good."); err != nil {
				return err
			}
			options.CanErase = true
			summary, err = inv.runWithBackup(ctx, shared, args[0], runRestore)
		}
		if err != nil {
			return annotateRestoreError(err)
		}
		return inv.printResult(summary, "Restored %s from a backup of version %d%s; the cluster is at version %d",
			summary.describeTotals(), summary.BackupVersion, summary.describeTime(), summary.Version)
	})
	return command
}

func annotateRestoreError(err error) error {
	repeated, isRepeated := errors.AsType[*backup.RepeatedRestoreError](err)
	switch {
	case isRepeated:
		return addHint(err, "Nothing is left to resume. To restore again, and so undo the later writes, add --repeat-after %d.", repeated.EndVersion)
	case errors.Is(err, backup.ErrPartialState):
		return addHint(err, "Select a version from before that restore with --at.")
	case errors.Is(err, backup.ErrRestoreEnded) && !errors.Is(err, backup.ErrUnfinished):
		return addHint(err, "`quire cluster status` lists the unfinished restores.")
	}
	return annotateBackupError(err)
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
