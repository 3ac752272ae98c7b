// Package progress counts the work of a long command and draws it as one line of a terminal.
//
// Nothing but warnings is written to an output that is not a terminal. The line never exceeds the
// terminal's width, and is erased when the work ends.
package progress
