package cli

import (
	"context"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

const (
	// completionTimeout bounds how long the Tab key blocks the shell if the cluster is down.
	completionTimeout  = time.Second
	maxCompletionCount = 500
)

// registerCompletions makes each command complete its arguments by their names in its usage line.
func (inv *invocation) registerCompletions(command *cobra.Command) {
	for _, child := range command.Commands() {
		inv.registerCompletions(child)
	}
	if command.HasSubCommands() {
		return
	}
	argumentNames := strings.Fields(command.Use)[1:]
	command.ValidArgsFunction = func(command *cobra.Command, args []string, partial string) ([]cobra.Completion, cobra.ShellCompDirective) {
		if len(args) < len(argumentNames) {
			switch strings.Trim(argumentNames[len(args)], "[]") {
			case "FILE":
				return nil, cobra.ShellCompDirectiveDefault
			case "DIRECTORY", "LOCATION":
				return nil, cobra.ShellCompDirectiveFilterDirs
			case "KEY", "PREFIX", "FROM", "TO":
				return inv.completeKey(command.Context(), partial)
			}
		}
		return nil, cobra.ShellCompDirectiveNoFileComp
	}
}

// completeKey returns the keys and child prefixes that start with partial, or none after any error.
func (inv *invocation) completeKey(ctx context.Context, partial string) (completions []cobra.Completion, directive cobra.ShellCompDirective) {
	directive = cobra.ShellCompDirectiveNoFileComp
	ctx, cancel := context.WithTimeout(ctx, completionTimeout)
	defer cancel()
	config, err := inv.connection.BuildConfig()
	if err != nil {
		return nil, directive
	}
	client, err := quire.Connect(ctx, config)
	if err != nil {
		return nil, directive
	}
	defer client.Close()
	var itemCount int
	for item, err := range client.Scan(ctx, partial, quire.WithLimit(maxCompletionCount)) {
		if err != nil {
			return nil, directive
		}
		// Tabs and newlines are separators in the completion protocol.
		if itemCount++; !strings.ContainsFunc(item.Key, isUnsafeToPrint) {
			completions = append(completions, item.Key)
		}
		if item.IsPrefix {
			directive |= cobra.ShellCompDirectiveNoSpace
		}
	}
	if itemCount == maxCompletionCount {
		// The shell inserts the common prefix of the completions, which the unlisted keys may not share.
		return append(completions, partial), directive | cobra.ShellCompDirectiveNoSpace
	}
	return completions, directive
}
