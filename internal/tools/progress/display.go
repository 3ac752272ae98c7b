package progress

import (
	"fmt"
	"io"
	"os"
	"sync"
	"time"

	"golang.org/x/term"
)

const (
	redrawInterval     = 200 * time.Millisecond
	defaultColumnCount = 80
	// eraseLine moves a terminal's cursor to the first column and clears the line.
	eraseLine = "\r\x1b[K"
)

// Display prints warnings, and on a terminal keeps a progress line below them.
type Display struct {
	Counters

	output io.Writer
	// terminal is output if that is a terminal that can erase a line, and otherwise nil.
	terminal *os.File
	stopped  chan struct{}
	redrawer sync.WaitGroup

	mutex   sync.Mutex // Serializes writes to output.
	isDrawn bool
}

// StartDisplay returns a display on output. The caller must stop it.
func StartDisplay(output io.Writer) *Display {
	d := &Display{output: output, stopped: make(chan struct{})}
	if file, isFile := output.(*os.File); isFile && IsTerminal(file) {
		d.terminal = file
		d.redrawer.Go(d.redrawUntilStopped)
	}
	return d
}

// IsTerminal reports whether a Display on output would be visible.
func IsTerminal(output io.Writer) bool {
	file, isFile := output.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd())) && os.Getenv("TERM") != "dumb"
}

// IsVisible reports whether the progress line is drawn.
func (d *Display) IsVisible() bool { return d.terminal != nil }

// PrintLine writes text and a newline above the progress line.
func (d *Display) PrintLine(text string) { d.replaceLine(text+"\n", false) }

// Stop erases the progress line.
func (d *Display) Stop() {
	close(d.stopped)
	d.redrawer.Wait()
}

func (d *Display) redrawUntilStopped() {
	ticker := time.NewTicker(redrawInterval)
	defer ticker.Stop()
	for {
		select {
		case <-d.stopped:
			d.replaceLine("", false)
			return
		case <-ticker.C:
			columnCount, _, err := term.GetSize(int(d.terminal.Fd()))
			if err != nil || columnCount == 0 {
				columnCount = defaultColumnCount
			}
			d.replaceLine(d.formatLine(columnCount), true)
		}
	}
}

func (d *Display) replaceLine(text string, isProgressLine bool) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if d.isDrawn {
		text = eraseLine + text
	}
	d.isDrawn = isProgressLine
	fmt.Fprint(d.output, text)
}
