package cli

import (
	"bufio"
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"fmt"
	"iter"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
)

// objectVersionJSON is an element of the output of versions and of changes.
type objectVersionJSON struct {
	Key       string        `json:"key"`
	Version   quire.Version `json:"version"`
	Time      string        `json:"time"`
	Principal string        `json:"principal"`
	IsDeleted bool          `json:"deleted"`
	Size      int64         `json:"size"`
	SHA256    string        `json:"sha256"`
	MovedFrom string        `json:"moved_from"`
}

func describeObjectVersion(written quire.ObjectVersion) (jsonValue any, line string) {
	converted, size := objectVersionJSON{
		Key: written.Key, Version: written.Version, Time: written.Time.Format(timeLayout), Principal: written.Principal,
		IsDeleted: written.IsDeleted, Size: written.Size, MovedFrom: written.MovedFrom,
	}, "deleted"
	if !written.IsDeleted {
		converted.SHA256, size = hex.EncodeToString(written.SHA256[:]), fmt.Sprint(written.Size)
	}
	return converted, fmt.Sprintf("%d  %s  %s  %12s  %s%s\n",
		written.Version, converted.Time, cmp.Or(escapeText(written.Principal), "-"), size, escapeText(written.Key), formatMoveSource(written.MovedFrom))
}

func formatMoveSource(key string) string {
	if key == "" {
		return ""
	}
	return "  moved from " + escapeText(key)
}

func (inv *invocation) newVersionsCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "versions KEY",
		Short: "List the retained versions of an object, across its moves",
		Long: `List the retained writes of KEY, newest first, and those of each object before it was moved to KEY.

The columns are version, time, principal, size and key. "quire get KEY --at VERSION" reads a line's body.`,
		Args: expectArguments("KEY"),
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		emptyErr := errcode.New(errcode.NotFound, "key %q does not exist and has no retained version", args[0])
		return printSequence(inv, `{"versions":[`, client.ListVersions(ctx, args[0]), describeObjectVersion, emptyErr)
	})
	return command
}

func (inv *invocation) newChangesCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "changes PREFIX --from T",
		Short: "List the keys under a prefix that have changed since a version",
		Long: `List the last write of each key under PREFIX that has changed since T, which lies within a retention.

The columns are those of "quire versions". Pass the reported version as --from of the next call.`,
		Args: expectArguments("PREFIX"),
	}
	var from pointFlag
	command.Flags().Var(&from, "from", "the version, or RFC 3339 time, `T` that the caller has")
	command.PreRunE = func(*cobra.Command, []string) error { return from.requireValue("--from") }
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		after, err := from.resolveVersion(ctx, client.ResolveTime, args[0])
		if err != nil {
			return err
		}
		changes, err := client.ListChanges(ctx, args[0], after)
		if err == nil {
			err = printSequence(inv, fmt.Sprintf(`{"version":%d,"changes":[`, changes.Version), changes.Changes, describeObjectVersion, nil)
		}
		if err == nil && !inv.isJSON {
			fmt.Fprintf(inv.stderr, "Complete through version %d\n", changes.Version)
		}
		return err
	})
	return acceptEmptyArgument(command, "PREFIX")
}

// printSequence streams items as lines, or as the JSON array that jsonStart opens. Without any, it returns
// emptyErr unless that is nil. After a late failure the JSON stays unterminated, so no parser accepts a part.
func printSequence[Item any](inv *invocation, jsonStart string, items iter.Seq2[Item, error], describeItem func(Item) (jsonValue any, line string), emptyErr error) error {
	output, separator, byteCount := bufio.NewWriterSize(inv.stdout, listingBufferBytes), "", 0
	writeText := func(text string) {
		byteCount += len(text)
		_, _ = output.WriteString(text) // Flush reports the error.
	}
	if inv.isJSON {
		writeText(jsonStart)
	}
	var encoded bytes.Buffer
	for item, err := range items {
		jsonValue, line := describeItem(item)
		if encoded.Reset(); err == nil && inv.isJSON {
			err = newJSONEncoder(&encoded).Encode(jsonValue)
		}
		switch {
		case err != nil:
			inv.hasUsedStdout = output.Buffered() < byteCount
			return err
		case inv.isJSON:
			writeText(separator + string(bytes.TrimSpace(encoded.Bytes())))
		default:
			writeText(line)
		}
		separator, emptyErr = ",", nil
	}
	if emptyErr != nil {
		return emptyErr
	}
	if inv.isJSON {
		writeText("]}\n")
	}
	return output.Flush()
}
