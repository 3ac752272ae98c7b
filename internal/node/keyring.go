package node

import (
	"context"
	"crypto/tls"
	"net/http"
	"slices"
	"time"

	"github.com/palisade-docs/quire/internal/base/errcode"
	"github.com/palisade-docs/quire/internal/cluster/topology"
	"github.com/palisade-docs/quire/internal/cluster/topology/topologypb"
	"github.com/palisade-docs/quire/internal/rpc/auth"
	"github.com/palisade-docs/quire/internal/rpc/transport"
)

const keyFilePollInterval = 250 * time.Millisecond

// openKeyring returns the TLS configuration of the port, or nil for a node without a cluster key.
func (n *Node) openKeyring() (serverTLS *tls.Config, err error) {
	if n.config.ClusterKey == nil {
		return nil, nil
	}
	keys := auth.ClusterKeys{n.config.ClusterKey}
	if n.config.ReadClusterKeys != nil {
		if keys, err = n.config.ReadClusterKeys(); err != nil {
			return nil, err
		}
	}
	if n.keyring, err = auth.NewKeyring(keys, []string{getHost(n.config.AdvertiseAddress), "localhost", "127.0.0.1", "::1"}); err != nil {
		return nil, err
	}
	if _, err := n.keyring.SetPolicy(n.getKeyPolicy(n.member.GetStoredMap())); err != nil {
		return nil, err
	}
	if n.config.ReadClusterKeys != nil {
		n.startKeyFilePolls()
	}
	return n.keyring.NewServerTLS(), nil
}

func (n *Node) startKeyFilePolls() {
	hasFailed := false
	n.tasks.StartPeriodic(keyFilePollInterval, func(context.Context) {
		keys, err := n.config.ReadClusterKeys()
		if err == nil {
			err = n.keyring.SetFileKeys(keys)
		}
		if err != nil && !hasFailed {
			n.config.Logger.Warn("cannot reload the cluster key file; the loaded keys stay in use", "error", err)
		}
		hasFailed = err != nil
	})
}

func (n *Node) hasSeveralKeys() bool {
	return n.keyring != nil && len(n.keyring.GetSecrets().AccessTokens) > 1
}

func (n *Node) getActiveKey(clusterID string) uint64 {
	if n.keyring == nil {
		return 0
	}
	return n.keyring.GetActiveFingerprint(clusterID)
}

func (n *Node) getKeyPolicy(clusterMap *topologypb.ClusterMap) auth.KeyPolicy {
	return auth.KeyPolicy{
		ClusterID: clusterMap.GetClusterId(), Active: clusterMap.GetActiveKey(), Previous: clusterMap.GetPreviousKey(),
		Retired: slices.Concat(clusterMap.GetRetiredKeys(), n.member.GetPendingRetiredKeys(), n.member.GetStoredMap().GetRetiredKeys()),
	}
}

// applyKeyPolicy replaces the connections of pool after an activation, so that the retirement interrupts no call.
func (n *Node) applyKeyPolicy(clusterMap *topology.Map, pool *transport.Pool) error {
	if n.keyring == nil || n.keyPolicyEpoch.Load() == clusterMap.Epoch {
		return nil
	}
	hasNewActiveKey, err := n.keyring.SetPolicy(n.getKeyPolicy(clusterMap.ClusterMap))
	if err != nil {
		return err
	}
	if hasNewActiveKey {
		pool.RetireConnections()
	}
	n.keyPolicyEpoch.Store(clusterMap.Epoch)
	return nil
}

func (n *Node) fillKeys(report *topologypb.NodeReport) {
	if n.keyring != nil {
		report.KeyPolicyEpoch = n.keyPolicyEpoch.Load()
		report.ActiveKey, report.StoredKeys, report.UnstoredKeys = n.keyring.GetFingerprints()
	}
}

func (n *Node) getPeerTLS() *tls.Config {
	if n.keyring == nil {
		return nil
	}
	return n.keyring.GetPeerTLS()
}

func (n *Node) newSecretSource(clusterID string) func() auth.Secrets {
	if n.keyring != nil {
		return n.keyring.GetSecrets
	}
	secrets := auth.DeriveSecrets(clusterID)
	return func() auth.Secrets { return secrets }
}

// servePeer upgrades the connection of a node, until the key of its certificate is retired.
func (n *Node) servePeer(writer http.ResponseWriter, request *http.Request) error {
	if n.keyring != nil {
		validity := n.keyring.AuthenticatePeer(request.TLS)
		if validity == nil {
			return errcode.New(errcode.Unauthenticated, "peers must present a certificate issued from this node's cluster key")
		}
		request = request.WithContext(transport.WithConnectionLifetime(request.Context(), validity, 0))
	}
	err := n.member.CheckLineageHeader(request.Header)
	if err == nil {
		n.peerServer.ServeHTTP(writer, request)
	}
	return err
}
