package cli

import (
	"cmp"
	"context"
	"crypto/sha256"
	"errors"
	"io"
	"io/fs"
	"os"
	"strings"
	"syscall"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/base/keyspace"
	"github.com/palisade-docs/quire/internal/tools/cli/filetree"
)

type putFlags struct {
	contentType string
	metadata    []string
	sha256      []byte
}

func (inv *invocation) newPutCommand() *cobra.Command {
	command := &cobra.Command{
		Use:     "put KEY FILE",
		Short:   `Store a file, or standard input for "-", under a key`,
		Long:    "Store a file, or standard input for \"-\", under a key.\nTo resume the interrupted upload of a file, repeat the command within the upload lease.",
		Example: "  quire put acme/inbox/a.txt a.txt\n  echo hello | quire put acme/inbox/b.txt -",
		Args:    expectArguments("KEY", "FILE"),
	}
	var flags putFlags
	command.Flags().StringVar(&flags.contentType, "content-type", "", "media `TYPE` (default: detected from the body)")
	command.Flags().StringArrayVar(&flags.metadata, "metadata", nil, "user metadata, `NAME=VALUE`; may be repeated")
	command.Flags().BytesHexVar(&flags.sha256, "sha256", nil, "refuse a body whose SHA-256 is not `HEX`")
	var options []quire.PutOption
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		options, err = flags.buildOptions()
		return err
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if err := cmp.Or(keyspace.ValidateKey(args[0]), keyspace.ValidateVisibility(args[0])); err != nil {
			return err
		}
		body, err := inv.openBody(ctx, args[1])
		if errors.Is(err, fs.ErrNotExist) {
			return addHint(err, "The key comes first, and then a local file: `quire put KEY FILE`.")
		} else if err != nil {
			return err
		}
		defer body.Close()
		result, err := inv.uploadBody(ctx, client, args[0], body, options)
		if err != nil {
			return err
		}
		return inv.printCommit(result)
	})
	return command
}

// uploadBody commits body at key, and shows progress unless the user may be typing the body.
func (inv *invocation) uploadBody(ctx context.Context, client *quire.Client, key string, body io.Reader, options []quire.PutOption) (quire.Result, error) {
	totalBytes, isRegular := getRegularFileSize(body)
	if totalBytes > keyspace.MaxChunkBytes {
		// Without a writable cache directory, a repeated put sends all parts again.
		if path, err := createCheckpointFile(key); err == nil {
			options = append(options, quire.WithCheckpoint(path))
		}
	}
	body = filetree.DetectModification(ctx, body)
	if isRegular || !isTerminal(inv.stdin) {
		display, _ := inv.startProgress()
		defer display.Stop()
		display.StartPhase("Uploading", 0, totalBytes)
		body = io.TeeReader(body, display.NewWriter(ctx))
	}
	return client.PutStream(ctx, key, body, options...)
}

func getRegularFileSize(stream any) (size int64, isRegular bool) {
	if file, isFile := stream.(*os.File); isFile {
		if info, err := file.Stat(); err == nil && info.Mode().IsRegular() {
			return info.Size(), true
		}
	}
	return 0, false
}

func parseMetadataFlags(pairs []string) (map[string]string, error) {
	metadata := make(map[string]string)
	for _, pair := range pairs {
		name, value, hasValue := strings.Cut(pair, "=")
		if name == "" || !hasValue {
			return nil, newUsageError("invalid value for --metadata: %q is not NAME=VALUE", pair)
		}
		if previous, isRepeated := metadata[name]; isRepeated && previous != value {
			return nil, newUsageError("invalid value for --metadata: the name %q has the values %q and %q", name, previous, value)
		}
		metadata[name] = value
	}
	return metadata, nil
}

func (f *putFlags) buildOptions() ([]quire.PutOption, error) {
	metadata, err := parseMetadataFlags(f.metadata)
	if err != nil {
		return nil, err
	}
	options := []quire.PutOption{quire.WithContentType(f.contentType), quire.WithMetadata(metadata), quire.WithKeyDependency()}
	if f.sha256 != nil {
		if len(f.sha256) != sha256.Size {
			return nil, newUsageError("invalid value for --sha256: expected %d hexadecimal digits, found %d", 2*sha256.Size, 2*len(f.sha256))
		}
		options = append(options, quire.WithSHA256([sha256.Size]byte(f.sha256)))
	}
	return options, nil
}

func (inv *invocation) openBody(ctx context.Context, path string) (io.ReadCloser, error) {
	if path == "-" {
		return inv.openStdin(ctx), nil
	}
	file, err := os.Open(path)
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	switch {
	case err != nil:
	case info.IsDir():
		err = addHint(&fs.PathError{Op: "read", Path: path, Err: syscall.EISDIR}, "Use `quire import DIRECTORY PREFIX` for a directory.")
	case info.Size() > keyspace.MaxObjectBytes:
		err = errcode.New(errcode.TooLarge, "%q has %d bytes; the limit for an object is %d", path, info.Size(), int64(keyspace.MaxObjectBytes))
	default:
		return file, nil
	}
	file.Close()
	return nil, err
}
