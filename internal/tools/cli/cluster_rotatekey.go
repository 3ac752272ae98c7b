package cli

import (
	"cmp"
	"context"
	"strings"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
)

type rotationJSON struct {
	IsPreviousKeyRetired bool     `json:"previous_key_retired"`
	PreviousKeyTokens    []string `json:"previous_key_tokens"`
}

func (inv *invocation) newRotateKeyCommand() *cobra.Command {
	command := &cobra.Command{
		Use:   "rotate-key",
		Short: "Replace the cluster key while the nodes keep running",
		Long: `Replace the cluster key while the nodes keep running. Every node must be up.

  1. Run "quire cluster keygen next.key", and append next.key to each copy of the key file.
  2. Run "quire cluster rotate-key". Both keys are now valid.
  3. Append next.crt to each client's CA file, and replace its token.
  4. Run "quire cluster rotate-key --retire".
  5. Replace each copy of the key file with next.key.`,
		Args: expectArguments(),
	}
	shouldRetire := command.Flags().Bool("retire", false, "refuse the previous key, its root token and its certificates from now on")
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		if *shouldRetire {
			if err := client.RetirePreviousKey(ctx); err != nil {
				return addRepeatHint(err)
			}
			return inv.printResult(rotationJSON{true, []string{}}, "No previous key is accepted. Remove it from the key files.")
		}
		ids, err := client.RotateKey(ctx)
		if err != nil {
			return addRepeatHint(err)
		}
		return inv.printResult(rotationJSON{false, append([]string{}, ids...)}, "The next key is active, and the previous one is still accepted.\nTokens to replace: %s\n"+
			"Give the clients both CA certificates and new tokens, and then run: quire cluster rotate-key --retire", cmp.Or(strings.Join(ids, " "), "none"))
	})
	return command
}
