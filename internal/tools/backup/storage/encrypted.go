package storage

import (
	"bytes"
	"crypto/aes"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strings"

	"filippo.io/age"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/storage/durable"
)

// ErrWrongKey reports a key that is missing, superfluous or not that of the backup.
var ErrWrongKey = errcode.New(errcode.InvalidArgument, "the key does not match the backup")

const ageMagic = "age-encryption.org/"

// ApplyKey returns inner with every file encrypted by key, or inner itself for a nil key. It fails with
// ErrWrongKey if the files among probeNames, which durable.EncodeFile has encoded, show another key or none.
func ApplyKey(inner Storage, key *Key, probeNames ...string) (Storage, error) {
	result, mismatch := inner, ""
	if key != nil {
		result = encryptedStorage{inner, key}
	}
	for _, name := range probeNames {
		content, err := readHeader(result, name)
		if err != nil || bytes.HasPrefix(content, []byte(durable.FileMagic)) {
			return result, err
		}
		switch stored, err := readHeader(inner, name); {
		case err != nil:
			return nil, err
		case bytes.HasPrefix(stored, []byte(durable.FileMagic)):
			mismatch = "is not encrypted, and a key was given"
		case string(stored) == ageMagic && key == nil:
			mismatch = "is encrypted, and no key was given"
		case string(stored) == ageMagic:
			mismatch = "is encrypted with another key"
		}
	}
	if mismatch != "" {
		return nil, fmt.Errorf("%w: %s %s", ErrWrongKey, inner.Locate(""), mismatch)
	}
	return result, nil
}

// readHeader returns the first bytes of a file, or none if it is absent or corrupt.
func readHeader(files Storage, name string) (header []byte, err error) {
	file, err := files.OpenWithHints(name, ReadHints{IsPartial: true})
	if err == nil {
		defer file.Close()
		header, err = io.ReadAll(io.LimitReader(file, int64(len(ageMagic))))
	}
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, ErrCorrupt) {
		return nil, nil
	}
	return header, err
}

// encryptedStorage stores each file in the format of age, and encrypts a SHA-256 digest at the end of its name.
type encryptedStorage struct {
	Storage
	key *Key
}

// transformName applies a block cipher to both halves of the digest. They are hash output, so they need no nonce.
func transformName(name string, transformBlock func(destination, source []byte)) string {
	end := len(strings.TrimSuffix(name, TemporarySuffix))
	start := max(0, end-2*sha256.Size)
	digest, err := hex.DecodeString(name[start:end])
	if err != nil || len(digest) != sha256.Size {
		return name
	}
	transformBlock(digest, digest)
	transformBlock(digest[aes.BlockSize:], digest[aes.BlockSize:])
	return name[:start] + hex.EncodeToString(digest) + name[end:]
}

func (e encryptedStorage) encryptName(name string) string {
	return transformName(name, e.key.nameCipher.Encrypt)
}

func (e encryptedStorage) Open(name string) (io.ReadCloser, error) {
	return e.OpenWithHints(name, ReadHints{})
}

func (e encryptedStorage) OpenWithHints(name string, hints ReadHints) (io.ReadCloser, error) {
	file, err := e.Storage.OpenWithHints(e.encryptName(name), hints)
	if err != nil {
		return nil, err
	}
	var readErr error
	recordError := func(err error) error {
		readErr = err
		return err
	}
	classifyError := func(err error) error {
		if readErr != nil {
			return readErr
		}
		return fmt.Errorf("%w: decryption failed: %s", ErrCorrupt, err.Error())
	}
	plaintext, err := age.Decrypt(errorMappingReader{file, recordError}, e.key.identity)
	if err != nil {
		return nil, errors.Join(classifyError(err), file.Close())
	}
	return readCloser{errorMappingReader{plaintext, classifyError}, file}, nil
}

func (e encryptedStorage) Write(name string, content io.Reader) error {
	ciphertext, err := age.EncryptReader(content, e.key.identity.Recipient())
	if err != nil {
		return err
	}
	return e.Storage.Write(e.encryptName(name), ciphertext)
}

func (e encryptedStorage) List(directory string) ([]string, error) { return e.ListFrom(directory, "") }

func (e encryptedStorage) ListFrom(directory, startAfter string) ([]string, error) {
	names, err := e.Storage.ListFrom(directory, startAfter)
	for index, name := range names {
		names[index] = transformName(name, e.key.nameCipher.Decrypt)
	}
	return names, err
}

func (e encryptedStorage) Exists(name string) (bool, error) {
	return e.Storage.Exists(e.encryptName(name))
}

func (e encryptedStorage) Rename(from, to string) error {
	return e.Storage.Rename(e.encryptName(from), e.encryptName(to))
}

func (e encryptedStorage) Remove(name string) error { return e.Storage.Remove(e.encryptName(name)) }

func (e encryptedStorage) BeginRemoval(names []string) (io.Closer, error) {
	storedNames := make([]string, len(names))
	for index, name := range names {
		storedNames[index] = e.encryptName(name)
	}
	return e.Storage.BeginRemoval(storedNames)
}

func (e encryptedStorage) HasPendingRemoval(name string) bool {
	return e.Storage.HasPendingRemoval(e.encryptName(name))
}

func (e encryptedStorage) Locate(name string) string { return e.Storage.Locate(e.encryptName(name)) }
