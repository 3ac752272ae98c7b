package cli

import (
	"errors"
	"io/fs"
	"os"
	"path/filepath"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

const keygenInstructions = `Wrote:
  %[1]s	the cluster key: secret, for every node
  %[2]s	the CA certificate: public, for clients
  %[3]s	the root token: secret, for clients

Next:
  1. Copy the cluster key to each machine, and run there:
     quire server --data-dir DIR --listen 0.0.0.0:7400 --advertise HOST:7400 --join OTHER:7400,... --cluster-key %[1]s
  2. Run once, with the advertised address of every node:
     quire cluster init --endpoint HOST:7400,... --cluster-key %[1]s
  3. Give clients these flags:
     --ca-file %[2]s --token-file %[3]s`

type keygenJSON struct {
	ClusterKeyFile string `json:"cluster_key_file"`
	CAFile         string `json:"ca_file"`
	TokenFile      string `json:"token_file"`
}

func (inv *invocation) newKeygenCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "keygen FILE",
		Short: "Write a new cluster key, CA certificate and root token",
		Long: `Write a new cluster key to FILE, and its CA certificate and root token beside it.
For cluster.key these are cluster.crt and cluster.token. No existing file is overwritten.`,
		Args: expectArguments("FILE"),
	}
	isBackupKey := command.Flags().Bool("backup", false, "write only a key that encrypts backups")
	command.RunE = func(_ *cobra.Command, args []string) error {
		if *isBackupKey {
			return inv.writeBackupKey(args[0])
		}
		return inv.runKeygen(args[0])
	}
	command.Flags().AddFlag(inv.clientFlagSet.Lookup("json"))
	return command
}

func (inv *invocation) runKeygen(keyPath string) error {
	key, err := auth.GenerateClusterKey()
	if err != nil {
		return err
	}
	stem := strings.TrimSuffix(keyPath, ".key")
	paths := keygenJSON{ClusterKeyFile: keyPath, CAFile: stem + ".crt", TokenFile: stem + ".token"}
	files := []struct {
		path    string
		content []byte
		mode    fs.FileMode
	}{
		{paths.ClusterKeyFile, key.Marshal(), 0o600},
		{paths.CAFile, key.GetCertificatePEM(), 0o644},
		{paths.TokenFile, []byte(key.GetRootToken() + "\n"), 0o600},
	}
	for index, file := range files {
		if err := writeNewFile(file.path, file.content, file.mode); err != nil {
			for _, written := range files[:index] {
				err = errors.Join(err, os.Remove(written.path))
			}
			return err
		}
	}
	return inv.printResult(paths, keygenInstructions, quoteForShell(paths.ClusterKeyFile), quoteForShell(paths.CAFile), quoteForShell(paths.TokenFile))
}

// writeNewFile durably creates path, which must not exist. It leaves no partial file.
func writeNewFile(path string, content []byte, mode fs.FileMode) error {
	file, err := os.OpenFile(path, os.O_WRONLY|os.O_CREATE|os.O_EXCL, mode)
	if errors.Is(err, fs.ErrExist) {
		return errcode.New(errcode.AlreadyExists, "%s exists and is never overwritten; choose another FILE", path)
	} else if err != nil {
		return err
	}
	_, err = file.Write(content)
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return errors.Join(err, os.Remove(path))
	}
	directory, err := os.Open(filepath.Dir(path))
	if err != nil {
		return err
	}
	return errors.Join(directory.Sync(), directory.Close())
}
