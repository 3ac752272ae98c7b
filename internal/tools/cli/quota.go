package cli

import (
	"cmp"
	"context"
	"fmt"
	"strconv"
	"text/tabwriter"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

func (inv *invocation) newUsageCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "usage PREFIX", Short: "Sum the objects and the history under a directory", Args: expectArguments("PREFIX"),
		Long: `Print the exact sums of the objects under the directory PREFIX, and its quota. "" covers every object.`,
	}
	at := registerAtFlag(acceptEmptyArgument(command, "PREFIX"))
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		prefix := filetree.NormalizePrefix(args[0])
		version, err := at.resolveVersion(ctx, client.ResolveTime, prefix)
		if err != nil {
			return err
		}
		usage, err := client.GetUsage(ctx, prefix, version)
		if err != nil {
			return err
		}
		quota := cmp.Or(usage.Quota, &quire.Quota{})
		return inv.printResult(usage, "version:       %d\nbytes:         %d (quota: %s)\nobject_count:  %d (quota: %s)\nhistory_bytes: %d",
			usage.Version, usage.Bytes, formatLimit(quota.MaxBytes), usage.ObjectCount, formatLimit(quota.MaxObjectCount), usage.HistoryBytes)
	})
	return command
}

func formatLimit(limit *int64) string {
	if limit == nil {
		return "none"
	}
	return strconv.FormatInt(*limit, 10)
}

func (inv *invocation) newQuotaCommand() *cobra.Command {
	removal := &cobra.Command{Use: "remove PREFIX", Short: "Remove the quota of a directory", Args: expectArguments("PREFIX")}
	inv.setQuotaAction(removal, &quire.Quota{})
	return inv.newParentCommand("quota", "Limit the bytes and objects under a directory", inv.newQuotaSetCommand(), inv.newQuotaListCommand(), removal)
}

func (inv *invocation) newQuotaSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "set PREFIX", Short: "Create or replace the quota of a directory", Args: expectArguments("PREFIX"),
		Long: `Limit the current objects under the directory PREFIX. An omitted flag means no limit.

A write past a limit gets quota_exceeded. Deletes, and moves within PREFIX, always work.`,
		Example: "  quire quota set acme/ --bytes 50GB --objects 1000000",
	}
	maxBytes := command.Flags().String("bytes", "", "limit the sum of the sizes to `N`, such as 1000000, 50GB or 2TiB")
	maxObjectCount := command.Flags().Int64("objects", 0, "limit the number of objects to `N`")
	var quota quire.Quota
	command.PreRunE = func(*cobra.Command, []string) error {
		if command.Flags().Changed("bytes") {
			byteCount, err := parseByteSize(*maxBytes)
			if err != nil {
				return newUsageError("--bytes is %q; %v", *maxBytes, err)
			}
			quota.MaxBytes = &byteCount
		}
		if command.Flags().Changed("objects") {
			quota.MaxObjectCount = maxObjectCount
		}
		if *maxObjectCount < 0 {
			return newUsageError("--objects is %d; expected at least 0", *maxObjectCount)
		} else if quota == (quire.Quota{}) {
			return newUsageError("missing --bytes or --objects; `quire quota remove` removes a quota")
		}
		return nil
	}
	inv.setQuotaAction(command, &quota)
	return command
}

func (inv *invocation) setQuotaAction(command *cobra.Command, quota *quire.Quota) {
	registerWholeStoreFlag(command, "PREFIX")
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		quota.Prefix = filetree.NormalizePrefix(args[0])
		version, err := client.SetQuota(ctx, *quota)
		if err != nil {
			return err
		}
		return inv.printResult(versionJSON{version}, "Quota of %q at version %d: bytes %s, objects %s", quota.Prefix, version, formatLimit(quota.MaxBytes), formatLimit(quota.MaxObjectCount))
	})
}

func (inv *invocation) newQuotaListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list [PREFIX]", Short: "List the quotas at or under a prefix", Args: cobra.MaximumNArgs(1)}
	acceptEmptyArgument(command, "PREFIX")
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		quotas, err := client.ListQuotas(ctx, cmp.Or(args...))
		if err != nil {
			return err
		}
		if inv.isJSON {
			return inv.printJSON(map[string][]quire.Quota{"quotas": quotas})
		}
		table := tabwriter.NewWriter(inv.stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "BYTES\tOBJECTS\tPREFIX")
		for _, quota := range quotas {
			fmt.Fprintf(table, "%s\t%s\t%q\n", formatLimit(quota.MaxBytes), formatLimit(quota.MaxObjectCount), quota.Prefix)
		}
		return table.Flush()
	})
	return command
}
