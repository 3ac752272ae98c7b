package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

const (
	listingBufferBytes = 64 << 10
	// maxBufferedPrefixes bounds the child prefixes that JSON output holds back while it writes the
	// entries. A second scan of the same snapshot finds the rest.
	maxBufferedPrefixes = 10_000
)

// scanFunc lists one prefix of one snapshot from the key start.
type scanFunc func(start string) iter.Seq2[quire.ListItem, error]

func (inv *invocation) newListCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "ls [PREFIX]",
		Short: "List the keys that start with a prefix, at one snapshot",
		Long: `List the keys that start with PREFIX, at one snapshot. The columns are size, version and key.

Without --recursive, keys with a further "/" are grouped into child prefixes. PREFIX is literal:
"acme/inbox/" lists what is inside that directory, and "acme/inbox" also matches "acme/inbox.manifest".`,
		Args: cobra.MaximumNArgs(1),
	}
	at := registerAtFlag(command)
	isRecursive := command.Flags().BoolP("recursive", "r", false, "list every key under PREFIX")
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		prefix := cmp.Or(args...)
		snapshot, err := openSnapshot(ctx, client, *at, prefix)
		if err != nil {
			return err
		}
		defer snapshot.Close()
		return inv.printListing(snapshot.Version(), func(start string) iter.Seq2[quire.ListItem, error] {
			options := []quire.ListOption{quire.StartingAt(start)}
			if *isRecursive {
				options = append(options, quire.Recursive())
			}
			return snapshot.Scan(ctx, prefix, options...)
		})
	})
	return acceptEmptyArgument(command, "PREFIX")
}

func (inv *invocation) printListing(version quire.Version, scan scanFunc) error {
	output := bufio.NewWriterSize(inv.stdout, listingBufferBytes)
	if !inv.isJSON {
		writeListing := writeListingText
		if isTerminal(inv.stdout) {
			writeListing = writeListingTable
		}
		err := writeListing(output, scan)
		return errors.Join(err, output.Flush())
	}
	listing := listingJSONWriter{output: output, version: version}
	err := listing.writeItems(scan)
	if err != nil && !listing.isOpen {
		return err
	}
	inv.hasUsedStdout = true
	return errors.Join(err, listing.finish(err))
}

func writeListingText(output io.Writer, scan scanFunc) error {
	for item, err := range scan("") {
		if err != nil {
			return err
		}
		if item.IsPrefix {
			_, err = fmt.Fprintf(output, "%12s %10s  %s\n", "PREFIX", "", escapeText(item.Key))
		} else {
			_, err = fmt.Fprintf(output, "%12d %10d  %s\n", item.Size, item.Version, escapeText(item.Key))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// writeListingTable is for a terminal. It adds a header, units and totals to writeListingText.
func writeListingTable(output io.Writer, scan scanFunc) error {
	const rowFormat = "%9s %10v  %s\n"
	var objectCount, prefixCount, byteCount int64
	for item, err := range scan("") {
		if err != nil {
			return err
		}
		if objectCount+prefixCount == 0 {
			fmt.Fprintf(output, rowFormat, "SIZE", "VERSION", "KEY")
		}
		if item.IsPrefix {
			prefixCount++
			_, err = fmt.Fprintf(output, rowFormat, "PREFIX", "", escapeText(item.Key))
		} else {
			objectCount, byteCount = objectCount+1, byteCount+item.Size
			_, err = fmt.Fprintf(output, rowFormat, formatBytes(item.Size), item.Version, escapeText(item.Key))
		}
		if err != nil {
			return err
		}
	}
	totals := fmt.Sprintf("%s (%s)", formatCount(objectCount, "object"), formatBytes(byteCount))
	if prefixCount > 0 {
		totals += fmt.Sprintf(", not counting those under %s", formatCount(prefixCount, "PREFIX row"))
	}
	_, err := fmt.Fprintln(output, totals)
	return err
}

// listingJSONWriter streams {"version": V, "entries": [...], "prefixes": [...]} on one line, in
// bounded memory. Write errors are sticky in output, so only some are checked.
type listingJSONWriter struct {
	output  *bufio.Writer
	version quire.Version
	// isOpen reports that the object and one of its arrays have been started.
	isOpen       bool
	elementCount int
	valueBuffer  bytes.Buffer
}

func (w *listingJSONWriter) writeItems(scan scanFunc) error {
	var bufferedPrefixes []string
	var firstUnbufferedPrefix string
	for item, err := range scan("") {
		if err != nil {
			return err
		}
		switch {
		case !item.IsPrefix:
			if err := w.writeElement(newObjectJSON(item.ObjectInfo)); err != nil {
				return err
			}
		case len(bufferedPrefixes) < maxBufferedPrefixes:
			bufferedPrefixes = append(bufferedPrefixes, item.Key)
		case firstUnbufferedPrefix == "":
			firstUnbufferedPrefix = item.Key
		}
	}
	w.openObject()
	fmt.Fprint(w.output, `],"prefixes":[`)
	w.elementCount = 0
	for _, prefix := range bufferedPrefixes {
		if err := w.writeElement(prefix); err != nil {
			return err
		}
	}
	if firstUnbufferedPrefix == "" {
		return nil
	}
	for item, err := range scan(firstUnbufferedPrefix) {
		if err == nil && item.IsPrefix {
			err = w.writeElement(item.Key)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (w *listingJSONWriter) openObject() {
	if !w.isOpen {
		fmt.Fprintf(w.output, `{"version":%d,"entries":[`, w.version)
		w.isOpen = true
	}
}

func (w *listingJSONWriter) writeElement(value any) error {
	w.openObject()
	if w.elementCount > 0 {
		fmt.Fprint(w.output, ",")
	}
	w.elementCount++
	return w.writeValue(value)
}

func (w *listingJSONWriter) writeValue(value any) error {
	w.valueBuffer.Reset()
	if err := newJSONEncoder(&w.valueBuffer).Encode(value); err != nil {
		return err
	}
	_, err := w.output.Write(bytes.TrimSuffix(w.valueBuffer.Bytes(), []byte("\n")))
	return err
}

// finish closes the object. An `error` field marks a listing that scanErr has cut short.
func (w *listingJSONWriter) finish(scanErr error) error {
	fmt.Fprint(w.output, "]")
	if scanErr != nil {
		fmt.Fprint(w.output, `,"error":`)
		if err := w.writeValue(describeFailure(scanErr)); err != nil {
			return err
		}
	}
	fmt.Fprint(w.output, "}\n")
	return w.output.Flush()
}
