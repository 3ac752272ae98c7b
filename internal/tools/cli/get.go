package cli

import (
	"context"
	"io"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

func (inv *invocation) newGetCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "get KEY",
		Short:   "Write an object's body to standard output",
		Example: "  quire get acme/inbox/b.mp4 > b.mp4\n  quire get acme/inbox/b.mp4 --offset 1024 --length 512",
		Args:    expectArguments("KEY"),
	}
	at := registerAtFlag(command)
	offset := command.Flags().Int64("offset", 0, "skip the first `N` bytes")
	length := command.Flags().Int64("length", 0, "write at most `N` bytes (default: to the end)")
	command.PreRunE = func(*cobra.Command, []string) error {
		if *offset < 0 || *length < 0 {
			return newUsageError("--offset %d and --length %d must not be negative", *offset, *length)
		}
		if !command.Flags().Changed("length") {
			*length = -1
		}
		return nil
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		snapshot, err := openSnapshotForKey(ctx, client, *at, args[0])
		if err != nil {
			return err
		}
		defer snapshot.Close()
		body, err := snapshot.OpenRange(ctx, args[0], *offset, *length)
		if err != nil {
			return explainAbsentKey(ctx, snapshot, args[0], err)
		}
		defer body.Close()
		writtenBytes, err := inv.downloadBody(ctx, body, *offset, *length)
		inv.hasUsedStdout = writtenBytes > 0
		return err
	})
	return command
}

// downloadBody copies body to standard output. It shows progress only if that is a regular file: a
// terminal, or a pager at the end of a pipe, shares the screen with the progress line.
func (inv *invocation) downloadBody(ctx context.Context, body *quire.BodyReader, offset, length int64) (writtenBytes int64, err error) {
	if _, isRegular := getRegularFileSize(inv.stdout); !isRegular {
		return body.WriteTo(inv.stdout)
	}
	totalBytes := max(0, body.Info.Size-offset)
	if length >= 0 {
		totalBytes = min(totalBytes, length)
	}
	display, _ := inv.startProgress()
	defer display.Stop()
	display.StartPhase("Downloading", 0, totalBytes)
	return body.WriteTo(io.MultiWriter(inv.stdout, display.NewWriter(ctx)))
}
