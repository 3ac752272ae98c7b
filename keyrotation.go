package quire

import (
	"context"

	"github.com/palisade-docs/quire/internal/rpc/api"
	quirev1 "github.com/palisade-docs/quire/proto/quire/v1"
)

// RotateKey activates the cluster key that has been appended to the key file of every node. The previous key stays
// valid until RetirePreviousKey. It returns the access key ids of the tokens that must be replaced before then.
func (c *Client) RotateKey(ctx context.Context) (previousKeyTokens []string, err error) {
	response, err := invokeUntilStored(ctx, c, api.RotateKey.Call, &quirev1.RotateKeyRequest{}, (*quirev1.RotateKeyResponse).GetPendingNodes)
	return response.GetPreviousKeyTokens(), err
}

// RetirePreviousKey makes every node refuse the key from before RotateKey, and serve clients with a certificate of
// the active one. It is refused while a token of the previous key is valid.
func (c *Client) RetirePreviousKey(ctx context.Context) error {
	_, err := invokeUntilStored(ctx, c, api.RotateKey.Call, &quirev1.RotateKeyRequest{Retire: true}, (*quirev1.RotateKeyResponse).GetPendingNodes)
	return err
}
