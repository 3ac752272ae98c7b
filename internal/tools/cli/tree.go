package cli

import (
	"errors"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
	"github.com/palisade-docs/quire/internal/tools/progress"
)

// registerTreeFlags adds the flags that import and export share.
func registerTreeFlags(command *cobra.Command) *filetree.Options {
	options := &filetree.Options{}
	command.Flags().UintVar(&options.WorkerCount, "parallel", filetree.DefaultWorkerCount, "transfer `N` batches of files at once")
	command.Flags().BoolVar(&options.ShouldSkipInvalid, "skip-invalid", false, "warn about each entry that cannot be transferred, and transfer the rest")
	return options
}

func annotateTreeError(err error) error {
	if errors.Is(err, filetree.ErrInvalidEntries) {
		return addHint(err, "Correct these entries, or add --skip-invalid to transfer the rest.")
	}
	if errors.Is(err, filetree.ErrPathCollision) {
		return &annotatedError{error: err, hint: "Export to another directory, or add --skip-invalid to transfer the rest.", hasManyRequests: true}
	}
	if errors.Is(err, filetree.ErrIncomplete) {
		return &annotatedError{error: err, hint: "Run the same command again to finish it.", hasManyRequests: true}
	}
	return err
}

// startProgress returns a display on standard error, which the caller must stop, and a function that
// prints a warning on it.
func (inv *invocation) startProgress() (display *progress.Display, warn func(message string)) {
	display = progress.StartDisplay(inv.stderr)
	return display, func(message string) { display.PrintLine("warning: " + escapeMessage(message)) }
}

// startTreeProgress connects a new display to options. The caller must stop it.
func (inv *invocation) startTreeProgress(options *filetree.Options) *progress.Display {
	display, warn := inv.startProgress()
	options.Progress, options.Warn = &display.Counters, warn
	return display
}
