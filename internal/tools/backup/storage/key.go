package storage

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/sha256"
	"errors"
	"fmt"
	"strings"

	"filippo.io/age"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"
)

// Key encrypts a backup. Its file is an identity file of age (https://age-encryption.org).
type Key struct {
	identity *age.X25519Identity
	// nameCipher hides the digests in file names, which would show whether a backup has a known file.
	nameCipher cipher.Block
}

// GenerateKeyFile returns the content of a new key file.
func GenerateKeyFile() ([]byte, error) {
	identity, err := age.GenerateX25519Identity()
	if err != nil {
		return nil, err
	}
	return fmt.Appendf(nil, "# Quire backup key. Without it, no one can restore the backups that it encrypts.\n%s\n", identity), nil
}

// ParseKeyFile parses the result of GenerateKeyFile or of age-keygen.
func ParseKeyFile(content []byte) (*Key, error) {
	// The error of ParseIdentities may quote a secret.
	errInvalid := errors.New("expected exactly one line that starts with AGE-SECRET-KEY-1")
	text, _, err := transform.String(unicode.BOMOverride(transform.Nop), string(content))
	if err != nil {
		return nil, errInvalid
	}
	var trimmed bytes.Buffer
	for line := range strings.Lines(text) {
		trimmed.WriteString(strings.TrimSpace(line) + "\n")
	}
	identities, err := age.ParseIdentities(&trimmed)
	if err != nil || len(identities) != 1 {
		return nil, errInvalid
	}
	identity, isSupported := identities[0].(*age.X25519Identity)
	if !isSupported {
		return nil, errInvalid
	}
	nameKey, err := hkdf.Key(sha256.New, []byte(identity.String()), nil, "quire backup file names", sha256.Size)
	if err != nil {
		return nil, err
	}
	nameCipher, err := aes.NewCipher(nameKey)
	return &Key{identity, nameCipher}, err
}
