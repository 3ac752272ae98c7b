package auth

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"encoding/hex"
	"regexp"
	"strings"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// An access key id is "QK" and 18 base32 digits, which has the length that S3 tools expect. A
// secret is the id, "_" and an HMAC of the id, so it is a complete bearer credential, and a node can
// reject a forged one without asking the leader.
//
// The id of a replacement is that of the first token and 12 more digits. It thus names its principal
// also after a revocation, and in a restored cluster.
const (
	accessKeyIDPrefix   = "QK"
	accessKeyIDLength   = 20
	replacementIDLength = 32
	secretSeparator     = "_"
	authenticatorBytes  = 20
)

// GenerateAccessKeyID returns a new random access key id.
func GenerateAccessKeyID() string { return (accessKeyIDPrefix + rand.Text())[:accessKeyIDLength] }

// GenerateReplacementID returns a new random access key id with the principal of replacedID.
func GenerateReplacementID(replacedID string) string {
	return (GetPrincipalName(replacedID) + rand.Text())[:replacementIDLength]
}

// GetPrincipalName returns the name that a token shares with all of its replacements.
func GetPrincipalName(accessKeyID string) string {
	return accessKeyID[:min(len(accessKeyID), accessKeyIDLength)]
}

// ParsePrincipalFilter returns the name of the principal that text selects, or "" for all.
func ParsePrincipalFilter(text string) (string, error) {
	if text != "" && text != Root.Name && !IsAccessKeyID(text) {
		return "", errcode.New(errcode.InvalidArgument, `principal is neither "root" nor an access key id`)
	}
	return GetPrincipalName(text), nil
}

// IsAccessKeyID reports whether text has the form of an access key id, and so is not a secret.
func IsAccessKeyID(text string) bool {
	return (len(text) == accessKeyIDLength || len(text) == replacementIDLength) &&
		strings.HasPrefix(text, accessKeyIDPrefix) && strings.Trim(text, "ABCDEFGHIJKLMNOPQRSTUVWXYZ234567") == ""
}

// TokenSecretPattern matches the secret of a token, or a large part of one, within any text.
var TokenSecretPattern = regexp.MustCompile(`QK[A-Z0-9]{18,30}` + secretSeparator + `[0-9a-f]{16,}`)

// ExtractAccessKeyID returns the unverified access key id in secret, or "" if it has none.
func ExtractAccessKeyID(secret string) string {
	if id, _, hasSeparator := strings.Cut(secret, secretSeparator); hasSeparator && IsAccessKeyID(id) {
		return id
	}
	return ""
}

// SigningKey derives the secrets of one cluster's access tokens.
type SigningKey []byte

// DeriveTokenSecret returns the secret of an access key id.
func (k SigningKey) DeriveTokenSecret(accessKeyID string) string {
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte(accessKeyID))
	return accessKeyID + secretSeparator + hex.EncodeToString(mac.Sum(nil)[:authenticatorBytes])
}

// GetFingerprint returns a non-zero value that identifies k, and reveals no secret.
func (k SigningKey) GetFingerprint() uint64 {
	mac := hmac.New(sha256.New, k)
	mac.Write([]byte("fingerprint"))
	return binary.BigEndian.Uint64(mac.Sum(nil)) | 1
}

// VerifyTokenSecret returns the access key id of secret, or Unauthenticated if k did not derive it.
func (k SigningKey) VerifyTokenSecret(secret string) (accessKeyID string, err error) {
	accessKeyID = ExtractAccessKeyID(secret)
	if accessKeyID == "" || !hmac.Equal([]byte(secret), []byte(k.DeriveTokenSecret(accessKeyID))) {
		return "", NewInvalidCredentialError()
	}
	return accessKeyID, nil
}
