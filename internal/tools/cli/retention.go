package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"strconv"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

const (
	dayDuration      = 24 * time.Hour
	maxRetentionDays = 36_525
	// timeLayout is RFC 3339 with the precision of commit times.
	timeLayout = "2006-01-02T15:04:05.000Z07:00"
)

var daysPattern = regexp.MustCompile(`^(\d{1,5})d(\d.*)?$`)

// parseLongDuration is time.ParseDuration that also accepts leading whole days.
func parseLongDuration(text string) (time.Duration, error) {
	inHours := text
	if match := daysPattern.FindStringSubmatch(text); match != nil {
		dayCount, _ := strconv.Atoi(match[1]) // The pattern has validated it.
		inHours = fmt.Sprintf("%dh%s", 24*dayCount, match[2])
	}
	return time.ParseDuration(inHours)
}

func parseRetentionDuration(text string) (time.Duration, error) {
	if count, isMinutes := strings.CutSuffix(text, "m"); isMinutes && count != "" && strings.Trim(count, "0123456789") == "" {
		return 0, newUsageError("DURATION is %q, which may mean minutes or months; write %sm0s for minutes, or days such as 30d", text, count)
	}
	duration, err := parseLongDuration(text)
	if err != nil || duration < 0 || duration > maxRetentionDays*dayDuration {
		return 0, newUsageError("DURATION is %q; expected one such as 30d, 12h or 1d6h, of at most %dd, or 0 to remove the retention", text, maxRetentionDays)
	}
	return duration, nil
}

func formatRetentionDuration(duration time.Duration) string {
	if duration%dayDuration == 0 {
		return fmt.Sprintf("%dd", duration/dayDuration)
	}
	return duration.String()
}

func (inv *invocation) newRetentionCommand() *cobra.Command {
	return inv.newParentCommand("retention", "Keep the history of a prefix", inv.newRetentionSetCommand(), inv.newRetentionListCommand())
}

func (inv *invocation) newRetentionSetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "set PREFIX DURATION",
		Short: "Create, change or remove the retention of a prefix",
		Long: `Keep each replaced or deleted object under PREFIX for DURATION, from now on.

PREFIX is literal, and "" covers every object. A key under several retentions is kept as long as any
of them says. A shorter DURATION, or 0, erases history and needs a confirmation.`,
		Example: "  quire retention set acme/ 30d",
		Args:    expectArguments("PREFIX", "DURATION"),
	}
	isConfirmed := command.Flags().Bool("yes", false, "do not ask for confirmation")
	isWholeStoreAllowed := registerWholeStoreFlag(acceptEmptyArgument(command, "PREFIX"), "PREFIX")
	var duration time.Duration
	command.PreRunE = func(_ *cobra.Command, args []string) (err error) {
		duration, err = parseRetentionDuration(args[1])
		return err
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		prefix := args[0]
		retentions, err := client.ListRetentions(ctx, prefix)
		if err != nil {
			return err
		}
		for _, other := range retentions {
			if other.Prefix != prefix && strings.HasPrefix(prefix, other.Prefix) && other.Duration > duration {
				fmt.Fprintf(inv.stderr, "warning: the retention of %q keeps these keys for %s\n", other.Prefix, formatRetentionDuration(other.Duration))
			}
		}
		version, err := client.SetRetention(ctx, prefix, duration)
		if errors.Is(err, quire.ErrPreconditionFailed) {
			if prefix == "" && !*isWholeStoreAllowed {
				return newWholeStoreError("PREFIX")
			}
			erased := fmt.Sprintf("This erases the objects under %q that were replaced or deleted before %s, unless another retention keeps them.",
				prefix, time.Now().Add(-duration).UTC().Format(time.RFC3339))
			if err = inv.confirmErasure(ctx, *isConfirmed, erased); err == nil {
				version, err = client.SetRetention(ctx, prefix, duration, quire.AllowErasure())
			}
		}
		if err != nil {
			return err
		}
		if duration == 0 {
			return inv.printResult(versionJSON{version}, "Prefix %q has no retention from version %d", prefix, version)
		}
		return inv.printResult(versionJSON{version}, "Prefix %q has a retention of %s at version %d", prefix, formatRetentionDuration(duration), version)
	})
	return command
}

type versionJSON struct {
	Version quire.Version `json:"version"`
}

func (inv *invocation) confirmErasure(ctx context.Context, isConfirmed bool, description string) error {
	if fmt.Fprintln(inv.stderr, description); isConfirmed || inv.askForConfirmation(ctx) {
		return nil
	}
	return addHint(errcode.New(errcode.PreconditionFailed, "the erasure was not confirmed, and nothing has changed"), `Type "yes", or pass --yes.`)
}

func (inv *invocation) newRetentionListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list [PREFIX]", Short: "List the retentions that apply to any key under a prefix", Args: cobra.MaximumNArgs(1)}
	acceptEmptyArgument(command, "PREFIX")
	type retentionJSON struct {
		Prefix     string `json:"prefix"`
		Duration   string `json:"duration"`
		DurationMs int64  `json:"duration_ms"`
		OldestTime string `json:"oldest_time"`
		// VersioningDuration is empty unless the prefix is a versioned S3 bucket.
		VersioningDuration string `json:"versioning_duration,omitempty"`
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		retentions, err := client.ListRetentions(ctx, cmp.Or(args...))
		if err != nil {
			return err
		}
		rows := make([]retentionJSON, len(retentions))
		for index, next := range retentions {
			rows[index] = retentionJSON{next.Prefix, formatRetentionDuration(next.Duration), next.Duration.Milliseconds(), next.OldestTime.Format(timeLayout), ""}
			if next.VersioningDuration > 0 {
				rows[index].VersioningDuration = formatRetentionDuration(next.VersioningDuration)
			}
		}
		if inv.isJSON {
			return inv.printJSON(map[string]any{"retentions": rows})
		}
		table := tabwriter.NewWriter(inv.stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "DURATION\tREADABLE SINCE\tPREFIX")
		for _, row := range rows {
			if row.VersioningDuration != "" {
				row.Duration += " (S3 versioning: " + row.VersioningDuration + ")"
			}
			fmt.Fprintf(table, "%s\t%s\t%s\n", row.Duration, row.OldestTime, cmp.Or(escapeText(row.Prefix), `""`))
		}
		return table.Flush()
	})
	return command
}
