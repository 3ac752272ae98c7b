package auth

import (
	"encoding/pem"
	"fmt"
	"slices"
	"strings"
)

const (
	// maxFileKeyCount admits a retired key beside the two of a rotation.
	maxFileKeyCount = 3
	// rootTokenSeparator joins the root tokens of a key file in one credential.
	rootTokenSeparator = "."
)

// ClusterKeys is the content of a key file: one key, or during a rotation several.
type ClusterKeys []*ClusterKey

// ParseClusterKeys parses the concatenated output of ClusterKey.Marshal. It ignores a repeated key.
func ParseClusterKeys(pemBytes []byte) (keys ClusterKeys, err error) {
	blocks := map[string][][]byte{}
	for block, remaining := pem.Decode(pemBytes); block != nil; block, remaining = pem.Decode(remaining) {
		blocks[block.Type] = append(blocks[block.Type], block.Bytes)
	}
	certificates, privateKeys := blocks[certificateBlockType], blocks[privateKeyBlockType]
	if len(certificates) == 0 || len(certificates) != len(privateKeys) {
		return nil, fmt.Errorf("cluster key has %d PEM blocks of type %q and %d of type %q; expected one of each for each key",
			len(certificates), certificateBlockType, len(privateKeys), privateKeyBlockType)
	}
	for index := range certificates {
		key, err := newClusterKey(certificates[index], privateKeys[index])
		if err != nil {
			return nil, err
		}
		if !slices.ContainsFunc(keys, key.isEqual) {
			keys = append(keys, key)
		}
		if len(keys) > maxFileKeyCount {
			return nil, fmt.Errorf("the file has more than %d cluster keys; remove the retired ones", maxFileKeyCount)
		}
	}
	return keys, nil
}

func (k *ClusterKey) isEqual(other *ClusterKey) bool { return k.certificate.Equal(other.certificate) }

// GetRootCredentials returns the CA certificates and the token of a client that is root under any of the keys.
func (keys ClusterKeys) GetRootCredentials() (certificatesPEM []byte, token string) {
	tokens := make([]string, len(keys))
	for index, key := range keys {
		certificatesPEM, tokens[index] = append(certificatesPEM, key.GetCertificatePEM()...), key.GetRootToken()
	}
	return certificatesPEM, strings.Join(tokens, rootTokenSeparator)
}
