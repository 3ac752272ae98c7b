package cli

import (
	"errors"
	"fmt"
	"io"
	"sync"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/cli/filetree"
)

const (
	progressInterval = 200 * time.Millisecond
	// eraseLine moves a terminal's cursor to the first column and clears the line.
	eraseLine = "\r\x1b[K"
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
	if errors.Is(err, filetree.ErrIncomplete) {
		return &annotatedError{error: err, hint: "Run the same command again to finish it.", hasManyRequests: true}
	}
	return err
}

// progressDisplay prints warnings, and on a terminal keeps a progress line below them.
type progressDisplay struct {
	mutex      sync.Mutex // Serializes writes to output.
	output     io.Writer
	isTerminal bool
	stopped    chan struct{}
	redrawer   sync.WaitGroup
}

// startProgress connects a new display to options. The caller must stop it.
func (inv *invocation) startProgress(verb string, options *filetree.Options) *progressDisplay {
	display := &progressDisplay{output: inv.stderr, isTerminal: isTerminal(inv.stderr), stopped: make(chan struct{})}
	options.Progress = &filetree.Progress{}
	options.Warn = func(message string) { display.replaceLine("warning: " + escapeMessage(message) + "\n") }
	if display.isTerminal {
		display.redrawer.Go(func() { display.redrawUntilStopped(verb, options.Progress) })
	}
	return display
}

func (d *progressDisplay) redrawUntilStopped(verb string, progress *filetree.Progress) {
	ticker := time.NewTicker(progressInterval)
	defer ticker.Stop()
	for {
		select {
		case <-d.stopped:
			d.replaceLine("")
			return
		case <-ticker.C:
			d.replaceLine(fmt.Sprintf("%s: %d of %d files, %s of %s", verb, progress.DoneObjects.Load(), progress.TotalObjects.Load(),
				formatBytes(progress.DoneBytes.Load()), formatBytes(progress.TotalBytes.Load())))
		}
	}
}

func (d *progressDisplay) replaceLine(text string) {
	if d.isTerminal {
		text = eraseLine + text
	}
	d.mutex.Lock()
	defer d.mutex.Unlock()
	fmt.Fprint(d.output, text)
}

func (d *progressDisplay) stop() {
	close(d.stopped)
	d.redrawer.Wait()
}
