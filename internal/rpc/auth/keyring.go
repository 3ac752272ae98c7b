package auth

import (
	"context"
	"crypto/tls"
	"errors"
	"slices"
	"sync"
	"sync/atomic"

	"github.com/palisade-docs/quire/internal/base/errcode"
)

// errKeyRetired is transient, since a caller that also holds the next key succeeds on a new connection.
var errKeyRetired = errcode.New(errcode.Unavailable, "the cluster key of this connection has been retired")

// KeyPolicy is what the cluster map says about the keys. It names each by the fingerprint of its AccessTokens key, or 0.
type KeyPolicy struct {
	// ClusterID is empty until the node has a map.
	ClusterID string
	// Previous is set from the activation of a key until the retirement of its predecessor.
	Active, Previous uint64
	Retired          []uint64
}

// Secrets has one SigningKey of each purpose for each accepted cluster key. The first signs, and all verify.
type Secrets struct{ AccessTokens, Uploads []SigningKey }

// DeriveSecrets returns the Secrets of keys in a cluster. Without a key every local caller is trusted, and a
// signature only catches damaged tokens and those of another cluster.
func DeriveSecrets(clusterID string, keys ...*ClusterKey) (secrets Secrets) {
	accessPurpose, uploadPurpose := "access tokens of "+clusterID, "upload tokens of "+clusterID
	if len(keys) == 0 {
		return Secrets{[]SigningKey{SigningKey(accessPurpose)}, []SigningKey{SigningKey(uploadPurpose)}}
	}
	for _, key := range keys {
		secrets.AccessTokens = append(secrets.AccessTokens, key.DeriveSecret(accessPurpose))
		secrets.Uploads = append(secrets.Uploads, key.DeriveSecret(uploadPurpose))
	}
	return secrets
}

func (p KeyPolicy) getFingerprint(key *ClusterKey) uint64 {
	return DeriveSecrets(p.ClusterID, key).AccessTokens[0].GetFingerprint()
}

// selectKeys returns the accepted keys, the active one first. A key that p uses stays in knownKeys when it leaves fileKeys.
func (p KeyPolicy) selectKeys(fileKeys, knownKeys ClusterKeys) ClusterKeys {
	keys := slices.Clone(fileKeys)
	for _, key := range knownKeys {
		if fingerprint := p.getFingerprint(key); !slices.ContainsFunc(keys, key.isEqual) && (key == knownKeys[0] || fingerprint == p.Active || fingerprint == p.Previous) {
			keys = append(keys, key)
		}
	}
	keys = slices.DeleteFunc(keys, func(key *ClusterKey) bool { return slices.Contains(p.Retired, p.getFingerprint(key)) })
	index := slices.IndexFunc(keys, func(key *ClusterKey) bool { return p.getFingerprint(key) == p.Active })
	if index < 0 && len(knownKeys) > 0 {
		index = slices.IndexFunc(keys, knownKeys[0].isEqual)
	}
	if index > 0 {
		keys[0], keys[index] = keys[index], keys[0]
	}
	return keys
}

// credentials is what a node derives from one accepted key.
type credentials struct {
	certificate tls.Certificate
	// validity ends when the key is no longer accepted.
	validity context.Context
	retire   context.CancelCauseFunc
}

// keyringState is immutable.
type keyringState struct {
	policy   KeyPolicy
	fileKeys ClusterKeys
	// keys, credentials and secrets have the same order.
	keys        ClusterKeys
	credentials []credentials
	secrets     Secrets
	tls         tlsConfigs
}

// Keyring holds the cluster keys that a node accepts: those of its key file that the map has not retired. It is
// safe for concurrent use. See journal/key-rotation.md.
type Keyring struct {
	hosts []string
	// mutex serializes the writers of state.
	mutex sync.Mutex
	state atomic.Pointer[keyringState]
}

// NewKeyring returns the Keyring of a node without a map. hosts lists the names and IP addresses, without ports,
// at which generic clients such as curl reach the node.
func NewKeyring(fileKeys ClusterKeys, hosts []string) (*Keyring, error) {
	r := &Keyring{hosts: hosts}
	r.state.Store(&keyringState{})
	return r, r.SetFileKeys(fileKeys)
}

// SetFileKeys adopts the current content of the key file. It never changes the active key.
func (r *Keyring) SetFileKeys(fileKeys ClusterKeys) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if slices.EqualFunc(fileKeys, r.state.Load().fileKeys, (*ClusterKey).isEqual) {
		return nil
	}
	return r.publishState(r.state.Load().policy, fileKeys)
}

// SetPolicy adopts the policy of a map, and reports whether that changed the active key.
func (r *Keyring) SetPolicy(policy KeyPolicy) (hasNewActiveKey bool, err error) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	previous := r.state.Load()
	err = r.publishState(policy, previous.fileKeys)
	return !r.state.Load().keys[0].isEqual(previous.keys[0]), err
}

func (r *Keyring) publishState(policy KeyPolicy, fileKeys ClusterKeys) (err error) {
	previous := r.state.Load()
	keys := policy.selectKeys(fileKeys, previous.keys)
	if len(keys) == 0 {
		return errors.New("`quire cluster rotate-key` has retired every key of --cluster-key; pass the file with the current key")
	}
	next := &keyringState{policy: policy, fileKeys: fileKeys, keys: keys, credentials: make([]credentials, len(keys)), secrets: DeriveSecrets(policy.ClusterID, keys...)}
	for index, key := range keys {
		derived := &next.credentials[index]
		if previousIndex := slices.IndexFunc(previous.keys, key.isEqual); previousIndex >= 0 {
			*derived = previous.credentials[previousIndex]
			continue
		}
		if derived.certificate, err = key.issueNodeCertificate(r.hosts); err != nil {
			return err
		}
		derived.validity, derived.retire = context.WithCancelCause(context.Background())
	}
	next.tls = next.buildTLSConfigs()
	r.state.Store(next)
	for index, key := range previous.keys {
		if !slices.ContainsFunc(keys, key.isEqual) {
			previous.credentials[index].retire(errKeyRetired)
		}
	}
	return nil
}

// GetSecrets returns the secrets of the accepted keys. It does not allocate.
func (r *Keyring) GetSecrets() Secrets { return r.state.Load().secrets }

// GetFingerprints identifies the active key, the accepted keys of the key file, and the accepted keys that have left it.
func (r *Keyring) GetFingerprints() (active uint64, stored, unstored []uint64) {
	state := r.state.Load()
	for index, key := range state.keys {
		if fingerprint := state.secrets.AccessTokens[index].GetFingerprint(); slices.ContainsFunc(state.fileKeys, key.isEqual) {
			stored = append(stored, fingerprint)
		} else {
			unstored = append(unstored, fingerprint)
		}
	}
	return state.secrets.AccessTokens[0].GetFingerprint(), stored, unstored
}

// GetActiveFingerprint returns the fingerprint that the active key has in the cluster clusterID.
func (r *Keyring) GetActiveFingerprint(clusterID string) uint64 {
	return KeyPolicy{ClusterID: clusterID}.getFingerprint(r.state.Load().keys[0])
}
