package cli

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"github.com/palisade-docs/quire"
	"github.com/palisade-docs/quire/internal/rpc/auth"
)

func (inv *invocation) newTokenCommand() *cobra.Command {
	return inv.newParentCommand("token", "Create, list or revoke access tokens",
		inv.newTokenCreateCommand(), inv.newTokenListCommand(), inv.newTokenRevokeCommand(), inv.newTokenConfirmCommand())
}

func (inv *invocation) newTokenCreateCommand() *cobra.Command {
	var options quire.TokenOptions
	var rights []string
	command := &cobra.Command{
		Use: "create", Short: "Create a token and print its access key id and secret", Args: expectArguments(),
		Long: `Create a token and print its access key id, secret, scope and rights.

Pass the secret in QUIRE_TOKEN or --token-file, or as an HTTP bearer token. S3 tools need both values.`,
		Example: `  quire token create --prefix acme/ --expires 30d
  quire token create --read-only --allow status,metrics --description console
  quire token create --allow metrics --description prometheus
  quire token create --replaces ACCESS_KEY_ID`,
	}
	flags := command.Flags()
	flags.StringVar(&options.Prefix, "prefix", "", "limit the token to the keys that start with `PREFIX`, which ends with /")
	isWholeStore := flags.Bool("whole-store", false, "confirm that the replacement of a revoked or unknown token has no prefix")
	flags.BoolVar(&options.AllowPartialName, "allow-partial-name", false, "accept a prefix without a final /: acme then also covers acme-2/a")
	flags.BoolVar(&options.ReadOnly, "read-only", false, "allow reads, but no writes")
	flags.BoolVar(&options.NoObjects, "no-objects", false, "allow neither reads nor writes")
	flags.StringSliceVar(&rights, "allow", nil, "grant `RIGHTS` instead of the default read,write: read, write, status, metrics, pprof, admin")
	flags.StringVar(&options.Description, "description", "", "`TEXT` that says what the token is for")
	flags.StringVar(&options.Replaces, "replaces", "", "share the transaction ids and idempotency keys of token `ID`, and default to its settings")
	flags.BoolVar(&options.Separate, "separate", false, "replace no token, although another one with this prefix uses chosen transaction ids")
	expiry := flags.String("expires", "never", "end the token after `DURATION`, such as 30d or 12h")
	command.PreRunE = func(*cobra.Command, []string) (err error) {
		if *expiry != "never" {
			if options.TTL, err = parseLongDuration(*expiry); err != nil || options.TTL <= 0 {
				return newUsageError(`--expires is %q; expected a positive duration such as 30d, 12h or 1d6h, or "never"`, *expiry)
			}
		}
		if *isWholeStore && options.Prefix != "" {
			return newUsageError("--whole-store and --prefix exclude each other")
		}
		for _, right := range rights {
			options.Rights = append(options.Rights, quire.Right(right))
		}
		return nil
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		if err := inv.inheritTokenOptions(ctx, client, &options, *isWholeStore, flags.Changed); err != nil {
			return err
		}
		token, err := client.CreateToken(ctx, options)
		switch {
		case errors.Is(err, quire.ErrAlreadyExists) || errors.Is(err, quire.ErrNotFound):
			return addHint(err, "Give the earlier token of this service with --replaces, or add --separate for another service.")
		case errors.Is(err, quire.ErrOutcomeUnknown):
			return addHint(err, "`quire token list` shows whether the token exists.")
		case err != nil:
			return err
		}
		expiryLine := ""
		if token.TTL != 0 {
			expiryLine = "\nexpires:       " + formatExpiry(token)
		}
		return inv.printResult(token, "access_key_id: %s\nsecret:        %s\nscope:         %s\nrights:        %s%s",
			token.AccessKeyID, token.Secret, formatTokenScope(token), formatRights(token), expiryLine)
	})
	return command
}

// inheritTokenOptions fills the unstated options from the token that options replaces, if that is valid.
func (inv *invocation) inheritTokenOptions(ctx context.Context, client *quire.Client, options *quire.TokenOptions, isWholeStore bool, isStated func(flagName string) bool) error {
	if !auth.IsAccessKeyID(options.Replaces) {
		return nil
	}
	replaced, err := client.LookupToken(ctx, options.Replaces)
	if errors.Is(err, quire.ErrNotFound) {
		if options.Prefix == "" && !options.NoObjects && !isWholeStore {
			// A mistyped id must not grant every key.
			return addHint(err, "Check the id. For a revoked token or one of another cluster, state its rights, and --prefix or --whole-store.")
		}
		fmt.Fprintf(inv.stderr, "Token %s is revoked or unknown here, so the flags alone set the prefix and the rights.\n", options.Replaces)
		return nil
	}
	if !isWholeStore {
		options.Prefix = cmp.Or(options.Prefix, replaced.Prefix)
	}
	options.Description = cmp.Or(options.Description, replaced.Description)
	options.AllowPartialName = options.AllowPartialName || options.Prefix == replaced.Prefix
	if !isStated("expires") {
		options.TTL = replaced.TTL
	}
	if !isStated("read-only") && !isStated("no-objects") && !isStated("allow") {
		options.Rights = replaced.Rights
	}
	return err
}

func formatRights(token quire.Token) string {
	names := make([]string, len(token.Rights))
	for index, right := range token.Rights {
		names[index] = string(right)
	}
	return strings.Join(names, ",")
}

func formatExpiry(token quire.Token) string {
	if token.ExpiresAt.IsZero() {
		return "never"
	}
	return token.ExpiresAt.Format(time.RFC3339)
}

func formatTokenScope(token quire.Token) string {
	switch {
	case !slices.Contains(token.Rights, quire.RightRead):
		return "no objects"
	case token.Prefix == "":
		return "every key"
	}
	return fmt.Sprintf("keys that start with %q", token.Prefix)
}

func (inv *invocation) newTokenListCommand() *cobra.Command {
	command := &cobra.Command{Use: "list", Short: "List the tokens, without their secrets", Args: expectArguments()}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		tokens, err := client.ListTokens(ctx)
		if err != nil {
			return err
		}
		if inv.isJSON {
			return inv.printJSON(map[string][]quire.Token{"tokens": tokens})
		}
		table := tabwriter.NewWriter(inv.stdout, 0, 0, 2, ' ', 0)
		fmt.Fprintln(table, "ACCESS KEY ID\tPREFIX\tRIGHTS\tEXPIRES\tDESCRIPTION")
		for _, token := range tokens {
			fmt.Fprintf(table, "%s\t%q\t%s\t%s\t%s\n", token.AccessKeyID, token.Prefix, formatRights(token), formatExpiry(token), escapeText(token.Description))
		}
		return table.Flush()
	})
	return command
}

func (inv *invocation) newTokenRevokeCommand() *cobra.Command {
	command := &cobra.Command{Use: "revoke ACCESS_KEY_ID", Short: "Revoke a token on every node", Args: expectArguments("ACCESS_KEY_ID")}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, args []string) error {
		if err := client.RevokeToken(ctx, args[0]); err != nil {
			return &annotatedError{error: err, hint: "`quire token list` shows the tokens that are valid."}
		}
		return inv.printResult(map[string]string{"access_key_id": args[0]}, "Revoked %s", args[0])
	})
	return command
}

func (inv *invocation) newTokenConfirmCommand() *cobra.Command {
	command := &cobra.Command{
		Use: "confirm", Short: "Accept the suspended tokens", Args: expectArguments(),
		Long: `Accept the tokens that a forced recovery or another cluster key has suspended.

"quire cluster recover" may drop a revocation, so the older tokens are suspended until every member has rejoined.
If one will not, first revoke each token in "quire token list" that was revoked before the recovery.

A restart with another cluster key revokes all tokens. After a return to their key, they are suspended until this command.`,
	}
	inv.setClientAction(command, func(ctx context.Context, client *quire.Client, _ []string) error {
		if err := client.ConfirmTokens(ctx); err != nil {
			return addRepeatHint(err)
		}
		return inv.printResult(struct{}{}, "No token is suspended.")
	})
	return command
}
